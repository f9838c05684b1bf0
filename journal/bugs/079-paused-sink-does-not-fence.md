# Bug 79: a sink that the former source had paused did not fence it

- **Found by** an independent model that tested takeover.
- **Symptom.** The former source acknowledged writes 20 s after its link to that sink had returned.
- **Cause.** A site announced its epoch in reply to `Open`, which a paused sink never gets.
- **Fix.** It also announces it in reply to the probe of [bug 12](012-wiped-sink-reported-complete.md).
- **Test.** `UnknownProgressTest.pausedSinkFencesItsFormerSource`
- **Cost.** That of bug 12.

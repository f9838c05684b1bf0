# Bug 21: a cut or late handover left no writable site

- **Found by** reasoning in [epoch-order.md](../decisions/epoch-order.md); an independent model that tested takeover reproduced both cases.
- **Symptom.** If only the link to the target failed after a switchover had committed, no site accepted writes. With four sites, a late handover demoted the source that its target followed, and none remained.
- **Cause.** A third site stored only the epoch and announced it as followed. The target ignored that claim, and every other site obeyed it.
- **Fix.** The third site stores the handover and announces it unchanged until the target opens a session. It thereby delivers the handover. Not entering the epoch at all was rejected: a stale source that meets only the drained site would not be fenced.
- **Not fixable.** A target that no site reaches cannot learn of the handover, and the former source cannot tell whether it has.
- **Test.** `UnacceptedHandoverTest.completesThroughAThirdSite` and `thirdSiteDoesNotAnnounceItAsFollowed`
- **Cost.** One more metadata commit at a third site. The metadata has a new optional field.

# Bug 76: the final window of an added site ended before a lost write

- **Found by** an independent model that tested takeover.
- **Symptom.** After a failover, a new site became the source. The cut-off first source acknowledged a write 6 s after the end of the final window.
- **Cause.** A site that was filled after the failover did not know that the first source was unfenced.
- **Fix.** A partition that has not seen all sites follow one source treats every other site as unfenced when it is promoted.
- **Test.** `LossWindowTest.switchoverInheritsAProvisionalWindow`, with `targetJoinsLater`
- **Cost.** Its window is wider.

# Bug 140: commands that changed nothing took a sink back

- **Found by** an independent model that tested the fix of bug 64.
- **Symptom.** After 33 such commands, or one and a switchover, the sink returned to an older value.
- **Cause.** The first fix of bug 64 gave the stale value a new origin, which won once the commands were no longer known.
- **Fix.** A write that changes no byte gives its key no new version.
- **Test.** `UnchangedWriteTest.sinkKeepsItsValueAfterMoreCommandsThanAreRepeated`, `sinkKeepsItsValueAtALaterSource`
- **Cost.** None, since [the evidence is replicated](../decisions/adoption-evidence.md).

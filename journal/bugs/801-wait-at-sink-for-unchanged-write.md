# Bug 801: `WAIT` at a sink counted a promoted site for a write that changed no byte

- **Found by** an independent model that read the fix of [bug 745](745-wait-for-unchanged-write.md); the simulation reproduced it.
- **Symptom.** Site b is cut off, forced to be a source, and creates a session. Site c forwards a `DEL` of that session to the former source, which returns 0. `WAIT 2` at c returned 2.
- **Cause.** A sink counts the others from the source's marks, which named every sink that had confirmed the position, however long ago.
- **Fix.** A mark names the sinks only if all have been in contact after each unchanged write that preceded the last mark that named them (`UnchangedWriteRounds`).
  So a sink needs two such marks after its last forwarded write, unless all sinks have confirmed a later change. The messages keep their format.
- **Rejected, by reasoning.** A mark that covers the writes before its own time: a stream of unchanged writes would keep the sinks unnamed for ever.
- **Tests.** `SiteWaitFreshnessTest.sinkCountsNoPromotedSiteForAForwardedWriteThatChangedNothing` failed before. `sinkCountsTheOthersDuringAStreamOfUnchangedWrites` checks that waits still end.
- **Cost.** In an idle partition, `WAIT` at a sink counts the others two or three marks, of 250 ms each, after a forwarded write. An idle source asks each sink for one acknowledgement per round with an unchanged write. Not measured.

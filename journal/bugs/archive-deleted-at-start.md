# A node's start could delete its log archive

- **Found by** reading, by an independent model that tested one site. It was reproduced in the simulator.
- **Symptom.** The entries that were kept for an absent replica were gone, so that replica needed snapshots. No data was lost.
- **Cause.** `RaftHost` schedules its first tick in its constructor, and the archive's limit was 0 until `NodeCore` set it.
- **Fix.** There is no limit until it is set.
- **Test.** `LogRetentionTest.tickBeforeTheBoundIsSetKeepsTheArchive`
- **Cost.** None.

# Bug 104: deletes freed no disk space

- **Found by** an independent model that tested one site.
- **Symptom.** 45 s after all keys were deleted, the store had its 394 MiB and writes were still refused.
- **Cause.** Only later writes flushed the deletes, and they were refused. The compaction also needed 100 deletes and a quarter of the rows, whatever their size.
- **Fix.** Below `storage.min_free_bytes`, a partition is flushed and compacted once, and again whenever 1% of its bytes are deleted. The compaction waits for older snapshots, and until the remaining rows fit into the free space.
- **Test.** `CompactionTest.reclaimsTheSpaceOfOneUnflushedDeleteAfterItsSnapshotIsClosed`
- **Cost.** Additional compactions while the disk is nearly full.

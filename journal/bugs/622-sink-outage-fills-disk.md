# Bugs 622 and 623: a sink outage stopped the source's writes, and they stayed refused

- **Found by** an independent model that reviewed the design, and one that tested replication.
- **Symptom.** On a disk of 2,300 MiB with 10 MB of data, writes got `ERR disk full` at 736 MiB of queue. They still did 213 s after the sink had caught up.
- **Cause.** The queue's bound ignored the disk. Only deleted records made a full node compact; trimmed queue rows and overwritten records waited for writes that were refused.
- **Fix.** The [disk budget](../decisions/disk-budget.md) bounds the queue and the tombstones by the spare space. Trimmed rows are measured in the files, and their range is compacted.
  Overwritten records count as obsolete too, and a compaction no longer waits for an old snapshot.
- **Test.** `LowDiskSpaceTest.dropsABacklogBeforeItUsesUpTheSpareSpace`, `CompactionTest.reclaimsTheTrimmedRowsOfTheQueue`, `CompactionTest.reclaimsOverwrittenRowsBesideASnapshotBeforeTheDiskIsFull`
- **Cost.** A backlog can use at most half of the space that was spare, so the default bound of 32 GiB needs 65 GiB of free space. More compactions run below twice `storage.min_free_bytes`.

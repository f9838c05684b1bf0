# Bug 722: five seconds of a full disk made `lost-writes apply` refuse everything

- **Found by** an independent model that tested the fix of [bug 622](622-sink-outage-fills-disk.md).
- **Symptom.** A cut-off source purged 0.6 MB of tombstones while 900 MB were free. After a failover, `apply` refused all 12,200 lost writes. With one full follower, bursts of 3 MB also overflowed the queue of a healthy link.
- **Cause.** The disk budget gave each partition an equal share, of at least 32 MiB in total, however little the others used.
- **Fix.** The budget applies to the node's total, and takes only the excess from the largest partitions. Tombstones may use half of `storage.min_free_bytes`, because nothing can recompute them.
- **Test.** `LowDiskSpaceTest.fullDiskKeepsTheTombstonesAndTheQueueOfOneBusyPartition`
- **Cost.** None measured.

# Bug 98: a transaction that created a large value stalled other partitions

- **Found by** an independent model that tested limits.
- **Symptom.** 3,000 `SETBIT`s on a new key blocked the partition thread for 7 to 21 s.
- **Cause.** Only arguments and stored records made a write large.
- **Fix.** A write that exceeds the thread's work limit is abandoned and executed as a large write.
- **Test.** `LargeOperationTest.costlyWriteWithSmallInputsLeavesThePartitionThread`, `RequestCostTest.growingTransactionExceedsTheLimitOfAPartitionThread`
- **Cost.** The abandoned work, at most that of copying 128 MiB.

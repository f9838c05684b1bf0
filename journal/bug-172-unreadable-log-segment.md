# Bug 172: one unreadable log segment or `CURRENT` file kept its node from starting

- **Found by** an independent model that tested disk faults.
- **Symptom.** With `EIO` from one such file, every start exited with 1, although two healthy replicas existed.
  One `EIO` or `EMFILE` while the log wrote or opened a file halted a running node.
- **Cause.** The fixes of bugs 108 and 138 covered only reads at run time, table files and `MANIFEST`. The log's writer repeated only `ENOSPC`.
- **Fix.** The replay uses a segment up to the failed read, and counts the rest as corrupt. That file is never recycled.
  The writer repeats a failed open, write or rename, and the node reports `write_failure` meanwhile. A spare segment is optional.
- **Deliberately fatal.** With one replica, the start still fails: the error may be transient, and the log is the only copy.
  A failed sync cannot be repeated. After 30 s of `EIO` on a write the node exits, because a restart continues in another file.
- **Test.** `WriteAheadLogTest.unreadableSegmentIsDamageAlsoOnceItIsReadableAgain`, `resumesAfterAFailedAccess` and
  `continuesWithoutASpareSegment`; `RocksEngineTest.deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot`
- **Cost.** A transient `EIO` at a start costs a recovery of the node's replicas, and counts as a damaged disk until then.

# Bug 172: one unreadable log segment or `CURRENT` file kept its node from starting

- **Found by** an independent model that tested disk faults.
- **Symptom.** With `EIO` from one such file, every start exited with 1, although two healthy replicas existed.
  One `EIO` or `EMFILE` while the log wrote or opened a file halted a running node.
- **Cause.** The fixes of bugs 108 and 138 covered only reads at run time, table files and `MANIFEST`. The log's writer repeated only `ENOSPC`.
- **Fix.** `CURRENT` counts as `MANIFEST` does. The log repeats a failed open, write or rename, and the node reports `write_failure` meanwhile. A spare segment is optional.
- **Deliberately fatal.** A failed sync cannot be repeated. After 30 s of `EIO` on a write the node exits, because a restart continues in another file.
- **Not fixed.** An unreadable segment still fails the start. Counting it as corrupt caused [bug 187](bug-187-transient-read-error.md), and was undone.
  `WriteAheadLogTest.startsDespiteAnUnreadableSegment` is the expected failure.
- **Test.** `WriteAheadLogTest.resumesAfterAFailedAccess` and `continuesWithoutASpareSegment`; `RocksEngineTest.deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot`
- **Cost.** A transient `EIO` from `CURRENT` costs a copy of that replica.
- **Rejected, by reading the code.** Skipping an unreadable segment whose entries the stores already have. Their positions are known only after the log has opened,
  and after a crash the entries are usually needed. A full fix must run a node without its log until each group has a leader, and was not tried.

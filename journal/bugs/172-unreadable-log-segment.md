# Bug 172: one unreadable log segment or `CURRENT` file kept its node from starting

- **Found by** an independent model that tested disk faults.
- **Symptom.** With `EIO` from one such file, every start exited with 1, although two healthy replicas existed.
  One `EIO` or `EMFILE` while the log wrote or opened a file halted a running node.
- **Cause.** The fixes of bugs 108 and 138 covered only reads at run time, table files and `MANIFEST`. The log's writer repeated only `ENOSPC`.
- **Fix for other files.** `CURRENT` counts as `MANIFEST` does, so a transient `EIO` from it costs a copy of that replica. The log repeats a failed
  open, write or rename, and the node reports `write_failure` meanwhile. A spare segment is optional.
- **Deliberately fatal.** A failed sync cannot be repeated. After 30 s of `EIO` on a write the node exits, because a restart continues in another file.

## An unreadable segment at the start

The node cannot tell a bad sector from a transient error that its peers have too, and it opens the log before it has peers.

| Option | Result |
|---|---|
| Count the segment as corrupt | Built first, and undone. The next checkpoint superseded its entries: [bug 187](187-transient-read-error.md). |
| Retry for a while, then discard it | Any longer error on a majority loses data |
| Skip it if the stores have its entries | Their positions are known only after the log has opened, and after a crash the entries are usually needed |
| Use the readable segments, and add the other one later | Its votes and truncations would have to be merged into a log that has moved on |
| **Suspend all segments, and run on a new log** | Chosen. An empty, `DAMAGED` log beside an intact store is a state that Raft already handles. |

`SuspendedSegments` records the first new segment and the old high-water mark in the file `suspended`. Then one of two things happens.

- **Leaders refill every group.** A `DAMAGED` replica counts toward no majority until then. The old segments are deleted afterwards.
- **The segments become readable** while a group is still empty. The node exits, because a replica cannot exchange its log while it runs. At the
  next start that group gets its old log back, with the later of both terms and votes. Its integrity is judged by both marks. A group that has
  received an entry keeps the new log: it had a leader, which has every committed entry.

The restored entries stay in their segments. Replay keeps the log that a checkpoint has emptied, in case a later checkpoint lists it again, so
the segment format is unchanged and nothing is copied.

- **Limit.** The start failed if the new log was unreadable too, until [bug 721](721-second-unreadable-log.md).
- **Cost.** A transient error on one node costs an update of its replicas in place.
- **Tests.** `UnreadableLogTest`, with 100 seeds of transient errors and crashes; `WriteAheadLogTest`;
  `RocksEngineTest.deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot`

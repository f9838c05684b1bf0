# Bug 614: `pending_writes` was 200 times too low for pipelined writes

- **Found by** an independent model that tested replication.
- **Symptom.** A sink lacked 2,000 acknowledged `RPUSH` commands, and `status` reported 10.
- **Cause.** A connection's consecutive commands run as one operation, which makes one change per key. The count was a difference of sequence numbers.

| Option | Result |
|---|---|
| One change per command | Gives up the batching of hot keys, on the link too. |
| Skip sequence numbers | The stream and the queue rely on consecutive ones. |
| Count in the leader's memory | Unknown after each leader change, for the rest of a cut. |
| **A running count in the partition's state** | Chosen: exact across crashes. |

- **Fix.** Each log entry of a source carries the number of writes that were merged so far. The leader samples it by position, and stores the value at each sink's confirmed position. A missing sample makes the result too high.
- **Test.** `PendingWriteCountTest`, which counted 2 of 230 before the fix.
- **Cost.** Up to 5 bytes per log entry, once a partition has merged a write. The new fields need `cluster_version` 2, so an upgraded site counts as before until `upgrade finalize`.
- **After a switchover.** An independent model that tested this fix saw the count of a cut-off sink fall from 2,000 to 8. The former source now passes its count on with each sink's progress (`newSourceInheritsTheCountOfASinkThatIsCutOff`, seen failing).
- **Remains.** After a failover without the former source, nobody knows how many writes it merged, so a sink's backlog from before the promotion counts in changes.

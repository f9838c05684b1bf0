# The retained snapshot and the dropped queue

## Problem

In the last [`copy-set` run](../measurements/where-the-time-goes.md) with default recovery, every source node spent 0.4 to 0.7 cores on RocksDB's own compactions for the whole catch-up.
It had spent 0.1 to 0.2 during the cut.

## Diagnosis

**Wrong guess: dropping 7 GB of queue is that expensive.** The store shrank from 19.2 to 14.8 GB in the first minute, and the compactions went on for six more.
Their profile had as much writing as reading. In a local run with RocksDB's log, a partition's queue of 38 MB went in one compaction of 35 ms. So deleting whole files would gain little,
and it would also take the rows from open snapshots.

The metrics and the code showed three faults instead. Each has a test that failed before its fix. That the first two caused the compactions of that run is inferred, not reproduced at its size.

| Fault | Effect | Change |
|---|---|---|
| A sink had changes whose acknowledgement the cut dropped. After the heal the confirmed position passed the snapshot, and a new one replaced it. | The new snapshot had no base that the sinks held, and kept the queue that was dropped a moment later. | A snapshot moves only if the confirmations have passed it by a 32nd of the unconfirmed changes. |
| Each trim deleted the range from the start of the table. | RocksDB counts the rows under a range deletion toward a file's size, so each flush starts a compaction of them. A snapshot keeps them, and they are written again. | A trim starts where the last one ended. This also covers the snapshots of restarts, backups and transfers. |
| The snapshot could take only half of the bound from the queue. | 760 s into the cut it had 5.7 GB and the queue 4.7 of 10 GiB, so it was dropped. The queue was kept for another 440 s and never read. | If over 80% of the changes are rewrites, the queue is not replayed even without a snapshot. It then gives way, down to a quarter of the bound. |

With the third change, that cut overflows the queue after about 12 minutes and keeps its exact bases, which take [about a tenth fewer bytes](repair-bases.md) than patches.
From then on the queue's rows are trimmed in the write buffer and never reach the disk.

## Not done

A queue that will not be replayed could be dropped long before the bound, which would halve the disk writes of the whole cut. But the share of rewrites can still fall, and `status` would
report an overflow that no bound has caused. [It was done later](unread-queue.md), with a margin and without counting an overflow.

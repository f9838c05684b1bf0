# The queue that nobody reads

## Problem

During the cut of `copy-set`, the source's disk writes rose from 39 to 83 MB/s per node, and its checkpoints, flushes and compactions from 0.44 to 0.88 cores.
Five replicas wrote and compacted a queue of up to 10 GiB. It overflowed in all partitions, and `CatchUpPolicy` would have skipped it anyway.

## Decision

While a sink is absent, the leader asks the question of the heal in advance, and trims the queue if fullsync wins with a margin. From then on each second's rows are trimmed in the write buffer, as in steady load.

| Condition | Reason |
|---|---|
| The backlog has 24 MiB | A former source groups its lost transactions by at most 16 MiB of queue. The rest covers changes that the sink has but did not confirm. No other reader needs a backlog: pending writes, lag and loss windows come from positions and marks, and fullsync from the index of recent changes. |
| The sink has been absent for 10 s | A new leader knows the sink's position of a second ago, and must not drop what it streams a moment later. |
| Over 60% of the sampled changes are rewrites; 80% without a retained snapshot | The heal repairs from 30%. The backlog would have to double without a rewrite before a replay were cheaper. |

The sample reads the store, so it is repeated only when the backlog has grown by an eighth. The drop is no overflow in `status`, like the skip at the heal that it anticipates: no bound caused it, and no setting should change.

**What can be lost.** No choice is certain, because the writes can change. If the rest of the cut rewrites nothing, its keys cost 36 instead of 32 bytes each with the snapshot,
and about 46 if the leader has restarted since ([catch-up.md](catch-up.md), [repair-bases.md](repair-bases.md)). `catch_up = "replay"` keeps every backlog.

## Measurement

One node per site with 1 GiB, four partitions and 5,000 writes/s of `sessions`, so a partition has about the rate and the memory of one in `copy-set`. The cut lasted 230 s, and the backlog was dropped after about 120.
Cells are per write at the source, in the last 90 s of the cut. One run each on a busy host, where bytes are reliable and CPU times are not.

| | Table bytes | Of those, `STATE` | Checkpoints, flushes and compactions, µs | Of those, `STATE` |
|---|--:|--:|--:|--:|
| Before | 1,231 | 643 | 18.3 | 4.5 |
| Dropped | 857 | 108 | 15.6 | 0.8 |

The gain grows with the cut, since a deeper queue is rewritten more often. What else grows in a cut is small: per write, 3 bytes of the tombstone index and 27 of the index of recent changes reach the store, the latter in steady load too.

On the machines of `copy-set`, all backlogs were dropped 132 s into the cut. Yet after 13 minutes a node wrote 70 to 77 MB/s, against 45 before the cut. So the premise was partly wrong: the rise was not all the queue's.

- **Patches age.** They are empty after a preload, and reach about 430 bytes within minutes, with or without a cut ([store-cost.md](store-cost.md#copies-and-merges)). The model of an aged partition writes more than those machines did.
- **The retained snapshot costs no writes.** That model wrote 1,920 table bytes per write with an open snapshot, and 1,867 without, which is within its variation.
  The snapshot is what `node_queue_bytes` still shows, growing by 4.6 MB/s: the uncompressed size of the deleted records, which stay in their files.

## Storing the queue without compaction

A backlog that will be replayed still costs its compactions. `ScaleModelBenchmark` with one partition of `copy-set` and a cut of 2.7 million writes, in a simultaneous pair:

| `STATE`, per write | Bytes | µs |
|---|--:|--:|
| Steady load | 281 | 2.4 to 2.9 |
| In the cut | 792 | 7.5 |
| In the cut, with files that are cut between sections | 608 | 5.6 |

With separate files, RocksDB moves the queue through the deeper levels without rewriting it. That was not kept: it saves 6% of the store's CPU time in such a cut and none in steady load, for up to seven more files per level in each of 256 partitions.
A column family without compaction would write the queue once, but release 0.4.0 could not open the store.

# Cache misses, and workers that wait for the disk

## Problem

In `copy-set` at `6582c268`, the `read` and `storage-read` threads took 0.72 to 0.84 cores for 2,400 to 5,300 disk reads/s. Partition workers also waited for the disk:

- A timing heuristic switched prefetching on while an eighth of the timed reads waited. Cached metadata reads were timed too, and diluted that share.
- A prefetch held all later writes of its partition. If it found no record, it kept nothing, so the worker repeated the lookup.
- Throttled commits, full write buffers, the expiry index, pages and the undeclared keys of scripts blocked one of 2 to 16 workers that all partitions share.

All figures are from four CPUs of a virtual machine with up to 35% steal time. Compare them only within a table. *Pairs* ran at the same time.

## The floor of a miss

A throw-away program opened a store of 1.6 million keys, and read uniform keys at 1,250 per second on the read pool. Table files left the page cache every 8 s. The rows took turns every 0.5 s.

| Task | CPU µs of the pool |
|---|--:|
| None: only the handoff | 51 |
| **One `pread` of 2.7 KB: the floor** | **161** |
| The same with direct I/O | 174 |
| A miss, with the stored frame | 360 |
| The same, 4 or 16 in one task | 279; 272 |

So a miss is at 2.2 times its floor, which is the platform's: the wakeups and the device's interrupt. A miss whose metadata block is not cached needs a second read.
The same miss takes [about 50 µs](store-cost.md#what-an-uncached-read-costs) in a loop over the page cache. The rest is cold processor caches, so the profile of a node is flat:

| `pread` | Compression for the cache | RocksDB's two lookups | zstd | Cache insertion | Handoff | Hash and patch | Other |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 18% | 16% | 36% | 6% | 5% | 5% | 1% | 13% |

## Changes

| Change | Before | After |
|---|---|---|
| The cache keeps the frame that the store has read. CPU µs per miss in a pair, with three kinds of pool | 381; 366; 397 | 331; 321; 360 |
| A write first looks its keys up in memory, and only its slot group waits for the disk. Read calls/s of the workers in a pair at 3,750 writes/s | 48; 81; 88 | 18; 22; 20 |
| The same, cores of the workers and prefetch threads | 0.326; 0.318; 0.325 | 0.351; 0.310; 0.322 |
| Each uncached read is a task. A pipeline of 64 `GET`s on 8 partitions, with reads of 4 ms: p50, ms | 66 | 31 |

- **The lookup in memory** is RocksDB's block cache tier, which replaces the heuristic. Its result, an absence or metadata, stays in the probation ring until the write is applied. It saves no CPU time:
  a failed attempt costs about what the saved handoffs did. The workers' share of samples in `pread` fell from 2.1 to 0.2%.
  **Its cost in memory**, in pairs of pipelined `SET`s: new keys took 34.4, 31.3 and 31.5 instead of 30.9, 28.8 and 29.3 µs, and cached keys 25.8, 20.2 and 23.4 instead of 25.7, 20.1 and 22.1.
- **Order.** Clients rely on the order of one slot. A mask of slot groups is free to compute, and with 256 partitions a group is one slot.
  Suspending inside `WritePipeline` would save a cache probe, but a resumed operation would have to be ordered with those that wait there, large ones included.
- **Spare threads** replace a worker that waits for the throttle, a read or a checkpoint, in `WorkerPool.callBlocking`. The waiting partition itself still waits. Only the pool's test shows that; no throttled node was measured.
  There are at most 32, because each may hold a batch on the heap.
- **A task per read** costs about 15% more sleeps of the read pool, as compared across two runs.

## Tried and not kept

| Option | Result |
|---|---|
| A pool that wakes its most recently used thread | 0 to 4% per miss. It needs a pool of our own, since `SynchronousQueue` cannot queue. |
| `ForkJoinPool` | 4 to 12% more per miss |
| Huge pages for all of `malloc` on a small node | 0 to 3% per miss |
| Huge pages for the record cache alone | 3 to 6% of the workers' time in a pair whose data differed as much |

### Spare threads for reads

The commit "Replace a partition worker while it waits for the disk" also covered every RocksDB call. With 2 workers and reads of 4 ms, a cached `SET` beside scripts that miss in six other partitions
took 2.0 instead of 16.1 ms at the median and 9.2 instead of 50 at p99, and the scripts ran at 688 instead of 292 per second.

It made `status` and `/readyz` wrong in an overload. They count a partition as leaderless if its current task outlasts 800 ms. On a node of 600 MiB with reads of 8 ms and 2,048 commands in flight,
14 workers were reading keys for writes, probably because the cache had evicted them since their prefetch. These are single runs on saturated CPUs:

| Build | Of 15 reports, those with a leaderless partition |
|---|--:|
| Spare threads for reads | 15; 2 |
| The same, and a second prefetch before each entry | 1 |
| Spare threads for checkpoints and the throttle | 2; 6 |
| No spare threads | 0 |

The second prefetch also exceeded the reads that `KeyCountBoundTest` allows. Reads and checkpoints [got their spare threads back](../bugs/841-disk-waits-hold-workers.md) once `status` [waited for a long task](../bugs/840-long-task-counts-as-missing-leader.md).

### Writes that miss after their prefetch

Only the last option was built; [bug 843](../bugs/843-uncached-write-blocks-partition.md) has its numbers.

| Option | Judgment |
|---|---|
| Pin prefetched records, or bound their bytes | It covers evictions, but neither pages nor undeclared keys. |
| Suspend the write, prefetch the missing key, and run it again | One run per missing page is quadratic for a pipeline's batch, and an eviction can repeat for ever. |
| **Run from memory, and at the first miss repeat on the read pool** | One repetition covers all three causes, with the ordering and validation that large writes already have. |

## Hit rate

A model drove one real `CacheShard` with the benchmark's values for 25 simulated minutes, at a fiftieth of a node. Its Zipf tail is 1.6 times too heavy at that size, so compare only the rows.

| Record cache | Misses/s | Decompressions/s |
|---|--:|--:|
| 728 MiB, as with `3GiB` | 1,735 | 8,616 |
| A quarter of the ghosts; a sixteenth | 1,739; 1,776 | 8,596; 8,560 |
| One second chance instead of three | 1,841 | 8,736 |
| A probation of 4% | 1,720 | 8,550 |
| Compression from the start | 1,708 | 9,323 |
| Uncompressed only within a quarter of the distance | 1,422 | 10,433 |

At 330 µs per miss and 30 per decompression, the last row gains nothing at the real tail. **Wrong guess:** that the policy had much left. Only capacity helps: 900 and 1,100 MiB had 19 and 38% fewer misses.

## Memory

| MiB of `node.memory` | `3GiB` | `64GiB` |
|---|--:|--:|
| Heap, with the write buffers | 1,024 | 21,845 |
| Record cache | 728 | 23,465 |
| Block cache | 303 | 7,851 |
| Memtables and their redo logs | 256 | 2,048 |
| Reserves for the JVM, the network, the databases and compactions; their unused part is page cache | 761 | 10,327 |

In `copy-set` a node had 2.55 GiB resident and 390 MB of page cache, through which it wrote 45 MB/s. Misses still took 0.46 cores there, with 1,600 to 2,200 disk reads/s, on a quieter host than before.
Four fifths of their time in `pread` were for records, so the block cache holds most of the led metadata. The division is unchanged:

| Option | Estimate, not measured |
|---|---|
| Half of the block cache for records | 18% fewer misses, each 16% more expensive |
| 150 MiB of the reserves for records | 15% less time in misses, which is 2.5% of the node's. It leaves a catch-up 240 MB. |
| Keeping the log and compactions out of the page cache | It could then serve a fifth of the record reads, which saves 7% of a miss. |
| A smaller heap at `64GiB` | With 50 million led keys, Zipf reads need hours to fill the cache, so few misses are for lack of capacity. |

## What stands in the way

- Probing the runs and their indexes is a third of a miss on the machines. Of that, the table cache is 3 to 5 points, and 14 in a source's catch-up, where over half of it reopened files. It disappears with a limit of 8,000 open files per replica.
- Hits on compressed entries take 5% of a node's CPU time, because a write decompresses the previous record for its delta.
- A new leader starts with an empty cache.
- A partition [still waits](../bugs/844-background-deletes-read-on-scheduler.md) for a full write buffer, the reads of background deletes, and a follower's rebase of a record above 64 KiB.

# Exhaustion and twice the saturating load

## The benchmark

`taskset -c 28-31 scripts/measure-saturation 1 1`: three nodes of one core and 2 GiB, 24 partitions, no sink, and values of 500 bytes.
Other jobs used those cores too, at a load average of 50 to 95 on 32 cores. Each row is one run.

| Generator | Peak/s | At twice the peak | Elections | Normal p99 | Recovery |
|---|--:|--:|--:|--:|--:|
| First version | 69,608 | 110% | 0 | 57 ms | 5 s |
| A longer warm-up, and the peak at 32,768 in flight | 67,452 | 119% | 0 | 49 ms | 25 s |
| **Commands are dropped beyond a backlog of 4 s** | 75,370 | 109% | 0 | 50 ms | 20 s |

- **The first two rows overstate the throughput.** The client's byte limit refused a large `SET` sooner than a `GET`, so the overload had more reads than the peak.
- The last row also exceeds its peak, probably because deeper pipelines make larger batches. Its worst 5 s had 91%, when the connection to the busiest node met the client's timeout of 10 s.
- The backlog was gone within 10 s. The recoveries of 25 and 20 s are single later windows with a p99 of 117 and 129 ms.
- The data fits the cache, and the generator checks only that a value belongs to its key.

Beyond the cache, the script of [bug 628](../bugs/628-overload-causes-elections.md) had no election. Its rate fell from 1,000 to 430 writes/s in 75 s, by when all 32 prefetch threads waited for the disk.
The four elections of an earlier `copy-set` run were not reproduced. A node now logs `starts an election`, which tells those from handovers. The metadata group still shares a partition scheduler.

## `ExhaustionTest`

| Resource | Limit | Evidence that ends the phase |
|---|---|---|
| Disk reads | A preloaded library serves one `pread` per 2 ms and node. | 10,000 reads have waited behind eight others. |
| Disk space | A file fills each node's tmpfs. | 5,000 refusals, and `ENOSPC` in a node's log |
| Heap | Unread replies of three times its limit are requested. | A refusal for lack of memory |
| CPU | All nodes get one CPU. | 10 s of CPU time, and three times that in the run queue |

It took 6.5 minutes on two cores that other jobs shared. With `clients.total_memory = 16GiB` it fails, because the node exits with `OutOfMemoryError`.
Two sites of three nodes saturated those cores without any load, and needed 131 s to start. So it runs one site of three nodes, and two sites of one.
On the busy machine, two runs had 193 and 1 writes with an unknown outcome in the heap phase, from changes of leaders whose cause was not found.

## `LargeWriteTest` at a load average of 250

Its client waits 30 s for each of 48 pipelined writes of 16 MiB, of which a node runs one at a time. On one CPU beside seven busy loops they took 21.6 s of CPU time and 31.2 s in all,
with a reply at least every 4.1 s. So that timeout is no hang, and the test needs about one core per node.

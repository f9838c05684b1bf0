
**`78ff51f1` kept 99.08% of the writes on schedule and caught up in 176 s, where the link needs 144 s for those bytes.** Both margins are small, and this is one run. It is invalid by read and write p99.
No answer was wrong, no outcome was unknown, and all 8 million keys were equal afterwards.

## Method

[`scripts/bench-hosts`](../../docs/internals/benchmark.md#one-machine-per-node) with the example's options: 3 × 5 virtual machines of 8 cores, 3 GiB per node with the page cache, TLS, 32 partitions, a queue bound of 10 GiB and default settings otherwise.
Seven generators offered 37,500 writes/s and 187,500 reads/s on 20.7 GB of values, and the link had 117.6 Mbit/s. Traffic passed through tunnels in user space, and processes other than the node took about 1.2 cores.
The machines allowed 20,000 open files, fewer than the manual asks for. Each column is a single run, on other machines. **The run of 0.4.0 had about three times the steal time, so part of the gain is the hosts'.**

| | 0.4.0 | `bb96d59b` | `78ff51f1` |
|---|--:|--:|--:|
| Writes on schedule; required 99% | 68% | 98.16% | 99.08% |
| Catch-up, s; required 180, goal 140 | 329 | 198 | 176 |
| The link's time for those bytes, s | 158 | 169 | 144 |
| Link use: whole catch-up; its last tenth | 48%; 15% | 85%; 55% | 82%; 29% |
| Gross link bytes per missed write and sink | | 27.6 | 23.5 |
| Stolen cores per source node: cut; catch-up | 1.3; 1.1 | 0.1; 0.2 | 0.5; 0.3 |
| Cores of a source node: steady; cut; catch-up | 2.8; 3.4; 4.0, at a lower rate | 2.7; 2.7; 4.8 | 2.6; 2.7; 4.7 |

`bb96d59b` had the first changes to [cache misses](../decisions/cache-misses.md), [the queue](../decisions/unread-queue.md), [garbage collection](../decisions/garbage-collection.md), [leaders](../decisions/leader-utilization.md) and [the repair's pace](../decisions/repair-pace.md), which give their own gains.
A profiler sampled one or two of its nodes for 20 s in each phase, and the samples of two nodes were lost. It showed two faults that `78ff51f1` corrects:

- A minute before the heal, the source discarded two thirds of its retained snapshots with 8 GB of disk free, because it counted their uncompressed size. The repair then lacked its exact bases.
- The background rate took 30 s to reach its minimum, and the link was under 55% used for the first 13 s.

## Where the time goes in `78ff51f1`

| Seconds from the heal until no partition that a node leads lags | Half | 90% | Last |
|---|--:|--:|--:|
| Source | 168 | 176 | 176 |
| Sinks | 144 | 168 | 176 |

| | Steady | Cut | Catch-up |
|---|--:|--:|--:|
| Read p99 of the median 10 s, by site, ms | 35; 23; 29 | 41; 34; 29 | 487; 91; 110 |
| Write p99 of the median 10 s, ms | 44 | 52 | 1,597 |
| Echo p99 of the median 10 s, ms | 5.4 | 4.6 | 6.0 |

Over the whole run, write p50 was 20 ms, and read p50 13, 9 and 10 ms. A source node had at most 2.6 GiB resident, and 8.8 GB counted toward its queue bound.

| Mean per node | Source: steady | Source: cut | Source: catch-up | Sinks: steady | Sinks: cut | Sinks: catch-up |
|---|--:|--:|--:|--:|--:|--:|
| Computing, cores | 3.94 | 4.05 | 5.91 | 3.02 | 1.98 | 4.95 |
| Of these, the node | 2.61 | 2.69 | 4.67 | 1.84 | 0.77 | 3.88 |
| Stolen by the host, cores | 0.54 | 0.52 | 0.32 | 0.22 | 0.81 | 0.69 |
| Idle, cores | 3.24 | 3.16 | 1.64 | 4.37 | 4.86 | 2.24 |
| Threads waiting for a CPU | 1.14 | 1.56 | 15.76 | 0.52 | 0.12 | 5.75 |
| Disk busy, % | 33 | 39 | 54 | 24 | 11 | 49 |
| Disk reads, 1,000/s | 1.9 | 2.3 | 6.9 | 1.9 | 0.7 | 3.4 |
| Disk writes, MB/s | 52 | 81 | 82 | 46 | 0 | 159 |
| Sent, MB/s | 55 | 61 | 63 | 53 | 41 | 71 |

| Threads' cores | Source: steady | Source: cut | Source: catch-up | Sinks: catch-up |
|---|--:|--:|--:|--:|
| Cache misses (`read`, `storage-read`) | 0.47 | 0.49 | 0.65 | 0.55 |
| Checkpoints, flushes and compactions | 0.44 | 0.61 | 0.74 | 1.13 |
| Consensus and client loops | 0.80 | 0.82 | 0.57 | 0.56 |
| Partition workers | 0.51 | 0.51 | 0.61 | 0.76 |
| Repair (`background`) | 0 | 0 | 0.94 | 0.09 |
| Link codec | 0.13 | 0 | 0.49 | 0.24 |
| Garbage collection | 0.08 | 0.08 | 0.42 | 0.30 |

**Why the last ones were last: saturated CPUs.** Two source nodes finished after 140 and 144 s, with 23 and 25 Mbit/s each. The other three had 17 to 22 Mbit/s and 14 to 19 waiting threads, and could not take over the free link.
`site-a-1` lost 0.7 cores to steal time, and kept its seven leaders for at least 160 s of the catch-up. The source moved 13 leaders in the last 30 minutes, against 73 with 0.4.0.

## `quick` on an idle machine

`bin/headwater bench --warm-up 30s --steady 20s --settle 10s` on 32 cores, with the same generator. The builds alternated three times.

| | 0.4.0 | `70b71c84` |
|---|---|---|
| Valid runs | 2; the other had a read p99 of 10.1 ms before the cut, with the most steal time | 3 |
| Catch-up, s | 16.4, 16.3, 16.7 | 16.0, 15.9, 16.1 |
| Read p99 of the first 10 s after the heal, ms | 8.6, 8.6, 9.5 | 7.6, 6.8, 7.1 |
| Write p99 in the catch-up, ms | 14.5, 15.5, 16.1 | 14.0, 12.5, 13.1 |
| Cores of a source node: steady | 1.50, 1.47, 1.47 | 1.44, 1.47, 1.46 |
| The same in the catch-up | 2.37, 2.40, 2.45 | 2.15, 2.09, 2.14 |
| Cores of a sink node in the catch-up | 1.80, 1.82, 1.79 | 1.79, 1.73, 2.02 |

One to three sink nodes of each new run took about 0.6 cores more than the others in the catch-up. The cause is unknown.

An earlier comparison had `16d09858`, with the bug fixes but without the speed changes. It took about 2% more CPU time than 0.4.0 at the source, and 7% more at a sink. Each build had two valid runs; the third of `16d09858` lost a third of its CPUs to steal time in the catch-up.

## What stands in the way

- **Read p99 of 10 ms** was met by no site's median window, not even in steady load, where the echo probe alone had 5 ms and a source node measured 11 to 18 ms over the run.
  In the catch-up, 16 threads wait for a source node's CPUs. A repair keeps its minimum rate there, which trades latency for catch-up time. A lower thread priority for it [cost 17% of the link](../decisions/repair-pace.md).
- **Late writes** came almost only in the catch-up, and their p99 grew from 1 s to over 10 s in its last minute. Some node completed fewer writes than it was offered; the limiting stage was not found.
- **The goal of 140 s** is below the link's 144 s for these bytes. It needs fewer bytes, and no tail.
- **Not measured:** `overflow` recovery on these machines. [One starved node](starved-node.md) was compared later.

# One worker and one event loop

## Problem

Five nodes with `node.cores = 16` took 199 µs of CPU time per write, and with `node.cores = 3` about 140, for the same work. The difference was threads:
each of eight partition threads saw too few tasks to batch, so it woke for every one, and three client loops each polled thousands of times per second.
A write caused 2.4 context switches. It also waited for three timers in a row: the partition's, Raft's and the log's.

With spare CPUs, read rounds were 0.25 ms apart. That is why a sink that only read took 1.44 times the CPU time of release 0.3.0.

## Design

| Part | Chosen | Rejected |
|---|---|---|
| Partition threads | `WorkerPool`: a serial queue per partition. One worker runs a batch, and another joins when a queue has waited for half an interval. The loop's polls supervise this, so it needs no timer. | Evaluating on the loop: a cache miss would block it. A timer thread for the queues cost 1.2 µs per write; the loop runs their timers now. |
| Client loops | They *attach* to the consensus thread while both together use under 60% of a CPU, and leave at 75%. Connections never move. | Utilization by elapsed time: on a busy host, waits for a CPU detached the loops, which cost 25 µs per write more. It is CPU time now, unless [polls are late](#a-starved-consensus-thread). |
| Timers | A write waits once, for the workers' batch. Its proposal leaves at the next poll. Read rounds are 1 ms apart unless they exceed 16 requests. | Waking the loop for each peer message: about 10 wakeups per ms instead of 3, on paper. |
| Commit notices | Under load, the next append, read reply or tick carries the index. | |
| Followers | They apply every 100 ms or 48 KB, after the leaders' batch, and first load the index slots, entries and leaves of all keys. | |

## A starved consensus thread

CPU time alone never reaches 75% on a thread that loses a quarter of its CPU ([bug 641](../bugs/641-signals-and-futures.md)). `LoopUtilization` therefore also counts the polls after which the thread could not sleep.
The real loops ran 1,000 client tasks per second for 6 s, in three alternating pairs on a busy host:

| Client tasks; consensus CPU | Signal | Tasks on the consensus thread | Longest delay, ms |
|---|---|--:|---|
| 65% of a CPU; shared with a busy thread | CPU time | 100% | 1,642, 1,519, 1,506, and growing |
| | With late polls | 12% | 287, 304, 272 |
| 10% of a CPU; not pinned | CPU time | 100% | 7, 9, 13 |
| | With late polls | 100% | 11, 10, 8 |

The CPU time per write of a whole site was not measured again.

## Each step

Five nodes, 37,500 writes/s, with the profiler, on a Xeon host whose other CPUs were overloaded. These are single runs; unchanged code varied by 9% between them.

| Change | µs per write |
|---|---|
| Pool, attached loops and one wait, together, at the longest intervals | 199 to 146; partition threads 91 to 56, loops 60 to 39; 2.4 to 0.5 context switches |
| Larger follower batches with overlapping cache misses | Apply 26.3 to 22.4. With batches of about ten writes, [the overlap had gained nothing](blind-followers.md). |
| Decoding a patch's edits without branches | A leader's composition 3.0 to 2.4; no visible gain in checkpoints |
| A fixed receive buffer for peers | Receive calls 3.5 to 2.8 |
| Not kept: huge pages for code; G1 with a heap of huge pages | 138 to 135; to 128, with a write p99 of 483 ms on a busy host |

## Intervals

3 × 3 nodes at 15,000 writes/s and 75,000 reads/s on an idle machine with 32 AMD EPYC cores, 4 s per row. Latency is that of a closed-loop probe; the benchmark reports about 1 ms more.
CPU time is the source's, reads included. It includes the compiler, whose share was 30 µs for 0.3.0 and fell during the other rows.

| Write batch; poll; sync, ms | Write p50, ms | µs per write |
|---|--:|--:|
| Release 0.3.0 | 5.1 | 252 |
| 2; 0.5; 2 | 4.5 | 190 |
| 1; 0.5; 0.5 | 3.1 to 3.3 | 235 to 248 |
| 1; 0.25; 0.5 | 2.7 | 275 |
| 0.5; 0.25; 0 | 2.2 | 276 |
| **0.5; 0.125; 0**, about what spare CPUs get | 1.8 | 283 |

Syncs are the price of low latency: 150 µs of CPU time each on that machine, and 1,600 per second. A sink took 120 to 150 µs in all rows, and 166 with 0.3.0.

## Against release 0.3.0

Three alternating runs of `17ced8e7` on that machine, 15 s each after 35 s of load. Each site has five nodes and 32 partitions, and shares 12 CPUs with its generator. The two sites ran at the same time.
The first pair had steal time. **The required 0.6 is missed in both.**

| | 0.3.0 | Now | Ratio of medians |
|---|---|---|--:|
| Cached, `node.cores = 16`, 37,500 writes/s: µs per write | 242, 220, 216 | 156, 138, 140 | 0.64 |
| Write p50; p99, ms | 11.1, 7.8, 7.4; 1,876, 31, 20 | 7.8, 5.5, 5.7; 18, 12, 11 | 0.73; 0.38 |
| Evicted, `768MiB`, 5,000 uniform writes/s: µs per write | 1,723, 1,505, 1,617 | 995, 1,001, 935 | 0.62 |

These CPUs were only half busy with the new build, so it chose medium intervals and spent part of the gain on latency. The evicted site spends half of its time on polls and syncs.
The one stall, of 2.4 s, was in 0.3.0 while the host withheld CPUs. No run of the new build on this machine had one.

| Cached, µs per write | Now | Floor | What remains |
|---|--:|--:|---|
| Event loop | 46 | 16 | Socket calls, sleeps, and Raft's cost per entry of a few writes |
| Partition workers | 45 | 29 | Flat: no stage has over 4 µs, and most wait for memory. The 10% of writes that create or delete a key ask RocksDB, for 5 µs. |
| Checkpoints, flushes, compactions | 17 | 8 | Composing patches at five replicas |
| Log | 12 | 3 | Syncs |
| Collector, compiler, control plane | 18 | 3 | The compiler's 5 µs end in a longer run |

## Other loads

Single runs of 3 × 3 nodes with a cut. Only the first was valid.

| Load; cut | Worst read; write p99 in the cut, ms | In the catch-up | Write p50, ms |
|---|---|---|--:|
| 15,000 writes/s; 40 s | 5; 7 | just under 10; 21 | 3.3 |
| 30,000; 120 s | 6; 11 | 56; 85 | 5.1 |
| 45,000; 40 s, at `1ad61048` | 8; 15 | 70; 96 | 9.9 |

At twice the load, the compilers take 4 to 5 cores after the heal and the repair as many. Threads then wait for a CPU, and the echo probe's p99 alone is 5 to 7 ms. That run's first window was late too, with 43 s of steal time.
`SCHED_IDLE` for the optimizing compiler and compactions, nice 12 for background threads and short slices for the pools lowered read p99 after a cut of 30 s from 20 to 16 ms, with more long safepoints. That was not kept.

256 partitions on three nodes take 250 µs per write, and 24 take 193, in one simultaneous pair at 15,000 writes/s with spare CPUs. Write p50 was 2.96 and 2.78 ms.
An entry then holds one write. Only entries that span partitions would change that; a node of a large site has about 32 replicas.

**Wrong guess:** that the renames and directory syncs of a new log segment, which all replicas reach together, cause the long stalls. In a trace they took at most 1.5 ms, on ext4 without a journal.

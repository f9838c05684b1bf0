# The CPU of a write and of a read

## Problem

With [one polled loop](event-loop.md), a write cost 0.654 and a read 0.603 of release 0.1.0. async-profiler, with kernel stacks, and
`schedstat` gave these figures for `4277b2c`, in percent of a core per node. The machine was busy.

| Threads | Source, 15,000 writes/s | Sink, the same | Sink, 8,300 reads/s |
|---|---|---|---|
| Partition | 58 (1,900 wakeups/s) | 27 | 2 |
| Event loop | 31 | 19 | 34 |
| Log | 14 | 5 | 1 |
| Link | 15 | 8 | 2 |
| Checkpoints and RocksDB | 7 | 6 | 0 |
| Read pool | 0 | 1 | 6 (440 wakeups/s) |
| JIT compiler, collector, control plane | 14 | 11 | 6 |

No function has more than 2%, apart from the kernel's wakeups. The hottest ones are single cache misses in hash tables.

## Roofline

Estimated from the costs in that profile: 14 µs per loopback send, 5 per receive, 22 per timed sleep, and 135 per write with `fdatasync`.

| | Unavoidable at this load and these batch intervals | µs |
|---|---|---|
| Read | Per millisecond, for 8.3 reads: three client sends and receives, two peer sends and receives, one sleep. Then 2 µs to find and copy 3 KB. | 16 |
| Write | Source: the same calls (23), and 500 syncs/s on three nodes (14). Sinks: 160 syncs/s and their messages on six nodes (16). Nine replicas patch and hash a record (45). The codec runs four times (20). | 120 |

## Changes

Two or more one-site deployments ran **at the same time** on one busy machine, so they shared its noise:
`bench --mode cpu --sites 1 --keys 120000 --write-rate 15000 --read-rate 25000 --threads 3 --set node.cores=3`. Each row is one pair,
and differences below about 5% may be noise. Runs in sequence, on shared 8-core machines, differed by up to 50% and were discarded.

| Change | Without | With |
|---|---|---|
| The JIT compiler's default trap limits again. A limit of 0 also turns off intrinsics: lambdas were allocated by a call into the JVM. | 162 µs per write | 147 |
| A partition thread takes writes and committed entries every 2 ms (`BatchingScheduler`) | 157 µs; write p50 6.4 ms | 144; 6.8 ms |
| Reply at the commit. It is what lets the leader apply late, and takes one thread hop out of a write. | Not isolated | |
| Fill spare log segments in writes of 32 KiB. ext4 visits every block of a cached 1 MiB folio in each sync. A C probe: | 176 µs per sync | 146 at 64 KiB, 135 at 16 |
| Read absent keys and unapplied changes on the event loop; start a cache miss during the round | Read pool: 5.8% of a core, 441 wakeups/s (profiles in sequence) | 2.7%, 121 |
| A deque instead of a tree for the queue's recent rows | 1.7% of a source's samples | 0.8% |
| Together: probe only a majority; one send per peer and turn; the partitions' timers share a wakeup; `HGETALL` sizes its reply once | 36.5 µs per read | 34.4 |

**Probing a majority** had been rejected because one slow follower would set the read latency. Now a round that is open at the next
batch goes to all voters, and a follower that owes a reply is skipped. So a stall delays one round by 1 ms. An idle node has no next batch, and probes all.
It still raised read p99 from about 4.1 to 4.8 ms, so a leader that has just committed an entry probes all voters too. The published CPU figures precede that rule.

**Replying at the commit** happens after the entry is handed to the partition's thread. So any task that a client causes afterwards
runs behind the apply, and only reads of named keys need the unapplied changes, which they already used.

## Tried and dropped

| Option | Result |
|---|---|
| One poll per millisecond | Reads 6 to 9% cheaper in three pairs, writes 2%; read p99 about 1 ms higher. A client that waits for each reply would get half its rate. |
| Raft batches every 1.5 ms | Reads 5% cheaper, for more latency |
| Partition batches and syncs every 4 ms | 140 instead of 160 µs per write; write p50 9.0 instead of 6.6 ms |
| Generational Shenandoah with huge pages | 147 against 150 µs per write, 45 against 42 per read |
| `-XX:-ZProactive`; a soft heap limit of a quarter of `node.memory` | 1% and nothing |
| `O_DIRECT` for the log | 155 µs per sync |

What remains is mostly the fixed cost of each poll and sync, which only more latency or more load per node reduces.

## Tuning that was kept

| Setting | With | Without |
|---|---|---|
| glibc huge pages and reuse, 4 GiB nodes; three pairs | 163, 142, 143 µs per write | 171, 146, 151, and 260 to 330 MiB less memory |
| glibc settings of smaller nodes; resident MiB with `768MiB` and `2GiB` | 463; 1,153 | 552; 1,306 |
| Initializing classes at the start; a new node's first five commands, three runs | 83, 99, 109 ms | 104, 149, 150 |
| Trimming the native heap; resident MiB with `560MiB`, `768MiB`, `2GiB` and `4GiB` | 357; 463; 1,153; 3,486 | 354; 467; 1,054; 3,481 |

**Trimming showed no gain**, but it acts only above 85% of `node.memory`, which the last pair barely reached. It stays until a run
of hours shows that the memory bound holds without it.

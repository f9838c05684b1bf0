# Batching by load

## Problem

A write took 6.1 ms at the median, of which the sync is 0.35. The rest was three fixed timers: the partition thread's 2 ms, Raft's 1 ms with two polls,
and the log's 2 ms. They save CPU time, which an idle machine does not need.

## What each timer costs

A temporary build read the three intervals from a file. Each row is 4 s of one run of 3 × 3 nodes on an idle 32-core virtual machine. Latencies are those of a
closed-loop probe beside the load, and cores those of the three source nodes, with 0.1 to 0.7 for the compiler. The spike is not in the history; it only multiplied the intervals.

| Factors: partition; Raft; sync | 15,000 writes/s: write p50; p99, ms | Read p50, ms | Cores | 30,000 writes/s: write p50; p99, ms | Cores |
|---|---|--:|--:|---|--:|
| 0; 0; 0 | 1.3; 5.6 | 0.5 | 5.6 | 2.0; 8.4 | 7.4 |
| 0; 0; 0.5 | 1.6; 4.5 | 0.4 | 5.0 | | |
| 0; 1; 0 | 3.6; 9.9 | 2.1 | 4.0 | | |
| 0.25 each | 2.2; 5.7 | 0.9 | 4.6 | | |
| 0.5 each | 3.1; 6.1 | 1.2 | 4.0 | 3.8; 9.4 | 5.3 |
| 1 each, as before | 5.1; 8.9 | 1.8 | 3.2 | 6.0; 13 | 4.8 |
| 2; 1; 2 | | | | 7.9; 15 | 4.7 |
| 2; 2; 2 | | | | 10; 18 | 4.2 |

Without timers, each event loop was 77 to 92% busy, which leaves no margin. So one factor from 0.25 to 2 scales all three (`BatchController`). It follows the
highest of the node's share of `node.cores`, the machine's utilization, and the busiest event loop's. Raft's interval stops at 1, because reads wait for it: 2 raised their p50 from 2.2 to 3.4 ms.

## Many cores

Five nodes on 16 CPUs, with 37,500 writes/s and 30,000 reads/s. Cells are cores; each is one interval of 4 s.

| `node.cores`; partition threads; client loops | Factor 1 | Factors 2; 1; 2, with every thread batching |
|---|--:|--:|
| 3; 2; none | 6.8 | 6.7 |
| 16; 8; 4 | 10.5 | 7.7 |
| 16; 4; 1 | 9.3 | 7.1 |
| 16; 8; none | 8.9 | 7.0 |

Each further thread costs its wakeups, about 60 µs each with its cold caches. Client loops now poll between the consensus loop's polls, and there is one per five cores.
The partition threads stay, because a catch-up and cache misses need them. The gain of the polling was not isolated.

## Result

Three alternating runs against 0.3.0, with 10 s each. The new build also has store format 3.

| | 0.3.0 | Now |
|---|---|---|
| Spare CPUs, three nodes, 15,000 writes/s and 25,000 reads/s: write p50, ms | 6.2, 6.5, 6.1 | 2.7, 2.8, 3.3 |
| Write p99; read p99, ms | 12 to 13; 6.8 to 7.4 | 6.9 to 8.6; 4.6 to 5.2 |
| Cores | 2.7 to 3.0 | 4.0 to 4.4 |
| The same with `--shared-connections`: read p99, ms | 12.1, 12.5, 12.7 | 7.7, 8.6, 7.2 |
| Five nodes with `node.cores = 16` on 12 CPUs, 37,500 writes/s: µs per write | 212, 225, 211 | 202, 215, 234 |
| Their write p50; p99, ms | 7.2 to 8.2; 18 to 21 | 8.8 to 11.3; 16 to 22 |

**The busy case gained nothing**, although the table above promised a quarter, and its median rose. The cause is not known. The new format's cost was not
separated, and in the spike every partition thread batched, whereas the product requires six tasks per interval.
[One worker](one-worker.md) has since replaced these threads and timers.

## Bursts and slow reads

**Problem.** [Write p99 after a catch-up](../measurements/comparison-with-0.3.0.md) was 16 ms, against 12 with release 0.3.0. A log of the factor showed it at 2 from the heal on.
The last seconds of a repair, and the compiler's work, count toward the phase after it, so that phase had the p99 of the longest intervals.
On [separate machines](../measurements/where-the-time-goes.md), by contrast, reads waited 30 ms for a CPU, while each node still sent 9,000 packets/s, most of them to its four peers.

A temporary build read the intervals from a file. Each row is 4 s of one run on 32 AMD EPYC cores, in this order, with a closed-loop probe. CPU time includes the reads and the compiler.
The host withheld CPUs at times, so only the packet counts are precise.

| Write batch; poll; sync; round, ms | Write p50; p99, ms | Read p50; p99, ms | µs per write; of that the event loop | TCP segments/s, clients included | Stolen cores |
|---|---|---|---|--:|--:|
| **Source of `quick`, in the cut** | | | | | |
| 1; 0.125; 0.25; by load | 2.2; 6.2 | 1.1; 3.4 | 288; 117 | 99,000 | 0.2 |
| 1; 0.25; 1; by load | 2.8; 6.9 | 1.4; 4.2 | 234; 98 | 96,000 | 0.2 |
| 2; 0.5; 2; 1 | 5.8; 22 | 2.0; 7.1 | 223; 78 | 75,000 | 3.6 |
| 4; 1; 4; 1 | 9.6; 21 | 2.9; 8.7 | 216; 80 | 69,000 | 4.7 |
| **Five nodes, 37,500 writes/s and 62,500 reads/s** | | | | | |
| 4; 1; 4; 1 | 6.8; 12 | 1.8; 4.0 | 134; 61 | 105,000 | 0 |
| 4; 1; 4; 2 | 9.1; 15 | 3.6; 7.1 | 156; 59 | 79,000 | 0.2 |
| 6; 1.5; 6; 3 | 13; 22 | 4.9; 11 | 153; 53 | 70,000 | 0.1 |
| 4; 1; 4; 1 | 7.5; 13 | 2.1; 5.1 | 182; 77 | 103,000 | 0.2 |
| 4; 1; 4; 2 | 10; 20 | 3.9; 7.6 | 167; 63 | 78,000 | 1.1 |

- **A factor above 1 now needs 20 s of load that asks for it.** It adds about 4 ms to a write and saves under a tenth of the CPU time, which a burst does not repay.
- **Rounds grow to 2 ms while the factor is above 1 and read p99 above 10 ms**, in proportion to it. That saves a quarter of all packets. A node that meets the latency limit is never slowed by it.
- **The source's higher CPU time in `quick` is the price of its write p50**, which is half that of 0.3.0. Syncs take 51 instead of 17 µs per write, and polls and messages 117 instead of 78.
  No row is cheaper at the same latency, and the target of 3 ms leaves no margin, so this stays.

| Not built or not kept | Reason |
|---|---|
| Longer rounds by utilization alone | They would add 3 ms to reads in a catch-up that is otherwise within 10 ms. |
| Delayed TCP acknowledgements | A peer connection already has one per two messages. Only one connection for both directions would remove that third of the packets, and it changes the protocol. |
| Sampling the counters of `CLUSTER SLOT-STATS` | They and the hot keys were thought to take 9% of a pipelined `GET`. A profile with exact frames shows 3.2% and 0.7%. Buffering the additions left 2.7%: the cache miss is on the request, which its reply needs anyway. |

The latency histograms took 1.9% of that `GET`. With one writer each, and reused instead of regrown every 100 ms, they take 0.8%.

**Sites of 40 nodes** with one to five zones start with eight replica sets, so a node exchanges Raft messages with four peers and hosts 30 to 34 of 256 partitions. Its batches are those of five nodes with 32 partitions.

## After release 0.4.0

Each figure is from [nodes of one site that ran different builds at the same time](garbage-collection.md#method), with TLS.

- **The fixes after 0.4.0 cost a source nothing in steady load**: 1.01, 1.00 and 1.01 times its CPU time. A sink took 1.04 and 1.02 times, and 1.07 in `quick`.
  The one new function in its profile decoded the whole replication state for the served position; it now has 1 sample instead of 18. Admission by queueing time acts only after a wait of 200 ms for a worker, and was not timed.
- **Saturated with `SET EX 5`**, where writers now pay for expiry, the fixed build led 0.95, 0.91 and 0.94 times the writes of 0.4.0, with 1.06, 1.01 and 0.97 times its CPU time. That run had no TLS, and overloaded CPUs.
  The collector took a fifth of each node's CPU time in it, which was not examined.
- **[Fewer collections and huge pages](garbage-collection.md) bring a source to 0.91 to 0.92 of 0.4.0.** The rest of its excess over 0.3.0 remains the price of the write p50, as above.
- **Steal time and other processes already count.** The factor follows the busy and stolen time of the node's CPUs in `/proc/stat`, if that exceeds the node's own share.
  At 8,000 requests/s, a node's loop, workers and log ran 1,680, 510 and 980 times per second with spare CPUs, and 450, 470 and 430 times with a third of the CPU time stolen.
- **The first 10 s after a heal.** A source and a sink had 141 and 202 deoptimizations, nearly all in the code of a repair, and each spent 3.5 s in the optimizing compiler. The event loops and the read pool spent under 2% of their time in the JVM's runtime, so they are delayed by the competition for CPUs.

| Not built | Reason |
|---|---|
| One connection for both directions between peers | Pure acknowledgements are about 40% of the time that the loops of `copy-set` spend transmitting. Half of them go to clients, and Linux sends one at every read that finds two segments. |
| Resuming batches after one large batch | With one generator thread and 8,000 reads/s, a sink polled only half of the time, and its client loop then took 9% of a core. The profiles of `copy-set` show only polls. |

## Waiting for a CPU

The event loops and the log request time slices of 100 µs. In three pairs of intervals at 30,000 writes/s, read p99 went from 6.1 to 5.0, 6.0 to 4.4 and, without timers, 5.1 to 6.1 ms. So
the gain is small in steady load; a catch-up was not measured. Short slices for the partition threads added nothing. A higher nice value for the compiler or the collector was rejected on paper:
[it slowed restarts](node-failure.md) and [lengthened safepoints](node-cpu.md).

## Not solved

- **A cold start.** With `bench --warm-up 0s`, read p99 in the first 10 s was 0.5 to 0.95 s before this change, and the generator's own delay 88 ms. Each node compiled about 500 methods in the first second.
  Six compiler threads instead of two gave 1.1 to 1.7 s, on a busy host. It needed [a warm-up](cold-start.md).
- **256 partitions** on 2 × 3 nodes at 3,000 writes/s took about 3.1 to 3.3 cores, and 24 took 2.5 to 2.9, on a busy machine. A third of the capacity was not reproduced; capacity was not measured.
  The profile is flat: an entry holds one write, and the fixed costs are the sessions' ticks with the tombstone scan (5 to 6%), the control plane (7%) and Raft's tick (1 to 3%).

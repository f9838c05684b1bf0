# What a catch-up costs, and how fast it may go

## Problem

With [pinned threads](cpu-assignment.md), the full `default` run took 363 s at 45% of the link, and failed the read limit after the heal.
The question was whether less work per repair gives both a shorter catch-up and lower latency.

## Method

The full profile on one 32-core machine, with the link cut and healed by hand after 6 to 7 minutes. Variants ran on different nodes
of one run, or were switched inside it. Every figure is one interval of 4 to 20 s. Steal time, which the host takes from the
virtual machine, varied between 0 and 3 cores at constant load.

## Profile of a catch-up

Percent of a core per node, at `df3a4a0`.

| | Source, 4 CPUs | Sink, 1 CPU and a sixth of 10 shared ones |
|---|---|---|
| Client and consensus threads | 70 | 53 |
| Read threads | 22 | 7, later 20 |
| Partition threads | 117 | 53, later 75 |
| Link encoding or decoding | 50, of which 29 for whole records | 21 |
| Repair reads | 33 | 2 |
| Flushes and compaction | 15 to 30 | 5, later 35 |

Both sides are saturated. At a sink, the later figures begin with its first large compaction, about 80 s after the heal.

## Changes

| Change | Effect by itself | Kept |
|---|---|---|
| Whole records go through zstd while the encoder is busy and the link is not | Encoding 53 to 61 became 37 to 45, decoding 21 became 13. Progress was 0.99 and 1.15%/s against 0.97, 0.99 and 1.05. In the full run, repair bytes per missed write rose from 18.4 to 27.6. | Yes, because it uses only an idle link |
| One event loop for clients and consensus on a single request CPU | At a sink, 44 instead of 46 to 48, and half the context switches; the node's median p99 was 3.1 ms against 3.3. A source used 64 to 66 instead of 70 to 76, in another run. | Yes |
| Two repair threads on three cores | The single one was always runnable. Repair reads rose from 37 to 45, in another run. | Yes |
| A full record cache admits one missed read in eight | Misses of writes fell from 19 to 13 at the source, but its read threads rose from 22 to 27, and a sink's from 8 to 17. | No |
| `SCHED_BATCH` for read threads; one CPU per link encoder | No change | No |
| Netty's leak detection off | About 0.1, from a profile | Yes |

Wrong guess: the encoder was the limit. Progress hardly depended on it, which suggests that the throttle stood at its minimum of
16 MiB/s. A node is charged about 3.9 GB for the full catch-up, which takes 245 s at that rate.

## Compaction of records

A catch-up writes 3 GB of records at every sink node. `StorageBenchmark` loaded 2 million keys on a saturated machine, the three variants
side by side, and then compacted them:

| Level-0 files per merge; base level; level ratio | Compaction CPU | Written |
|---|---|---|
| 6 to 10; 256 MiB; 10 | 102 s | 7.3 GB |
| 6 to 10; 256 MiB; 4 | 98 s | 7.2 GB |
| **12 to 20; 1 GiB; 4** | 77 s | 3.1 GB |

Wrong guess: the ratio alone would halve the work. A level-0 merge was larger than the level that received it, so a lower ratio
only added a level. With a ratio of 4, the upper levels add up to a third of the last one instead of a ninth.

## Stalls of sink reads

While sinks compacted, their slowest read in 4 s took 165 to 500 ms; safepoints took at most 46. A wall-clock profile found read threads
waiting for an allocator arena while they evicted cache blocks (33 samples), and for RocksDB's mutex (10). The holders were not
traced. Compaction, at nice 12 on saturated shared CPUs, is the likely one. Nice 0 did not help: the full run below had windows of 63 to
790 ms. It now has nice 6 there.

## The full runs

Both are `--profile full` with `default` recovery, one run each.

| Commit | Catch-up | Link use | Write p99 | Windows over 10 ms | Worst | Device writes in the catch-up | Steal, cores |
|---|---|---|---|---|---|---|---|
| `053cf5f`: the changes above, level ratio 4, nice 0 | 294 s | 71% | 27.8 ms | 19 of 168 | 790 ms | 367 MB/s | Up to 2.8 |
| `bde3d4c`: + larger merges, nice 6, the throttle below | 261 s | 81% | 19.1 ms | 2 of 165 | 15.7 ms | 286 MB/s | Up to 1.3 |

The host was quieter in the second run, so its gain is not isolated.

**The throttle had no range**: its minimum was the rate at which these nodes saturate, and a sink's charge of 1 KiB per repair never
limited anything. The minimum is now 10 MiB/s. At the target's load per node, 1.5 times this one, that would take 590 s, just within
the required 10 minutes. A sink charges 4 KiB, and write latency also lowers the rate.

Wrong guess: that would lengthen the catch-up to about 400 s. It was as fast, so either the throttle was mostly above its minimum,
or the 3.9 GB, which come from one older run, are too high. The throttle's rate is not exported, so neither was confirmed.

Both late windows of the second run came 10 to 30 s **after** the catch-up, without steal time. The first was late at all three sites,
with a generator delay of 3 ms instead of 2. During the second, a monitoring script was reading `/proc` on the same machine. The sinks
then purge 900,000 tombstones, compact, and serve reads from a cache that the repairs have filled.

## Not tried

- Reading and encoding a repair once for both sinks, which would save up to 40% of a source's core.
- Keeping the bases of repairs out of a sink's record cache, and pacing the purge.

## `zipf` writers

The first pinned quick runs of `zipf`, at `792f293`, took 0.466 and 0.313 of the cut; separate machines had needed 0.243 and 0.284, with a fifth
of the reads. No earlier commit was run this way, so it is not known whether the changes above contribute.

With `default` recovery, sink read p99 was 26 to 1,663 ms in every window of the catch-up, while the source's stayed near 10 or below. For the last
20 s the link was a fifth used, and the sinks were `streaming` with up to 60 s of lag, so some partitions were replayed. Suspects: reads of hot keys
with many unapplied changes, and a replay at the throttle's lower minimum.

The stalls were rare reads that waited for the partition thread ([read-path.md](read-path.md#the-last-two-waits)). The replays ended
once the retained snapshot could pass half of its bound ([catch-up.md](catch-up.md)). At `207bb1d` the catch-ups took 0.406 and 0.286
of the cut, and the worst windows after the heal had 9.1 and 7.4 ms. With `default` recovery the link is at most half used in the
last 20 s; that tail was not examined.

## A full run on a busy host

`f232cea`, `default`, seed 1: 290 s at 82% of the link, 32.1 bytes per missed write, and a write p99 of 27.9 ms.
30 of 168 windows were late: 2 before the cut, 16 in it, and 12 after the heal.

- The late windows of the cut came in four minutes with a mean steal of 1.4 to 3.3 cores. The sinks, which then only serve reads,
  were almost as slow as the source. Eight windows after the heal came with similar steal.
- Four windows of 10 to 13 ms, at the sinks near the end of the catch-up, had little steal. They are the product's.
- In one window the generator paused, and all three sites had 200 ms. Such a pause of 200 to 500 ms also occurred in four quick
  runs, two of them while a profiler attached to nodes. It did not recur in the run that logged the generator's safepoints and
  collections, so its cause is open. It alone makes a run invalid.

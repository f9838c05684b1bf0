# Where the time of a catch-up goes

## Problem

At `3f5fce6d`, `copy-set` ran on 15 machines with 8 cores, with an overflow in a cut of 20 minutes. After 420 s the sinks were 64 and 74% done, and the link was 30 to 45% used.
The limit is [130 s](../measurements/catch-up-bytes.md#the-entropy). No partition had a long tail to measure, because none was near its end.

These are 180 s of that catch-up. Thread cells are cores running; waiting for a CPU.

| Nodes | Steal; idle, cores | Rate limit, median MB/s | Background threads | Storage reads | Link encoders or decoder |
|---|---|--:|---|---|---|
| Three sources | 0.1 to 0.7; 1.7 to 2.0 | 42 to 550 | 0.36; 0.8 | 0.6; 2.7 | 0.24; 0.3 |
| Two sources | 1.0 and 1.3; 1.3 and 0.9 | 3 and 6 | 0.3; 1.6 | 0.7; 5.6 | 0.16; 0.5 |
| Eight sinks | 0.1 to 0.9; 1.2 to 2.6 | **3** | 0.09; 0.4 | 0.46; 2.6 | 0.11; 0.2 |
| Two sinks | 3.6 and 5.0; 0.7 | 3 and 5 | 0.04; 0.3 | 0.06; 0.6 | 0.09; 0.3 |

So the machines mostly waited, for two things:

1. **The sinks' rate limit**, which allowed 1,700 of the needed 8,500 keys/s per node. [The controller](catch-up-control.md#yielding-only-while-it-helps) has changed.
2. **Other threads.** A thread waited two to six times as long as it ran, and each stage had one step in flight. This was the first suspect, and only the sinks' limits showed the other cause.

## More work in flight

| Stage | Before | Now |
|---|---|---|
| Chunks that a session reads at once | 1 | Up to 4, while the link sends faster than it reads and the rate limit does not bind |
| Background threads of 8 cores | 4, for 12 sessions | 14. A task is charged in advance, or all would start whenever the limit allows one. |
| Version requests in flight | Those of 0.75 s | 1.5 s |
| A sink's cache misses | One packet, and then its evaluation | Up to 256 statements of the next packets, during the evaluation |
| A replayed packet at a sink | Always passed through a background thread | Only while the rate limit binds |

Only the first row is measured by itself. With reads of 25 ms in `FirstFullsyncTest`, one partition used 31% of its link, and now over 80%.
Wrong guess: overlapping reads only while the link has held no frame back. A growing window does that all the time, so it gave 62%.

A repair from a patch at first read its base record twice. In a profile that was a quarter of the repair's CPU time at the source, and it now reads it once.

## Results

Single runs on an idle machine with 32 cores, with the patches and the controller, but before the last two changes above. Earlier figures are from [other runs](catch-up-control.md#results),
with other options and before a cheaper store, so no gain is isolated. No answer was wrong.

| Scenario | Catch-up ÷ cut; earlier | Link use | Gross bytes per missed write | Write p99; worst read p99, ms |
|---|---|--:|--:|---|
| Uncached `uniform`, replay | 0.24; 0.42 | 83% | 38.5 | 21; 11.3 |
| The same after an overflow | **0.48**; 0.92 | 54% | 50.6 | 29; 19.2 |
| `sparse`, overflow, 3 × 3 nodes, cached | 0.175; 0.31 | 84% | 28.9 | 22; 9.9 |
| `uniform` replay, nine nodes on 14 CPUs | 0.66 | 38% | 49.3 | 27; 17.3 |

```sh
bin/headwater bench --sites 2 --rtt-ms 80 --nodes 1 --node-memory 1536MiB --set node.cores=8 --set cluster.partition_count=32 --limit-page-cache \
  --workload uniform --keys 1600000 --write-rate 7500 --read-rate 15000 --link-mbps 11.77 --warm-up 6s --steady 8s --cut 40s --settle 3s
bin/headwater bench --workload sparse --recovery overflow --no-restarts --cut 60s --warm-up 8s --steady 6s --settle 3s
taskset -c 0-13 bin/headwater bench --workload uniform --write-rate 15000 --read-rate 30000 --keys 600000 --cut 25s --warm-up 10s --steady 10s --settle 3s
```

The first 1.3 s after a heal carry nothing, which is an eighth of the first and third rows.

## What stands in the way

- **Uncached `uniform` is limited by cache misses.** The replaying sink spent 4.3 of its 9 cores in them, 77 µs per read call. After the overflow the source used 8 cores, and
  both rate limits moved between 7 and 78 MiB/s because read p99 was at 5 to 10 ms. A key needs two reads at the sink and one or two at the source; RocksJava has no asynchronous reads.
- **Each sink's repairs are read separately.** Only deltas, and blocks that are still cached, serve both. The listing alone was a fifth of the background time at a source.
- **A sink's limit acts late.** It paces the version replies, and the repairs arrive a round trip later, so the rate swings by a factor of ten within seconds.

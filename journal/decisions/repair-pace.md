# The pace of a repair, and its cost per key

## Problem

In `copy-set` at `6582c268`, the catch-up took 329 s where the link needed 158. In the 120-node run, the link was under-used for the first 16 s and the last 33.
`quick` had a read p99 of 8.5 to 23 ms in the first 10 s after the heal, against a limit of 10.

## Method

Three single-node sites on six CPUs of a shared host, with up to 45% steal time. Each run starts from the same files: 600,000 keys, and a gap of 1.9 million `sessions` writes, which
changed 244,500 keys. The source has restarted, so it has no retained snapshot. All files are evicted from the page cache every 2.5 s. Rows are single runs, and CPU seconds vary by about 5%.

## What a key costs

| µs per key and sink, at the source | Listing | Records and deltas | Encoding | Decoding replies | Partition workers |
|---|--:|--:|--:|--:|--:|
| Measured, with the link nearly full | 18 | 41 | 38 | 12, now 6 | 13 |

Two thirds of the first two columns are RocksDB's lookups. Alone, on one partition's files, they cost:

| µs per key: in the page cache; evicted | Lookups | `MultiGet` of 128 | One cursor per 128 |
|---|---|---|---|
| Metadata, 30% of the keys | 6; 15 | 5; 13 | 5; 7 |
| Records, 30% | 12; 53 | 10; 45 | 16; 22 |
| Metadata, 2% | 8; 28 | Not valid: the lookups had cached its blocks | 41; 52 |
| Records, 2% | 14; 72 | The same | 208; 232 |

At 2%, the floor for two sinks is one evicted read of the metadata, and one of the record for the 60% of the keys that are not deleted: 36 µs per key and sink. The measured 59 are at 30%, where that sum is 23.
A cursor wins only where a large share has changed. A target node has under 2%, so neither it nor `MultiGet` was built.

## Changes

| Change | Gain by itself |
|---|---|
| The minimum rate holds at any latency | A saturated node's rate in `AdaptiveRateLimiterTest` rose from 67% of the link's to 100%. On processes the limit did not bind in the one pair of runs, so that shows no gain. |
| A session repairs the slot group that the other sink's session has just started | With the second sink 8 s late, the source read 709 and 718 MB instead of 1,000. Its repair threads took 47 s instead of 52. |
| Whole records go to zstd only if the encoder is idle for under a sixth of the time | 74.0 instead of 76.3 MB on a link that was not full |
| Long control arrays go to zstd unless the link is full | Decoding at the source took 2.8 s instead of 6.1, and the replies 16.1 MB instead of 17.1. |
| The warm-up's queue overflows, so it includes a fullsync | In the 12 s after a heal, source and sink discarded 79 and 94 compiled methods instead of 177 and 199. The optimizing compiler took 1.9 and 1.8 s instead of 2.7 and 4.0. |

The last row is `bench --sites 2 --nodes 1 --node-memory 4GiB --set node.cores=4 --keys 100000 --players 10000 --write-rate 4000 --cut 45s`. The host was quieter in the second run, so only the counts are reliable.

**The floors.** A target node repairs 1.15 million keys per sink. A sink is charged 1.8 GB for them, which takes 168 s at half of the minimum rate, and 210 s with eight leaders.
That half applied whenever read p99 exceeded 200 ms, so the limit alone ruled out 180 s. [The floors](catch-up-control.md) had needed probes and followers' reports as exceptions, and all three are gone.
The price: a saturated node no longer yields below `background_min_bytes_per_second`. It can only give up leaders, or be configured lower.

**The order.** Neither session waits, and the slower one repairs the groups that it has passed at the end. It follows only to a gap that is at least as old as its next one, so repeated overflows starve no group.

## `copy-set` with the first two changes

One run of `bb96d59b` held its load and caught up in about 195 s. Its bytes needed 172 s, because the source had discarded its retained snapshots. Neither change below has been measured on those machines.

| Loss | Cause | Change |
|---|---|---|
| The link was 0, 29 and 53% used in the first three periods of 5 s. | The limit rose from 5 to 21 MB/s in 20 s, although read p99 was already 9 to 28 ms before the heal. | The initial share rises from a quarter to all of the minimum as the baseline rises from 4 to 8 ms. |
| It was 60 to 74% used in the last 40 s. | Two nodes that waited more for CPUs got 18 to 21 Mbit/s, and the fastest 28, despite its lower weight. Alone they sent 35, partly because they compressed less. | A node's weight is the fourth power of its relative backlog, instead of the first. |

In the model of `RepairBacklogTest`, a node that gets half of its share has 7% of its work left when the others finish, and with that power none. The power cannot help a node that only its CPUs limit.

## Rejected

**Priorities.** They were switched every 2 s in one catch-up, at a source that 2,000 writes/s and the repair saturated on two CPUs.

| Nice 10 for | Read p50; p90; p99, ms | Link, MB/s |
|---|---|--:|
| Nothing | 3.0; 12.4; 32 | 1.05 |
| Repair threads | 2.5; 9.1; 35 | 0.91 |
| The same, with slices of 10 ms | 2.3; 8.3; 31 | 1.06 |
| Repair threads, the codec and the compiler | 2.1; 5.7; 20 | 0.87 |

A model in C had promised 0.2 ms instead of 5.8 for nice 10 with long slices. In the node, only the last row lowers p99, and not to 10 ms.
It would also starve the live stream's encoder, and on shared CPUs it [lengthens safepoints](node-cpu.md).

**More sharing between sinks.** New records were cached too, and a session did not read a chunk while the other read the same keys. The repair threads took 25.9 s with the first and 26.6 with both, against 26.0 and 26.7.
Wrong guess: two sessions at the same keys do all work twice. The second sink's remaining cost was not isolated.

**Other shares of the link.** With equally fast nodes, even linear weights work on one shared queue. In `CatchUpScenario nodes=5 partitions=32 writes_per_second=2000 players=30000 cut_seconds=360 queue=1MiB`, with six or seven leaders per node:

| Rate limit per node, MiB/s | Catch-up; first sink, s | Link use | In the last three seconds |
|--:|---|--:|---|
| 1,024 | 43.0; 42.4 | 97% | 98, 100, 100% |
| 1.2 | 44.3; 42.1 | 94% | 93, 87, 69% |
| 0.9, which barely fills the link | 46.6; 46.1 | 90% | 100, 100, 85% |

The network of the 120-node run gave each node a queue of its own and an equal share, where a weight only changes the length of that queue.
Nodes would have to cap their own rates there, from a new report of the others' rates. That could gain the 10 s between seven leaders and the mean, and was not built.

**A slower start of sessions after a restart** is no regression. In `CatchUpProgressTest`'s scenario with 16 start times, the last session began after 6 to 13 s with `6582c268` (mean 10.0), and now after 6 to 14 s (9.9).
On that link of 125 KB/s an `Open` waits behind packets of 64 KB, and its timeout doubles. The longest timeout on a full link gave a mean of 8.4 s, but would delay a lost `Open` of a takeover.

## What stands in the way

- Reads on a saturated node do not keep 10 ms, with or without priorities.
- Encoding is a third of a repair's cost at the source, and is done once per sink, because each connection has its own models.
- If reads were fast before the heal and then slow down, the first 20 s run below the minimum rate. That protects them from the compiler.

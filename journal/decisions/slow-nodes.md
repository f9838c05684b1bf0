# A slow node gives up its leaders

[Leader placement](leader-placement.md) has since replaced the limits and timings below.

## Problem

A node with slow reads or stolen CPUs kept its leaders, set the site's p99, and logged nothing. On rented machines of 8 cores, one node lost 3.5 to 4 cores
to its host for 3 minutes: its read p99 was 200 to 480 ms beside 10 to 30 at its peers, and the site's write rate halved. Steal came and went within minutes, often on two or three nodes of five.

## What to measure

Only the chosen options were built.

| Signal | Verdict |
|---|---|
| The latency of clients' requests | Catches everything, but depends on the workload: a partition with slow commands would degrade each node that leads it, in turn. A node without leaders has no signal. |
| The store's own reads | A node without leaders reads nothing, and would look recovered. |
| **Probes** | Timers on the threads, a task in the read pool, a direct read of a random table block, and round trips to four peers. They mean the same on every node, with or without leaders. |
| **Steal time** | Added after the run above, because nothing showed that the probes would reach five times those of peers that are stolen from too. |
| **Compaction pressure** | Added after a node had kept its leaders for 15 minutes at a pressure of 1.1 to 1.9, beside a peer at 0.3. Its read p99 was 90 to 560 ms, and it read twice as many blocks. |

The statistic is the mean of 2 s, corrected for the probes that a stall kept from starting. A maximum would follow the collector's pauses, and a median misses periodic stalls.
The round trip is that of a majority, so one slow peer does not count against a fast node. With a single peer it is ignored.

The threshold for steal comes from 259 samples of 15 loaded nodes. The first guess, 20%, would have moved leaders for nothing.

| Stolen share of the CPUs' time, % | 0 to 15 | 15 to 30 | 30 to 35 | 35 to 70 |
|---|--:|--:|--:|--:|
| Median read p99 of each 5% step, ms | 12 to 16 | 15 to 21 | 26 | 87 to 272 |

## What to do

A yes-or-no rule flaps on a machine of half the speed: it is slow with a full share and fast with none. So a node has a weight, which falls by 0.5 and rises by 0.25, with a backoff
after each rise that fails. In `SlowNodeDetectorTest`, a node that can carry 0.6 spends under 1/30 of an hour above 0.5. The weight is an input of the [leader plan](load-balance.md), which also spreads the shed load.

A follower costs about half of a leader's CPU time, so a replica set may shed only a part of its weight. Two mistakes, both found by `SlowNodeTest`:

- Three stolen nodes each saw room for one more step, took it in the same second, and left all leaders to two nodes. A node now assumes that peers with its weight take the same step.
- When all nodes slowed down together, each compared its last sample with its peers' means of 10 s, and was degraded. Its own mean must now exceed theirs too.

## The first rules made real machines slower

With 9 GB of data on nodes of 3 GiB, the site fell to about 65% of its rate. Those rules shed up to 40% of the weight after 8 s, and took it back within 40 s. Three things were wrong:

- A move was assumed to be free. A new leader's cache is cold, because followers cache nothing.
- A healthy node that had received leaders saw disk reads of 18 to 22 ms, took that for a fault, and went to 0. Another then led up to 20 of 32 partitions, and can carry about 11.
- Periods of steal time of 10 to 20 s moved leaders twice.

Now only a severe delay acts at once and without a limit. Others are ignored above 1.25 times an equal share of the requests, and shed a quarter at most. While the data exceeds the memory, they are also ignored for
60 s after a new leader, detection takes 20 s, and a moved partition stays for 3 minutes. `LoadBalanceTest` models wandering steal time and cold caches for 10 minutes:

| Rules | Leader moves | Most leaders on a node, of 30 | Healthy nodes degraded |
|---|--:|--:|---|
| First | 103 | 17 | Yes |
| Now | 19 | 8 | No |

The price is that a moderate fault keeps half of its leaders for longer, or for good if two peers are slow too.

## Results

`scripts/measure-slow-node DIR FAULT --write-rate 3000 --read-rate 15000`, five nodes on eight reserved cores of a busy machine, one run each. The data fitted in the page cache, so moves were cheap.
Cells are the site's read and write p99 in ms.

| Fault | Before | 0 to 10 s | 10 to 20 s | 20 to 30 s |
|---|---|---|---|---|
| The process runs 50 of every 250 ms | 3.9, 6.2 | 202, 209 | 4.0, 8.3 | 3.5, 4.8 |
| Each table read takes 50 ms more | 7.8, 13 | 146, 253 | 7.0, 11 | 6.9, 11 |
| Its network stalls for 120 of every 150 ms | 6.0, 11 | 119, 123 | 37, 47 | 6.6, 13 |

On four cores, the site completed about 11,000 of 14,000 offered writes/s and half of 70,000 reads/s for two minutes. No node was degraded.

## Not done

- A slow node still receives the other site's frames as a gateway, and still lags as a follower.
- Packet loss is seen only if it raises the mean round trip of the control connection above 5 ms.
- A client event loop is not probed.
- The present rules have not run on machines with steal time and more data than memory.

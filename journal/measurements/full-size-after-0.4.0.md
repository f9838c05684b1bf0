# The full size beyond memory

**The questions:** do three sites of 40 nodes carry the full load with five times their memory in data, how long do they then take to catch up,
and do 32 nodes carry that load after the loss of a zone? One machine cannot offer that load, and 15 have neither 256 partitions nor 40 senders on one link.

**They carried it, with 99.05% of the writes on schedule. The sinks had every missed write 266 s after the heal; 240 s is required, and the link needs 167 s for those bytes.**
The run is invalid by its latency and lag, and the kernel killed one node for lack of memory ([bug 860](../bugs/860-resident-memory.md)). No answer was wrong.

## Method

One run of `ca0377d9` with a [change to the generator](#the-generator), not repeated. Each node had a virtual machine on shared hosts: 8 cores at the source, 7 at the sinks, and 4 GiB with the page cache.
Each site had 256 partitions, five replicas, five zones and TLS. 64 generators offered 300,000 writes/s and 1.5 million reads/s on 64 million keys, which is 20.7 GB per node.

```sh
scripts/bench-hosts prepare plan --external-link --site HOST@zone-1,... --site ... --site ... --generators ... --memory-mib 4096 \
  --set cluster.partition_count=256 --set replication.queue_max_bytes=10GiB --warm-up 60 --steady 90 --after-heal 340 \
  --bench-options "--profile copy-set --write-rate 300000 --keys 64000000 --threads 2 --slot-ranges 64 --other-keys 2048"
```

It differs from the target as [the earlier run](where-the-time-goes.md#method) did: a node had 8 million keys, each generator thread used 1/64 of the slots, the network capped each sink at 470.5 Mbit/s,
and traffic passed through tunnels in user space, which took about 1.2 cores. A second sampler ran on the nodes for a few seconds in each phase, within the same 4 GiB.
The queue was dropped two minutes into the cut, so fullsync did the whole repair.

## The catch-up

| Seconds from the heal until no partition that a node leads lags | Half | 90% | Last |
|---|--:|--:|--:|
| Source | 186 | 258 | 266 |
| Sinks | 170 | 254 | 266 |

Lag passed 2 s again in the 74 s that remained, so the benchmark reports no catch-up time, and `scripts/report-phases` counts up to 326 s.
**The limit** is the link: the source sent 19.6 GB in the 266 s, new writes included, which is 167 s at 941 Mbit/s.

| Seconds from the heal | 0–16 | 16–60 | 60–120 | 120–160 | 160–200 | 200–266 |
|---|--:|--:|--:|--:|--:|--:|
| Link payload, Mbit/s | 545 | 946 | 928 | 620 | 370 | 171 |

| Mean per node; the catch-up up to the script's 90% | Source: steady | Source: cut | Source: catch-up | Sinks: steady | Sinks: cut | Sinks: catch-up |
|---|--:|--:|--:|--:|--:|--:|
| Computing, cores | 3.79 | 3.78 | 5.48 | 2.98 | 1.87 | 4.20 |
| Of these, the node | 2.48 | 2.54 | 4.18 | 1.86 | 0.75 | 3.06 |
| Stolen by the host, cores | 0.58 | 0.58 | 0.26 | 0.38 | 0.48 | 0.31 |
| Idle, cores | 3.49 | 3.48 | 2.19 | 3.51 | 4.51 | 2.41 |
| Threads waiting for a CPU | 1.28 | 1.00 | 10.25 | 0.94 | 0.09 | 3.62 |
| Disk reads in progress | 0.73 | 0.66 | 2.87 | 0.47 | 0.10 | 1.20 |
| Disk busy, % | 34 | 36 | 52 | 26 | 9 | 38 |
| Disk writes, MB/s | 43 | 76 | 87 | 35 | 0 | 122 |
| Sent, MB/s | 53 | 61 | 62 | 51 | 41 | 64 |

**Why the last ones were last: a fault, and then more work.** Source nodes had up to 3.9 GiB resident, which left them almost no page cache. Nine times one stalled and lost all of its leaders, eight times while it read its own program from the disk.
One was killed after 153 s. The last five nodes were one replica set with three such stalls: two of them took over the repairs with cold caches, led 10 to 12 partitions, and had 20 waiting threads.
The fix of that bug has not run at this size.

## Requests

| p99 of the median 10 s, ms | Steady | Cut | Catch-up | After it |
|---|--:|--:|--:|--:|
| Reads, by site | 109; 61; 330 | 85; 38; 69 | 309; 277; 264 | 514; 120; 161 |
| Writes | 119 | 92 | 3,359 | 1,376 |
| Echo probe | 24 | 2.0 | 3.2 | 3.1 |

Over the whole run, write p50 was 17 ms and read p50 9 to 12 ms. At least 99.84% of each site's reads were on schedule.

Steady lag p99 was 6.2 s at two generators with the same slots, and within 2 s at the other 62. Their lag rose when a sink node began to lose 4.2 of its 7 cores to steal time. That node kept four of its seven leaders, and another such node three.

**Exactness.** All 89 million compared keys were equal at all sites, and `verify` found no partition that differed. The report's key count failed: it sums `DBSIZE` over the nodes, and leaders were moving.
Of 64 generators, 25 got the expected count at all three sites, and most others one partition more or less. The benchmark now requires two equal readings.

## A lost zone and a lost source

A second load at the full rate used 8 million new keys, with the memory limit lifted. The eight nodes of one source zone were frozen with `SIGSTOP`, 70 s later the other 32, and after another 10 s `promote` ran.

**The other 32 nodes carried the full rate,** with eight leaders each. The 5 s after the freeze had 287,000 writes/s, and the following minute 300,000. This run gives no latencies, because one generator was still comparing the first load's keys.

[`scripts/check-history`](../decisions/history-check.md) recorded 5.2 million successful operations from the end of the first preload on, and **found no violation in its nine checks.**
27 of its acknowledged writes were lost, all from the last 0.2 s and inside the reported window.

| Longest wait of the recorder for a write, by partition, s | Half | 90% | Last |
|---|--:|--:|--:|
| After the loss of the zone | 0.04 | 0.51 | 0.82 |
| From the start of `promote`; required 3 | 3.01 | 3.54 | 3.77 |

The promoted site then carried 300,000 writes/s for 50 s. With all 1.5 million reads/s on two sites of 7 cores per node, 95% of the reads were on schedule.
The former source was resumed after 210 s. It was streaming 18 s later, listed 19,430 keys as lost writes, and `verify` found all three sites equal. Its nodes logged 48,000 warnings about clients that had gone; that logger is now silent.

## The generator

It used to wait 30 s for a frozen node. It now refreshes its topology once a node has answered nothing for 1 s, and fails that node's requests if it leads no slot any more. The offered load and the validity rules are unchanged.
A write that is abandoned in this way is sent again to the new leader. If the old node executed it later, the benchmark would report a wrong answer, not hide one.

## What stands in the way

- **The catch-up** used the whole link for its first 120 s. The rest is a tail of CPU-bound replica sets: a repair runs only at a partition's leader, and only its four peers can take it over.
- **Read p99 of 10 ms** was met in no window; the best was 22 ms. In the catch-up, 10 threads on average waited for a source node's 8 cores, of which the tunnel took 1.3.
- **A node that loses most of its CPU time keeps some leaders.** It measures only its own queues, while its clients probably wait in the starved tunnel.

# Where the time goes

## Three sites of 40 nodes

**The questions:** do 40 senders fill one link, and do 256 partitions fail over, at the full load? Only 120 machines can carry that load.

**The sinks had every missed write 193 s after a 20-minute cut, and the link needs 162 s for those bytes.** The benchmark's catch-up time is 253 s, which misses the required 240:
lag must stay within 2 s, and one generator measured 2.1 s once more at that time, while its reads were late. The run is invalid by its latency and its steady lag.

### Method

One run of `08623f05`, not repeated. Each of 120 nodes had a virtual machine with 7 cores on shared hosts, and `node.memory = 12GiB`. Each site had 256 partitions, five replicas, five zones and TLS.
64 generators with 3 cores offered 300,000 writes/s and 1.5 million reads/s on 64 million keys (166 GB). The plan was:

```sh
scripts/bench-hosts prepare plan --external-link --site HOST@zone-1,... --site ... --site ... --generators ... --memory-mib 12288 \
  --set cluster.partition_count=256 --set replication.queue_max_bytes=10GiB --warm-up 60 --after-heal 420 \
  --bench-options "--profile copy-set --write-rate 300000 --keys 64000000 --threads 2 --slot-ranges 64 --other-keys 2048"
```

It differs from the target in these ways:

- **A node had 8 million keys instead of 250 million, and they were mostly in memory.** The smaller runs below had five times their memory in data, and failed. They were not repeated with this build, because the budget allowed one cluster.
- The network capped each sink at 470.5 Mbit/s, so neither could use the other's half. The round trips were 80 and 150 ms, with real TCP. One emulator's machine could not have passed 941 Mbit/s through its tunnel.
- **Each generator thread used 1/64 of the slots.** Otherwise every request is a packet of its own, which by estimate would have saturated the tunnels. It also evens out the load of the partitions.
- The queue's bound fitted the disks, and overflowed 12 minutes into the cut. Fullsync did the whole repair.
- The network took 4 to 9 s to apply the cut and the heal. Times count from the request to heal.

### The catch-up

| Seconds from the heal until no partition that a node leads lags | Half | 90% | Last |
|---|--:|--:|--:|
| Source | 160 | 176 | 192 |
| Sinks | 156 | 176 | 192 |

Samples are 4 s apart. **The limit** is the link: the source sent 19.06 GB in these 193 s, new writes included, which is 162 s at 941 Mbit/s. The earlier estimate of 130 s assumed fewer bytes.

| Seconds from the heal | 0–16 | 16–140 | 140–160 | 160–176 | 176–193 |
|---|--:|--:|--:|--:|--:|
| Link payload, Mbit/s | 363 | 950 | 873 | 493 | 205 |

| Mean per node; the catch-up up to the 90% | Source: steady | Source: cut | Source: catch-up | Sinks: steady | Sinks: cut | Sinks: catch-up |
|---|--:|--:|--:|--:|--:|--:|
| Computing, cores | 3.38 | 3.47 | 5.08 | 2.85 | 1.93 | 4.63 |
| Of these, the node; the rest is mostly the tunnel | 1.99 | 2.11 | 3.73 | 1.60 | 0.66 | 3.26 |
| Stolen by the host, cores | 0.28 | 0.20 | 0.10 | 0.40 | 0.31 | 0.15 |
| Idle, cores | 3.21 | 3.17 | 1.76 | 3.63 | 4.60 | 2.14 |
| Threads waiting for a CPU | 0.62 | 0.58 | 5.48 | 0.40 | 0.05 | 2.64 |
| Disk reads in progress | 0.02 | 0.02 | 0.14 | 0.03 | 0.01 | 0.10 |
| Disk busy, % | 17 | 19 | 22 | 13 | 1 | 26 |
| Disk writes, MB/s | 36 | 78 | 75 | 33 | 0 | 164 |
| Sent, MB/s | 52 | 60 | 61 | 51 | 41 | 91 |
| Link, Mbit/s | 3.5 | 0 | 21.7 | 1.8 | 0 | 11.3 |

The source's added time goes to the repair's reads and deltas (0.9 cores) and to compression (0.4). A sink's goes to writing and compacting records (1.0), applying them (0.3) and decoding (0.2).

**Why the last ones were last: more work.** Until 140 s every node waited for the link, which gave each an equal share. Source nodes with six leaders finished after a median of 150 s, and those with seven after 170 s.
The last ones could not take over the free capacity: the very last had 5.9 busy cores and 12 waiting threads. Steal time was at most 0.2 cores on the last six.

### Requests

| | Steady | Cut | Catch-up | After it |
|---|--:|--:|--:|--:|
| Read p99 of the median 10 s at the clients, by site, ms | 109; failed; 80 | 39; 46; 28 | 185; 253; 174 | 48; 32; 36 |
| Read p99 inside the median node: source; sinks, ms | | 10; 7 | 39; 37 | |
| Write p99, ms | 100 | 48 | 766 | 60 |
| Echo p99 of the median 10 s, ms | 3.4 | 2.3 | 2.4 | 2.1 |

Over the whole run, read p50 was 10 to 12 ms and write p50 16 ms. 99.83% of 525 million writes were on schedule, and 99.94, 99.55 and 99.99% of each site's reads. 166 writes had an unknown outcome.
Nodes led at most 8 partitions, and had at most 10.2 GiB resident and 9.7 GiB of queue. Steady replication took 140 Mbit/s, or 29 bytes per write and sink.

**For 140 s before the cut, reads of two generators at `site-b` were late or failed.** They share their slots. Their probes got no answer, so the steady lag p99 is 39 s; the other 62 measured at most 1.5 s.
No node saw such a latency itself. The likely cause is the tunnel of one node that lost 2.6 cores to steal time, and served two thirds of its reads. It kept its leaders. This is not confirmed.

**Exactness.** No answer was wrong. A fullsync a minute after the catch-up sent no key, and after the load `verify` found all 256 partitions and the key counts equal at both sinks.
The comparison through the client protocol covers only **40 of the 64 generators**: 57 million keys, with no mismatch. The other 24 lost their result, because `DBSIZE` met a moving leader and the benchmark did not retry. It does now.

### A lost zone and a lost source

A second load at the full rate used 4 million new keys. The eight nodes of one source zone were frozen with `SIGSTOP`, 70 s later the other 32, and after another 10 s `promote` ran.
[`scripts/check-history`](../decisions/history-check.md) recorded 5.5 million operations of its own from the end of the preload on, and **found no violation in its nine checks.**

| Longest wait of the recorder for a write, by partition, s | Half | 90% | Last |
|---|--:|--:|--:|
| During the catch-up | 0.21 | 0.45 | 0.86 |
| After the loss of the zone | 0.11 | 0.42 | 0.72 |
| From the start of `promote` | 2.45 | 2.71 | 2.92 |

44 of its acknowledged writes were lost, all from the last 0.15 s and inside the reported window. The remaining source nodes led 6 to 9 partitions each.

**The benchmark's own load did not recover from the zone's loss.** 16 generators were affected: the total fell to 225,000 writes/s for 30 s, and then stayed at 270,000.
Its client waits 30 s for a frozen node, and then blocks the keys of the unanswered writes. That explains both figures, but 32 nodes were thus not shown to carry the full rate.

The promoted site then carried 300,000 writes/s for 50 s, with all 1.5 million reads/s on two sites: 97.9% on schedule at the worse site, write p99 137 ms, and 5 million keys equal.

### What stands in the way

- **The catch-up** is within 1.2 times the link's limit for its bytes, so the goal of 150 s needs fewer bytes. The other 31 s are the start and the tail. Shares of the link in proportion to a node's backlog would shorten the tail.
- **Read p99 of 10 ms** was met in no window. The tunnels have a part in that, but the nodes alone had 39 ms in the catch-up, with 5 threads waiting for 7 cores.
  A repair keeps [half of its minimum rate](../decisions/catch-up-control.md) on such a node, which trades latency for catch-up time. More cores per node were not tried.
- The warm-up timed out on 8 of 120 nodes, which then served normally. A lost request in the server was the first guess. A heap dump of a reproduction (2 of 96 starts) showed none:
  the warm-up's client waited for `PONG`, and a scratch node that was still loading had answered `PING` with an error. It now uses `ECHO`.

# Before it: 15 nodes with data beyond memory

## The question

Does a node hold the target's load through a 20-minute cut, with five replicas, sinks and data five times its memory, and what limits its
catch-up in each recovery mode? One machine with 32 cores cannot run 15 such nodes, so each gets its own.

**These runs are `copy-set`, an eighth of the full size.** Each node has the target's exact load.

## Method

[`scripts/bench-hosts`](../../docs/internals/benchmark.md#one-machine-per-node): 3 × 5 virtual machines with 8 cores (AMD EPYC, shared hosts), TLS, 32 partitions, 37,500 writes/s,
187,500 reads/s, 117.6 Mbit/s and seven generators. The 8 million keys are 20.7 GB, and a node has 3 GiB, page cache included. Traffic passes through a tunnel
in user space, which takes about one core of a busy node. Each run is a single one, and none was repeated. A profiler sampled two or three nodes for under a minute.

**The limit** is the link. The repair needs about [130 s](catch-up-bytes.md#the-entropy) of it at today's bytes, the new writes of that time included.

## The last build

`ba5bff4b`, both recovery modes at the same time on separate machines. **Neither caught up within the 420 s of load after the heal; 180 s is required, and the limit is 130 s.**
Both are invalid. No answer was wrong, and once the load had stopped, every key was equal at all sites.

| | `default` | `overflow` |
|---|--:|--:|
| Key space repaired after 420 s, by sink | 35%, 73% | 86%, 55% |
| Link use in that time | 26% | 29% |
| Nodes that were done by then; half, 90% and the last are thus all beyond 420 s | 5 of 15 | 6 of 15 |
| Of these, source nodes; they led no partition any more | 2 | 2 |
| Completed share of one generator's writes: steady; cut; catch-up | 100%; 95%; 41% | 96%; 75%; 53% |
| Writes within 1 s, whole run | 69% | 51% |
| Write p50, ms; p99 | 56; failed | 790; failed |
| Read p50 by site, ms | 35; 28; 14 | 74; 12; 18 |
| Read p99 by site in the median steady window, ms | 210; 331; 32 | 537; 68; 997 |
| Echo p99 in that window, ms | 2.7 | 4.7 |
| Preload of 8 million keys, s | 320 | 475 |

`default`, as means over all nodes, those without leaders included. The catch-up columns cover the 420 s.

| Mean per node | Source: steady | Source: cut | Source: catch-up | Sinks: steady | Sinks: cut | Sinks: catch-up |
| --- | --: | --: | --: | --: | --: | --: |
| Computing, cores | 4.10 | 4.22 | 4.16 | 3.46 | 2.13 | 3.17 |
| Of these, the node | 2.93 | 3.17 | 3.39 | 2.44 | 1.05 | 2.49 |
| Stolen by the host, cores | 1.01 | 0.95 | 0.52 | 1.30 | 1.67 | 1.36 |
| Idle, cores | 2.72 | 2.70 | 3.29 | 3.05 | 4.00 | 3.43 |
| Threads waiting for a CPU | 2.70 | 3.64 | 7.97 | 1.87 | 0.29 | 5.95 |
| Disk reads in progress | 0.61 | 0.99 | 1.75 | 0.66 | 0.31 | 2.08 |
| Disk busy, % | 36.75 | 44.16 | 47.94 | 37.12 | 17.60 | 43.35 |
| Disk reads, 1,000/s | 2.26 | 2.55 | 5.29 | 1.84 | 0.94 | 4.20 |
| Disk writes, MB/s | 51.04 | 95.59 | 76.65 | 46.15 | 0.03 | 49.08 |
| Sent, MB/s | 54.02 | 58.77 | 46.39 | 54.04 | 40.45 | 47.00 |
| Link, Mbit/s | 3.54 | 0.00 | 6.12 | 1.77 | 0.00 | 3.06 |

`overflow` differs little: in the catch-up a source node computes on 3.75 cores, loses 0.60 to steal time, idles on 3.62, and reads the disk 5,000 times a second.

**Why the last ones were last: more work.** The machines mostly waited, and the work lay on a few of them.

1. **Two of five source nodes led nothing during most of the catch-up, in both runs.** They used 1 to 1.6 cores, mostly with under one core of steal time. The other three had 10 to 14 partitions each,
   5.3 to 6 busy cores, and 10 to 16 threads waiting for a CPU. Their read p99 was mostly above 200 ms, where a repair yields to its lowest rate.
   A severe delay of 8 s sets a node's weight to 0, the hold time then doubles up to 12 minutes, and severe delays are exempt from the bound on what a replica set may shed.
   One node lost its leaders to a network delay of 45 ms a minute after the heal. Another stayed at 0 for 30 minutes, until the load ended.
2. **In each run, the slower sink had 28 to 32 of its 32 leaders on one node at the end.** In `default` that lasted three minutes, after about 300 changes of leader, although three other nodes had a weight of 1.
   The plan [took nodes with an apply backlog for lost](../decisions/leader-placement.md).
3. After the heal, `default` spent 0.4 to 0.7 cores of every source node on `rocksdb:low` compactions for the whole catch-up; `overflow` did not. The [likely cause](../decisions/snapshot-and-dropped-queue.md) is a snapshot that kept the discarded queue.
4. Cache misses remain the largest cost of a leader, and ZGC takes 0.3 to 0.6 cores of a heap of 1 GiB.

Steal time is the trigger, but not the limit: the source had 7.5 of 8 cores per node during the catch-up, and used 4.2. So the order of work is leader placement, then the queue's removal, then CPU per miss.
An overloaded site should rather keep an even share on a slow node than overload the others.

## The runs before it

None of these held the rate, and all are invalid. No answer was wrong. Cores are means over the source's nodes during the cut.

| Run | Build | Recovery; cut | Stolen cores | Preload, s | Writes on schedule | Catch-up | Disk reads/s per source node |
|---|---|---|--:|--:|--:|---|--:|
| 1 | `3f5fce6d` | `default`; 1,200 s | 1.6 | 886 | 47% | Over 420 s | 5,800 |
| 2 | `3f5fce6d` | `overflow`; 1,200 s | 0.9 | 555 | 57% | 64 and 74% done after 420 s | 6,600 |
| 3 | `65e27d74` | `default`; 1,200 s | 1.1 | 344 | 37% | Over 360 s | 9,100 |
| 4 | `65e27d74` with the changes up to `5e66ab10` for repairs | `overflow` without restarts; 300 s, with the players of a 20-minute cut | 1.7 | 352 | 26% | 140 s, for a third of the writes | 5,500 |

Run 4 used the machines of run 1, on which two source nodes lost most of their CPU time throughout.

| Seen in | Cause | Change |
|---|---|---|
| 1, 2 | One node with half of its CPU time stolen kept its leaders. A generator stops at 2 s of unfinished requests, so that node halved the site's rate. | [Slow nodes](../decisions/slow-nodes.md) give up leaders. |
| 2 | After three slow minutes, a node stayed throttled for 15. Its files doubled the CPU time of reads, and compaction got half a core. | [Less compaction, and more threads for a backlog](../decisions/store-cost.md) |
| 2 | One overloaded follower held every leader of its sink at the lowest repair rate. The first guess, too little work in flight, was the smaller cause. | [The controller](../decisions/catch-up-control.md#yielding-only-while-it-helps) and [the pipeline](../decisions/repair-pipeline.md) |
| 3 | The first rules for slow nodes made it worse. A new leader has a cold cache, so it looked slow too, and one node got 20 of 32 leaders. | [Rare moves](../decisions/slow-nodes.md) |
| 3, 4 | Cache misses took 2.1 of a sink node's 3.8 cores: each costs 150 to 200 µs here. | [A compressed cache](../decisions/compressed-cache.md) |
| 4 | The repair halved the throughput of a node that was overloaded before it. | It yields above a read p99 of 200 ms. |

## Faults of the tools

- **Runs 1 to 3 report about 500,000 mismatches each.** Only generator 0 read `status`. The other six compared their keys 15 s after the load, when the sinks had not caught up.
  Generator 0 waited, and found no mismatch in its seventh of the keys. The others now wait for it, and the last two runs show that; it has no test.
- The first measure of a node's catch-up was the end of its increased link traffic. It counted a starved node as finished. The metric `node_lagging_partitions` replaces it.
- The kernel's count of a thread's wait for the disk jumped by thousands of seconds, so the tables use the disk's own counters.

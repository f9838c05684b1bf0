# Where the time goes

## The question

Does a node hold the target's load through a 20-minute cut, with five replicas, sinks and data five times its memory, and what limits its
catch-up in each recovery mode? One machine with 32 cores cannot run 15 such nodes, so each gets its own.

**These runs are `copy-set`, an eighth of the full size.** Each node has the target's exact load. Three sites of 40 nodes have not run yet.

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

## Three sites of 40 nodes

**The questions:** do 40 senders fill one link, and do 256 partitions fail over, at the full load? Only 120 machines can carry that load.

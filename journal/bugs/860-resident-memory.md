# Bug 860: a busy node used all of `node.memory`, stalled, and was killed

- **Found by** a run on three sites of 40 machines, each with exactly `node.memory = 4GiB`, at 300,000 writes/s with a 20-minute cut.
- **Symptom.** Source nodes had 3,720 MiB resident in the median, and up to 3,984 MiB in the catch-up. Linux killed one at 4,005 MiB. Others stalled, which [prolonged the catch-up](#the-catch-ups-tail).
- **Causes.**
  1. From 4 GiB on, glibc ran with a `trim_threshold` of 128 MiB and a `top_pad` of 64 MiB. Both apply to each arena, and there are up to eight arenas per CPU of the machine.
     So no arena ever shrank, and `malloc_trim` skips the free top of all but the main one. A local node with 256 arenas had 430 MiB allocated in them, and 1,043 MiB resident directly after a trim.
  2. Nothing reacted if trimming did not suffice, so nothing was left for the kernel's socket buffers and page tables, or for the page cache.
- **Fix.**
  1. `NodeJvmOptions` derives the number of arenas and their threshold from `node.memory`. Their free tops together take at most a 32nd of it.
  2. `ResidentMemoryLimiter` checks the resident size each second. If it is above seven eighths of `node.memory` after a trim, the record cache evicts the excess and returns those pages.
     After a minute below that limit, the cache regains half of the headroom. It keeps at least two fifths of its capacity, and 64 MiB.
- **Tests.** `DeploymentConfigTest.boundsTheFreeMemoryOfAllAllocatorArenas`, `ResidentMemoryLimiterTest`, `RecordCacheTest`, and the cases of `CacheShardTest` with unused memory.
- **Cost.** A node at the limit has a smaller record cache. Threads share 16 arenas at 4 GiB, and fault more freed pages in again; the runs below are too noisy to show that.
- **Remains.** The run on 120 machines was not repeated. A smaller cache cannot make up for [large writes on a small node](025-node-memory.md).

## Measurements

One run each, on a shared host with 32 CPUs and a load average of 40 to 60. No run met the latency limits, and all answers were right.

```sh
bin/headwater bench --sites 2 --rtt-ms 80 --nodes 1 --node-memory 4GiB --keys 1000000 --workload uniform \
  --write-rate 4000 --read-rate 4000 --warm-up 10s --steady 40s --cut 90s --settle 10s \
  --set node.cores=8 --set cluster.partition_count=32
```

| Source node | Peak resident, MiB | Record cache at the end, MiB | Cores: steady; cut | Catch-up, s |
|---|--:|--:|---|--:|
| Before | 3,781 | 1,030 | 1.29; 1.08 | 19.1 |
| Only the limiter, whose limit is 3,584 MiB | 3,617 | 872 | 1.41; 1.15 | 22.3 |
| Both | 3,337 | 1,030 | 1.33; 1.05 | 26.3 |

| Option, rejected by reasoning | Why |
|---|---|
| A larger fixed reserve | Fragmentation depends on the load and the uptime. Every node would pay for the worst case. |
| Shrinking RocksDB's block cache | RocksJava cannot change its capacity. |
| Emptying whole shards of the record cache | It loses more entries than it frees, when the disk is busiest. A ring can be truncated instead. |

## The catch-up's tail

In that run most source nodes had caught up after about 150 s, and the last after 265 s. The first guess was that the balancer moved leaders to saturated nodes.
But it planned only 39 of the source's 146 leader changes in six minutes. Nine times, one node lost all of its leaders at once, and they later returned one by one.

In eight of those stalls, the node had 20 to 100 MiB of page cache. Its disk reads rose from about 150 to 365–620 MB/s, in larger requests, with high I/O wait.
That fits Linux evicting and rereading the program's own pages; the killed node showed the same pattern, and failed in such a page fault. The ninth node had a slow disk.

Three of the stalls hit the replica set that finished last. Its other nodes took over partitions in repair, with cold caches, and the slowest sent half as much while it led ten instead of eight.
That node had also begun with eight leaders, against a mean of 6.4, and had only one idle core throughout. So a part of the tail will remain.

The reads that slowed down 257 s after the heal had another cause: one sink's disk took 27 to 68 ms per read. That node shed leaders about 8 s later.

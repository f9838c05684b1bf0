# Beyond memory with one starved node

**`c1f7201b` caught up in 26 to 30 s, and release 0.4.0 in 39 to 47 s. All six runs are invalid by read and write p99.** No answer was wrong.

One otherwise idle machine with 32 AMD EPYC cores ran the two builds alternately, three times each, with the generator of `c1f7201b`. One source node had two cores and the others four. Every run started from a copy of its build's preload.
"Old" is 0.4.0.

    scripts/bench-pinned 4,2 --launcher BUILD/bin/headwater --profile copy-set --sites 2 --nodes 3 --write-rate 12000 --read-rate 40000 \
      --keys 1500000 --players 60000 --node-memory 1400MiB --set cluster.partition_count=18 --link-mbps 18.8 --warm-up 40s --steady 30s \
      --cut 90s --settle 10s --catch-up-timeout 90s --base-port 8000 --preloaded PRELOAD_OF_BUILD

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
|---|---|---|---|---|---|---|
| Steal, CPU-seconds per run | 2 | 1 | 3 | 3 | 1 | **1,262** |
| Catch-up, s | 46.5 | 38.5 | 46.8 | 30.1 | 26.2 | 27.8 |
| Read p99 of the worst window, ms | 202 | 71 | 141 | 100 | 48 | 582 |
| Read p99 of the worst window before the heal, ms | 18.9 | 11.7 | 12.5 | 27.9 | 10.6 | 582 |
| Write p50, ms | 7.07 | 5.60 | 6.14 | 8.10 | 6.05 | 47.9 |
| Write p99, steady, ms | 28.5 | 17.0 | 20.2 | 27.8 | 17.5 | 100,100 |
| Write p99, cut, ms | 24.1 | 15.7 | 17.8 | 35.6 | 17.5 | 6,062 |
| Write p99, catch-up, ms | 340 | 114 | 191 | 202 | 99 | 1,663 |
| Write p99, after the catch-up, ms | 28.8 | 45.3 | 43.5 | 34.1 | 32.3 | 206 |
| Writes on schedule | 100% | 100% | 100% | 100% | 100% | 86.3% |
| Steady lag p99, s | 0.217 | 0.211 | 0.216 | 0.210 | 0.209 | 0.643 |
| Steady cores, source (3 nodes) | 5.24 | 4.65 | 4.94 | 5.03 | 4.48 | 6.16 |
| Steady cores, sink (3 nodes) | 3.68 | 3.06 | 3.33 | 3.49 | 2.91 | 5.39 |
| Steady disk writes, MB/s | 82 | 92 | 86 | 99 | 108 | 50 |

The third new run lost a median of 54 CPU-seconds per window to the host. No old run did, so the builds are not compared under such steal time; it also accepted fewer writes, and so may have had a smaller backlog.
In the two other pairs, write p50 rose by 14 and 8%, and steady disk writes by 21 and 16%. The second sync of [bug 703](../bugs/703-older-disks-beside-markers.md) is the likely cause, but was not measured alone here.
The latencies of the catch-up overlap, so they show no gain.

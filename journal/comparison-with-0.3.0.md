# Comparison with release 0.3.0

Release 0.3.0 (`2c7c2c71`) and `d5eed5ba` ran alternately, three times each, on an idle machine with 32 cores (AMD EPYC) and 128 GiB. It is a virtual
machine on a shared host, and each command had a new one. 80 GiB of memory were written once before the first run. Later commits were not measured, and no run was repeated.

All runs have default settings, 3 × 3 nodes, 15,000 writes/s, 75,000 reads/s and 500,000 keys, which fit in memory. **None of the twelve had a wrong
answer or a mismatch in the final comparison.** Ratios are of the medians. CPU seconds are those of the source and the two sinks, and their ratio is of the sums.
Write p50 covers the whole run. A window is named by its start.

## Default recovery

`bin/headwater bench`: the cut lasts from 30 to 150 s.

| | 0.3.0: 1 | 2 | 3 | `d5eed5ba`: 1 | 2 | 3 | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| Verdict | invalid | valid | invalid | valid | valid | valid | |
| Failed conditions | write and read p99 |  | read p99 |  |  |  | |
| Site and window of the worst read p99 | A, 80 s | A, 150 s | A, 160 s | A, 150 s | A, 150 s | A, 150 s | |
| Worst read p99, ms | 37.6 | 9.4 | 11.5 | 9.1 | 8.4 | 8.9 | 0.77 |
| Catch-up, s | 16.8 | 18.2 | 18.0 | 16.1 | 16.1 | 16.1 | 0.89 |
| Write p50, ms | 7.33 | 6.08 | 6.11 | 3.06 | 3.25 | 3.23 | 0.53 |
| Write p99, steady, ms | 24.6 | 12.4 | 11.5 | 8.3 | 7.9 | 7.2 | 0.64 |
| Write p99, cut, ms | 31.0 | 9.7 | 9.7 | 6.6 | 7.3 | 7.0 | 0.72 |
| Write p99, catch-up, ms | 18.8 | 17.4 | 21.6 | 19.5 | 17.5 | 18.6 | 0.99 |
| Write p99, afterwards, ms | 12.6 | 13.7 | 19.2 | 13.6 | 13.1 | 14.8 | 0.99 |
| Steady lag p99, s | 0.240 | 0.229 | 0.229 | 0.231 | 0.230 | 0.230 | 1.00 |
| Link bytes per write and sink | 26.66 | 26.75 | 26.70 | 26.69 | 26.65 | 26.65 | 1.00 |
| Per missed write, gross | 23.58 | 23.24 | 23.16 | 22.70 | 22.85 | 22.90 | 0.98 |
| Per missed write, net | 19.85 | 19.18 | 19.15 | 19.12 | 19.27 | 19.33 | 1.00 |
| Link utilization in the catch-up | 0.859 | 0.782 | 0.787 | 0.863 | 0.869 | 0.871 | 1.10 |
| CPU s, steady | 130 + 84 + 83 | 110 + 72 + 72 | 114 + 74 + 73 | 136 + 81 + 81 | 139 + 85 + 84 | 138 + 82 + 82 | 1.16 |
| CPU s, cut | 429 + 142 + 143 | 380 + 131 + 131 | 382 + 132 + 131 | 527 + 191 + 192 | 536 + 199 + 196 | 538 + 198 + 199 | 1.44 |
| CPU s, catch-up | 116 + 82 + 78 | 127 + 88 + 88 | 131 + 89 + 89 | 114 + 86 + 84 | 112 + 85 + 85 | 119 + 90 + 90 | 0.94 |
| CPU s, afterwards | 75 + 50 + 50 | 78 + 50 + 50 | 85 + 56 + 56 | 106 + 63 + 63 | 107 + 64 + 64 | 109 + 67 + 67 | 1.32 |
| Worst echo p99, ms | 8.6 | 4.6 | 6.6 | 6.8 | 4.8 | 5.0 | |
| Steal time, s | 369 | 6.1 | 14.5 | 6.3 | 3.9 | 3.8 | |
| Steal time in the worst window, s | 70.5 | 2.3 | 8.8 | 3.0 | 0.5 | 0.5 | |

- Write p50 has halved, and the catch-up is 11% shorter. Both lie outside the range of 0.3.0.
- **CPU time has risen outside the catch-up.** During the cut, a sink only serves reads, and takes 1.5 times as long for them. The cause was not profiled.
  The phase after the catch-up is up to 2 s longer in the new version, which explains part of its ratio.
- The verdicts show no gain: both invalid runs of 0.3.0 had their worst window where their steal time peaked.

## Overflow and restarts

`bin/headwater bench --recovery overflow --cut 60s --warm-up 10s --steady 10s --settle 8s`: the cut lasts from 10 to 70 s.

| | 0.3.0: 1 | 2 | 3 | `d5eed5ba`: 1 | 2 | 3 | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| Verdict | invalid | invalid | invalid | invalid | invalid | valid | |
| Failed conditions | write and read p99 | read p99 | read p99 | write and read p99 | write and read p99 |  | |
| Site and window of the worst read p99 | A, 80 s | B, 0 s | A, 70 s | A, 80 s | C, 0 s | A, 70 s | |
| Worst read p99, ms | 97.3 | 12.2 | 11.2 | 30.6 | 2056 | 8.1 | 2.51 |
| The same in windows with a restart, ms | 64.3 | 17.3 | 23.2 | 19.8 | 16.3 | 9.9 | 0.70 |
| Catch-up, s | 18.3 | 13.5 | 12.1 | 17.2 | 14.0 | 10.8 | 1.04 |
| Write p50, ms | 12.16 | 6.72 | 6.69 | 7.14 | 5.70 | 3.66 | 0.85 |
| Write p99, steady, ms | 47.9 | 18.2 | 17.0 | 18.3 | 1843 | 10.6 | 1.01 |
| Write p99, cut, ms | 41.7 | 16.5 | 17.5 | 25.2 | 31.5 | 13.6 | 1.44 |
| Write p99, catch-up, ms | 148.5 | 21.4 | 19.2 | 54.5 | 28.0 | 16.9 | 1.31 |
| Write p99, afterwards, ms | 148.5 | 17.5 | 13.6 | 47.9 | 20.5 | 11.4 | 1.17 |
| Steady lag p99, s | 0.268 | 0.251 | 0.236 | 0.233 | 0.241 | 0.238 | 0.95 |
| Link bytes per write and sink | 26.75 | 26.67 | 26.78 | 26.66 | 26.89 | 26.96 | 1.01 |
| Per missed write, gross | 31.58 | 29.26 | 29.00 | 33.81 | 32.16 | 30.21 | 1.10 |
| Per missed write, net | 23.43 | 23.26 | 23.60 | 26.17 | 25.96 | 25.36 | 1.11 |
| Link utilization in the catch-up | 0.528 | 0.663 | 0.734 | 0.602 | 0.711 | 0.856 | 1.07 |
| CPU s, steady | 46 + 34 + 33 | 42 + 30 + 28 | 43 + 29 + 30 | 49 + 34 + 33 | 49 + 33 + 33 | 45 + 29 + 29 | 1.13 |
| CPU s, cut | 347 + 91 + 91 | 311 + 81 + 80 | 314 + 81 + 81 | 344 + 114 + 115 | 340 + 116 + 117 | 307 + 99 + 99 | 1.20 |
| CPU s, catch-up | 134 + 82 + 80 | 108 + 59 + 58 | 104 + 56 + 57 | 124 + 76 + 77 | 112 + 66 + 67 | 83 + 54 + 52 | 1.09 |
| CPU s, afterwards | 55 + 29 + 28 | 72 + 40 + 40 | 79 + 43 + 44 | 62 + 36 + 35 | 76 + 44 + 44 | 39 + 22 + 22 | |
| Worst echo p99, ms | 11.4 | 5.2 | 4.6 | 6.4 | 4.9 | 6.4 | |
| Steal time, s | 552 | 22.2 | 8.1 | 248 | 64.5 | 0.7 | |
| Steal time in the worst window, s | 86.7 | 0.6 | 4.0 | 56.7 | 4.3 | 0.2 | |

- Steal time varied from 0.7 to 552 s, and the catch-up time follows it. These runs show no difference in catch-up time or p99 latency.
- **A repair sends a tenth more bytes.** The net figure of every run is above the range of 0.3.0.
- **One stall is unexplained.** In the second run of `d5eed5ba`, requests waited about 2 s during the steady load: writes at the source, and reads at both sinks.
  That window's echo p99 was 4.3 ms, so the probe does not attribute it to the host. The sites share the generator and the disk, but the logs were not kept.
- The last run ended 10 s earlier than the others, so its last phase is not comparable.

## Against the targets

| Figure | Required; goal | Measured | Result |
|---|---|---|---|
| Write p50 with spare CPUs | 3; 2 ms | 3.06 to 3.25 ms over the default runs, catch-up included | Missed |
| Steady lag p99 | 2; 0.2 s | 0.23 to 0.24 s | The goal is missed |
| Link bytes per write and sink | No more than 0.3.0 | Equal in steady load; 1.1 times in a repair after an overflow | Met in steady load |
| Valid runs at 15,000 writes/s | Twice that load; three times | 3 of 3 with default recovery, 1 of 3 with overflow | Higher loads were not run |
| CPU per write on busy CPUs, five replicas | 0.6; 0.4 times 0.3.0 | Not measured. With spare CPUs, three replicas and reads, steady load takes 1.1 to 1.2 times as much. | |

The 20-minute profiles, the other workloads, uncached data and node failures at peak load were not part of this comparison.

# What the fixes of 0.3.0 cost

`headwater bench --cut 30s` with default recovery, on an idle machine with 32 cores, in three alternating runs of each commit.
`2c4181b` has most of the fixes, but not the later ones to restore, restarts and large reads.

| | `2aae191` | `2c4181b` |
|---|---|---|
| Verdict | valid, valid, valid | valid, **invalid**, valid |
| Steady lag p99, s | 0.230, 0.229, 0.231 | 0.229, 0.229, 0.229 |
| Catch-up, s | 6.3, 5.8, 7.4 | 7.1, 7.9, 6.2 |
| Steady link bytes per write and sink | 26.14, 26.19, 26.18 | 26.61, 26.64, 26.58 |
| Source CPU per write, reads included, µs | 232, 226, 211 | 221, 220, 216 |

Only the link bytes differ beyond the runs' spread, by 1.7%. The output that was kept does not name the invalid run's failed condition.

The same comparison with `32d7739` ran on a host with 12 to 76 s of steal time in the worst window. All six runs were invalid for their latency alone.

| | `2aae191` | `32d7739` |
|---|---|---|
| Read p99 of the worst window, ms | 30.1, 11.8, 12.0 | 13.7, 18.3, 22.5 |
| Highest steal time of a window, s | 76, 12, 14 | 31, 26, 48 |
| Steady lag p99, s | 0.238, 0.234, 0.246 | 0.236, 0.239, 0.230 |
| Catch-up, s | 9.9, 6.7, 5.9 | 6.9, 7.6, 9.5 |
| Steady link bytes per write and sink | 26.13, 26.16, 26.18 | 26.64, 26.70, 26.55 |
| Source CPU per write, reads included, µs | 271, 251, 254 | 251, 259, 234 |

## Overflow recovery with a tree rebuild

`headwater bench --recovery overflow --cut 60s --rebuild`, on the same kind of machine, also alternating. No run had a wrong answer.

| | `2aae191` | `1778d92` |
|---|---|---|
| Verdict | invalid, invalid, invalid | invalid, invalid, valid |
| Read p99 of the worst window, ms (limit 10) | 13.7, 25.3, 12.4 | 11.7, 14.7, 9.7 |
| Write p99, ms (limit 25) | 21.4, 40.7, 20.2 | 22.9, 28.4, 19.3 |
| Steady lag p99, s | 0.238, 0.228, 0.230 | 0.228, 0.237, 0.228 |
| Catch-up, s | 13.2, 14.0, 12.3 | 12.1, 13.0, 13.4 |
| Gross repair bytes per missed write and sink | 30.5, 33.3, 29.2 | 30.3, 29.3, 30.0 |
| Source CPU per write in the catch-up, µs | 568, 611, 541 | 571, 571, 535 |

The same comparison with `8b5ba36`, on a quieter host:

| | `2aae191` | `8b5ba36` |
|---|---|---|
| Verdict | valid, valid, valid | valid, valid, **invalid** |
| Read p99 of the worst window, ms (limit 10) | 9.1, 8.8, 8.1 | 8.2, 8.6, 16.4 |
| Highest steal time of a window, s | 0.3, 0.4, 0.1 | 0.3, 0.9, 38.6 |
| Steady lag p99, s | 0.232, 0.229, 0.226 | 0.228, 0.229, 0.245 |
| Catch-up, s | 12.5, 13.3, 11.9 | 12.2, 12.4, 12.4 |
| Gross repair bytes per missed write and sink | 29.8, 32.2, 31.0 | 30.7, 31.6, 30.9 |
| Source CPU per write in the steady phase, µs | 234, 217, 219 | 236, 236, 254 |
| Source CPU per write in the catch-up, µs | 536, 490, 498 | 546, 582, 544 |

The source's CPU time is about 8% higher in the median, and the ranges do not overlap.

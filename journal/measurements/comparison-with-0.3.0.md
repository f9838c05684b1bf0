# Comparison with release 0.3.0

## `455dc2b5`

Release 0.3.0 (`2c7c2c71`) and `455dc2b5` alternated three times, 0.3.0 first, on one otherwise idle virtual machine (AMD EPYC, 32 cores, 128 GiB). No run was repeated or left out.

```sh
bin/headwater bench --cut 60s --warm-up 20s --steady 20s --settle 10s
```

That is `quick` with shorter phases, default recovery and default settings. No run had a wrong answer, a mismatch or a failed request. CPU seconds are those of the source and the two sinks.

| | 0.3.0: 1 | 2 | 3 | `455dc2b5`: 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Verdict | invalid | invalid | valid | valid | valid | valid |
| Steal time, s | 10.6 | 0.7 | 4.1 | 0.9 | 0.9 | 0.9 |
| Worst echo p99, ms | 5.5 | 6.3 | 5.1 | 4.1 | 6.1 | 4.6 |
| Catch-up, s | 11.6 | 11.0 | 10.9 | 8.7 | 9.3 | 9.4 |
| Link utilization in the catch-up | 65% | 67% | 66% | 81% | 80% | 77% |
| Steady link bytes per write and sink | 26.8 | 26.7 | 26.7 | 26.7 | 26.6 | 26.6 |
| Bytes per missed write: gross; net | 24.7; 19.5 | 24.0; 19.1 | 23.6; 18.8 | 23.0; 19.2 | 24.2; 20.0 | 23.8; 19.6 |
| Worst read p99, ms | **10.6** | **20.9** | 8.5 | 8.9 | 9.5 | 8.5 |
| Write p50 of all phases, ms | 6.2 | 6.0 | 6.1 | 3.0 | 2.9 | 3.0 |
| Write p99: steady; cut, ms | 12.9; 9.9 | 14.2; 9.4 | 11.9; 9.7 | 7.5; 6.0 | 7.3; 5.7 | 7.2; 6.0 |
| Write p99: catch-up; after it, ms | 17.8; 12.7 | 21.0; 12.2 | 15.2; 12.2 | 20.7; 17.9 | 20.9; 16.3 | 19.6; 16.3 |
| CPU s, steady | 83 + 52 + 52 | 75 + 48 + 48 | 75 + 48 + 48 | 91 + 48 + 47 | 90 + 46 + 46 | 91 + 46 + 46 |
| CPU s, cut | 192 + 69 + 69 | 181 + 67 + 67 | 192 + 70 + 69 | 258 + 74 + 74 | 253 + 71 + 71 | 260 + 75 + 75 |
| CPU s, catch-up | 82 + 57 + 55 | 77 + 54 + 53 | 79 + 53 + 52 | 66 + 54 + 54 | 70 + 56 + 55 | 72 + 56 + 57 |

- By the medians, the catch-up takes 0.85 times as long and write p50 halves. Bytes per write and per missed write did not improve.
- Both invalid runs failed only the limit of 10 ms on read p99 in every window. `455dc2b5` meets it by 0.5 to 1.5 ms. Two runs of 0.3.0 had more steal time, so the verdicts alone show no gain.
- **Write p99 after the catch-up is worse in every run**: a median of 16.3 ms instead of 12.2. The cause was not investigated. In the catch-up it is 20.7 ms instead of 17.8, within the range of 0.3.0.
- **The source uses more CPU time**: 1.21 times in steady load and 1.35 times in the cut.
- Recovery after an overflow was not measured.

## `dd6495c7`

**These runs did not alternate.** The commit that was to alternate with release 0.3.0 (`2c7c2c71`) did not compile, so `dd6495c7` ran afterwards, three times in all, on another
virtual machine of the same type (AMD EPYC, 32 cores, 128 GiB). Only the third run of 0.3.0 had as little steal time, so compare with that one. No run was repeated or left out.

```sh
bin/headwater bench --keys 150000 --warm-up 10s --steady 6s --settle 3s --cut 30s
bin/headwater bench --keys 150000 --warm-up 10s --steady 6s --settle 3s --cut 45s --recovery overflow
```

That is `quick` with shorter phases and fewer keys: default settings, 3 × 3 nodes, 15,000 writes/s and 75,000 reads/s, all in memory. No run had a wrong answer or a mismatch.
CPU seconds are those of the source and the two sinks.

| Default recovery | 0.3.0: 1 | 2 | 3 | `dd6495c7` |
|---|--:|--:|--:|--:|
| Verdict | invalid | invalid | valid | valid |
| Steal time, s | 22.1 | 34.4 | 0.2 | 0.6 |
| Catch-up, s | 6.4 | 6.6 | 6.2 | 5.5 |
| Gross bytes per missed write | 28.5 | 29.6 | 28.8 | 25.4 |
| Link use | 68% | 69% | 71% | 71% |
| Worst read p99, ms | 20.2 | 32.5 | 8.1 | 7.8 |
| Write p50, ms | 6.7 | 6.8 | 6.0 | 3.1 |
| Write p99: steady; cut; catch-up, ms | 19; 27; 38 | 23; 43; 56 | 11; 13; 15 | 8.8; 15; 17 |
| CPU s, steady | 31 + 20 + 19 | 35 + 22 + 21 | 21 + 15 + 15 | 27 + 13 + 13 |
| CPU s, cut | 112 + 38 + 38 | 109 + 38 + 38 | 91 + 32 + 31 | 129 + 37 + 37 |
| CPU s, catch-up | 54 + 34 + 34 | 56 + 36 + 36 | 44 + 29 + 29 | 42 + 33 + 31 |

| Overflow and restarts | 0.3.0: 1 | 2 | 3 | `dd6495c7`: 1 | 2 |
|---|--:|--:|--:|--:|--:|
| Verdict | invalid | invalid | valid | valid | valid |
| Steal time, s | 36.7 | 13.3 | 1.0 | 0.3 | 0.2 |
| One restart, s | 6.4 to 8.6 | 5.0 to 7.2 | 5.0 to 6.3 | 18.5 to 18.7 | 18.2 to 18.9 |
| Cut, s | 45 | 45 | 45 | **67** | **67** |
| Catch-up, s; ÷ cut | 12.7; 0.28 | 12.4; 0.28 | 10.4; 0.23 | 10.3; 0.15 | 10.1; 0.15 |
| Bytes per missed write: gross; net | 32.9; 25.3 | 34.8; 27.3 | 32.2; 25.9 | 24.8; 20.6 | 24.8; 20.8 |
| Link use | 59% | 64% | 71% | 82% | 84% |
| Worst read p99: without a restart; with one, ms | 33.0; 33.0 | 10.8; 17.7 | 8.4; 14.0 | 6.3; 10.8 | 6.2; 13.9 |
| Write p50, ms | 7.9 | 6.6 | 6.2 | 4.1 | 4.0 |
| Write p99: steady; cut; catch-up, ms | 13; 46; 55 | 13; 21; 22 | 12; 17; 15 | 8.4; 14; 17 | 7.5; 14; 17 |
| CPU s, steady | 25 + 17 + 17 | 23 + 17 + 17 | 21 + 15 + 15 | 28 + 15 + 15 | 27 + 14 + 14 |
| CPU s, cut | 260 + 58 + 58 | 215 + 49 + 49 | 202 + 47 + 47 | 449 + 78 + 78 | 452 + 76 + 77 |
| CPU s, catch-up | 109 + 56 + 56 | 100 + 52 + 52 | 83 + 43 + 44 | 75 + 50 + 51 | 75 + 52 + 51 |

- **A repair after an overflow no longer sends more bytes than 0.3.0.** It sends 0.8 times the net bytes, but part of that is the longer cut, in which more writes coalesce.
- **A restart takes 18.5 s instead of 6**, because of the warm-up. That lengthened the cut, and made the first window of the catch-up one with a restart; its read p99 was 8.3 and 7.6 ms.
- **With spare CPUs, the source uses more CPU time**: 1.3 times in steady load and 1.4 times in the cut, for half the write p50.
- Write p99 in the cut of the default run and in both catch-ups is 2 ms above that of the quiet run of 0.3.0. Single runs cannot show whether that is a regression.
- Steady load takes 26.5 to 27.2 link bytes per write and sink in both versions, and its lag p99 is 0.23 to 0.25 s.

## `d5eed5ba`

An earlier round alternated three times with 500,000 keys, a cut of 120 s and, with an overflow, of 60 s. Commit `9f81df83` has its tables. Ratios to 0.3.0 are of the medians.

| | Catch-up | Gross bytes per missed write | Write p50 | CPU time: steady; cut | Valid runs: 0.3.0; `d5eed5ba` |
|---|--:|--:|--:|---|---|
| Default | 0.89, or 16.1 s | 0.98 | 0.53 | 1.16; 1.44 | 1; 3 |
| Overflow and restarts | 1.04 | 1.10 | 0.85 | 1.13; 1.20 | 0; 1 |

**One stall is unexplained.** In an overflow run of `d5eed5ba`, writes at the source and reads at both sinks waited about 2 s during the steady load. That window's echo p99 was 4.3 ms, and the logs were not kept.

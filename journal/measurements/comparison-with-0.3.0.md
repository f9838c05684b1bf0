# Comparison with release 0.3.0

## `d69b1aa3`

The releases alternated three times, 0.3.0 first, on an otherwise idle virtual machine with 32 AMD EPYC cores. No run was repeated or left out, and none had a wrong answer or a mismatch.

| `bin/headwater bench --steady 120s` | 0.3.0: 1 | 2 | 3 | `d69b1aa3`: 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Verdict | valid | invalid | valid | invalid | invalid | invalid |
| Steal time, s | 4.5 | 24 | 44 | 2.4 | 488 | 5.7 |
| Worst echo p99, ms | 4.6 | 6.1 | 4.4 | 5.9 | 6.9 | 5.1 |
| Catch-up, s | 17.1 | 18.4 | 16.9 | 16.1 | 21.0 | 16.2 |
| Link use in it | 84% | 82% | 83% | 85% | 70% | 86% |
| Gross bytes per missed write | 23.4 | 24.6 | 23.0 | 22.5 | 23.9 | 22.8 |
| Worst read p99, ms | 9.5 | **14.2** | 8.6 | **10.2** | **23.2** | **10.5** |
| Write p50, ms | 6.1 | 6.1 | 6.4 | 3.1 | 4.4 | 3.0 |
| Write p99: steady; cut, ms | 11.3; 9.6 | 10.5; 9.5 | 12.6; 10.2 | 7.3; 5.9 | 13.1; 8.7 | 6.8; 5.5 |
| Write p99: catch-up; after it, ms | 17.2; 13.5 | 23.6; 21.3 | 16.3; 14.1 | 17.9; 12.1 | **45.1**; 15.7 | 17.5; 11.4 |
| Source CPU s: steady; cut | 424; 366 | 396; 357 | 449; 387 | 542; 519 | 545; 530 | 530; 512 |

- **No run of the new build is valid.** The two quiet ones miss only the read limit, in the first 10 s after the heal; every other window is within 6.9 ms.
  `455dc2b5` met it with half the cut. Whether the longer cut, the later changes to the catch-up or [the shorter batches in a burst](../decisions/batching-by-load.md#bursts-and-slow-reads) cost that margin was not isolated.
- Write p99 after the catch-up is no longer above that of 0.3.0. That phase lasts 20 s here and 10 s below, so this does not isolate the fix.
- The source still takes 1.28 times the CPU time in steady load, and 1.42 times in the cut.

On a second machine, each overflow run was followed by [the cached run for CPU per write](runs-0.2.0-to-0.4.0.md#cpu-per-write), with `--steady 15s` and without the nodes' warm-up. The first pair had heavy steal time.

| `--recovery overflow --keys 150000 --warm-up 10s --steady 6s --settle 3s --cut 70s` | 0.3.0: 1 | 2 | 3 | `d69b1aa3`: 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Verdict | invalid | valid | valid | invalid | valid | valid |
| Cut, with the restarts, s | not recorded | 70 | 70 | 82 | 75 | 75 |
| Catch-up, s | 28.2 | 12.9 | 13.4 | 12.8 | 11.5 | 11.3 |
| Gross bytes per missed write | 37.7 | 30.0 | 29.3 | 24.3 | 25.5 | 25.6 |
| Worst read p99 without a restart, ms | 1,761 | 8.4 | 8.4 | 786 | 5.9 | 6.0 |
| Write p99 in the catch-up, ms | failed | 17.0 | 16.8 | 19.3 | 19.1 | 15.1 |
| Cached run: µs per write | timed out | 207 | 200 | 140 | 138 | 140 |

**CPU per write is 0.69 of 0.3.0's**; the new build is as fast as before, and 0.3.0 faster than in the earlier series. An evicted run was to run beside each cached one, but the timeout left its directory behind, so none did.

The other figures are from reserved CPUs of a Xeon host with a load average of 100 to 250. The last two shared those CPUs with other work.

- `scripts/measure-first-fullsync DIR 700000 23.5`, with nodes of 4 GiB and 4 cores: 100.6 s, 403 bytes per key and 95.4% of the link.
- `scripts/compare-commands`, on 8 CPUs: the table below.
- `scripts/measure-node-failure DIR --write-rate 22500`, one run on 12 CPUs: the longest stall was 0.30 s without a fault, 0.66 and 0.82 s after kills, 0.82 and 1.13 s after pauses, and 0.51 to 1.06 s at the returns.
- `scripts/time-leaderboard DIR 20000000 1`, two runs of 60,000 writes on 4 CPUs: 6,600 to 9,400 `ZINCRBY`/s with pipelines, and 5,400 to 7,000 without. Valkey was not timed.

| CPU µs per command: Headwater; Valkey | Pipelines of 16 | Ratio | No pipeline | Ratio |
|---|---|--:|---|--:|
| GET 100 B | 4.7; 1.9 | 2.5 | 18.5; 9.5 | 1.9 |
| GET 3 KB | 7.0; 3.2 | 2.2 | 19.3; 10.8 | 1.8 |
| GET 100 KB | 39.1; 23.3 | 1.7 | 79.7; 27.7 | 2.9 |
| GET absent | 4.1; 1.4 | 2.9 | 16.3; 8.5 | 1.9 |
| MGET 10 | 14.3; 7.2 | 2.0 | 24.8; 13.9 | 1.8 |
| EXISTS | 3.7; 1.3 | 2.9 | 17.2; 9.3 | 1.9 |
| TTL | 4.2; 1.5 | 2.8 | 17.0; 9.5 | 1.8 |
| HGET | 5.9; 2.9 | 2.1 | 19.0; 10.3 | 1.8 |
| HMGET 3 | 8.4; 4.4 | 1.9 | 21.0; 12.5 | 1.7 |
| HGETALL 50 | 10.6; 17.8 | 0.6 | 21.6; 24.3 | 0.9 |
| LRANGE 10 | 5.3; 2.8 | 1.9 | 17.2; 9.8 | 1.8 |
| SISMEMBER | 3.5; 1.4 | 2.6 | 15.6; 7.6 | 2.1 |
| SMEMBERS 20 | 5.2; 4.6 | 1.1 | 16.4; 10.9 | 1.5 |
| ZSCORE | 4.1; 1.7 | 2.4 | 16.8; 8.3 | 2.0 |
| ZRANGE 10 | 6.9; 3.2 | 2.2 | 18.4; 9.6 | 1.9 |
| HGET of 100,000 | 12.6; 1.5 | **8.3** | 18.5; 8.2 | 2.3 |
| ZSCORE of 100,000 | 12.2; 1.7 | 7.2 | 17.5; 7.9 | 2.2 |
| ZRANGE 10 of 100,000 | 15.6; 2.2 | 7.2 | 17.9; 9.3 | 1.9 |
| SET 100 B | 14.9; 3.5 | **4.3** | 32.7; 12.7 | 2.6 |
| SET 100 B EX | 22.4; 4.6 | **4.9** | 40.0; 14.0 | 2.9 |
| SET 3 KB | 21.6; 9.1 | 2.4 | 36.2; 18.5 | 2.0 |
| SET 100 KB | 157.8; 123.6 | 1.3 | 150.0; 113.2 | 1.3 |
| MSET 10 | 94.3; 18.4 | **5.1** | 101.6; 28.5 | **3.6** |
| INCR | 11.9; 2.3 | **5.3** | 26.9; 10.6 | 2.6 |
| EXPIRE | 19.5; 3.3 | **5.9** | 38.6; 12.3 | **3.1** |
| SET, DEL | 11.6; 2.2 | **5.3** | 19.5; 6.9 | 2.8 |
| HSET | 17.5; 3.8 | **4.6** | 34.0; 13.1 | 2.6 |
| HINCRBY | 17.4; 5.2 | **3.3** | 32.3; 13.8 | 2.3 |
| LPUSH, RPOP | 16.1; 2.6 | **6.1** | 24.0; 7.4 | **3.3** |
| SADD, SPOP | 16.4; 3.0 | **5.4** | 26.4; 7.6 | **3.5** |
| ZADD | 18.1; 4.2 | **4.3** | 33.7; 13.3 | 2.5 |
| EVAL GET, SET | 29.4; 8.7 | **3.4** | 49.1; 19.9 | 2.5 |
| HSET of 100,000 | 21.1; 3.5 | 6.1 | 46.1; 12.5 | 3.7 |
| ZADD of 100,000 | 68.9; 5.0 | **13.8** | 98.3; 15.9 | 6.2 |
| LPUSH, RPOP of 100,000 | 10.3; 2.4 | 4.3 | 33.2; 7.2 | 4.6 |

The profile of a large `ZADD` is flat. Pipelined reads of one large collection start on the event loop and finish on the read pool.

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

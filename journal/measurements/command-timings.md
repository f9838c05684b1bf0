# Timings of single commands

These tables come from several builds before release 0.4.0, and were not repeated for it. [Performance](../../docs/reference/performance.md) has the current figures.

## Client commands

Milliseconds per command, over one connection and in one slot:

| Case | Headwater | Worst run | Valkey | Headwater, TLS | Valkey, TLS | Headwater, pipelined | Valkey, pipelined |
|---|--:|--:|--:|--:|--:|--:|--:|
| `GET`, 100 B | 0.67 | 0.98 | 0.17 | 1.0 | 0.21 | 0.08 | 0.02 |
| `SET`, 100 B | 2.7 | 3.3 | 0.23 | 3.4 | 0.23 | 0.20 | 0.02 |
| `GET`, 10 KiB | 0.77 | 0.95 | 0.19 | 0.97 | 0.19 | 0.12 | 0.03 |
| `SET`, 10 KiB | 3.2 | 4.2 | 0.22 | 3.1 | 0.18 | 0.30 | 0.03 |
| `GET`, 1 MiB | 5.6 | 6.9 | 2.0 | 5.4 | 2.4 | 2.1 | 1.4 |
| `SET`, 1 MiB | 36 | 43 | 2.4 | 30 | 2.9 | 24 | 2.3 |
| `GET`, 16 MiB | 63 | 71 | 60 | 63 | 66 | 49 | 37 |
| `SET`, 16 MiB | 325 | 339 | 69 | 311 | 72 | 254 | 78 |
| `GETRANGE`, 16 MiB | 1.2 | 1.3 | 0.18 | 0.91 | 0.18 | 0.59 | 0.08 |
| `SETRANGE`, 16 MiB | 12 | 14 | 0.17 | 10 | 0.18 | 15 | 0.08 |
| `PEXPIRE`, 100 B | 2.4 | 3.1 | 0.19 | 2.1 | 0.17 | 0.17 | 0.01 |
| `PEXPIRE`, 16 MiB | 14 | 18 | 0.17 | 11 | 0.17 | 17 | 0.10 |
| `HGET`, 10 elements | 0.73 | 1.1 | 0.15 | 0.68 | 0.18 | 0.05 | 0.01 |
| `HSET`, 10 elements | 1.7 | 2.5 | 0.15 | 1.2 | 0.21 | 0.13 | 0.01 |
| `HSET`, 1,000 elements | 1.8 | 1.9 | 0.22 | 1.0 | 0.20 | 0.15 | 0.01 |
| `RPUSH` + `LPOP`, 1,000 elements | 1.1 | 1.5 | 0.18 | 1.1 | 0.28 | 0.10 | 0.01 |
| `SADD` + `SREM`, 1,000 elements | 1.1 | 1.2 | 0.19 | 1.2 | 0.16 | 0.10 | 0.02 |
| `ZSCORE`, 1,000 elements | 0.51 | 0.55 | 0.18 | 0.63 | 0.19 | 0.05 | 0.01 |
| `ZADD`, 1,000 elements | 1.5 | 1.7 | 0.18 | 1.5 | 0.18 | 0.12 | 0.02 |
| `INCR` | 1.0 | 1.3 | 0.18 | 1.7 | 0.19 | 0.06 | 0.01 |
| `MGET`, 100 keys | 1.4 | 1.8 | 0.27 | 2.2 | 0.27 | 0.51 | 0.10 |
| `MSET`, 100 keys | 103 | 105 | 0.30 | 89 | 0.34 | 2.1 | 0.14 |
| `MULTI` with two writes | 1.3 | 1.5 | 0.17 | 1.7 | 0.19 | 0.13 | 0.02 |
| `WATCH` and `MULTI` | 1.8 | 2.1 | 0.18 | 2.0 | 0.20 | 1.4 | 0.02 |
| `SCAN 0 COUNT 100` | 6.4 | 7.6 | 0.19 | 9.2 | 0.29 | 4.7 | 0.03 |
| `DBSIZE` | 0.96 | 1.0 | 0.16 | 1.0 | 0.18 | 1.1 | 0.01 |

- Each Headwater read includes a round trip to a majority, and each write its replication to three nodes. Valkey is one node.
- Every replica copies and hashes a whole string for each write. Strings from 128 KiB share a cache of about 3% of `node.memory`.
- Large collections have their own figures.
- `WATCH` waits for the connection's earlier commands, so pipelining does not speed it up.
- The single `MSET` is the median of a new node's first three calls; the pipelined
  figure was taken after them. `SCAN` includes a round trip for each empty partition that it passes.

Method: `TMPDIR=/dev/shm scripts/time-client-commands TARGET`, which prints 108 cases, at commit `052fa2c`.
Large `SET`s [need less CPU](../decisions/large-values.md#distance-from-the-floor) than at that commit. Each figure is
the median of at least 60 ms of calls, without a warm-up per case; the table has the median of three
alternating runs, or one run with TLS. A pipeline has 16 commands, or two at 16 MiB, and strings are
incompressible. Three nodes with 4 cores and 4 GiB each, or Valkey 9.1 with `appendfsync always`, ran on
one shared virtual machine with 32 AMD EPYC cores. Their data was in tmpfs, so add your disk's sync time to each write.

Server CPU µs per command, with 64 connections and 20,000 cached keys of each type:

| Case | Pipelines of 16: Headwater | Valkey | Ratio | No pipeline: Headwater | Valkey | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| `GET` 100 B | 3.5 | 1.3 | 2.7 | 16.3 | 7.6 | 2.1 |
| `GET` 3 KB | 5.4 | 2.6 | 2.1 | 15.3 | 8.1 | 1.9 |
| `MGET` 10 | 11.6 | 5.6 | 2.1 | 23.5 | 13.0 | 1.8 |
| `HGETALL` 50 | 7.1 | 12.0 | 0.6 | 15.8 | 17.5 | 0.9 |
| `ZRANGE` 10 | 5.2 | 2.9 | 1.8 | 13.6 | 8.2 | 1.7 |
| `SET` 100 B | 11.2 | 2.5 | 4.5 | 37.2 | 10.2 | 3.7 |
| `SET` 3 KB | 16.4 | 6.7 | 2.5 | 35.6 | 14.1 | 2.5 |
| `MSET` 10 | 60.3 | 13.4 | 4.5 | 75.4 | 21.8 | 3.5 |
| `HSET` | 14.4 | 3.3 | 4.4 | 35.1 | 10.8 | 3.2 |
| `EXPIRE` | 15.5 | 2.5 | 6.1 | 32.6 | 9.4 | 3.5 |
| `EVAL GET, SET` | 23.1 | 7.8 | 3.0 | 46.5 | 17.3 | 2.7 |

Method: `scripts/compare-commands DIRECTORY` at commit `44cb5ee1`, with one node of 4 cores and Valkey 9.1 with `appendfsync always`, on an overloaded virtual machine with 32 cores.
Each figure is the median of three alternating runs of 1 s. [The journal](../decisions/command-cpu.md) has all 35 cases with their worst runs, and the latencies of further commands.

In one run with a million small keys and one sink, `FLUSHALL` took 8.7 s, and `KEYS *` returned one node's 339,000 keys in 0.7 s.

## Large collections

`ZINCRBY` of random members, with 8 connections and pipelines of 32 unless stated. One source node and one sink node shared 4 cores of a busy
virtual machine (Intel Xeon) with `valkey-benchmark`. Each figure is from one run.

| Members | Ranks passed | Writes/s | Source CPU µs: the partition's thread; all | Link bytes |
|--:|--:|--:|---|--:|
| 1,000, one record | | 36,900 | 27; 39 | 6 |
| 2 million | 200 | 13,900 | 68; 114 | 25 |
| 2 million | 14,000 | 11,500 | 83; 144 | 30 |
| 2 million, 50 connections without pipelines | 14,000 | 8,000 | 96; 189 | 38 |

Without writes, `ZRANK` of 2 million members reached 42,100/s over 50 connections, with a p99 of 2.3 ms. A set of 20 million members loads and replicates, but its rates are not measured.
`scripts/time-leaderboard DIRECTORY` runs such cases at that size, beside Valkey.

## Scripts

Milliseconds per call over one connection: the median of three alternating runs, and Headwater's worst run in parentheses.

| Script | Headwater, n = 10 | Valkey | Headwater, n = 100,000 | Valkey |
|---|--:|--:|--:|--:|
| `return 1` | 0.32 (0.90) | 0.11 | | |
| A lock: three writes | 1.5 (1.6) | 0.11 | | |
| Return an `LRANGE` of n elements | 0.95 (1.2) | 0.10 | 125 (151) | 50 |
| `LRANGE` and `table.sort` | 0.26 (0.60) | 0.14 | 217 (260) | 85 |
| `LRANGE`, `cjson.encode` and `decode` | 0.95 (1.2) | 0.12 | 174 (256) | 56 |
| `LRANGE`, `cmsgpack.pack` and `unpack` | 0.88 (0.93) | 0.12 | 122 (205) | 65 |
| n times `struct.pack` and `unpack` | 0.41 (0.92) | 0.22 | 103 (109) | 38 |
| n times `bit.bxor` | 0.26 (0.57) | 0.14 | 17 (19) | 5.5 |
| `gsub` with n matches | 0.26 (0.47) | 0.11 | 79 (96) | 23 |
| n steps of arithmetic | 0.47 (1.2) | 0.12 | 1.9 (2.0) | 1.4 |

Method: `TMPDIR=/dev/shm scripts/time-client-commands TARGET EVAL`, with three nodes or one Valkey 9.1 as for commands,
and a warm-up of 0.9 s per case. The machine's 32 cores had a load average of 70 to 90. A node's first script takes 0.3 s more.

## Forwarded writes

A forwarded write takes one round trip between the sites, plus a commit at each.

| Write | Writers | p50 ms | p99 ms | Link bytes to the source | Link bytes to the sink |
|---|--:|--:|--:|--:|--:|
| `INCR` | 1 | 92 | 104 | 35 | 43 |
| `INCR` | 256 | 155 | 242 | 8 | 7 |
| `EVAL` of an 8-line script | 1 | 91 | 102 | 48 | 57 |
| `EVAL` of an 8-line script | 256 | 136 | 230 | 9 | 7 |
| `SET` of 2 KiB, 8 bytes changed | 1 | 88 | 99 | 58 | 56 |
| `SET` of 2 KiB, 8 bytes changed | 256 | 116 | 203 | 28 | 18 |
| `SET` of 2 KiB, new | 1 | 90 | 102 | 2,120 | 2,128 |
| `SET` of 1 MiB, 8 bytes changed | 1 | 100 | 116 | 64 | 66 |
| `SET` of 1 MiB, new | 1 | 177 | 208 | 1,048,949 | 1,048,970 |
| `SET` of 16 MiB, 8 bytes changed | 1 | 181 | 274 | 74 | 81 |
| `SET` of 16 MiB, new | 1 | 1,114 | 1,204 | 16,781,512 | 16,781,631 |

These are medians of three runs of `TMPDIR=/dev/shm scripts/time-forwarded-writes`, with 4 s per case: two sites of three nodes, 80 ms apart
at 1 Gbit/s, on one shared 32-core machine with a load average of about 70. Values are random bytes. Bytes are per write, include its
replication and exclude idle traffic, whose variation makes the rows with one writer uncertain by about 20 bytes.

## TLS

With 2 KiB values and pipelines of 16, a read took about 4.6 µs of CPU time without TLS and 6.1 µs with it
(`valkey-benchmark`, AMD EPYC, a heavily loaded machine). Linux x86-64 uses BoringSSL. Other platforms use
the JDK, which took 9.2 µs.

## Operator commands

Seconds from start to exit, in single runs of `scripts/time-commands DIR KEYS PARTITIONS`: two sites of
three nodes with TLS, values of 2 KB, data in tmpfs, on a busy 32-core virtual machine. About 1 s of each
figure is the command's JVM and its TLS handshake.

| Command | 10,000 keys, 24 partitions | 250,000 keys, 256 partitions |
|---|---|---|
| `init` | 1.2 | 1.4 |
| `status`, `key` | 0.9 to 1.1 | 1.2 |
| `verify`, `fullsync --wait` of equal sites | 1.1 | 1.1 to 1.2 |
| `tree rebuild --wait` | 1.1 | 3.3 |
| `import` | 2.9 | 33.5 |
| `backup`, without shared storage | 3.4 | 8.8 |
| `restore --verify-only` | 1.1 | 2.1 |
| `restore --as sink`, without shared storage | 8.1 | 28.8 |
| `sink pause`, `resume`, `remove`, `add` | 1.0 to 1.1 | 1.0 to 1.2 |
| `switchover` | 1.3 | 1.4 |
| `promote` | 1.2 | 1.3 |
| `lost-writes list`, `apply`, with none lost | 1.2, 1.0 | 2.2, 1.1 |
| `node add` | 1.0 | 1.1 |
| `node list --wait` while a fourth node starts and fills | 13.1 | not measured |

## Latency during a resize

`scripts/measure-resize DIR 100000 3000` grows a source from 3 to 6 nodes and shrinks it to 4, with
100,000 keys of 3 KB, 3,000 writes/s, 7,500 reads/s per site and the promise check. All nodes shared a
busy 32-core virtual machine, with their data in memory (tmpfs). The sink does not change, so it shows
what the machine adds. No run had a violation or a failed request.

| Run | Growth, shrinking | Read p99, worst 10 s | The same at the sink | Write p99, worst 10 s |
|---|---|---|---|---|
| 1 | 25 s, 15 s | 11.9 ms | 10.3 ms | 113 ms |
| 2 | 24 s, 14 s | 5.6 ms | 4.4 ms | 110 ms |

## Backup and restore

Seconds from start to exit for `scripts/time-backup DIR 1500000 shared|relayed`. Three nodes with three replicas hold 3.9 GB of game
records in 24 partitions. They and the backup share one disk of a busy 32-core virtual machine, without TLS, and the page cache starts empty.

| | Shared directory | Through the command | Release 0.1.0 |
|---|--:|--:|--:|
| Size of a backup, GB | 1.7 to 1.8 | 1.8 | 1.2 |
| First backup | 4.7, 3.5, 4.3 | 9.0 | 54, 75, 102 |
| `cp` and `sync` of that backup | 3.4, 4.7, 2.6 | 5.8 | 1.0, 6.1, 4.6 |
| Second backup, after 30,000 writes | 2.2, 1.5, 1.7 | 2.4 | 48, 75, 79 |
| MB that it copied | 178, 79, 64 | 72 | 1,222 |
| Restore | 7.3, 8.0, 8.6 | 13.4 | 88, 99, 92 |

**Extrapolated, not measured:** 6 TB of such records are 2.7 TB of files, and a restore with five replicas reads 14 TB.

| Limit, with 40 nodes | First backup | Restore |
|---|--:|--:|
| The rate per node above, for which the storage must take 5.5 GB/s and supply 9 GB/s | 8 minutes | 26 minutes |
| Storage behind 10 Gbit/s | 36 minutes | 3 hours |
| The rate through the command above | 4 hours | 10 hours |

## Store migration

| Profiles of 3 KB | CPU time | Read | Written | Most extra disk space |
|---|--:|--:|--:|--:|
| Measured: 1.5 million keys of 0.3.0 in 8 partitions, on 4 cores of a busy host | 51 s, and 19 s to verify | 1.9 GB | 1.5 GB | 0.2 GB |
| **Extrapolated, not measured:** 750 GB in 250 million keys and 32 partitions | 2.4 h | 320 GB | 250 GB | 16 GB |

The extrapolated node needs 9 minutes on 16 cores, or 19 minutes if its disk moves 500 MB/s. A restore migrates the files of an earlier backup in the same way.

## The link emulator

`EmulatorBenchmark` in the tests of module `local` measured these figures with six saturating
connections and a configured round trip of 80 ms, on a busy 32-core virtual machine:

| Cap, Mbit/s | Measured | Smallest ÷ largest share | Idle round trip | Saturated round trip | CPU, cores |
|---|---|---|---|---|---|
| 1 | 0.999 | 0.99 | 83 ms | 257 ms | 0.03 |
| 47 | 46.99 | 1.00 | 81 ms | 194 ms | 0.08 |
| 1000 | 999.8 | 1.00 | 83 ms | 194 ms | 0.37 |

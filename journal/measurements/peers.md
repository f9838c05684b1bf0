# Valkey and MongoDB beside Headwater

## Method

Valkey 9.1.0 and MongoDB 8.3.7 from conda-forge, each with one primary and two replicas, behind the
project's `LinkEmulator` and under its `sessions` workload: JSON, 100,000 keys, 500 concurrent
players, no reads. A throwaway driver wrote at a fixed rate and read lag from a marker key that it
rewrote every 50 ms. A step was sustained if lag stayed below 2 s and grew by less than 300 ms.
Headwater ran `bench --nodes 1 --write-rate 1000 --read-rate 0 --keys 100000 --cut 60s` with 8 partitions.

The user's link, scaled to 1,000 writes/s, is 3.137 Mbit/s. Neither peer sustains that, so their cuts
ran on 47.05 Mbit/s, 15 times as much. MongoDB used zstd on the wire, no chaining and `w: 1`; both of
its replicas had the shorter round trip, 80 ms. Valkey had no persistence and a 512 MB backlog.

Each row is one run, on 16 cores of a 32-core virtual machine whose load average was 25 to 170. That
can affect times and rates; it hardly affects bytes.

## Runs

| System | Link, Mbit/s | Step | Result |
|---|---|---|---|
| Valkey | 47.05 | 1,000 writes/s | 2,028 bytes per write per sink |
| | 47.05 | Rate search | 1,420/s sustained; 1,460 not |
| | 3.137 | Rate search | 90/s sustained; 100 not |
| | 3.137 | 1,000 writes/s | lag 18 s after 20 s |
| | 47.05 | 60 s cut | 136.6 s, 803 MB |
| | 47.05 | The same, 6 MB backlog, `repl-timeout 20` | full resync: 202.8 s, 1,163 MB |
| MongoDB, whole documents | 47.05 | 1,000 writes/s | 1,081 bytes |
| | 3.137 | Rate search | 140/s sustained, at 1,411 bytes; 160 not |
| | 3.137 | 1,000 writes/s | lag 18 s after 20 s; 438 bytes in large batches |
| | 47.05 | 60 s cut | 9.1 s, 48 MB |
| | 47.05 | Replicas emptied and restarted | initial sync: 54.4 s, 276 MB |
| MongoDB, changed fields | 47.05 | 1,000 writes/s | 385 bytes |
| | 3.137 | Rate search | 350/s sustained, at 557 bytes; 400 not |
| | 47.05 | 60 s cut | 4.0 s, 14 MB |
| Headwater | 3.137 | 1,000 writes/s | 27.9 bytes; lag p99 0.17 s |
| | 3.137 | 60 s cut | 9.6 s, 20.8 bytes per missed write per sink |
| | 3.137 | The same, `--recovery overflow --no-restarts` | 11.3 s, 26.5 bytes |
| | 3.137 | The same with the relay (write p99 25.2 ms, so invalid) | 7.9 s, 14.5 bytes; 15.7 in the stream |

## What the scale hides

- MongoDB compresses each batch, so its bytes per write fall as the rate or the lag rises. The search
  at 3.137 Mbit/s therefore understates its rate per unit of link at a larger scale.
- MongoDB's smallest oplog, 990 MB, does not overflow in this cut. Emptying the replicas stands in for
  the manual resync that an overflow requires.
- A full resync costs in proportion to the data, and 100,000 keys flatter it.

## Repeated beside the baseline

The same commands for `cb49701` and `4954e25`, up to seven runs at once at a load average of 35 to 50.

| | `cb49701` | `4954e25` |
|---|---|---|
| Steady lag p99, 3.137 Mbit/s | 0.165 s | 0.171 s |
| 60 s cut: time, link use, bytes per missed write | 8.8 s, 90%, 21.9 | 11.3 s, 86%, 26.4 |
| The same with an overflow | 10.9 s, 89%, 26.7 | Interrupted in the final comparison |
| Lowest rate that failed | 8,000/s | 7,500/s |

## The CPU driver on release 0.1.0

`scripts/compare-peers headwater` ran both builds on each of three 8-core virtual machines, in alternating order.

| Load | 0.1.0, µs | `4bd8aed`, µs | 0.1.0, thousand requests/s | `4bd8aed` |
|---|---|---|---|---|
| Write, 64 × 16 | 93, 82, 154 | 60, 58, 99 | 39, 43, 25 | 72, 71, 41 |
| Write, 64 × 1 | 144, 130, 188 | 132, 117, 165 | 22, 24, 18 | 25, 26, 13 |
| Read, 16 × 32 | 5.7, 6.3, 9.1 | 5.8, 4.6, 9.1 | 365, 303, 241 | 215, 275, 148 |
| Read, 64 × 1 | 27, 31, 62 | 27, 28, 45 | 56, 49, 30 | 44, 42, 27 |

A saturated node gains much less per read than one at the benchmark's load. A 4-core node's highest read rate fell by 9 to 41%,
probably because its clients now share one event loop with consensus.

Wrong guess: the first driver sent etcd several writes of one key at once, and read back the older value. etcd does not order
concurrent requests, so the driver now does.

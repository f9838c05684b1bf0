# CPU time per command

## Problem

The target is at most 3 times the CPU time of Valkey with `appendfsync always`, and the goal 1.5. `scripts/compare-commands` measures both servers alternately.
The worst ratio outside large collections was that of `MGET`: 15 in a review, and 5.8 to 11 here, depending on whether its keys were still in the write buffer.

**Reads now meet the target or are within the noise of it. Small writes do not:** they take 3 to 6 times Valkey's time.

## Changes

| Change | Gain by itself | Cause |
|---|---|---|
| Read several cached keys on the event loop, and let a snapshot's reads fill the cache | `MGET` of 10 keys: 58 to 12 µs | It opened a snapshot on the read pool, and snapshots never cached what they read. RocksDB was 62% of the profile. |
| A follower reads cached keys where its read index arrives | Not measured; it saves one thread wakeup per batch | It always used the read pool. |
| Records up to 128 KiB instead of 32 stay on the event loop | `GET` of 100 KB, no pipeline: 76 to 54 µs | The same wakeup. A read there may reserve no large array, so the loop never waits for memory. |
| Encode a small collection's reply in one pass | `HGETALL` of 50 fields: 13.3 to 7.1 µs | Each string had two readers, three checks of the limits and a write per byte of its header. |
| The write buffer's treap keeps its size once, not per node | None measurable: `SET EX` 18.0 and 18.6 µs | The search for the old expiry row still costs 2 µs of cache misses. |

Keys that are read without a snapshot are consistent if the store's header is the same object before and after, because the cache never contradicts the published batches.
Otherwise the read is repeated in a snapshot. A snapshot itself uses the cache for each key that has not changed since it was opened.

**No gain:** the JVM's default inlining limits, which would let escape analysis remove more objects. `SET` took 12.1 and 12.5 µs, against 11.9 and 13.3.

## What remains

- **A small write** allocates 5 KB, and its profile is flat. Of 11.6 µs, the partition's thread took 6.4, with the cache's reads and updates 2.1 and the write buffer 1.0. The event loop took 3.0.
  The largest allocation is 7% of the total, so reaching 7.5 µs needs a write path without objects per request, not one more fix.
- **A write to a large collection** copies the record: 1.0 of 1.3 ms in the command. No defect remains there; it needs pages.
- **A read of the main job** took 36 µs at 10,000 reads/s on each of three nodes, with cached keys and the Zipf mix of `GET` and `HGETALL`, and allocated 6 KB, of which the record's copy was 2.8.
  The event loop had 22: the request from parsing to its `send` 11.5, and the rest polling, sleeping and the read index. The compiler had 6, timers 3 and the benchmark's `status` calls 3.
  With 500,000 keys on nodes of 1 GiB it took 50 µs, of which RocksDB's `get` was 11.4 and the read pool's wakeups 2.6. Sinks run the same code, and were not profiled separately.

## All cases

CPU µs per command, as the median of three runs, with the worst run in parentheses. *Before* is the commit before these changes, and *after* is `44cb5ee1`, which also has other work on the write path.
The machine was overloaded, and Valkey's own figures differed by up to 65% between the two.

| Case | Pipelines of 16: before | After | Valkey | Ratio | No pipeline: before | After | Valkey | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `GET` 100 B | 3.1 | 3.5 (3.9) | 1.3 | 2.7 | 13.3 | 16.3 (16.8) | 7.6 | 2.1 |
| `GET` 3 KB | 4.8 | 5.4 (6.8) | 2.6 | 2.1 | 14.0 | 15.3 (16.1) | 8.1 | 1.9 |
| `GET` 100 KB | 28.5 | 27.4 (30.4) | 16.3 | 1.7 | 76.4 | 53.8 (55.0) | 18.2 | 3.0 |
| `GET` absent | 2.5 | 2.8 (3.0) | 0.9 | 3.0 | 10.6 | 12.3 (14.9) | 7.1 | 1.7 |
| `MGET` 10 | 31.6 | 11.6 (12.9) | 5.6 | 2.1 | 46.4 | 23.5 (23.8) | 13.0 | 1.8 |
| `EXISTS` | 2.9 | 4.2 (4.6) | 1.4 | 2.9 | 13.2 | 15.4 (18.6) | 8.0 | 1.9 |
| `TTL` | 3.2 | 3.9 (4.4) | 1.4 | 2.7 | 12.5 | 13.5 (14.5) | 7.6 | 1.8 |
| `HGET` | 4.3 | 4.8 (5.2) | 2.3 | 2.1 | 12.6 | 14.6 (15.1) | 8.7 | 1.7 |
| `HMGET` 3 | 5.3 | 5.1 (5.7) | 3.4 | 1.5 | 13.3 | 14.8 (21.7) | 8.7 | 1.7 |
| `HGETALL` 50 | 13.3 | 7.1 (7.4) | 12.0 | 0.6 | 20.7 | 15.8 (19.4) | 17.5 | 0.9 |
| `LRANGE` 10 | 4.6 | 4.7 (4.7) | 2.2 | 2.2 | 12.0 | 12.4 (13.0) | 8.0 | 1.6 |
| `SISMEMBER` | 3.6 | 4.3 (4.7) | 1.4 | 3.2 | 11.4 | 13.6 (14.8) | 8.2 | 1.7 |
| `SMEMBERS` 20 | 5.2 | 4.1 (4.6) | 4.7 | 0.9 | 12.3 | 12.9 (13.5) | 9.6 | 1.3 |
| `ZSCORE` | 4.1 | 3.8 (4.1) | 1.5 | 2.6 | 12.8 | 13.0 (14.0) | 7.0 | 1.9 |
| `ZRANGE` 10 | 5.8 | 5.2 (5.4) | 2.9 | 1.8 | 14.4 | 13.6 (15.0) | 8.2 | 1.7 |
| `SET` 100 B | 11.7 | 11.2 (12.1) | 2.5 | 4.5 | 36.2 | 37.2 (38.7) | 10.2 | 3.7 |
| `SET` 100 B EX | 18.0 | 18.6 (19.2) | 3.9 | 4.8 | 47.2 | 37.4 (59.9) | 12.8 | 2.9 |
| `SET` 3 KB | 17.4 | 16.4 (18.5) | 6.7 | 2.5 | 33.3 | 35.6 (36.7) | 14.1 | 2.5 |
| `SET` 100 KB | 141 | 134 (136) | 86.3 | 1.6 | 124 | 118 (125) | 76.7 | 1.5 |
| `MSET` 10 | 70.4 | 60.3 (71.2) | 13.4 | 4.5 | 92.2 | 75.4 (82.4) | 21.8 | 3.5 |
| `INCR` | 8.9 | 10.4 (10.7) | 2.1 | 4.9 | 29.3 | 39.2 (47.2) | 10.9 | 3.6 |
| `EXPIRE` | 15.1 | 15.5 (16.0) | 2.5 | 6.1 | 34.6 | 32.6 (35.2) | 9.4 | 3.5 |
| `SET, DEL` | 9.1 | 7.9 (8.1) | 1.7 | 4.6 | 16.9 | 16.0 (16.3) | 5.5 | 2.9 |
| `HSET` | 17.0 | 14.4 (14.4) | 3.3 | 4.4 | 35.0 | 35.1 (38.1) | 10.8 | 3.2 |
| `HINCRBY` | 15.8 | 14.2 (14.4) | 4.4 | 3.2 | 36.5 | 33.0 (33.5) | 10.9 | 3.0 |
| `LPUSH, RPOP` | 17.9 | 13.7 (15.8) | 2.5 | 5.4 | 24.8 | 26.1 (27.2) | 7.0 | 3.7 |
| `SADD, SPOP` | 16.6 | 14.2 (14.8) | 2.8 | 5.1 | 30.3 | 27.1 (29.6) | 7.6 | 3.6 |
| `ZADD` | 19.5 | 14.6 (14.9) | 4.0 | 3.6 | 43.6 | 35.6 (44.2) | 12.6 | 2.8 |
| `EVAL GET, SET` | 33.1 | 23.1 (25.0) | 7.8 | 3.0 | 61.4 | 46.5 (52.2) | 17.3 | 2.7 |
| `HGET` of 100,000 | 4.0 | 4.0 (4.1) | 1.5 | 2.6 | 29.1 | 24.9 (25.2) | 6.1 | 4.1 |
| `ZSCORE` of 100,000 | 8.5 | 7.3 (7.8) | 1.7 | 4.4 | 26.9 | 24.6 (28.6) | 5.6 | 4.4 |
| `ZRANGE` 10 of 100,000 | 5.0 | 3.1 (3.2) | 1.8 | 1.7 | 24.2 | 22.4 (26.2) | 6.5 | 3.5 |
| `HSET` of 100,000 | 2,675 | 2,674 (2,871) | 3.4 | 784 | 2,437 | 2,740 (2,906) | 13.9 | 197 |
| `ZADD` of 100,000 | 3,098 | 3,004 (3,214) | 4.7 | 633 | 4,213 | 3,360 (3,807) | 14.0 | 240 |
| `LPUSH, RPOP` of 100,000 | 2,505 | 1,601 (1,965) | 2.1 | 754 | 3,386 | 1,852 (2,056) | 6.5 | 286 |

## Latencies of further commands

In milliseconds, by `scripts/time-client-commands`. They were timed at commit `13e72b7` or shortly after, while other work overloaded the machine. A small input is a string of 100 B
or 10 elements. A large one is 16 MiB, 100,000 elements or, for `KEYS` and `RANDOMKEY`, 10,000 keys.

| Case | Small | Valkey, small | Large | Worst run, large | Valkey, large |
|---|--:|--:|--:|--:|--:|
| `GETBIT` | 0.56 | 0.20 | 1.2 | 3.9 | 0.11 |
| `SETBIT` | 1.7 | 0.12 | 21 | 23 | 0.10 |
| `BITCOUNT` | 0.38 | 0.14 | 6.7 | 8.5 | 1.0 |
| `BITPOS` | 0.63 | 0.13 | 0.83 | 1.3 | 0.12 |
| `BITFIELD` | 1.9 | 0.13 | 10 | 12 | 0.15 |
| `BITOP` | 1.5 | 0.14 | 91 | 110 | 14 |
| `COPY` | 1.4 | 0.12 | 9.5 | 15 | 13 |
| `DUMP` | 0.36 | 0.12 | 97 | 106 | 164 |
| `MEMORY USAGE` | 0.28 | 0.14 | 0.67 | 1.1 | 0.12 |
| `DUMP`, hash | 0.46 | 0.17 | 26 | 27 | 17 |
| `RESTORE`, hash | 1.7 | 0.14 | 74 | 75 | 24 |
| `RPUSH` + `BLPOP` | 2.7 | 0.06 | 6.4 | 7.2 | 0.08 |
| `RPUSH` + `LMPOP` | 1.1 | 0.06 | 2.8 | 3.6 | 0.08 |
| `BLMOVE` | 1.4 | 0.07 | 3.5 | 3.7 | 0.10 |
| `ZUNION` | 0.40 | 0.15 | 223 | 230 | 141 |
| `ZINTER` | 0.12 | 0.11 | 203 | 241 | 74 |
| `ZDIFF` | 0.83 | 0.13 | 145 | 174 | 70 |
| `ZINTERCARD` | 0.22 | 0.12 | 92 | 95 | 17 |
| `ZUNIONSTORE` | 0.99 | 0.13 | 169 | 234 | 133 |
| `ZRANGESTORE` | 0.91 | 0.11 | 6.0 | 7.6 | 59 |
| `ZADD` + `ZMPOP` | 1.1 | 0.13 | 3.6 | 3.8 | 0.04 |
| `ZADD` + `BZPOPMIN` | 2.6 | 0.11 | 6.1 | 7.5 | 0.07 |
| `KEYS *` | | | 126 | 176 | 11 |
| `KEYS none` | | | 22 | 30 | 0.15 |
| `RANDOMKEY` | | | 8.4 | 11 | 0.12 |
| `PUBLISH` | 0.15 | 0.13 | | | |
| `INFO` | 0.14 | 0.09 | | | |
| `ROLE` | 0.04 | 0.08 | | | |
| `SLOWLOG` | 0.19 | 0.10 | | | |

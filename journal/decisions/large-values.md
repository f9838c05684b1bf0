# Commands on large values

`scripts/time-client-commands` showed that one-element commands on collections of 100,000 elements
took 0.6 to 16 ms each, also in a pipeline, against about 0.02 ms for Valkey. The causes, and the changes:

| Cause | Change | Case that shows it |
|---|---|---|
| Every command copied the record out of the cache, on a leader twice. Above a quarter of a cache shard (3.4 MB at 4 GiB), it read, decompressed and hashed the record instead. | Records from 128 KiB are shared arrays on the heap, found by their hash, so they need no invalidation. | `EXISTS`, by itself |
| Every command parsed the entries up to the one it needed. | Offsets are cached per array, and a write derives the next ones by shifting. | `HGET` |
| A write copied the record twice, and its delta indexed the whole base. | One copy; the first searches index 4 KiB around the edit. | Single writes |
| Pipelined writes of one large key ran one per log entry, and one more was evaluated and discarded. | They share an operation, so the record is hashed and stored once. | Pipelined writes |
| Set operations built a tree of all members. | The ordered members are merged, with a galloping search. | `SINTER`, `SINTERCARD` |
| `ZSCORE` allocated each member that it passed. | It compares in place. | `ZSCORE` |

Milliseconds per command in three alternating runs, commit 0a8641b against these changes, with the method of
`journal/measurements/command-timings.md`. Collections have 100,000 elements. The machine was busier in the last two runs.
The changes were built together; every case after `EXISTS` also gains from the rows above its own.

| Case | Before | After | Before, pipelined | After, pipelined |
|---|---|---|---|---|
| `EXISTS`, 16 MiB | 21 / 35 / 23 | 0.49 / 1.9 / 3.0 | 11 / 23 / 17 | 0.34 / 0.68 / 0.68 |
| `SETRANGE`, 16 MiB | 24 / 53 / 33 | 12 / 17 / 19 | 27 / 49 / 38 | 12 / 23 / 23 |
| `HGET` | 4.4 / 5.9 / 6.8 | 0.61 / 1.2 / 1.1 | 1.7 / 2.3 / 3.3 | 0.05 / 0.08 / 0.10 |
| `HSET` | 5.0 / 8.5 / 6.6 | 3.7 / 5.8 / 6.1 | 6.6 / 11 / 8.5 | 1.5 / 3.2 / 3.2 |
| `RPUSH` + `LPOP` | 8.4 / 10 / 8.6 | 2.4 / 5.8 / 5.4 | 7.3 / 9.6 / 9.0 | 0.71 / 2.9 / 2.6 |
| `SADD` + `SREM` | 10 / 18 / 13 | 2.4 / 5.4 / 5.2 | 11 / 13 / 12 | 0.80 / 2.4 / 2.4 |
| `SINTERCARD` of equal sets | 125 / 151 / 124 | 18 / 22 / 19 | 78 / 125 / 69 | 13 / 14 / 14 |
| `SINTER` with an empty set | 41 / 53 / 33 | 0.67 / 1.2 / 0.87 | 44 / 34 / 24 | 0.05 / 0.09 / 0.07 |
| `ZSCORE` | 6.2 / 6.8 / 9.1 | 0.97 / 1.5 / 1.5 | 3.1 / 2.8 / 2.8 | 0.29 / 0.39 / 0.36 |
| `ZADD` | 8.6 / 7.5 / 7.2 | 1.5 / 3.8 / 3.7 | 14 / 13 / 9.6 | 0.66 / 1.2 / 1.3 |

`DBSIZE` read its partitions one after another, with a round trip to the peers for each. Reading them
at once took it from 3.5 to 4.1 ms to 0.9 to 1.0 ms at 8 partitions per node.

## Not built

- **A collection as many records.** Only this makes a write independent of the size, because each replica
  copies and hashes the whole record. It changes the store, the hash tree, adoption, lost writes and backups.
- **Offsets in a weak map keyed by the record.** ZGC clears weak references only in major collections,
  so every old version of a busy collection would stay until then.

## Distance from the floor

A write needs one copy of the record, one hash and one store write on each replica. To see what the
leader adds, a single-threaded program ran commands on a map, with a node's JVM options, and timed each
step. It is not in the repository. Cells are microseconds in three alternating runs, `00252f7` against
`3cc9387`. The machine was saturated by other work, so each is a mean without the slowest tenth. Each
step has only the change named beside it.

| Case | Step | Change | Before | After |
|---|---|---|---|---|
| Game inventory `HSET`, 3.6 KB | Delta | No index if 128 equal bytes follow within 32 bytes of a short match | 2.0 / 2.0 / 2.5 | 0.78 / 0.85 / 0.99 |
| The same | Command | One-byte lengths are parsed without a `ByteReader` | 2.1 / 2.2 / 2.6 | 2.0 / 2.3 / 2.9 |
| `HGET`, 1,000 fields | Command | The same | 7.7 / 7.7 / 8.1 | 5.5 / 5.2 / 6.1 |
| `HSET`, 100,000 fields | Command | Offsets are not shifted by 0; no measurable gain | 1,010 / 901 / 14,574 | 942 / 687 / 1,424 |
| `ZSCORE`, 100,000 members | Command | A cached 16-bit fingerprint per member | 205 / 248 / 197 | 15 / 19 / 23 |
| `ZADD`, 100,000 members | Command | The same | 1,010 / 1,568 / 1,828 | 790 / 790 / 1,027 |
| `SET`, 1 MiB of new random bytes | Delta | A sample shows that nothing matches | 1,790 / 2,290 / 1,202 | 704 / 330 / 657 |
| The same, 16 MiB | Delta | The same | 76,000 / 119,000 / 76,000 | 17,000 / 16,000 / 12,000 |

No case's mean delta grew, with JSON, text or binary game values; binary inventory deltas shrank by 2%.
In single runs at 100,000 elements, `HGET` took 3 µs, `SISMEMBER` 2.5 and `LINDEX` 0.7.

**Large collections are near the floor.** For the 3 MB hash, the copy takes 0.5 to 0.7 ms and the hash 0.6 to
0.8 ms. The leader's command, delta and hash take 1.5 to 2.5 ms, which is 1.3 to 1.7 times their sum.
The gap to Valkey is therefore the cost of one record per value.

**A large `SET` spends its CPU in storage.** A profile of 1 MiB `SET`s on one node had 20 samples in the
parser, 30 in the command, 80 in the delta, 19 in the hash, 70 in encoding the log entry and 810 in applying it. Of those,
450 construct RocksDB's `WriteBatch`: three native copies, each into newly mapped memory.

| Tried | Result |
|---|---|
| Taking the common suffix after one insertion or deletion, without an index | The delta of `SADD` and `SREM` at 1,000 members took 0.8 µs instead of 4.3, but had 14.6 bytes instead of 12.3; that of `ZADD` 22.9 instead of 15.8. Link bytes matter more. |
| 8-bit fingerprints, compared eight at a time | `ZSCORE` took 157 µs, probably because each of about 200 false matches is a cache miss in the record. |
| Passing the edit's position to the delta encoder | Not built. It would save the comparison of both records, 0.2 to 0.3 ms at 3 MB, on the leader only. |

## What remains

- Writes of one element to 100,000 are 15 to 30 times slower than Valkey's, and 20 to 110 times in a pipeline.
- `SET` of 1 MiB takes 36 ms against 2.4 ms. Three replicas each log the value and store it twice, as a
  record and as a queue row, with about ten copies on the way. Neither figure was measured again
  after the changes of the previous section, for lack of an idle machine.
- The first `MSET`s of 100 keys on a new node took 67 to 105 ms, against 3 ms before nodes used huge pages.
  The likely cause is the first use of a page in each cache shard; it was not isolated.

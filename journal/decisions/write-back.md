# Write-back, universal compaction and prefetching

## Problem

The target node stores 250 million keys and applies 37,500 writes/s. At that tree depth, release 0.1.0 wrote about
2,600 bytes to disk for a change of 27, and the store took 45% of a write's CPU. Each delta rewrote a metadata row of
550 bytes, a queue row and a state row. A key changes every 17 s or less often and memtables were flushed every 8 s, so
they merged almost nothing. Leveled compaction then rewrote every record eleven times.

The estimated floors are 300 bytes per applied write, and 25 µs for three replicas.

## Method

`ScaleModelBenchmark` drives the real store as a 1/512 model of that node. It takes about 8 minutes:

```sh
scripts/simulate 0 1   # compiles, and writes the class path
java -cp "server/target/classes:server/target/test-classes:$(<server/target/test-classpath)" \
  -Drounds=5 io.headwater.storage.ScaleModelBenchmark EMPTY_DIRECTORY
```

For 0.1.0, copy the two `ScaleModel*` files of commit a1342ed into a checkout of 442d25f.

Each row is one run, and the mean of its rounds: 3 to 10 million writes, which rewrite 0.5 to 1.6 times the records.
Bytes cover METADATA and RECORDS. The hash tree does not scale down; at full size it adds a computed 5 bytes. The log adds
about 245 (190 measured on 0.1.0, and an estimated 55 for rounding syncs to pages). Files were in memory.

## Layouts

Rows with an asterisk ran on 0.1.0's store with a longer flush interval. Its memtable then merges the same writes as a
write buffer: the leveled row gave 1,534 bytes that way.

| Layout | Metadata + records, B/write | Space, MB, of 1,270 raw | Read calls per uncached record |
|---|---|---|---|
| 0.1.0: one leveled database, 8 s | 1,182 + 1,179 = **2,361** | 724 | 3.0 |
| One database per partition, leveled, 8 s ¹ | 1,269 + 2,154 = 3,423 | 718 | 1.8 |
| That with Zstandard blobs and garbage collection | 1,274 + 429 = 1,703 | 819 | 2.6 |
| That with universal compaction instead | 661 + 656 = 1,317 | 697 | 1.8 |
| Write-back at 32 s, leveled | 522 + 1,008 = 1,530 | 740 | 2.0 |
| \* Write-back, universal metadata, blobs | 452 + 419 = 871 | 893 | 2.6 |
| \* Write-back, universal with 16 and 24 runs | 404 + 543 = 947 | 687 | 1.9 |
| **Write-back, universal with 12 and 20 runs** | 403 + 599 = **1,002** | 711 | 2.0 |
| \* 16 and 24 runs, rebase at a sixth of the record | 288 + 650 = 938 | 660 | 1.8 |
| \* 16 and 24 runs, 64 s | 277 + 507 = 784 | 772 | 1.9 |

¹ Its base levels were sized for 32 s, so this row overstates the cost of separate databases.

With the log and the tree, the chosen layout writes about 1,250 bytes. With `uniform` writers its tables take 2,022.

- **Blobs were rejected.** Without garbage collection they had seemed to cut bytes sevenfold. With it they save 8% against
  the next row, for 30% more space, a third more reads, and 14.2 instead of 11.1 µs in RocksDB's threads. A scrub took 13.9
  instead of 8.5 µs per key. `-DRECORDS.blobs=true` still selects them in the model.
- **A longer interval was rejected.** It is the only lever left toward 800 bytes including the log, and 64 s reaches only
  1,030. The replay after a crash grows in proportion.
- Wrong guess: a larger base level would merge more writes of a hot key. Four times the size doubled metadata bytes.
- Wrong reading: single rounds of one universal run gave 784 to 1,034 bytes, depending on whether they held a full compaction.
- Failure: with `kCompactionStopStyleSimilarSize` and minimum merge widths of 6 and 8, the load never finished.
- The product keeps fewer runs than the best row, because a lookup of a new key probes the filter of each.

Universal compaction starts only at a number of runs, so a mass deletion would free nothing. `RocksSpaceReclaimer` compacts a
family once a quarter of its entries are deletions. Full compactions have one thread of their own.

## The write buffer

A commit appends each key's metadata and delta to a log in a few large arrays. Queue and index rows go into persistent maps,
where a trim or a purge cancels them. A snapshot is a position in the log and the roots of the maps. The buffer presents
itself as engine rows, so scans, snapshots and the scrubber did not change, nor did the format.

A checkpoint composes each key's deltas with its stored patch once, and writes one sorted batch in the background. Base
records are then rewritten in small batches, which need no atomicity. Options rejected by reasoning:

| Option | Why not |
|---|---|
| Whole dirty records on the heap | 2 GB on the target node, which the collector would copy |
| Composing at every write | 550 bytes of medium-lived garbage per write, on the partition's thread |
| Keeping stored patches in the record cache | A stale one would corrupt a row. Reading them costs 1.3 µs per write for three replicas, and 7.2 with ten times the players. |
| Followers that store a delta without applying it | Saves their cache accesses, but they would verify no checksum and lead with a cold cache |

The buffers of a node start checkpoints at an eighth of the record cache's size, and commits wait at twice that. An open
snapshot also keeps the buffer that it was opened on. Partitions are flushed in turn, each once per 1.2 million key changes
of the node, so a crash leaves about 600,000 to replay, where 0.1.0 left up to 300,000.

### CPU

One site of three 4 GiB nodes, 15,000 writes/s, 500,000 keys, 15,000 players. Both versions ran once, at the same time, at a load
average of 37 to 52 on 32 cores. The figures are async-profiler's µs per client write, for all three replicas.

| | 0.1.0 | 67d5165 |
|---|---|---|
| Commit, and the store's other Java code | 65.8 | 22.5 |
| Record cache | 17.7 | 13.6 |
| RocksDB reads | 16.7 | 14.4 |
| Checkpoints | | 7.2 |
| Flush and compaction | 24.9 | 5.6 |
| **Store** | **125** | **63** |
| Garbage collection, whole node | 3.7 | 6.8 |

That is 2.5 times the floor. The remaining samples are spread over first accesses to a cache entry, an index slot or a
filter, which suggests processor cache misses: a leader's batch has about two keys. In the model's tight loop, the applying
thread takes 7.9 instead of 14.1 µs, the delta and the hash included. The model overstates background CPU, because its
flushes are 16 to 512 times too frequent.

### Restart and pauses

With 50,000 players, a node was ready 8.1 s after SIGKILL, and 9.9 s with 0.1.0 (one run each, data in memory).

In those runs the heap after a collection grew from about 160 to 330 MB, and a preload now collects several times per second. No
allocation stalled. Reaching a safepoint took 2.1 instead of 0.7 ms on average, at load averages of 47 and 37; the cause was not
isolated. One candidate is the copy of a checkpoint's batch in a single JNI call. Read latency was not measured on an idle machine.

## The rate limiter

During a preload, RocksDB's log showed writes stopped for flushes while keys arrived at about the auto-tuned limiter's
minimum, 25.6 MiB/s. `RocksWriteRate` instead aims at 60% utilization, in steps of a quarter every half second. Three nodes then
preloaded 27,000 instead of 9,000 keys/s; write-back with the old limiter had reached 15,000 in a separate run. One node with
800,000 keys took 37,500 writes/s for 150 s with every request on schedule.

The spin on the cache's lock and the prefaulting of its pages were removed. Neither was measured by itself. A read on an
event loop still never waits for that lock.

## Prefetching

[cache-misses.md](cache-misses.md) later replaced the rule for when to prefetch.

A miss used to block its partition's thread for two device reads. Now a leader loads the keys of arriving commands and packets on
other threads, and a follower loads the bases of an entry when it appends it. That costs wakeups, so it happens only while
more than an eighth of recent misses spent time off the CPU. A delete, an expiry and a sink's whole-record change read only metadata.

Three 1 GiB nodes, 4,000 `uniform` writes/s, table files evicted from the page cache every 2 s; one simultaneous pair at a load average of 86:

| | Write p50 | Write p99 | CPU per write |
|---|---|---|---|
| 91dfe68, without | 13.7 ms | 111 ms | 959 µs |
| 67d5165, with | 9.9 ms | 53 ms | 1,106 µs |

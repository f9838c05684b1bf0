# Storage layout: base records, patches and a record cache

## Problem

A write changes a few bytes of a 3 KB record, and every replica first reads the previous record. The
1/20-scale benchmark puts nine nodes on one 270 MB/s disk and 32 cores. That leaves a node's storage
about 20 MB/s and 1.5 cores for 15,000 writes/s: **1,330 device bytes and 100 µs per write**, and half
of that while a sink catches up. Whole records in leveled RocksDB cost 5,700 bytes and 88 µs.

The estimated floor is about 170 bytes (a delta, its metadata, and 5% new compressed records, each
written once) and about 3 µs (copying and hashing 3 KB, and one index update).

## Method

[write-back.md](write-back.md) later replaced the write-through cache and leveled compaction.

`StorageBenchmark` (in the test tree of 442d25f) applies `GameWorkload` as a follower does: read, apply the delta,
hash, write the key and a queue row, trim the queue, purge tombstones. Batches hold 2 keys. Unless
stated, it runs a quarter of a benchmark node: 500,000 keys (1.3 GB), 75,000 of them active, 1,280 MiB
for storage, and 3 million writes, of which the last 2 million count. CPU is the writing thread plus
RocksDB's threads. Reads are time inside `getRecord`, and every answer is checked.

The machine was shared, with a load average of 7 to 98 on 32 cores. **Foreground CPU varied by up to
40% between identical runs.** Most rows are single runs. Device bytes vary by about 10% with the timing
of large compactions. Rows before the last used an earlier delta format.

## Layouts

All with LZ4 and 16 KiB record blocks, except the last.

| Layout | Device B/write | CPU µs/write | Zipf read, mean/p99 µs | Records + metadata, MB |
|---|---|---|---|---|
| Whole records, leveled | 5,712 | 43.6 + 43.9 | 21/63 | 973 |
| Whole records, universal | 4,486 | 52.1 + 35.4 | 31/84 | 1,389 |
| Whole records, BlobDB | 2,221 | 40.2 + 20.1 | 28/72 | 4,048, still growing |
| Whole records, leveled, record cache | 4,945 | 24.4 + 44.6 | 3.7/69 | 982 |
| Patches | 1,152 | 55.1 + 9.8 | 19/51 | 915 |
| Patches, record cache | 1,116 | 29.3 + 11.3 | 4.0/65 | 910 |
| **The same, tuned (three seeds)** | **674 to 752** | **20.7 to 22.5 + 10.5 to 12.3** | **5.4 to 6.7 / 72 to 85** | **661 to 729** |

By themselves, patches cut device writes to a fifth and compaction CPU to a quarter. By itself, the
cache halves foreground CPU and makes the mean read five times faster. Commit f7e151a has whole
records; 5870190 adds both. No switch remains: a write without a small delta stores the whole record
anyway.

**Patches.** The record family holds a base record. The metadata row holds one delta from the base to
the current record. A write composes that patch with its own delta without reading the base, so a
field that changes a hundred times takes space once, and a read applies one delta. The base is
rewritten when the patch passes a quarter of the record, or 16 KiB. The price is a larger metadata
family (33 MB after loading, 73 to 138 MB after the run) and a leaf scan of 0.5 to 1.3 µs per key
instead of 0.45 to 0.85. A third family for patches would avoid that, but adds a memtable insertion to every write
and a lookup to every uncached read; it was not built. Records of up to 128 bytes live in the metadata
row.

**Record cache.** It holds current records with their metadata rows, outside the heap, and overwrites
them in place. On the heap, each write would replace a long-lived 3 KB array. It is write-through: a
write-back cache would save the metadata insertion, but every snapshot and scan would have to merge
it, and RocksDB's own flushes would no longer be consistent with the applied index.

## Tuning

Each row changes one thing from "Patches, record cache".

| Change | Device B/write | RocksDB µs/write | Records, MB | Verdict |
|---|---|---|---|---|
| None | 1,116 | 11.3 | 832 | |
| Rebase at 1/8 of the record | 1,329 | 11.2 | 878 | No |
| Rebase at 1/2 | 1,028 | 9.5 | 828 | No: little gain, and metadata grows by a quarter |
| Universal compaction | 1,137 | 10.5 | 909 | No: it only halves the writes of loading |
| BlobDB for base records | 609 | 6.8 | 1,134 | No: twice the space of Zstandard, and growing |
| 8 level-0 files per merge, 8 KiB blocks | 799 | 7.6 | 954 | **Yes** |
| Zstandard level 1 | 847 | 13.8 | 551 | **Yes**, with 8 KiB blocks; at 16 KiB read p99 was 107 µs |
| Zstandard, 64 KiB dictionary, 4 KiB blocks | 776 | 21.2 | 508 | No: loading took 94 s instead of 52 |

Wrong guess: LZ4 would compress these records 2.9 times, as it did simpler JSON. It reaches 1.75, and
1.5 on single records in BlobDB. Zstandard reaches 2.7 to 2.9.

Smaller items:

- Memtable insertion was 29% of foreground CPU. Insert hints for the queue and state families made it
  24%. End to end the gain was lost in noise (20.8, 25.5, 28.7 µs without; 20.0, 22.3, 25.7 with).
- `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gave 18.2, 18.8 and 21.9 µs in the same series. It is not set:
  its effect on resident memory and on latency is unmeasured.
- A batch crosses JNI once, already serialized.
- Trimming the queue moves a bound in the state row. A range deletion follows once per MiB, because
  RocksDB sorts a memtable's range tombstones again after each new one.
- Polling the queue, the tombstones and the expiry index together takes 0.3 µs when they have nothing to
  return, with no engine call.
- Memtables are a fifth of the storage budget, up to 1 GiB. Other sizes were not measured by themselves.

## Other conditions, tuned

| Condition | Device B/write | CPU µs/write | Notes |
|---|---|---|---|
| Link cut: the queue keeps every row | 999 | 19.8 + 11.1 | 140 B per write on disk |
| `zipf` writers, half this scale | 722 | 32.9 + 13.2 | load average 65 |
| `uniform` writers, half this scale | 574 | 50.9 + 6.9 | load average 65; more cache misses |
| A whole benchmark node: 2 million keys, 4,800 MiB | 118 for the first million writes, then 1,142 | 28.4 + 21.6 | Too short for a steady state. Loading 5.2 GB wrote 4.3 GB and took 2.0 GB. |
| Uncached: 128 MiB, direct reads, batches of 50, serial reads | 1,421 | 138.8 + 20.1 | Uniform reads: p50 281 µs, p99 854 µs |

In that whole-node run the caches had 90% of the budget, and the process's memory outside the heap
reached 106% of it. With 80%, the quarter-scale runs reach 87% (102% before). The JVM's own memory is
included in those figures.

An uncached write is two device reads, so a partition thread mostly waits. `getStates` therefore spreads
a batch over up to 8 threads once one read has taken 125 µs. With batches of 50, elapsed time per write
fell from 198, 582 and 238 µs to 61, 123 and 123 µs (three pairs of simultaneous runs, 120,000 keys).

A sink that catches up at twice the live rate needs about 22 MB/s, slightly above its share. Nothing
here was measured at production size. There the tree has three more levels, so expect several times the
compaction bytes, and uncached reads to dominate.

## Failures found by testing on a full file system

- RocksJava 11.8 does not know the error reason of a failed flush without a write-ahead log. It throws
  inside its own callback, so the event listener never heard of a full disk. The engine now reads its
  state from the results of writes, with an empty write every 250 ms.
- Retrying the flush every 100 ms prevented recovery for good: RocksDB took a second to discard each
  request and did not resume while any was queued. Flushes now wait for the disk. `FullDiskTest` covers
  both.

## Corrupt files in a shared database

This section describes store format 1. [storage-unit.md](storage-unit.md) replaces it, and the recovery from a full disk above.

A corrupt block fails only the reads that touch it, and that replica is replaced. But the file stays.
Once the site is healthy, the node restarts itself, sets the database aside and refills every
partition; see [promise-check.md](../measurements/promise-check.md).

A compaction that reads the file stops all writes, so at first it replaced the store out of turn. Replicas
compact at similar times, so several could drop their stores together. The options, compared by reasoning:

| Option | Verdict |
|---|---|
| Block writes until the node's turn | Two such nodes of three stop their partitions, so the site never becomes healthy |
| `paranoid_checks = false` | Also hides failed flushes, and the compaction is retried forever |
| **Restart with the same store and no compactions** | Chosen: the node keeps voting, at the cost of one more restart and a growing level 0 |

A database that corruption stops again without compactions is replaced at once, which prevents a restart loop.

`NodeFailureTest` then found three defects of the planned replacement, which the compaction used to precede.
A node that was restarted every second never completed its polls, so it now polls sooner after a start. The
restart dropped writes in progress, so the node first moves its leadership and clients. And `execv` discarded
a SIGTERM that arrived 33 ms after the last check, so that check now directly precedes the call. A signal
whose shutdown hook has not started by then is still lost.

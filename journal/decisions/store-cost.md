# The store's cost beyond memory

**Problem.** On nodes of 768 MiB, flushes and compactions took [303 µs per write](blind-followers.md#against-release-030) instead of 0.3.0's 54. On five machines with the target's load per node,
three minutes of steal time left one node with throttled writes for 15 minutes.

Unless a row says otherwise, figures are single runs on a host with three to ten times more runnable threads than CPUs. Bytes are reliable there; compare CPU times only within a table.

## The regression was a deferred merge

A steady run of the same build took only 70 µs. A family in level 0 checked its space ratio only at its run limit, so a preload could end with a full merge overdue. The twelfth small flush then started it, in all
partitions and replicas within a minute: 160 files of 15 MB, which is the 14 KB per write of that measurement. Wrong guess: that the small flushes of such a node were the cause.

From 8 MiB on, such a merge now runs when it is due. The size at which level 0 moves also varies by replica, since the machines showed 3 GB of debt appearing on four nodes at once.
In a simultaneous pair, with all changes below, flushes and compactions took **21 and 39 µs instead of 128 and 237** in the first two minutes after a preload.

Two simultaneous pairs of whole builds, on 12 CPUs: five such nodes, 500,000 keys and 5,000 `uniform` writes/s. Cells are per write, for all replicas, from 35 to 93 s after the start of the load.

| | 0.3.0 | Now | Ratio |
|---|---|---|---|
| CPU µs | 1,220; 1,213 | 670; 651 | **0.55; 0.54** |
| The same in the first 30 s, when the compiler takes a third | 1,390; 1,252 | 1,023; 953 | 0.74; 0.76 |
| Flushes and compactions, first pair | 65 | 45 | 0.69 |
| Read calls | 9.0; 9.0 | 1.2; 1.1 | 0.13 |
| Bytes written, the log included | 3,104; 3,056 | 5,706; 5,217 | 1.8; 1.7 |

The goal of 0.4 is missed. Of the 670 µs, the store's threads take 190, of which 114 are the leader's misses; the event loop takes 147, the partitions 126 and the compiler 116.

## What a write costs

`ScaleModelBenchmark` now takes the node's size. This is one partition of `copy-set`: 250,000 keys, and the flushes of a node with 3 GiB. A throw-away variant replayed the leader's recorded writes, as a follower stores them.

```sh
-Dpartitions=1 -DpartitionScale=1 -Dkeys=8000000 -DstorageMiB=3072 -Dwrites=450000 -Drounds=3 -DcutRound=2
```

Cells are bytes; µs, per write and replica, in RocksDB's flushes and compactions. Each row adds to the one above. The last column is all background threads, checkpoints included, in two steady rounds and one of a cut.

| Change | `RECORDS`, per loaded key | `METADATA` | `STATE` | `STATE` in a cut | Background µs |
|---|---|---|---|---|---|
| Before | 5,688; 129 | 854; 7.6 | 525; 4.9 | 2,055; 20.9 | 38, 21, 39 |
| A zstd frame per record; small files and a small base level in `STATE` | 4,798; 39 | 830; 8.8 | 212; 2.4 | 721; 8.9 | 17, 20, 28 |
| No compression of blocks that shrink by less than a quarter | 5,260; 14 | 892; 4.0 | 262; 2.5 | 910; 8.9 | 11, 14, 20 |
| Flushes of twice the size; eight files in level 0 of `STATE` | 4,048; 11 | 690; 2.9 | 152; 1.3 | 707; 6.5 | 8, 10, 16 |

The product's flushes grew 1.7 times, so it lies between the last two rows. The checkpoint pays about 15 µs for each frame.

- **Records** were decompressed and compressed in each of about six rewrites. Now a compaction copies frames. A loaded partition has 269 instead of 255 MB, and a read decompresses one record instead of a block.
  Records below 768 bytes keep the compression of blocks, which they need. Frames are made inside the engine, so no caller and no earlier file changes.
- **`STATE`** was one file that every fourth flush rewrote. The head row of the recent changes also preceded their chunks, so each new file overlapped all old ones.
- **`auto_skip`** is marked experimental in RocksDB. It decides only whether a block is compressed. It costs `METADATA` 7 to 20% more bytes.

**Roofline.** A write leaves about 520 bytes of metadata, 65 of compressed records and 40 of `STATE`. Written once at 2.5 ns per byte, which is what a merge of frames takes here, and with 1 µs of zstd, that is 2.6 µs.
The store is at three to five times that. The checkpoint, with its two copies and the memtable, is now the largest part, at about 4 µs.

### A full-size partition

One node with 2 GiB and four CPUs of its own, which also ran the generator, loaded 7.8 million keys into one partition, with blocks of 3 KiB. That took 408 s, **without a write stall**, at a pressure of at most 0.5 and in at most 497 files.
The store peaked at 9.11 GB and ended at 9.06, with no debt. An [earlier load](tiered-compaction.md#at-the-targets-size), on a busier host, took 792 s, stalled writers for 84 s and ended at 8.4 GB. So frames cost 8% more disk.

### At the full depth, extrapolated

The 1/512 model of a node with 250 million keys, after 1.5 million writes of `sessions`. Its flushes are too frequent, which overstates `STATE`. It also omits the former limit of 256 MiB on memtables, which flatters the first row.

| | Table bytes per write: metadata + records + state | Background µs per write | At 37,500 writes/s | Compaction µs per loaded key |
|---|---|--:|---|--:|
| Before | 402 + 575 + 738 | 31 | 64 MB/s; 1.2 cores | 218 |
| Now | 475 + 440 + 437 | 19 | 51 MB/s; 0.7 cores | 63 |

### Copies and merges

The same model with `-DstorageMiB=1600`, which is what a node of 3 GiB leaves to storage. Each row is a simultaneous pair, and cells are means of three to five rounds, per write.

| Change | Before | After |
|---|---|---|
| The write batch is filled row by row. RocksJava copied a serialized one three times, and below 4 GiB each copy is newly mapped memory. | Background µs outside flushes and compactions: 15.5 | 13.6 |
| The same in a loop of `writeBatch`, µs per row of 500 bytes; of 60. Three alternating runs. | 3.3 to 3.6; 1.0 to 1.1 | 2.3 to 2.5; 0.9 to 1.3 |
| [Wider merges](tiered-compaction.md#wider-merges) | `METADATA` and `RECORDS`: 1,714 bytes, 8.7 µs | 1,395 bytes, 7.0 µs |
| A table file's buffer stays at 128 KiB, instead of growing to 1 MiB | Flushes and compactions: 11.7 µs | 10.1 µs; the foreground differed by 4% too |

**Smaller patches were rejected.** A write stores its key's whole patch, about 430 bytes, in the log and 2.7 times in the tables. The limit of a collection's page, `sqrt(k × record × increment)`, minimizes that for any key:

| Limit of a patch | Bases rewritten, % of writes | Patches and bases in the log | Tables | Background µs | Link bytes without a snapshot: `sessions`; `uniform` |
|---|--:|--:|--:|--:|---|
| **A quarter of the record** | 2.5 | 510 | 2,012 | 28.9 | 25.2; 46.7 |
| k = 2 | 5.9 | 413 | 1,648 | 26.0 | 26.0; 49.5 |
| k = 1 | 8.4 | 435 | 1,727 | 26.5 | not measured |

That would save a node about 0.1 cores and 17 MB/s. But a base that is rewritten during a cut [cannot serve a repair](repair-bases.md#sending-the-sinks-patch), and the link is the scarcer resource.
The last column is from `CatchUpScenario nodes=1 partitions=2 queue=128KiB memory=1GiB`, per missed write; with a snapshot there was no difference.

**What stands in the way.** On the machines, a checkpoint takes 5.6 µs per write, and no part of it more than a sixth. Writing table files directly would skip the memtable and the redo log,
but a checkpoint must change three column families atomically.

## What an uncached read costs

With the files in the page cache, a uniform read fell from 71 to 48 to 54 µs. On the machines, the rest divides as follows, in percent of a node's samples.

| Device read | Probing about 13 runs | Of that, the table cache | Index | zstd |
|--:|--:|--:|--:|--:|
| 17 | 13 | 4.5 | 4.5 | 4.5 |

Two thirds of the device read are the exit to the hypervisor and the sleep, so direct I/O could save about 4%. The table cache appears only with a limit of open files below 8,000 per replica. So fewer misses matter more than cheaper ones.
Filters are now whole from 8 MiB of block cache per replica, and memtables have one. Neither was measured by itself.

**Blocks of 4 KiB were a mistake.** The former 8 KiB had shrunk to 3.3 on disk, and frames do not shrink. A sink's disk reads rose on the machines, and one node with Zipf reads confirmed a part of that:

| Blocks | Read calls per request | Device bytes | CPU µs of the read threads |
|---|--:|--:|--:|
| 8 KiB, compressed, as before | 0.36 | 985 | 46 |
| 4 KiB | 0.39 | 1,403 | 44 |
| **3 KiB, ending before the row that exceeds it** | 0.40 | 1,166 | 39, in a later run |

So a request still reads 18% more bytes than before. The other figures of this entry have blocks of 4 KiB, unless they say otherwise.

| Tried | Result |
|---|---|
| Merging level 0 once lookups have spent as much on its runs as the merge costs, so that only leaders keep few runs | A read saved 0 to 3 µs of 50 to 57, and a write cost 1 to 4 more. Not kept. |
| No compression of the newer runs at all | No less CPU time than `auto_skip`, and it would double the size of small records |
| Cutting `STATE` into one file per section | Not built. It would save about 2 µs in a cut, for seven files per level and replica. |

A profile showed zstd-jni calling the copy of zstd that RocksDB exports, in some processes only: it binds its functions in all loaded libraries. A node now binds them first.

## Leaving a backlog

The throttled node had up to 68 files in level 0. They doubled the CPU time of its reads, and its four compaction threads got 0.5 cores among dozens of runnable ones. An unprivileged process cannot raise a thread's priority,
but the scheduler divides time by threads. So threads are now added from 14 files instead of 19, and reach one per core at 21; writes are throttled from 36. The larger gain is that compactions need a sixth of the CPU time:
0.1 instead of 0.6 cores on those machines. The state itself was not provoked again.

## An hour beyond memory

Three nodes of 768 MiB including the page cache, 8 partitions and 2.4 million keys: 6.2 GB of values, or 7.7 times the memory. The load was 5,000 writes/s of `sessions` and 2,000 reads/s, with the thread counts
from before the section above. Cells are the highest sample of any node.

| Minutes | Store, GB | Debt, MB | Pressure | Write stalls, s | Resident MiB | Mean load average, on 32 CPUs |
|---|--:|--:|--:|--:|--:|--:|
| 0 to 10 | 3.24 | 63 | 0.33 | 0 | 492 | 157 |
| 10 to 20 | 3.53 | 137 | 0.33 | 0 | 495 | 107 |
| 20 to 30 | 3.81 | 120 | 0.33 | 0 | 511 | 203 |
| 30 to 40 | 4.14 | 360 | 0.39 | 0 | 511 | 152 |
| 40 to 50 | 4.23 | 273 | 0.33 | 0 | 512 | 102 |
| 50 to 60 | 4.36 | 330 | 0.36 | 0 | 513 | 134 |

**No write stalled**, no answer was wrong, and all 3.3 million keys were equal at the end. **The run is invalid by its latency:** write p99 was 444 ms, and the median window's read p99 56 ms, while the echo probe had 69.
99.47% of the requests were on schedule. More than 1% failed in two windows, which had 73 and 58 s of steal time. The store started at 2.88 GB and was still growing, as patches accumulate and the first full merges become due.

## Rebuilding uncached data

One node with 768 MiB including the page cache, 1 million keys, 4,000 reads/s and 1,500 writes/s, on 8 CPUs of an idle machine. Three runs:

| Duration of `tree rebuild`, s | Read p99 before it, ms | In its worst window | **Extrapolated** to 250 million keys |
|---|---|---|---|
| 15.8, 15.8, 19.1 | 4.6, 4.2, 4.4 | 5.8, 5.9, 6.4 | 1.1 to 1.3 hours |

One run on a shared disk had a window of 39 ms, after one of 16 ms without the rebuild.

A scrub used to slow to 2.5 MiB/s whenever read p99 exceeded 8 ms. On the machines it always did, which meant three days. Now it does so only above 1.5 times the latency without background work; at the minimum of 20 MiB/s, it takes nine hours.
Compactions read ahead 512 KiB instead of 2 MiB, by reasoning. They do not follow request latency: without a backlog they have one thread per eight cores.

# Unit of storage: one database per partition

## Problem

Release 0.1.0 kept all partitions of a node in one RocksDB database. A snapshot covers a whole
database, so one idle partition retained every version that the others had overwritten. A corrupt file
could be removed only by restarting the process and refilling the whole node. All partition threads shared
one write group, and a replica could be copied only [row by row](replica-transfer.md).

All figures are single runs on a shared machine with a load average of up to 48 on 32 cores.

## Prototype

Four threads wrote 2 million changes in batches of four, with the options of 0.1.0 and 1,280 MiB for storage.
The databases shared the block cache, a write buffer manager, the rate limiter and the threads.

| Partitions | Databases | Writes/s | CPU µs/write | Mean flushed file, KiB | Descriptors | Idle MiB | Serial reopening, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 | 1 | 93,000 | 15.4 | 20,554 | 42 | 4 | 37 |
| 8 | 8 | 567,000 | 5.2 | 2,178 | 257 | 26 | 235 |
| 32 | 1 | 95,000 | 13.7 | 20,524 | 126 | 4 | 27 |
| 32 | 32 | 91,000 | 7.3 | 278 | 1,550 | 101 | 810 |
| 256 | 1 | 105,000 | 13.3 | 20,526 | 287 | 4 | 75 |
| 256 | 256 | failed | | | | 796 | |

The manager flushes the database that is writing, however little it holds. Its policy `FLUSH_LARGEST_ACROSS_DBS`
did not help at 32 partitions (219 KiB files); at 256 it reached 73,000 writes/s with 1,821 MiB resident. So:

- The node counts unflushed bytes itself, and flushes the partition that holds the most.
- Memtables have no Bloom filter, which cost each database 2.5 of its 3.1 idle MiB.
- The first write creates a database, and existing ones open on 16 threads.

## Whole node

One node with 2 GiB loaded 600,000 random values of 1,500 bytes from two clients, and was restarted.
The new build also has [write-back](write-back.md), so the load columns do not isolate this change.

| Partitions | Build | Load, s | CPU, s | Resident MiB | Descriptors | Restart, s | Resident MiB after it |
|--:|---|--:|--:|--:|--:|--:|--:|
| 32 | 0.1.0 | 46.8 | 41 | 343 | 192 | 3.5 | 107 |
| 32 | Per partition | 17.9 | 45 | 282 | 1,072 | 3.9 | 130 |
| 256 | 0.1.0 | 52.8 | 66 | 437 | 710 | 4.2 | 109 |
| 256 | Per partition | 18.9 | 103 | 661 | 7,770 | 4.4 | 281 |
| 256 | Also smaller arena blocks, and 0.7 MiB per database in the budget | 25.5 | 108 | 547 | 8,244 | 6.2 | 275 |

The target's node has 32 replicas, so each partition gets a database. **The price is paid by a small site with 256
partitions**: 60% more CPU for this load. Flush threads took 30% of the samples, because each flush creates and syncs
up to five small files. Fewer column families would reduce that; it was not built.

## One node with 256 replicas

`bench --mode steady --sites 1 --nodes 1 --set cluster.partition_count=256 --set node.cores=4`, with 10,000 players,
8,000 reads/s and `ulimit -n` 20,000. The last CPU column is the whole node's, reads included, per write.

That limit leaves each database 10 open table files, while two families kept up to 12 and 20 sorted runs. Opening and
closing files took 57% of the samples in RocksDB's lookups. The number of runs now follows the descriptors, here 4 and 4.

| 2 GiB; 300,000 keys; 4,000 writes/s | Preload, s | Its CPU, s | Peak resident MiB | CPU µs/write |
|---|--:|--:|--:|--:|
| 0.1.0 | 35 | 62 | 1,233 | 375 |
| 12 and 20 runs | 29 | 105 | 1,517 | 515 |
| The same with 60 open table files, which the limit does not allow | 21 | 83 | 1,588 | 301 |
| **4 and 4 runs** | 38 | 105 | 1,589 | 270 |
| 4 and 4 runs, one shard in the table cache | 21 | 87 | 1,643 | 293 |
| That with twice the memtables | 20 | 77 | 1,741 | 288 |

The chosen row ran later, beside builds and tests, so its preload is not comparable, and the shard's effect is not isolated.
With a million keys and 32 cores the peak was 1,757 MiB; in a site of three it was 1,464.

Below 2 GiB the flushes stay small, and a bulk load remains more expensive than in 0.1.0. At 384 MiB most table files had
2 to 20 KiB. Larger memtables help, but were rejected because they raise resident memory even when the caches pay for them.

| `node.memory`; replicas; keys | Variant | Preload, s | Its CPU, s | Peak resident MiB |
|---|---|--:|--:|--:|
| 1 GiB; 256; 200,000 | 0.1.0 | 28 | 64 | 765 |
| | Current, two runs | 53, 39 | 195, 158 | 851, 881 |
| | Twice the memtables, taken from the caches | 27 | 104 | 912 |
| 768 MiB; 256; 80,000 | Current | 30 | 103 | 662 |
| 384 MiB; 256; 80,000 | Current | 63 | 161 | 671 |
| | Ten times the memtables | 18 | 57 | 738 |
| 536 MiB; 24; 120,000 | Current | 19 | 53 | 403 |
| 384 MiB; 24; 80,000 | Current | 12 | 40 | 415 |
| | Twice the memtables, taken from the caches | 10 | 35 | 461 |

So the manual gives 512 MiB plus 1 MiB per replica as the minimum.

## Recovery from a failed flush or compaction

In 0.1.0 a write could wait inside RocksDB forever: a compaction's lack of space aborted a flush, and RocksDB's
recovery did not schedule it again. Any other error, such as an exceeded quota, was fatal. Options, compared by reasoning:

| Option | Verdict |
|---|---|
| RocksDB's own recovery, plus a manual flush | Covers only `ENOSPC`, and RocksJava has no `resume` |
| Restart the process or the replica | A database cannot be opened for writing while the disk is full, so reads would stop |
| **Keep unflushed batches, and replay them in a hard-linked copy** | Chosen: one path for every error. The failed database serves reads and snapshots meanwhile. Unflushed writes take twice the memory. |

Writes never wait inside RocksDB; they poll. Leadership must not depend on the blocked thread either, so the control
plane probes the partition and log threads. After a store failure or 5 s without an answer it requests the usual handover,
and a second later it tells the Raft group directly.

With a full store on one node of three, 78 of 240 writes had failed for as long as the disk was full; now none did. With
injected `EDQUOT`, the node handed over its partitions and recovered without a restart. With injected `EIO` on 4 KiB of
a table, one replica was copied again.

The stores of the metadata group and of the node's copy of it are not replaced if only a compaction finds their damage.
They continue without compactions and report `corrupt_file`.

## Retained snapshots

A source replica used to keep a snapshot at all times. It now opens one just before the first change that some sink
lacks, and closes it once all sinks have confirmed its position. The simulation requires idle nodes to hold none.

## Migration

Format 2 also orders keys by slot group, so files cannot be reused. Each partition is read, verified and written through
ordinary batches. Deleting its state row in the old database commits it, and its old files are then dropped. A gap
that 0.1.0 recorded for some leaves becomes a gap in all leaves. Without other replicas, the whole store is verified
first, so that damage leaves it usable by 0.1.0.

The 32-partition store above was migrated in 31 s, including two `SIGKILL`s and three verification passes, and every
value matched. It took 1,552 MiB before, 1,555 at the peak and 916 afterwards. Four partitions at a time
is the maximum; three copied about 90 MB/s, which extrapolates to about 2 hours for 750 GB.

Wrong guess: a test assumed that compacting eight flushed versions of one key would leave one. RocksDB moved the eight
files to the last level unchanged, so the test now overwrites many keys.

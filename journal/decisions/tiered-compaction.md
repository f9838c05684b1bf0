# Tiered compaction in small jobs

**Problem.** The first fix of [bug 511](../bugs/511-compaction-stops-writes.md) let writes continue during a full compaction, which still rewrote a whole partition. RocksDB keeps
every file that is written meanwhile, so a bulk load's peak disk use rose from 9.2 to 17.0 GB. [Store format 3](store-format-3.md#5-compaction) compares the policies.

## Design

`METADATA` and `RECORDS` have no compaction by RocksDB, 32 levels, and files that are cut between slot groups below level 0. `CompactionPicker` derives the jobs from the live files.

| Rule | When | Job |
|---|---|---|
| Merge in level 0 | 12 files; 10 for `METADATA` | The newest files, as many as write the fewest bytes per square of the eliminated runs |
| Move | Level 0 has 256 MiB; down to 64 MiB in a smaller family | Its oldest files, to the level above all others |
| Merge in a slot group | 6 runs; 5 | As in level 0, to the level above the next older run |
| Full merge of a slot group | The newer runs reach 30 to 70% of the oldest; 60 to 140%. The ratio is random per group and replica. | All its runs, to level 31 |
| Deletions | A quarter of the entries, not counting deletions that a snapshot retains | A move, or a full merge |
| Reset | Level 1 is in use | Each group merges its runs above level 16. Moves wait. |

A family below 128 MiB stays in level 0. `CompactionScheduler` orders the jobs of all databases by *pressure*: the ratio of their runs to the number at which `WriteThrottle` starts.
It uses one thread per eight cores up to a pressure of 0.5, and `max(2, cores / 2)` from 0.8. Unless they say otherwise, the loads below always had two threads. [The store's cost](store-cost.md) has later changes to these rules and to the compression.

### Departures from the first design

- **No sweeps.** The design merged the same levels of all 64 groups. That needs a rule to resume after a restart, rewrites 9 GB in one burst, and treats a group with a huge key like
  the others. Independent groups have none of these problems.
- **Their price is the reset.** A move must go above the newest run of *every* group, so with independent groups it climbs one level each time. RocksJava cannot move a file
  without rewriting it. Without the reset, 44 of the 64 cases of `CompactionPickerTest` fail.
- **Level 0 has merges of its own.** The design cut every 16 flushes into 64 files of under 1 MB. Now a file below level 0 starts at 1 to 4 MiB, and small families need no rules of their own.
- **A small migrated family is ingested into level 0.** In the last level, its first mass deletion would have cut it into 64 files for good.

### Wider merges

At first a merge minimized its bytes per eliminated run. A trace of the jobs showed that a stack of similar runs then merges its two newest for every flush, each time with a larger file.
But eliminating n runs makes room for about n²/2 flushes, and a wider merge drops more versions of a busy key. Cells are the bytes that merges write per flushed byte, and the mean runs, in a model of level 0 on sets of keys:

| Exponent of n | `sessions`, small family | `sessions`, with moves | Zipf | Uniform | New keys only |
|--:|---|---|---|---|---|
| 1 | 1.16; 6.8 | 2.13; 8.3 | 1.78; 7.1 | 1.62; 5.7 | 3.77; 8.8 |
| 1.5 | 0.86; 6.6 | 0.94; 7.3 | 1.52; 6.7 | 1.60; 5.5 | 3.13; 8.2 |
| **2** | 0.73; 6.4 | 0.79; 6.7 | 1.42; 6.3 | 1.60; 5.5 | 2.77; 7.4 |
| 3 | 0.70; 6.1 | 0.70; 6.0 | 1.46; 6.1 | 1.60; 5.5 | 2.74; 7.2 |

With uniform writes at the target's depth, the real picker's write amplification fell from 6.22 to 6.04 for `RECORDS`, and from 4.49 to 4.46 for `METADATA`.
Merging all runs but the oldest was tried on RocksDB: it tripled the bytes of `RECORDS`. The tables below have the exponent 1.

## What RocksDB guarantees

Read in `compaction_picker.cc`, `compaction.cc`, `db_impl_compaction_flush.cc` and `column_family.cc`. Those copies were older than 11.14, so tests cover each item on the real library.

| Question | Answer | Consequence |
|---|---|---|
| Can a job move a row below an older version? | No. `compactFiles` adds all overlapping files down to the output level, and all older files of level 0. It refuses if one of those is in another job. | A wrong pick costs time or fails, but resurrects nothing. |
| When is a deletion dropped? | Only if no older run overlaps it. RocksDB decides that itself. | The job's `bottommost` flag selects only the compression. |
| Do such jobs count toward `max_background_compactions`? | **Yes.** | With fewer slots than threads plus one, they would stop the compactions of `STATE`: bug 511 again. |
| Is a failed job counted in `rocksdb.background-errors`? | No; its caller gets the error. | `DatabaseCompactor` keeps it for `checkBackgroundWork`. |
| What cancels a job? | `cancelAllBackgroundWork`, which the engine already used | `abortAllCompactions` is not needed. |
| Where does an ingested file go? | To the last level, or above the first file that overlaps it | Tested only |
| Does level 0 stall writes? | Its triggers are set out of reach | Tested only, with 72 files |

A wrong guess: setting zstd's level 1 as the family's general option looked harmless. With LZ4, that level selects a variant that took 407 instead of 250 ms for 60 MB, and saved 0.8% of the bytes.

`CompactionPickerTest` runs the jobs on a model that has none of these safeguards. It fails when a move takes the newest files, and when a merge in level 0 wrongly claims to be bottommost.
`TieredCompactionModelTest` compares RocksDB with a map through snapshots, crashes, transfers and restores in the middle of concurrent jobs.

## Measurements

The preload of bug 511: one partition, 4.2 million keys, 2 GiB and `node.cores = 4`, with a `SET` every 20 ms. Single runs on a busy host.

| Build | Peak store | Slowest `SET` | Writers waited | Load |
|---|--:|--:|--:|--:|
| 0.3.0 | 9.2 GB | 61.9 s | 200 s | 316 s |
| First fix | 17.0 GB | 0.64 s | 2.4 s | 165 s |
| **Small jobs** | **5.2 GB**; 4.7 at the end | 0.45 s | 1.3 s | 196 s |
| The same, with threads by pressure, the new log entries and a busier host | 5.5 GB; 4.5 | 0.67 s | 13.9 s | 242 s |

In the first of those two runs the pressure stayed below 1. In the second it reached 1.28, so the throttle acted.

The thresholds come from running the picker on file sizes alone, with uniform overwrites of six times the live data. Space is relative to the live data.

| Live GB; flush MB | Runs in level 0; per group | Mean ratio | Write amplification | Mean; most space | Mean runs | Most files |
|---|---|--:|--:|---|--:|--:|
| 8; 3.5 | **12; 6** | **0.5** | **5.8** | 1.27; 1.39 | 11.0 | 331 |
| | 16; 6 | 0.5 | 5.8 | 1.27; 1.39 | 12.1 | 335 |
| | 8; 6 | 0.5 | 7.2 | 1.27; 1.39 | 9.4 | 327 |
| | 16; 4 | 0.5 | 7.2 | 1.27; 1.39 | 11.0 | 207 |
| | 16; 8 | 0.5 | 5.3 | 1.27; 1.39 | 12.7 | 463 |
| | 16; 6 | 0.35 | 6.2 | 1.19; 1.29 | 11.8 | 335 |
| | 16; 6 | 0.7 | 5.6 | 1.38; 1.56 | 12.3 | 335 |
| 1.5; 5 | **10; 5** | **1** | **4.0** | 1.55; 1.87 | 8.7 | 265 |
| | 8; 4 | 1 | 5.0 | 1.57; 1.93 | 7.6 | 199 |

No job read more than 272 MB.

## At the target's size

**One full partition**, loaded as above with 7.8 million keys, on a host with four times more runnable threads than cores: 792 s, a peak of 9.4 GB, 8.4 GB at the end and at most 675 files.
The slowest `SET` took 1.08 s, at a pressure below 1. One reset held the moves for about 150 s, because it included the due full merges. The pressure reached 1.74 then, and writers waited 84 s in all.

**`ScaleModelBenchmark`**, at the full depth with 8 million writes of `sessions`: 907 to 988 table bytes per write in `METADATA` and `RECORDS`, against 858 to 1,111 with universal compaction, and 83 in `STATE`.
Checkpoints, flushes and compactions took 17 to 19 µs per write. The files had 0.54 to 0.59 of the values' size.

| | One partition, measured | A node with 250 million keys, **extrapolated** |
|---|---|---|
| Table writes; background CPU | From the model | 38 MB/s; 0.7 cores |
| Indexes and filters, in the block cache | 51 MB | 1.6 GB of its 8 |
| Of those, pinned | 3.4 MB | 110 MB |
| Table readers, outside the cache | 0.7 MB for 278 files | 50 MB at most |
| Files | 278 to 675 | Up to 22,000 |

A node with 32 such partitions was not run.

### An uncached key

Uniform lookups in that partition, with a block cache of 300 MiB and the files in the page cache. CPU times are from a busy host.

| Open files | `METADATA`, 10 runs: µs; read calls | `RECORDS`, 4 runs: µs; read calls; bytes |
|---|---|---|
| All | 22; 0.6 | 37; 1.0; 3,600 |
| 160, as with 32 replicas and a limit of 20,000 | 20; 0.65 | 60; 1.7; 33,000 |

The model at the target's ratio of memory to data needs 2.1 read calls. **Whole filters** instead of partitioned ones took a cached lookup over ten runs from 9.5 to 6.4 µs, and that of an absent key from 5.5 to 2.5.
They are used where the block cache has 16 MiB per replica. A whole index saved only 0.3 µs more. The table above precedes that change.

Other blocks for the records' oldest run, with 40,000 rows of that partition:

| Block; compression | Size ÷ values | Write µs | Read µs | Verdict |
|---|--:|--:|--:|---|
| **8 KiB; zstd 1** | 0.365 | 18 | 29 | Kept |
| 4 KiB | 0.384 | 17 | 24 | No: a twelfth of a miss's CPU time, for 5% more disk and a larger index |
| 2 KiB | 0.401 | 18 | 22 | No |
| 8 KiB; zstd -1 | 0.510 | 11 | 23 | No |
| 8 KiB; LZ4 | 0.592 | 10 | 17 | For the newer runs |
| 4 KiB; zstd 1 with a 32 KiB dictionary | 0.318 | 21 | 25 | Not yet: RocksDB buffers a file's rows until it has the dictionary, and that memory was not measured |

### Background I/O

Nothing was changed, and these are arguments, not measurements. Files are synced every MiB, and written at [an adaptive rate](write-back.md). A job passes at most a few hundred MB through the page cache, and frees its input's pages when it ends.
Direct I/O would make every output cold, also in a store that fits in memory. A lower [thread priority](cpu-assignment.md#background-threads) has stalled other threads on shared CPUs.

### A full disk

The first version kept the old condition for a requested compaction: all remaining rows had to fit into the free space. A model's independent test deleted half of a 668 MiB partition with 290 MiB free, and the node went on refusing writes.
Now only level 0, or four slot groups, must fit, and that test resumes after a fifth is deleted.

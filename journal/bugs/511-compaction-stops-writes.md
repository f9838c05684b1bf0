# Bug 511: a full compaction stopped writes for minutes

- **Found by** a model's review that preloaded one partition to the target's size.
- **Symptom.** RocksDB logged `Stopping writes because we have 36 level-0 files`, mostly for small families, while its low-priority threads were idle.

## Cause

1. RocksDB runs every compaction into a family's last level in the bottom pool, which had one thread. With dynamic level sizes, the
   first compaction of a small family already goes there.
2. **A job that waits in that pool's queue counts toward its database's limit**, which was 3. One running full compaction and two
   queued jobs thus ended all merges of that database, also those within level 0.
3. The slowdown trigger equaled the stop trigger, so nothing slowed the writers first.

An experiment separated these. With the bottom thread blocked and three job slots, the 37th flush never came, and three jobs
were queued. With ten slots and nothing else changed, all 130 flushes completed.

## First fix

The throttle and the deletion rate remain. [Tiered compaction](../decisions/tiered-compaction.md) has replaced the rest, and takes the peak below from 17.0 to 5.2 GB.

| Change | Reason |
|---|---|
| Ten job slots per database | Queued jobs cannot take them all |
| The small families have fixed level sizes and eight levels | They never reach the last level, so their deleted rows do not wait for a queue of full compactions. The first opening moves the files of earlier releases up. |
| `cores / 2` merge threads, at least 3; `cores / 8` for full compactions, at least 1 | Opening a database grows the pool to its job limit, so the sizes are set again afterwards |
| The threshold of a full compaction varies by a quarter per database | Equal partitions were due together |
| No write stop. `WriteThrottle` delays commits from 60 sorted runs of records, or 36 of another family. | RocksDB's delay would apply to a checkpoint of up to 32 MiB, for which a commit can wait. The rate falls from 256 to 4 MiB/s at twice those counts. |
| Obsolete files are deleted at twice the write rate | See below |

Rejected by reasoning: no bottom pool, with one `ConcurrentTaskLimiter` per family. Short merges would wait behind full compactions of the same
family, and several of those would run at once. Also rejected: starting full compactions from Java. RocksDB's size-ratio rule starts them anyway in a bulk load.

## Measurements

`bench --preload only` loaded one node with 2 GiB and `node.cores = 4`. Another client sent a `SET` every 20 ms. Single runs on a busy host.

| Partitions; keys | Build | Slowest `SET` | Load | Writers waited | Peak store |
|---|---|--:|--:|--:|--:|
| 1; 4.2 million | 0.3.0 | **61.9 s**; six above 11 s | 316 s | 200 s | 9.2 GB |
| | Fixed | **0.64 s** | 165 s | 2.4 s | **17.0 GB** |
| 32; 3 million | 0.3.0 | 1.02 s | 76 s | 16 s | 4.5 GB |
| | Fixed | 0.31 s | 69 s | 11 s | 3.9 GB |

The fixed build's slowest write came in the first seconds, while the flush rate was still rising. Its pressure stayed below 1 in the samples,
so these runs do not exercise the throttle. A build whose threshold was 16 runs instead of 60 did: it loaded 1.2 million keys at pressures of about 1.8
at most, without an error, and its slowest `SET` took 0.80 s. At the lowest rate, a deep queue of large writes may therefore wait over 1 s. 250 million keys per node were not run.

**The price is disk space in a bulk load of few partitions.** The stops had limited what was written during a full compaction. RocksDB deletes no file
that is newer than a running job's first output, so all of that now stays until the job ends. A first run also had 5.8 GB of files waiting for deletion: `MAX_TRASH_RATIO = 1`
never applied, because RocksDB compares with a total that includes those files. Only small jobs remove the rest.

# Backups as copies of files

## Problem

[Release 0.1.0](backup.md) decoded every record, passed it through one process and restored it through the log.
Each backup was complete. For 3.9 GB of records a backup took 54 to 102 s, and a restore 88 to 99 s.

## Decisions

Only the chosen options were built; the others were compared by reasoning.

**One chunk stream.** A backup is a [replica transfer](replica-transfer.md) whose importer is a directory, and a restore
one whose exporter is. The resume token of a transfer, the fingerprints of the files already received, also makes
backups incremental. A file's name holds its fingerprint, length and SHA-256, so no index can disagree with the directory.

**The directory's end runs where the directory is.** Requiring shared storage would have broken every existing backup
command and every site without it. So the same two classes run in the node or in the command. A node uses only a directory below
its configured root whose `identity` file matches the command's; otherwise a missing mount would fill its local disk.

**The command drives each copy in steps** of at most 1 s or 32 MiB. That gives progress, a site-wide rate limit and cancellation
without jobs on the nodes. Each copy has its own thread, because a hung mount must not block the pool that fullsync uses.

**Increments after leaders have moved.**

| Option | Verdict |
|---|---|
| Read from the leader | Replicas compact independently, so each leader change costs a whole partition. |
| Store the records above the last backup's version | The smallest increments. But it scans all metadata, needs purged tombstones, and makes a restore replay a chain row by row. |
| **Read from the same replica, after a read index** | Chosen. Each backup stands alone, but compactions count as changes. |

**Restore.**

| Option | Verdict |
|---|---|
| Write data directories offline | A node that started empty would replay the log and differ silently. |
| Load the leader, and send snapshots | Reads the backup once. But the partition has one copy for a long time, and a leader change during the installation leaves no valid replica with the newest log. |
| **Copy to every replica, then install with one log entry** | Chosen. A replica without the files requests a snapshot when it reaches that entry. The backup is read once per replica. |

The copied database has another site's log position and role. Its header is rewritten in a directory of hard links, which
becomes current by a rename, so a crash never exposes the old header. The copy stays until the partition has
finished, because a retried request can put a second installation into the log.

Verifying all files first would pass them through one process again. Instead they are verified while they are copied,
which precedes any change of the site's state.

## Results

[The timings](../measurements/command-timings.md#backup-and-restore) are listed apart. The builds ran alternately, at a load average of 35 to 70 on 32 cores.
CPU seconds vary less:

| CPU seconds: nodes + command | 0.1.0 | Files through the command | Files, shared directory |
|---|--:|--:|--:|
| First backup | 123 to 151 + 17 | 15 + 15 | 12 to 14 + 3 |
| Second backup | 105 to 129 + 17 | 4 + 6 | 4 to 5 + 3 |
| Restore | 283 to 309 + 21 | 50 + 34 | 36 to 44 + 5 |

So files alone give most of the gain at this size. The shared directory halves the first backup again, and is what scales
with the node count. No network file system was measured.

With back-to-back full backups of 500,000 keys, one client at 200 reads/s saw a p99 of 4.8, 3.8, 6.8 and 4.6 ms. In the alternating
15 s periods without backups it saw 4.5, 1.6, 3.1 and 2.5 ms. The data was in the page cache, and there was no other load.

## Costs

- A backup is 1.45 times as large as 0.1.0's, and twice as large with 200,000 keys in 256 partitions. Tables have small blocks, mostly
  in LZ4, and hold indexes and the queue.
- Small partitions restore no faster, since each replica opens three databases and syncs each file. Through the command with TLS,
  250,000 keys in 256 partitions took 29 s on the loaded machine; the manual had 10.5 s for 0.1.0, from another day.
- The old backup compared all records with the hash tree. Now only block checksums are verified, and the scrub does the rest.

## Wrong guesses

- One replica's failure first canceled the partition's other copies. Their abandoned sessions could have filled the limit of 32 on healthy
  nodes, so each replica now has its own retries.
- A test assumed that any large file of an interrupted backup is reused. Once, the replica no longer had that file after its restart.

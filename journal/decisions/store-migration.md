# The migration to store format 3

[Store format 3](store-format-3.md) changes every row key, so every row is rewritten. Records, versions, hashes and leaves stay, so sites migrate
independently and resend nothing.

## Steps

`RocksMigration` runs before the store opens. It first reads the stored replication factor and checks the free space. An only copy is then verified whole.
Only after that does `identity.json` get version 4, which excludes earlier releases. For each database of format 2:

1. Open it read-only, and create the new one in a temporary directory.
2. For each slot group, read `METADATA` and `RECORDS` together, apply each patch, verify the hash, and write the current record as the base with `SstFileWriter`.
   So all replicas get equal bases, even at different applied indexes.
3. Compare the group's recomputed leaves with the stored tree, and ingest its files into the last level. A database below 128 MiB gets one file per family.
4. Copy the indexes and tables into `STATE` through the memtable, without the change index, and flush.
5. Rename the directory durably, which commits it. Delete the old one.

A damaged replica is set aside and refilled. Format 1 has other leaves, so its keys still pass through ordinary batches, as do those of its backups.

## Options

| Copying 200,000 profiles in the spike, with their hashes | CPU µs per key |
|---|--:|
| Write batches, with their compactions | 69 |
| **`SstFileWriter` and ingestion** | 30 |

Rejected: keeping the old row keys, with the prefix as a constant of each database. Nothing would be rewritten, but sub-rows would need a second key layout
for ever, files could not be cut by group, and replicas would keep different bases.

## Measurement

Release 0.3.0 loaded 1.5 million profiles into 8 partitions of one node with 4 cores, took 45 s of uniform writes, and was killed. Its table files had 1,694 MiB.
The host was busy, so CPU times are upper bounds and wall times mean little.

| Run | Verification, CPU s | Rewrite, CPU s | Read by the rewrite, MiB | Written, MiB | Most extra disk, MiB |
|---|--:|--:|--:|--:|--:|
| Uninterrupted | 19.2 | 51.3 | 1,817 | 1,458 | 189 |
| Killed after two partitions | 19.1 | | | | |
| Its restart, with six partitions | 58.3 together | | 2,531 together | 1,097 | 197 |

So a key costs 34 µs, and 13 more in an only copy. The process stayed below 750 MiB. After both runs, the log was replayed, and `tree rebuild` found the same 1,499,738 intact keys.

## What the design had missed

- **A restore step times out after 60 s,** and a 9 GB partition needs 270 CPU seconds. So `RocksRestoreArea` migrates in the background, and each step waits 1 s for it.
  It then deletes the received files, or a restore would need twice the space.
- **A copy that an earlier release has received** can be named by an unapplied log entry. It is migrated at the start too, under a second name while its own is free.
- **Staged changes have hash-ordered row keys,** also in unapplied log entries, which are therefore converted when they are decoded.
- **Index rows change their order,** because an encoded key starts with its length. Millions of keys can expire in one millisecond, so the memtable sorts them.
- **Clients can construct equal key hashes.** Only the keys of a collision are sorted in memory, and their records are read again.
- **Raising the identity first** made the verification of an only copy pointless: it refused in time, but the previous release could no longer start.
- **A read-only opening with three families accepts five.** It would have shown an old database as empty, so a missing format row is also looked up under its old key.
- **The partition prefix was also a check.** Without it, a restore accepted the files of another partition, so the state row now names its partition.
- **Format 1 had no check of the free space,** so its migration waited for ever after excluding the old release. It now computes its peak from the old files' key ranges.
- **Queue rows in `STATE` were copied by two backups.** After a snapshot, RocksDB rewrote the oldest file only to clear its sequence numbers. `bottommost_file_compaction_delay` now defers that for a day.
- **One estimate for both passes** was half of the real remaining time, so each pass has its own.

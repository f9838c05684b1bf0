# Bug 602: a transient read error retired intact stores

- **Found by** an independent model that tested disk faults in one site.
- **Symptom.** One `EIO` at the start of a single node, or table reads that failed on all three nodes, left a partition at `CLUSTERDOWN` for good.
  No byte was damaged. After errors at a start, restarts did not help either.
- **Cause.** Only a snapshot made a replica valid again, and no replica could send one. Files that had been moved to `damaged` were never opened again.
- **Fix.** An invalid replica that has had no serving leader for 5 s reopens its files: the current ones, or else those in `damaged`. Raft accepts the
  result only if its log contains that position, so an outdated or diverged store is never used. A scrub then verifies the files in the background.
  The metadata group does the same, and a node without a stored document retries that store until it has joined.
- **The same mistake elsewhere.**
  - A checkpoint that could not read a row wrote the row without its patch, which destroyed an intact record. It now fails and is repeated, and its flush waits.
  - Damage that a scrub or an export found stopped the replica even if it was the only one. It now serves its other keys until a peer can replace it.
  - A migration set an unreadable store of an earlier format aside, where nothing could reopen it. A read error now ends that start, and the next one continues.
    An empty file, `store/migrating`, shows a resumed migration that a database with an unreadable manifest may be an old one.
- **Test.** `UnreadableStoreTest`, `Format2MigrationTest.readErrorStopsTheMigrationUntilTheFilesAreReadable`, `RocksEngineTest.reopensTheFilesThatItSetAsideOnceTheyAreReadable`,
  `WriteBufferTest.readErrorDelaysACheckpointAndItsFlushWithoutLosingThePatch`
- **Cost.** If the last replica has a corrupt record, each read of it stops the partition for 5 s; before, it stopped until a restart.

| Option | Result |
|---|---|
| Refuse to start after a read error | One bad sector would keep a node down beside two healthy replicas ([bug 172](172-unreadable-log-segment.md)). |
| Restore `damaged` at each start | Needs a restart, and discards the progress of an interrupted transfer |
| Verify all files before serving | The partition stays down for the whole scrub, although each read checks its record anyway |
| **Reopen when Raft finds no donor** | Chosen. It covers errors at a start and at run time. |

# Bug 506: wrong assumptions about RocksDB and fsync

Found by a model's review of the code against RocksDB's source. Each row's test failed with the former behavior.

| Assumption | Fact | Fix | Test |
|---|---|---|---|
| `estimate-pending-compaction-bytes` is the debt | It is 0 for universal compaction, so the alert ignored the records and their metadata | `CompactionBacklog` counts sorted runs; the alert reads their ratio to the throttle's threshold | `CompactionBacklogTest.reportsTheBacklogOfTheRecordsAndThrottlesCommits` |
| Errors start with `While` | `stat` errors start with `while`, so their `EIO` was retried forever | The patterns ignore case, and include `fstat` and `fseek` | `RocksEngineTest.deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot` |
| A file can be closed, opened and then synced | Linux drops a writeback error when it evicts the inode | An import keeps one descriptor per file. `DurableFiles` writes and syncs every small file through one. | `RocksTransferTest.oneDescriptorWritesAndSyncsEachImportedFile` |
| Syncing a new directory's parent suffices | That parent may be new too | `DurableFiles.createDirectories` | `DurableFilesTest`, from the JDK's `FileForce` events |
| One database's job limit sizes the shared pool well | It gave 3 threads on any machine | `CompactionPools` | `sizesThePoolsByTheCoresOfTheNode` |
| The table format and family identifiers are fixed | The first follows the library's default, and the second the order of creation | The format is set to 7; each opening checks the identifiers | `writesTableFormat7`, `refusesADatabaseWhoseFamiliesHaveOtherIdentifiers` |
| `aggregated-table-properties` is cheap | It reads closed files while it holds the database's mutex | Deletions are counted from the live file metadata | `CompactionTest.searchForDeletionsReadsNoFile` |

A lost writeback error was not reproduced; the test shows only that the descriptor stays open.
Syncing each chunk before closing its file was rejected without a measurement, because it multiplies the syncs of a transfer.

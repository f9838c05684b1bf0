# Bug 105: a node that started with a full disk never recovered

- **Found by** an independent model that tested one site.
- **Symptom.** With 286 of 300 MiB free, the node kept `disk_full` and led nothing.
- **Cause.** Such a node opens its databases read-only. Recovery began with `disableFileDeletions`, which a read-only RocksDB database refuses.
- **Fix.** `RocksDatabase.linkFiles` omits that call for a read-only database.
- **Test.** `FullDiskTest.verifyRecoveryAfterStartWithFullDisk`
- **Cost.** None.

# Bug 144: no site gave a backup while a restore waited

- **Found by** an independent model that tested the fixes of takeover and restore.
- **Symptom.** The source and its complete sink each advised backing up another site.
- **Cause.** `BackupSnapshot` refused a sink that had accepted an epoch whose stream had not started, and a restore defers that stream.
- **Fix.** Such a sink gives a backup of its last stream. Its data has not changed, and its `complete_through` was lowered when it accepted the epoch.
- **Test.** `RestoredSourceTest.sinkGivesABackupWhileTheSourceWaitsForTheOther`
- **Cost.** That backup has the earlier epoch.

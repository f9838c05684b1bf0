# Bug 352: a restore repeated an `EXPIRE` on the backup's lost write

- **Found by** an independent model that tested restores.
- **Symptom.** The backup had writes that a failover had lost. Where the next source had only set an expiry time, those writes replaced the values of the sink, and split transactions.
- **Cause.** The sink's replayable writes arrive first, and were repeated on the lost value. The sink's record then counted as known, before the rule of [bug 203](203-backup-with-lost-changes.md) was reached.
- **Fix.** No record counts as known for that reason while the sink's state replaces all keys.
- **Test.** `RestoredHistoryTest.restoreRepeatsNoExpiryOnTheLostWritesOfItsBackup` failed with `[":4000000000", ":-2", ":-2"]`.
- **Cost.** None.

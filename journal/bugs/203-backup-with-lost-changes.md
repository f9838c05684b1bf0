# Bug 203: the lost writes in a backup replaced the data of current sinks

- **Found by** an independent model that tested the runbooks.
- **Symptom.** The backup had writes that a later failover lost. Its deletes and overwrites won at all sites without being listed, and its inserts lost, so a `RENAME` left neither key.
- **Cause.** A sink offered only changes from after the common history, so a key that only the backup had changed was never compared.
- **Fix.** If the newest sink is complete in a later epoch that lacks the backup's position, it offers all its records. Its state wins for every key, and what it replaces is listed. The source then takes its history (bug 216), so a sink that has shown the lost writes offers them as after any failover.
- **Test.** `RestoredHistoryTest.lostWritesInABackupReplaceNothingAtTheSinks`, `sinkThatHasShownTheLostWritesOfABackupKeepsThem`
- **Cost.** All records of such a partition cross the link once. The backup may have purged the tombstones of its lost deletes, so the source cannot name the keys.
- **Rejected by reasoning.** Reverting only if all sites had agreed on the later epoch fails when the former source never returned.
- **Open (bug 273).** If every sink of the later epoch is paused, the site serves the backup's lost writes, and a later offer does not revert them: its clients may have read them. `lostWritesInABackupReplaceNothingAtSinksThatWerePaused` is the expected failure.

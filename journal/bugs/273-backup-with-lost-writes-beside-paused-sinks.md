# Bug 273: a backup's lost writes replace the data of sinks that were paused

- **Found by** a test of the fix of [bug 203](203-backup-with-lost-changes.md).
- **Symptom.** A backup has writes that a failover lost. If every sink of the later epoch is paused during the restore, those writes replace their values after `sink resume`, unlisted.
- **Not fixed.** The restored site cannot tell this run from one in which the sinks are lost, so it must serve the backup. Reverting those writes later would take the source's readers back, and split the transactions that its clients have based on them. Keeping them moves each sink forward to an acknowledged write, as a promotion of the backup's source would. The site does not record reads, so it cannot revert only unread keys.
- **Test.** `RestoredHistoryTest.lostWritesInABackupReplaceNothingAtSinksThatWerePaused` is the expected failure.

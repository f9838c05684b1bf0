# Bug 112: two damaged backups blocked the deletion of each other

- **Found by** an independent model that tested backups.
- **Symptom.** `backup delete --backup N` failed for both, and `backup verify` named only the first.
- **Cause.** A deletion had to read the lists of all remaining backups, and `verify` stopped at its first error.
- **Fix.** A backup with unreadable lists can be deleted beside another one; all files then stay. Deleting an intact backup beside a damaged one is still refused, because it may be the only good copy. `verify` names every damaged backup, also if they share the damaged file.
- **Test.** `BackupTest.damagedBackupsAreAllNamedAndDeletedSeparately`
- **Cost.** Space is freed only when the last damaged backup is deleted.

# Bug 111: `backup verify` passed a backup that `restore` refused

- **Found by** an independent model that tested backups.
- **Symptom.** Without the file `identity`, `verify` exited with 0 and `restore` failed.
- **Cause.** Every copy request read that file, although it only shows a node that it sees the same directory as the command.
- **Fix.** Without the file the command relays the data. Failing `verify` instead would have left intact data unrestorable.
- **Test.** `BackupTest.backupWithoutIdentityFileIsRestored`
- **Cost.** None for a complete directory.

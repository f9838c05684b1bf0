# Bug 127: a directory without `identity` refused backups and deletions

- **Found by** an independent model that tested backups.
- **Symptom.** `backup verify` passed, while `backup` and `backup delete` blamed release 0.1.0 and a non-empty directory.
- **Cause.** Only that file identified the directory's layout.
- **Fix.** Its two subdirectories do too, and the next backup writes a new identity.
- **Test.** `BackupTest.directoryWithoutIdentityFileAcceptsDeletionsAndBackups`
- **Cost.** None.

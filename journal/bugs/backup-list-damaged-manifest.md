# `backup list` listed nothing if one manifest was damaged

- **Found by** an independent model that tested backups.
- **Symptom.** The command printed only the error, so the operator could not see which backups were still usable.
- **Cause.** The first failure of `readManifest` ended the command.
- **Fix.** It lists the readable backups, names the others with their errors, and exits with 1.
- **Test.** `BackupTest.listsIntactBackupsBesideADamagedManifest`

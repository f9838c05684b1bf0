# Bug 47: a node that hung during a backup destroyed it later

- **Found by** an independent model that tested backups.
- **Symptom.** A node paused in the last step of a copy. The backup completed from another replica and passed `backup verify`. When the node resumed, `verify` and `restore` failed.
- **Cause.** Every attempt wrote `BACKUP_ID.list`, so an abandoned attempt renamed its list over the one in the manifest.
- **Fix.** Each attempt has a random identifier, and the command renames the list of the attempt that it accepts. Nodes now write only unique or content-addressed names. A deadline check at the node was rejected: a pause between the check and the rename defeats it.
- **Test.** `BackupTest.lateFileListOfAnAttemptDoesNotChangeTheBackup`
- **Cost.** One more rename and directory sync per partition; not measured. The format is unchanged.

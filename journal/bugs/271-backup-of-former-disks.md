# Bug 271: a site on its former disks gave a backup

- **Found by** an independent model that tested the runbooks, from the code.
- **Symptom.** A site that answered `LOADING` because its disks were outdated still exported them. At a source, `complete_through` is the time of the export.
- **Cause.** `BackupSnapshot` checked the replicated state, but not the replica's `ServingGuard`.
- **Fix.** Such a replica refuses the backup, and names the marker files that release it.
- **Test.** `RemountedDiskTest.givesNoBackup`
- **Cost.** None.

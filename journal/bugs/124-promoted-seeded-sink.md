# Bug 124: a promoted seeded sink went back to its backup

- **Found by** an independent model that tested backups.
- **Symptom.** A site lost its disks, was seeded, and was promoted before its fullsync. It returned values older than those it had shown.
- **Cause.** `promote` took a loaded backup for a completed fullsync.
- **Fix.** `promote` refuses such a site. `restore --as source` is the command that returns to a backup.
- **Test.** `SeededSinkTest.promotionIsRefusedUntilTheFirstFullsync`
- **Cost.** If the seeded site is the only one left, it must be restored again.

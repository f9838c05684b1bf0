# Bug 45: a backup during an adoption overstated `complete_through`

- **Found by** an independent model that tested backups.
- **Symptom.** The backup lacked writes that were acknowledged before its `complete_through`.
- **Cause.** Every source partition reported the current time.
- **Fix.** `BackupSnapshot` refuses while the adoption barrier stands, after a promotion too.
- **Test.** `BackupTest.restoredSourceServesNothingUntilItHasAdoptedFromAnUnreachableSink`
- **Cost.** A backup fails during that time.

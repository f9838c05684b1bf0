# Bug 38: a node stop or link reset during a restore deleted permanent keys

- **Found by** an independent model that tested backups.
- **Symptom.** Keys that had a TTL only in the backup were deleted at all sites.
- **Cause.** One tick without a connection ended the wait for adoption for good.
- **Fix.** A restore stores `BarrierCause.RESTORE`, which ends only when every sink is adopted from, paused or removed.
- **Test.** `BackupTest.restoredSourceServesNothingUntilItHasAdoptedFromAnUnreachableSink`
- **Cost.** See bug 15.

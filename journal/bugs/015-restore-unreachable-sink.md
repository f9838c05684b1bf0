# Bug 15: a restored source deleted keys that an unreachable sink held newer

- **Found by** the developers; an independent model that tested backups reproduced it.
- **Symptom.** Keys that had a TTL only in the backup were deleted at the sink when it returned.
- **Cause.** A restore did not wait for an unreachable sink.
- **Fix.** It waits, as in bug 38. `restore` prints the progress, and exits with 1 if a sink is refused.
- **Test.** `BackupTest.restoredSourceServesNothingUntilItHasAdoptedFromAnUnreachableSink`, `pauseOfAnUnreachableSinkEndsARestore`
- **Cost.** A restore needs `sink pause` or `sink remove` for each lost sink.

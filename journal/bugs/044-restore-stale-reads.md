# Bug 44: a restored source answered with old values while it adopted

- **Found by** an independent model that tested backups.
- **Symptom.** Reads during `restore --as source` returned overwritten and deleted keys.
- **Cause.** Only writes waited for adoption.
- **Fix.** `ReplicationState.isReadable` is false until the barrier ends, and no stream starts before then, so no sink serves those values either. `hasData` is unchanged, because it means that data was lost.
- **Test.** `BackupTest.restoredSourceServesNothingUntilItHasAdoptedFromAnUnreachableSink`
- **Cost.** The site answers `LOADING` for the duration of the adoption.

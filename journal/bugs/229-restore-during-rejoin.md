# Bug 229: a restore adopted nothing from a former source that was rejoining

- **Found by** an independent model that tested the fix of [bug 200](200-restore-ignores-former-source.md).
- **Symptom.** 300 deletes and 100 updates that only that site still had were undone, and not listed.
- **Cause.** A rejoining site offered nothing, and judged its lost writes by the backup's history.
- **Fix.** If it may hold the only copy, it offers its records, and judges lost writes by the history that it was joining. Its transactions may be incomplete, so they are listed.
- **Test.** `RestoreOfferTest.adoptsFromAFormerSourceThatHasBegunToRejoin`
- **Cost.** A lost delete whose tombstone is purged takes effect.

# Bug 485: a `WATCH` of more than 20,000 keys aborted needlessly

- **Found by** an independent model that tested the fix of [bug 367](367-transaction-of-many-keys.md), which caused it.
- **Symptom.** If some of the keys had just expired, `EXEC` returned a null although none changed afterwards.
- **Cause.** Such a `WATCH` runs beside other writes, so it predicted too low a version for the tombstones that it creates.
- **Rejected.** Repeating it after the deletes would not end while its keys keep expiring. Undoing 367's fix would stall other partitions again.
- **Fix.** The token of an absent key is the position at which the `WATCH` committed, which needs no prediction.
- **Test.** `WatchFailureTest.watchThatDeletesAnExpiredKeyComparesWithItsOwnPosition`

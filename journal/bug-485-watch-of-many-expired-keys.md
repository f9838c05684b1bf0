# Bug 485: a `WATCH` of more than 20,000 keys aborts needlessly (open)

- **Found by** an independent model that tested the fix of [bug 367](bug-367-transaction-of-many-keys.md), which causes it.
- **Symptom.** If some of the keys have just expired, `EXEC` returns a null although none changed afterwards. Nothing is lost.
- **Cause.** Such a `WATCH` runs beside other writes, so it predicts too low a version for the tombstones that it creates.
- **Not fixed.** Repeating it after the deletes would not end while its keys keep expiring. Undoing 367's fix would stall other partitions again.
- **Test.** `known-issues/clients/watch_of_many_expired_keys_aborts.py`

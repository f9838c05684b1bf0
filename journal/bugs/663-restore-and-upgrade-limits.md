# Bug 663: `RESTORE` refused a `DUMP`, and an upgrade broke a transaction

- **Found by** an independent model that tested scenarios from public bug reports.
- **Symptom.** `RESTORE` refused the 20 MB that `DUMP` had returned. A transaction on two sorted sets of 9.5 MB from release 0.3.0 failed every time after the upgrade.
- **Cause.** `RESTORE` built one record, of at most 16 MiB. The transaction paged both sets in one log entry.
  For the same reason, a set of over 10 MiB with equal scores and a long common prefix stayed one record, and could not grow beyond 16 MiB.
- **Fix.** `RESTORE` takes 64 MiB, like the reply of `DUMP`, and decodes a collection in parts. The pages of a new collection that would take a write above 8 MiB are
  [logged before it](../decisions/spilled-writes.md), at any `cluster_version`. So no collection stays packed for lack of room.
- **Test.** `LargeCollectionTest`, `LargeRestoreTest`, `SpilledWriteTest.pagesTwoSortedSetsOfAnEarlierReleaseInOneTransaction` and `pagesASortedSetWithEqualScoresAndALongCommonPrefix`
- **Limit.** A collection above 64 MiB has no `DUMP`, and a sink forwards at most 20 MiB. The recipes copy such a collection in batches.

# Bug 601: a negative key count disabled the guards of `create` and `sink reset`

- **Found by** independent models that tested collections and replication.
- **Symptom.** During the repair of a paged collection, a sink with 10 keys reported -1,285. `create` and `sink reset` then erased the last copy without `--force`.
- **Cause.** `UndoState` counted unpublished pages, and that number was subtracted from a count without pages. `CLUSTER SLOT-STATS` ignored unpublished changes.
- **Fix.** One function, `UndoState.countAddedKeys`, omits sub-rows. Slot counts use the published view.
- **The same mistake elsewhere.** `create` took a lower bound of 0 for "empty": a sink whose only keys were in a partition without a leader passed. It now waits up to 15 s for an exact count, and then refuses.
  A negative count, which a repair that 0.4.0 began can still report until its groups are published, is unknown for both guards.
  A site that does not answer at all still permits `create`, because sinks may be installed later. It keeps its data: overwriting it needs `sink reset`.
- **Tests.** `UnpublishedKeyCountTest` (counted -122 before the fix) and `DataLossTest.sinkWithAnUnavailablePartitionDoesNotCountAsEmpty`, all seen failing.
- **Cost.** One more call per sink in `create`.

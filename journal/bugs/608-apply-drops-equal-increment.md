# Bug 608: `lost-writes apply` dropped a conflicting increment

- **Found by** an independent model that tested failover.
- **Symptom.** Both sources acknowledged `INCRBY gold 100` on 1000. `apply` reported an applied write and emptied the list, and the balance stayed 1100.
- **Cause.** A group whose records equalled the source's counted as applied. That was meant for a write that both a former source and its sink list.
- **Fix.** The source records each write that an apply has resolved, by the hash of its key, version and record (`RepeatedWrites`). An equal record counts only with such a row, with the lost write's own version, for a delete, or under `--overwrite`.
- **The same mistake.** Once a client had changed the repeated write, the second site's `apply --overwrite` repeated it again. It now counts as applied.
- **Tests.** `LostTransactionTest.reportsAConflictWhenBothEpochsAddedTheSameAmount` and `LostWriteOrderTest.repeatsAWriteThatTwoSitesListOnce` failed.
  A case of `PagedCollectionTest` had pinned the bug for a sorted set; it now expects the conflict, and that `--overwrite` writes nothing.
- **Cost.** One row of 25 bytes per applied key, until no site has lost writes. Release 0.4.0 never reads these rows. Equal values that both sites wrote need a `discard`.

## After a failback

- **Found by** an independent model that tested this fix. A switchover between the two sites' commands made the source forget the first, and `--overwrite` repeated the write.
- **Fix.** The site that ran `apply` keeps the rows too, and a source keeps them when it is fenced. A row holds the position of the apply, and counts while the history contains it.
- **Tests.** `LostWriteOrderTest.repeatsAWriteThatTwoSitesListOnceAcrossChangesOfSource` failed in both cases. `repeatsAWriteAgainWhoseRepetitionWasLost` guards the opposite mistake.
- **Cost.** A row now has 33 bytes, and the site that ran `apply` keeps its rows until it is the source.
- **What remained.** The source could move to a site that has no row: [bug 791](791-overwrite-at-third-source.md).

# Bug 331: `lost-writes apply` reported too few keys after a leader change

- **Found by** an independent model that tested the runbooks.
- **Symptom.** After a node was killed, it reported 339,000 of 400,000 keys, although all were applied.
- **Cause.** The call continued at a new leader, which counted only the rest of the list.
- **Fix.** The coordinator reads the length of the list first, and subtracts the keys that are kept.
- **Test.** `LostWriteListTest.countsTheKeysThatAFormerLeaderHasApplied` failed with `appliedCount=744` of 1,000.
- **Cost.** One status call. Keys that a concurrent command removes between the two calls count too.

## `lost-writes discard`

- **Found by** a review of that fix.
- **Symptom and cause.** If a leader failed between its commit and its reply, the next one found nothing to discard and counted 0 keys.
- **Fix.** The coordinator also compares the lengths of the lists before and after the call.
- **Test.** `LostWriteListTest.countsTheKeysThatAFormerLeaderHasDiscarded` failed with `expected: 1L but was: 0L`.
- **Cost.** Two status calls. If the second fails too, the count can still be too low.
  `DiscardCountTest.countsTheDiscardedKeysIfTheNextLeaderFailsToo` is the expected failure.

## Counts in the log

- **Fix.** Each command has an identifier, and the entry that removes rows stores its running counts. The coordinator's status calls are gone, and with them both costs above.
- **Test.** `DiscardCountTest` passes, and fails with 0 keys if the stored counts are ignored.

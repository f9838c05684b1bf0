# Bug 331: `lost-writes apply` reported too few keys after a leader change

- **Found by** an independent model that tested the runbooks.
- **Symptom.** After a node was killed, it reported 339,000 of 400,000 keys, although all were applied.
- **Cause.** The call continued at a new leader, which counted only the rest of the list.
- **Fix.** The coordinator reads the length of the list first, and subtracts the keys that are kept.
- **Test.** `LostWriteListTest.countsTheKeysThatAFormerLeaderHasApplied` failed with `appliedCount=744` of 1,000.
- **Cost.** One status call. Keys that a concurrent command removes between the two calls count too.

# Bug 58: `WATCH` missed a key that one batch created and deleted

- **Found by** an independent model that tested clients.
- **Symptom.** `EXEC` committed after another client had pipelined `RPUSH` and `LPOP` on the absent key.
- **Cause.** Staging kept only the last change, and the delete of a key without a stored record was dropped.
- **Fix.** Each level of staging remembers that it deleted a record that it had written. Such a key gets a tombstone.
- **Test.** `KeyspaceIsolationTest.keyThatOneOperationCreatesAndDeletesHasChanged`
- **Cost.** One replicated tombstone for such a key.

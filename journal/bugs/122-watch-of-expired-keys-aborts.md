# Bug 122: `WATCH` of two expired keys aborted the transaction

- **Found by** an independent model that tested clients.
- **Symptom.** `EXEC` returned a null although nothing changed after `WATCH`.
- **Cause.** `WriteKeyspace.getChangeToken` predicted one version for every expired key, but each delete gets its own.
- **Fix.** The prediction includes the delete's index in its operation.
- **Test.** `KeyspaceIsolationTest.keysThatHadExpiredAtTheirTokensAreUnchanged`

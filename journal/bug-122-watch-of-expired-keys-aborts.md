# Bug 122: `WATCH` of two expired keys aborts the transaction

- **Found by** an independent model that tested clients.
- **Cause, from reading.** `WriteKeyspace.getChangeToken` predicts one version for every expired key, but each delete gets its own.
- **Fix.** None yet.
- **Test.** `known-issues/clients/watch_of_expired_keys_aborts.py`, an expected failure.

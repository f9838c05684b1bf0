# Bug 57: `WATCH` missed a write that a promotion rolled back

- **Found by** an independent model that tested clients.
- **Symptom.** A client of the former source watched a key, read a write that was then lost, and committed at the new source.
- **Cause.** The rollback restored the key's version, which was all that `WATCH` compared.
- **Fix.** A watched key also records the epoch of its partition, and `EXEC` aborts in another one.
- **Test.** `ForwardedWritesTest.transactionAbortsAfterAPromotionRollsBackAWriteToItsWatchedKey`
- **Cost.** A switchover also aborts the transactions that span it. A forwarded transaction has 8 more bytes per watched key.

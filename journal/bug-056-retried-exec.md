# Bug 56: ioredis repeated `EXEC` without its `WATCH`

- **Found by** an independent model that tested clients.
- **Symptom.** After a cut of 3 s, a transaction overwrote an acknowledged `INCRBY`.
- **Cause.** `EXEC` forgot its watched keys although it ended with `TRYAGAIN`, after which ioredis repeats `MULTI` to `EXEC`. It does the same at another node after `MOVED`.
- **Fix.** After an error that libraries retry, the keys count as unguarded ([bug 55](bug-055-failed-watch.md)). A transaction whose leader changed after `WATCH` returns a null instead of `MOVED`.
- **Test.** `WatchFailureTest.abortsATransactionThatIsRetriedWithoutItsWatch` and `abortsInsteadOfRedirectingATransactionAwayFromItsWatch`
- **Cost.** Such transactions abort even if no key changed. A library that repeats a transaction on a new connection still runs it unguarded, as with Valkey.

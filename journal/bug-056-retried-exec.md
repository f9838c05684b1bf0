# Bug 56: ioredis repeated `EXEC` without its `WATCH`

- **Found by** an independent model that tested clients.
- **Symptom.** After a cut of 3 s, a transaction overwrote an acknowledged `INCRBY`.
- **Cause.** `EXEC` forgot its watched keys although it ended with `TRYAGAIN`, after which ioredis repeats `MULTI` to `EXEC`. It does the same at another node after `MOVED`.
- **Fix.** After an error that libraries retry, the keys count as unguarded ([bug 55](bug-055-failed-watch.md)). A transaction whose leader changed after `WATCH` returns a null instead of `MOVED`.
- **Test.** `WatchFailureTest.abortsATransactionThatIsRetriedWithoutItsWatch` and `abortsInsteadOfRedirectingATransactionAwayFromItsWatch`
- **Cost.** Such transactions abort even if no key changed. A library that repeats a transaction on a new connection still runs it unguarded, as with Valkey.

## Two remaining cases

Both were found by reading, and reproduced in `WatchFailureTest`.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Another transaction ran before the retry, which then committed. | Every `EXEC` and `UNWATCH` cleared the unguarded keys. | `RetriableTransactions` remembers the last 256 such transactions of a connection by their keys, in place of the unguarded slot. Clearing by slot would let another transaction on that slot take the null. | `abortsARetryThatFollowsOtherTransactions` |
| After `READONLY`, a leader change still gave `MOVED`. | Each `WATCH` of such a connection counted as run at a follower. | The connection records whether the node led the slot at the `WATCH`. | `abortsInsteadOfRedirectingOnAReadOnlyConnectionToTheFormerLeader` |

# Bug 208: a redirected read separated a transaction from its `WATCH`

- **Found by** an independent model that tested client libraries.
- **Symptom.** When a returning node took its leaderships back, `WATCH`, `GET` and `MULTI` through ioredis or GLIDE lost acknowledged increments without an error.
- **Cause.** The `GET` got `MOVED`. The library updated its slot map, and sent the transaction to the new leader, whose connection watched nothing.
- **Fix.** While its watched slot has another leader, a connection's reads run at the follower, so the transaction still arrives here and gets a null.
  Otherwise the first `MOVED` or `CLUSTERDOWN` becomes an error that reaches the application.
- **Regression.** An independent model showed that a follower read overtook a pipelined write that had got `MOVED`. Reads are now redirected after such a write (`redirectsAReadBehindARedirectedWriteOfAMovedWatch`).
- **Not fixable at the node.** A library can learn of the change on another connection. The new leader then sees an ordinary transaction without `WATCH`.
  Refusing those on a slot with a moved watch would fail other clients without end, because the library never ends that watch.
  `known-issues/clients/ioredis_refresh_drops_watch.py` is the expected failure.
- **Test.** `WatchFailureTest.servesReadsAsAFollowerUntilTheTransactionOfAMovedWatchEnds` and `reportsAMovedWatchOnceInPlaceOfAnErrorThatRefreshesTheTopology`
- **Cost.** A connection that has left a watch open can get one error at a leader change.

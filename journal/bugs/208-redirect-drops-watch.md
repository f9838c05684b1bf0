# Bug 208: a redirected read separated a transaction from its `WATCH`

- **Found by** an independent model that tested client libraries.
- **Symptom.** When a returning node took its leaderships back, `WATCH`, `GET` and `MULTI` through ioredis or GLIDE lost acknowledged increments without an error.
- **Cause.** The `GET` got `MOVED`. The library updated its slot map, and sent the transaction to the new leader, whose connection watched nothing.
- **Fix.** While its watched slot has another leader, a connection's reads run at the follower, so the transaction still arrives here and gets a null.
  Otherwise the first `MOVED` or `CLUSTERDOWN` becomes an error that reaches the application.
- **Regression.** An independent model showed that a follower read overtook a pipelined write that had got `MOVED`. Reads are now redirected after such a write (`redirectsAReadBehindARedirectedWriteOfAMovedWatch`).
- **Second redirect.** An independent model showed that an unrelated write consumed the one error, and the next write's `MOVED` updated the slot map.
  Later redirects are now `ASK`, which applies to one command, and `CLUSTERDOWN` becomes `TRYAGAIN`.
  The latter ends after `clients.stall_timeout`, or a library with a forgotten watch would never leave a node that is cut off from its peers.
- **Blocking pops.** The polls of a waiting pop also ran at the follower, so the leader change did not end the wait. They now count as writes.
  `BlockingCommandsTest.endsTheWaitOfAConnectionWithAMovedWatch` failed with `Read timed out`.
- **Test.** `WatchFailureTest.servesReadsAsAFollowerUntilTheTransactionOfAMovedWatchEnds` and `reportsAMovedWatchOnceInPlaceOfAnErrorThatRefreshesTheTopology`,
  which failed with `"MOVED 15495 127.0.0.1:1" to start with: "ASK"`.
- **Cost.** A connection that has left a watch open can get one error at a leader change. Its redirected commands then take two round trips until the library refreshes its map.

## What remains

A library can learn of the change on another connection, or refresh its map because the former leader closed the connection.
`known-issues/clients/ioredis_refresh_drops_watch.py` is the expected failure.
The new leader then receives the same bytes as from a client that never sent `WATCH`, and nothing identifies two connections as one library's.
It must commit that client's transaction, so it commits this one.

| Option, rejected by reasoning | Why it fails |
|---|---|
| Refuse unwatched transactions while another node has a moved watch on the slot | The library never ends that watch, so correct clients fail without end. A crashed node reports no watch. |
| Refuse each connection's first unwatched transaction | Libraries connect lazily, so this must include new connections, and fails in plain use. Another transaction can consume the refusal. |
| Keep the leadership while a watch is open | A forgotten watch would block a shutdown, and an election does not wait. |

Valkey 9.1.0 has the same fault. Each case ran once, with ioredis 6.2 and GLIDE 2.6. The leader changed after `WATCH`, by `CLUSTER FAILOVER` or a returning node,
and another client then incremented the key.

| Between the leader change and `MULTI` | Valkey | Headwater |
|---|---|---|
| `GET`, both libraries | Update lost | Aborted |
| Three writes and `GET`, both libraries | Update lost | Aborted |
| `refreshSlotsCache` and `GET`, ioredis | Update lost | Update lost |

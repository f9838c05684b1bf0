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

### Why no server can fix it

Grant the site full knowledge: every `WATCH` is replicated before its reply. Compare two runs on one host, with one library, which sends no identifier of its instance.

1. Client A sends `WATCH k` on connection 1. The leader changes and `k` is written. After a delay, A sends `MULTI`, `SET k`, `EXEC` on connection 2.
2. The same, but A abandons its watch, as code that returns early does. Client B, which watches nothing, sends that transaction on connection 2.

Every node receives the same bytes at the same times, so both runs get the same reply. Run 1 forbids a commit, so B is refused too.
Any number of B's repetitions can precede A's transaction, and the delay has no bound. Connection 1 closing proves nothing, because a crash of the former leader closes it in run 1.
So a server that never loses the update must refuse every unwatched transaction on `k` for ever after one abandoned watch. A limit on time or on the number of refusals only makes the loss rarer, and fails correct clients meanwhile.
The fix belongs in the library, which alone knows that both connections are one caller's.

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

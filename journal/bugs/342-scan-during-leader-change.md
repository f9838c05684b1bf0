# Bug 342: a leader transfer failed a running `KEYS` or `SCAN`

- **Found by** a model that ran Spring's `keys` ten times per second through a graceful restart.
- **Symptom.** One call got `TRYAGAIN Partition ... is unavailable or has moved to another node`.
- **Cause.** After a failed attempt, a read may no longer run at a follower, so that its client is redirected. A page of a scan cannot be redirected.
- **Fix.** Such a page is repeated at the follower, unless that is loading. `DBSIZE` still fails, because the new leader may count the partition too.
- **Test.** `RoutingTest.repeatsAScanAsAFollowerAfterALeaderChangeInterruptsIt` failed with that error.
- **Second cause.** An independent model still got the error, because the node was redirected while the topology did not list it as a replica. Such a page now goes to the leader
  (`forwardsAnInterruptedScanIfTheNewLeaderDoesNotListThisReplicaYet`).
- **Cost.** At a follower that keeps failing, the error comes after `clients.hold_timeout` instead of at once.

The same run showed two faults of libraries. Each also appeared in one run against Valkey 9.1.0.

| Library | Headwater | Valkey |
|---|---|---|
| Spring's `keys` | One timeout after the node had exited | Timeouts for the remaining 25 s after a primary without slots had exited |
| Redisson with `setRetryAttempts(0)` | `hasn't been discovered yet` for 1.2 s after the node took its slots back | The same for 3.9 s after a primary got its first slot |

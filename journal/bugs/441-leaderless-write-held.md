# Bug 441: a write without a leader was held for 32 s

- **Found by** an independent model that tested the fix of [bug 470](470-resumed-source-refuses-writes.md), which caused it.
- **Symptom.** A leader stepped down, without a successor, while it awaited its sinks. A held write got `CLUSTERDOWN` after 32 s instead of 2 s.
- **Cause.** The task kept the failure `AWAITING_SINKS`, which adds `clients.stall_timeout` to the hold. Only another submission replaced it, and none happens without a leader.
- **Fix.** `SlotQueue` replaces that failure with `UNAVAILABLE` when the slot has no leader.
- **Test.** `RoutingTest.writeThatAwaitedTheSinksFailsAfterTheHoldTimeoutWithoutALeader`
- **Cost.** `clients.hold_timeout` counts from the write's arrival, so a write that has awaited the sinks for longer does not wait for an election.

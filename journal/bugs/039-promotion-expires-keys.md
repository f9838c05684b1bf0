# Bug 39: a promoted sink expired keys that a connected sink held as permanent

- **Found by** an independent model that tested takeover.
- **Symptom.** After a failover, keys whose TTL had been removed were deleted at all sites.
- **Cause.** The wait for adoption lasted at most 2 s, ended with any disconnected tick, and was not stored, so a new leader skipped it.
- **Fix.** `SourceState.barrier` is stored. `AdoptionBarrier` waits for a sink while it answers. Silence is counted in ticks and reset only by a further part of the offer, so a flapping link ends the wait. `AdoptionCheckpoint` lets the next session continue an offer; it began again at the first key before, and so never ended on such a link. The first version failed because the backoff of `Open` skipped from 3 s to 7 s; it is now capped during the wait.
- **Test.** `AdoptionBarrierTest`
- **Cost.** Promoting the lagging sink delays writes until the lead of the other sink is transferred. A sink that became unreachable just before a promotion or switchover delays writes by up to 6 s.

# Bug 851: no site took over if a needed sink started late

- **Found by** the author of [automatic failover](../decisions/automatic-failover.md#a-sink-that-was-down), who recorded it as a limit.
- **Symptom.** The source and one sink fail together. If that sink returns after `failover_max_lag`, no site accepts writes until an operator runs `promote`.
- **Cause.** The bound of the loss came from each voter's silence, which a restart resets.
- **Fix.** Lease requests list the sinks that are within `failover_max_lag`, and voters store that list. It needs `cluster_version` 2.
- **Tests.** Both cases of `AutomaticFailoverTest.sinkThatStartsLongAfterTheLossOfTheSourceAgreesToAFailover` failed before; they replace the test that pinned the limit.
  `sinkThatStartsLateRemembersThatBothSinksLaggedAtItsLastGrant` checks that a failover beyond the limit is still refused.
- **Cost.** One write of each site's metadata whenever a sink crosses the limit, and when a new coordinator or epoch has no status yet.

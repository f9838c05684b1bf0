# Bug 610: an emptied sink renewed a removed source's lease

- **Found by** an independent model that tested changes of the members.
- **Symptom.** Two sites acknowledged writes under automatic failover. One was a removed source that had been powered on again.
- **Cause.** A learner follows any source, and it granted leases. The removed source and the emptied sink were a majority of the former members.
- **Why the simulation missed it.** The removal left two members, so the mode returned to manual, and that turned `ExclusiveWriters` off for the rest of the run.
- **Fix.** Only a voter grants a lease. The voter decides that, so it also holds against a removed source that runs an earlier release.
- **Tests.** `MemberCatchUpTest.emptiedSinkGrantsNoLeaseToARemovedSource`. `RemovedRuleTest` runs it without the rule, and `ExclusiveWriters` then fails it.
- **Cost.** Of three sites, the source has no lease while one sink is a learner and the other is unreachable or a learner too. Counting learners if all members answer was rejected: all former sinks of a removed source can be emptied while newer members have a majority.

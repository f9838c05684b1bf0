# Bug 51: a node that returned after `override-recovery` destroyed later writes

- **Found by** an independent model that tested one site.
- **Symptom.** Of 100 writes acknowledged after the override, up to 37 were lost at the leader and 38 more at the returning follower.
- **Cause.** The override continued at the next term, so two histories reused terms and indexes, and the absent replica could win an election.
  A follower also answered reads before it had matched its applied entries with the leader's log.
- **Fix.** The override moves the term to a new generation (`raft.Terms`), which outranks every entry of an absent replica.
  A follower reads only when its leader's log is known to contain all that it has applied.
  The override no longer ends the recovery of a replica that has a live leader.
- **Limit.** Two overrides, with a rollback between them that erases the first from the overriding replicas, are ordered by wall time.
- **Tests.** `DiskRollbackTest.replicaThatMissedAnOverrideNeitherErasesNorHidesLaterEntries`, `overrideLeavesRecoveryToALiveLeader`
- **Cost.** After an override, a term takes 8 bytes instead of 1 or 2 in messages and log records. A returning replica whose entries are all of a former generation may need a transfer.

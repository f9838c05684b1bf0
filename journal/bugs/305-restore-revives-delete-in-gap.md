# Bug 305: a restore revives keys whose purged deletes only the former source knows

- **Found by** an independent model that tested the fix of [bug 354](354-restore-beside-sink-with-gap.md), which causes it.
- **Symptom.** After a failover, the new source is restored from an older backup while its sink is in a fullsync. Keys that the former source had deleted in that sink's gap return. They are not listed if their tombstones are purged.
- **Cause.** The former source offers either all its own writes or none, and the sink's later epoch now selects none.
- **Fix.** The restored source stores the sink history with the highest epoch, and sends it in `Open`. The former source offers its writes that this history contains. It offers a lost write only if a transaction has written its key since the backup, because it may have replaced part of a replicated one. The source adopts from it after all other sinks, and a lost delete never replaces a write of a later epoch.
- **Test.** In `RestoreBesideGapTest`, `revivesNoKeyWhoseReplicatedDeleteOnlyTheFormerSourceKnows` failed with `["1"]`, and `adoptsTheReplicatedWritesOfAFormerSourceButNotItsLostWrites` with the backup's values.
- **What failed.** The first version kept the order by complete position, which puts the former source first. Its lost expiry was then adopted before the sink's `PERSIST` arrived, which is bug 354 again: `lostExpiryOfATransactionalKeyDeletesNoRenewedKey` failed with `expected: ":-1" but was: ":-2"`.
- **Rejected by reasoning.** A key list marks every offered change as transactional. Offering all lost writes with it would adopt those of each slot that has a replicated change, a lost `FLUSHALL` included.
- **Cost.** `Open`, `Hello` and the replication state have a new field, and the former source repeats its handshake once. A slot with a lost transactional key is listed instead of adopted ([bug 421](421-restore-adopts-lost-flush.md)). A lost single-key write that re-created a key after a replicated, purged delete stays lost, so the backup's value of that key remains.
- **Limit.** If the former source has also purged a tombstone from after the failover, it offers none of its writes, and they are listed as lost writes, except for purged deletes. That needs an exceeded tombstone bound, or the removal of the successor. A key that it deleted before the failover and one that it deleted afterwards then leave the same state at every site, so no rule deletes only the first. Deleting both would destroy keys that the successor went on serving. The first test's case `purgesLostDelete` is the expected failure.

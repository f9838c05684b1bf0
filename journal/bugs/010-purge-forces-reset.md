# Bug 10: purged tombstones forced a reset that took a sink back

- **Found by** the simulation; an independent model reproduced it on real processes.
- **Symptom.** After deletes at a promoted site had exceeded `replication.tombstone_max_bytes`, the other sink was refused for an unrelated key.
- **Cause.** One horizon for the whole partition made "never had the key" equal to "deleted the key".
- **Fix.** While it awaits an offer, the source keeps the 64-bit hashes of the keys that it purges (`PurgedKeys`), up to 1,048,576 in each partition. For a later source, [the evidence is replicated](../decisions/adoption-evidence.md) (`AdoptionEvidenceTest.adoptsAfterPurgedDeletes`). Beyond that bound, and for a horizon that a restore has inherited, the information is gone. The sink is then still refused, but its changes are adopted or listed first, and a write of the named key ends the refusal without a reset.
- **Test.** `AdoptionHorizonTest.adoptsAfterTheSourceHasPurgedItsOwnTombstones`
- **Cost.** One row write for each such purge, and up to about 25 MB in each partition.
- **Open.** Without the key's hash, a source that has deleted the key and one that never had it are in the same state. Adopting the sink's record revives an acknowledged delete
  in the first case, and dropping it takes the sink back in the second, so no rule in bounded space is right. `AdoptionHorizonTest.undecidableKeyIsListedAndBlocksNoOtherSlot` has the expected failure.

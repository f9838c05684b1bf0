# Bug 148: the simulation rejected a purge during a publication

- **Found by** simulation seed 5894 at `653ca14`.
- **Symptom.** `ObservedStores` found a purge between the start of a publication and the move of its staged changes.
- **Cause.** An error of the checker. Since the fix of bug 109 a sink purges during a publication, which could otherwise exceed
  the tombstone bound. No data is lost: a staged change is never a delta from a tombstone, a tombstone adds nothing to a hash,
  reads prefer the staged change, and no epoch changes before the last move. A former source, whose tombstones can be lost writes, still waits.
- **Fix.** The checker compares the replicas' purges and their other changes as two sequences. It newly requires that a purge removes
  a tombstone, and the same one at every replica. With only that change, the seed passes at `653ca14` with three such purges.
- **Rejected.** No purge during a publication brings bug 109 back for a large slot, which must be published at once.
- **Test.** `AtomicRepairTest.purgeDuringAPublicationChangesNoAnswer` crashes and promotes a site in that state.
- **Cost.** None.

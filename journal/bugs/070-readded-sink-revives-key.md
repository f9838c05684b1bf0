# Bug 70: a sink that was added again revived a deleted key

- **Found by** an independent model that tested takeover.
- **Symptom.** After a failover, `sink remove`, `DEL` of a key that only that sink had, and `sink add`, the key was back.
- **Cause.** A delete of an absent key leaves a tombstone only while some sink is awaited, and adoption took the missing tombstone as proof.
- **Fix.** The position of the addition is a tombstone horizon for the offer of that sink. For a later source, [the evidence is replicated](../decisions/adoption-evidence.md) (`AdoptionEvidenceTest.removedSinkRevivesNoDeletedKey`).
- **Test.** `SinkMembershipTest.sinkThatIsAddedAgainRevivesNoDeletedKey`
- **Cost.** Such a sink is refused until `sink reset`, and its records are listed as conflicts.

# Bug 153: `HSET` of a stored value took a sink back

- **Found by** an independent model that tested takeover.
- **Symptom.** After such an `HSET`, `INCRBY 0` or `SETBIT` at a promoted site, the other sink returned to the older value.
- **Cause.** Those commands stored the equal record as a write of the value.
- **Fix.** `Call.updateRecord` makes every derived record that equals the stored one a replayable write. It still gets a version, for `WATCH`.
  On a key that the sink has deleted, the repeated command creates the key, as it would have after that delete.
- **Test.** `AdoptionEvidenceTest.partialWriteOfTheStoredBytesTakesNoSinkBack`
- **Cost.** One comparison of the records for each such command.
- **Not a bug.** `INCRBY k 0` on a stale 7 gives 0 once the sink's delete is adopted. Both writes were acknowledged, and the delete came first, so that is their
  serial result: `INCRBY` creates an absent key. The 7 does not return, and leaving the key absent would drop the later write. The test has that case.

# Bug 152: adoption undid removals from absent keys

- **Found by** an independent model that tested takeover.
- **Symptom.** 761 of 20,000 `SREM`s were undone, and listed.
- **Cause.** Absent keys shared 65,536 rows by hash.
- **Fix.** Each key has its own row. Beyond 32 MiB in a partition, the source records that fact and lists every absent key that it adopts.
- **Test.** `AdoptionEvidenceTest.repeatsTheRemovalsOfManyAbsentKeys`
- **Cost.** Up to 32 MiB and their index in each partition.

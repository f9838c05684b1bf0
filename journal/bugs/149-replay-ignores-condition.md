# Bug 149: a repeated `EXPIRE GT` shortened an expiry

- **Found by** an independent model that tested takeover.
- **Symptom.** A key that the returning sink held as permanent was deleted, unlisted. A repeated `SADD` made an expired key permanent.
- **Cause.** Only the resulting time was recorded, and commands were repeated at the time of the adoption.
- **Fix.** `ExpiryChange` composes any number of conditional commands into three times. Each other command keeps its time.
- **Test.** `AdoptionEvidenceTest.repeatsAnExpiryWithItsCondition`, `repeatsACommandAtItsOriginalTime`
- **Cost.** A repeated command rewrites its row.

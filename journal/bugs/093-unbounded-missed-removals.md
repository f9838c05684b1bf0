# Bug 93: one script ended the leader

- **Found by** an independent model that tested limits.
- **Symptom.** Repeated `HDEL` of an absent key of 60,000 bytes caused an `OutOfMemoryError`.
- **Cause.** Each call added its key to a list without a bound.
- **Fix.** Such a write is staged like any other: once for each key, within the limits of one write, and discarded with a failed script.
- **Test.** `UnchangedWriteTest.unchangedKeysCountOnceTowardTheLimitOfOneWrite`
- **Cost.** Keys and records that a write leaves unchanged count toward its limits.

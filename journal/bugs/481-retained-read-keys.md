# Bug 481: a script that read many long keys ended the leader

- **Found by** an independent model that tested clients.
- **Symptom.** `EXISTS` of about 15,000 different keys of 60 KB in one `EVAL` caused an `OutOfMemoryError`.
- **Cause.** `OptimisticReads` retained every key that a slow write read, to validate the result.
- **Fix.** It retains 16 MiB. For further keys it remembers the slot, and any change there, except a tombstone's purge, outdates the result.
- **Test.** `KeyCountBoundTest.slowWriteRetainsFewOfTheKeysThatItReads`. `slowWriteIsRepeatedIfAKeyThatItHasNotRetainedExpires` guards the validation.
- **Cost.** Such a write also runs a second time if another key of its slot expires.

# Bug 356: applying a lost `EXPIRE` took an awaited sink back

- **Found by** an independent model that tested takeover.
- **Symptom.** A promoted site lost an `EXPIRE` of keys that an unreachable sink had changed or deleted. After `lost-writes apply`, that sink returned to the older values.
- **Cause.** `apply` writes the whole record, which gave the stale value a new origin.
- **Fix.** A record that only replayable writes have produced is exported as `superseded`.
- **Test.** `AdoptionEvidenceTest.applyingALostExpiryTakesNoAwaitedSinkBack` failed with `["1", ":1", "3"]` instead of `["2", ":0", "3"]`.
- **Cost.** Such writes need `--overwrite`, even if the awaited sink has nothing newer.

A second model found that a lost `EXPIRE` and `PERSIST` leave a record equal to the source's, which `apply` rewrote although it was `superseded`.
That is now a conflict too. `LostExpiryTest.applyingAnEqualStaleRecordTakesNoSinkBack` failed with `1` instead of `12`.

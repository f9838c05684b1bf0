# Bug 221: an `EXPIRE` of the previous epoch kept later writes from being repeated

- **Found by** an independent model that tested consecutive failovers.
- **Symptom.** Adoption undid the current source's `PERSIST`, and listed a conflict.
- **Cause.** A row's writes were repeated all or not at all, and the adopted value was newer than the first of them.
- **Fix.** Adoption repeats the writes of the spans that follow the value's origin.
- **Test.** `AdoptionEvidenceTest.repeatsOnlyTheWritesThatFollowTheAdoptedValue`
- **Cost.** As for [bug 220](220-merged-rows-undo-persist.md).

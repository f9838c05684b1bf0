# Bug 232: a `*STORE` with an empty result overrides an awaited sink's value

- **Found by** an independent model that tested adoption.
- **Symptom.** On a key that the promoted site lacks, the command deletes the value that a sink offers later. That value is listed, but the manual says that it wins.
- **Cause.** The manual. A `*STORE` replaces its destination, so one with an empty result is a `DEL`, and a newer write than the sink's. Letting the sink's value win would undo an acknowledged write.
  The sentence meant a `*STORE` whose result equals the present value.
- **Fix.** The manual says so. The product is unchanged.
- **Test.** `AdoptionEvidenceTest.storeOfAnEmptyResultIsADelete`

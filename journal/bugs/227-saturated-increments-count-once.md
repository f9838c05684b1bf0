# Bug 227: adoption repeated five saturated increments once

- **Found by** an independent model that tested takeover.
- **Symptom.** Five `BITFIELD ... INCRBY u8 0 -10` on 0, and an adopted 100, gave 90.
- **Cause.** Equal commands count once, and this one is not idempotent.
- **Fix.** It is not repeated: the sink's value wins, and the source's is listed.
- **Test.** `AdoptionEvidenceTest.partialWriteOfTheStoredBytesTakesNoSinkBack` fails without the fix: `["Z"]` instead of `["d"]`.
- **Limit.** Equal floating-point increments that rounding has absorbed may count once too. That was not tested.

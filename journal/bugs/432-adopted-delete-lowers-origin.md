# Bug 432: an adopted delete had a lower origin than a sink had shown

- **Found by** `MonotonicSinkReads`, seed 400000199 on the commit that first fixed bug 431.
- **Symptom.** A sink had shown a value with a changed expiry. It then got the delete of that value, with an origin below that of the expiry.
- **Cause.** The source adopted another sink's delete between the first sink's row and its record. It raised the origin only above its own record.
- **Fix.** A later change in the row also gives the result a new origin.
- **Test.** `AdoptionEvidenceTest.adoptedDeleteGetsNoLowerOriginThanAnOfferedExpiry` failed with an origin of the first epoch.
- **Cost.** None.

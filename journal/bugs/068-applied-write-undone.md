# Bug 68: adoption undid lost writes that `apply` reported as applied

- **Found by** an independent model that tested takeover.
- **Symptom.** `applied_count` was 3; when the other sink returned, an earlier role and two deleted keys were back.
- **Cause.** A group whose records equalled the source's was not written, so its keys kept origins below the sink's.
- **Fix.** Such a key is written too, unless its origin is already above the lost write.
- **Test.** `LostWriteOrderTest.adoptionKeepsAnAppliedWriteThatChangedNoByte`
- **Cost.** One write for each such key.

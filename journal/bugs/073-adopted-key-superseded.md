# Bug 73: the lost write of a once-adopted key was listed as superseded

- **Found by** an independent model that tested takeover.
- **Symptom.** `lost-writes apply` kept a write whose key nobody else had written.
- **Cause.** `LostWriteExporter.isConcurrentChange` looked only for the record's origin in the history.
- **Fix.** It uses `History.containsChange`, which accepts the version too.
- **Test.** `AdoptionHorizonTest.appliesTheLostWriteOfAKeyThatWasOnceAdopted`
- **Cost.** None.

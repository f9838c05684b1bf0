# Bug 64: adoption undid acknowledged writes that changed no byte

- **Found by** an independent model that tested takeover.
- **Symptom.** A removed member and a deleted token were back, and a persisted key had a TTL.
- **Cause.** Such a write left no trace that adoption reads.
- **Fix.** While an offer is awaited, the key gets a new version once, and the command is kept in `ReplayableWrites`. Adoption repeats it on the sink's value. A new version alone would take the sink back on all other members; a listed conflict alone would undo the write. Where the command is no longer known, the new version wins and the sink's value is listed.
- **Test.** `UnchangedWriteTest.adoptionKeepsBothTheSinksValueAndTheNewerWrite`, `writeWinsAtALaterSourceThatCannotRepeatIt`
- **Cost.** As for bug 40. That one new version aborts a `WATCH` of the key.

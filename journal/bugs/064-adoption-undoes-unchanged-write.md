# Bug 64: adoption undid acknowledged writes that changed no byte

- **Found by** an independent model that tested takeover.
- **Symptom.** A removed member and a deleted token were back, and a persisted key had a TTL.
- **Cause.** Such a write left no trace that adoption reads.
- **Fix.** While an offer is awaited, the command is kept in `ReplayableWrites`, and adoption repeats it on the sink's value or lists a conflict. The first fix also gave the key a new version, and repeated every command; see bugs 139 to 141. It remained after another change of source; now [the evidence is replicated](../decisions/adoption-evidence.md) (`AdoptionEvidenceTest.repeatsWritesOnTheAdoptedValues`).
- **Test.** `UnchangedWriteTest.adoptionKeepsBothTheSinksValueAndTheNewerWrite`
- **Cost.** As for bug 40.

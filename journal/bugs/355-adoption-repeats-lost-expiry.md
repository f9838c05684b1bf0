# Bug 355: adoption repeated a lost and discarded `EXPIRE`

- **Found by** an independent model that tested takeover.
- **Symptom.** A promoted site replicated `PERSIST`, lost a later `EXPIRE`, and rejoined. After a failback, adoption from the awaited sink made the keys expire.
- **Cause.** Both writes were merged in one row of replayable writes. A rejoin rolled back records, but sent only the rows that had changed at the source since the fork.
- **Fix.** A former source gets all rows again, before any repair. Other sinks tell the source through their cursor that they need no older row.
  Sending them to every sink with a gap from an earlier epoch failed `switchoverSendsNoRowToACurrentSite`.
- **Test.** `AdoptionEvidenceTest.repeatsNoLostWriteAfterAFailback` failed with a `TTL` of 8944 instead of -1.
- **Cost.** While an offer is awaited across two failovers, a rejoin transfers the whole table. Not measured.
  A resent row also replaces a lost write that changed no byte, which is then [not listed](330-unlisted-unchanged-write.md).

A second model found the same at a losing rival. Its complete position lies in the source's own epoch, so the source skipped the older rows.
The source now skips by that position only once the sink has advanced in the session. `LostExpiryTest.adoptionRepeatsNoWriteOfALosingRival` failed with a `TTL` of 8959.

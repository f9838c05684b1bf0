# Bug 220: adoption undid a `PERSIST` that a sink had shown

- **Found by** an independent model that tested consecutive failovers among four sites.
- **Symptom.** The keys got their earlier expiry time back and expired, unlisted.
- **Cause.** A row held all its writes as one list. Merging the rows of two branches ran their shared writes again, last.
- **Fix.** Each span holds its own writes, and a merge is the union of the spans.
- **Test.** `AdoptionEvidenceTest.repeatsTheSharedWritesOfTwoBranchesOnce`
- **Cost.** 27 bytes for each further epoch that writes the key.

# Bug 191: a row arrived before its adopted record, and the stale value won

- **Found by** an independent model that tested [the replication of adoption evidence](../decisions/adoption-evidence.md) on real processes.
- **Symptom.** A lagging sink was promoted after an adoption, and the third site went from `v2` to `v1`.
- **Cause.** The row described only the adopted record, which that sink lacked.
- **Fix.** A row keeps a span with its own base for each adoption. Only the rows of a gap can still arrive early.
- **Test.** `AdoptionEvidenceTest.rowOfALostAdoptionStillCoversTheStaleValue`
- **Cost.** One span for each adoption of the key.

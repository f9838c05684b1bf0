# Bug 194: each new epoch sent all rows of evidence again

- **Found by** an independent model that tested [the replication of adoption evidence](../decisions/adoption-evidence.md) on real processes.
- **Symptom.** A switchover sent 17.7 MB for 300,000 keys, and the sink got no write for 16 s at 10 Mbit/s.
- **Cause.** A sink's progress was a number of one source, which meant nothing to the next.
- **Fix.** Rows are indexed by position, and a sink gets only those after its complete position, beside its stream. The first fix exempted only the former source.
- **Test.** `AdoptionEvidenceTest.switchoverSendsNoRowToACurrentSite`
- **Cost.** 16 more bytes in each index key, and at most two entries for a row.

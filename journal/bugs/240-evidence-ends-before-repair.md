# Bug 240: the evidence ended before the sinks were repaired

- **Found by** a model that traced simulation seed 200000151.
- **Symptom.** A site took over before its repair, and went back to a value that had only received a new expiry time.
- **Cause.** The source stopped recording once every sink had made its offer. It also made the sinks drop their rows before they had the adopted records.
- **Fix.** It records until every sink is complete in its epoch and has those records. [Bug 410](410-repair-omits-expiry-row.md) decides which rows of a gap are sent during that extension.
  The recording starts with the epoch. Seed 200000033 failed while it started only at the first write before the last offer.
- **Test.** `AdoptionEvidenceTest.sinkKeepsTheEvidenceUntilItHasTheAdoptedRecords`, `siteThatIsPromotedDuringItsRejoinKeepsItsNewerValue`
- **Cost.** The recording lasts for the fullsync of the last sink too.

# Bug 192: a restored source took a sink back

- **Found by** an independent model that tested [the replication of adoption evidence](../decisions/adoption-evidence.md) on real processes.
- **Symptom.** A site was backed up while it awaited a sink, and restored. That sink returned to an older value, and an `SREM` was undone.
- **Cause.** A restore emptied all tables. Writes after the backup were lost too, because offers omitted them.
- **Fix.** A restore keeps the tables of evidence, and the manifest holds their bounds and the flush epoch. Later writes are [adopted](040-expire-restores-old-value.md).
- **Test.** `AdoptionEvidenceTest.restoredSourceKeepsTheEvidence`, `restoredSourceAdoptsTheWritesAfterItsBackup`
- **Cost.** A few fields in the manifest. The files held the tables already.

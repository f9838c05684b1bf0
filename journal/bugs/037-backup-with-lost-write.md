# Bug 37: a backup with a lost write made the restored source refuse its sinks

- **Found by** an independent model that tested backup and restore.
- **Symptom.** As in bug 36.
- **Cause.** A record that only the backup had was undecidable against the sink's purged tombstones.
- **Fix.** No client has read that record at the restored site, whereas the sink has shown its absence. So the absence wins, and the record is listed as a conflict.
- **Test.** `AdoptionHorizonTest.restoredSourceListsARecordThatOnlyItsBackupHas`
- **Cost.** One conflict for each such record.

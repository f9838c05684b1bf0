# Bug 200: a restore adopted nothing from a former source

- **Found by** an independent model that tested backup and restore.
- **Symptom.** The promoted site lost its disks and was restored. It waited for the former source, exited with 0, and served the backup.
  300 deleted keys returned and were not listed.
- **Cause.** One unreplicated write made the former source treat everything after the backup as lost writes, which it does not offer.
- **Fix.** `Open` says that the source is restored. A former source that a sink had followed then offers like a sink.
  The first version did so for any former source, which let an isolated rival's higher epoch override the sinks' values.
- **Test.** The first three tests of `RestoreOfferTest`.
- **Cost.** That site's unreplicated writes take effect without `lost-writes apply`, unless the backup or a sink has a later epoch ([bug 224](224-restore-adopts-lost-writes.md)).

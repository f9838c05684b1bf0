# Bug 420: a state of release 0.2.0 with an exclusive adoption was unreadable

- **Found by** a model that read the format while it fixed [bug 216](216-failover-after-restore.md). It was not reproduced with processes.
- **Symptom.** Decoding the replication state fails if release 0.2.0 stopped while it adopted a slot of several pages.
- **Cause.** Version 3 added `flushEpoch` to `OfferBasis`, and read it from version 2 too.
- **Fix.** The fields of version 3 are read only from that version.
- **Test.** `AdoptionProgressUpgradeTest` decodes bytes that release 0.2.0 encoded. It failed with `expected 8 bytes at offset=155, but 4 remain`.
- **Cost.** None.

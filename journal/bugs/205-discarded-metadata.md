# Bug 205: a returning node kept the metadata that an override had discarded

- **Found by** an independent model that tested membership and disks.
- **Symptom.** After `override-recovery` with an outdated disk, the returning node's partitions stayed paused despite `sink resume`.
- **Cause.** Nodes and partitions order documents by revision, and the site used the discarded revisions again.
- **Fix.** The first entry of a Raft [generation](051-writes-after-override.md) raises the revision to 64 times that generation, which is a time in seconds.
- **Test.** `SiteManagementTest.nodeThatMissedAnOverrideDropsTheDiscardedMetadata`
- **Cost.** `metadata_revision` has 12 digits after an override.

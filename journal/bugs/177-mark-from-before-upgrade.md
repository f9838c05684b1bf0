# Bug 177: a directory from before the upgrade lost acknowledged writes

- **Found by** an independent model that tested upgrades.
- **Symptom.** A node was upgraded on a copy of its directory, and later started from the original. It voted, and 20 of 20 writes were lost.
- **Cause.** A high-water mark of 0.2.0 names no node, so the run on the copy could not delete it ([bug 6](006-former-path.md)).
- **Fix.** A mark without an owner proves nothing, and is replaced. The format's version is 2.
  Matching such marks by the run identifiers in the log would miss an upgrade from an empty directory.
- **Test.** `MappedHighWaterMarkTest.replacesMarkInTheLayoutOfVersion1` and `ignoresMarkWithoutOwner`
- **Cost.** The first start after the upgrade counts as a reboot, so each partition waits for all its replicas.

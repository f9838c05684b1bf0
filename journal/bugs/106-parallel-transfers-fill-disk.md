# Bug 106: replica transfers filled a returning node's disk

- **Found by** an independent model that tested one site.
- **Symptom.** With space for 2.5 of 8 partitions, 146 transfers failed in 75 s and none ended.
- **Cause.** Four transfers ran whatever the free space, and failed ones kept their files.
- **Fix.** A snapshot offer states its size. `IncomingSnapshots` admits a further transfer only if all fit into half of the space above `storage.min_free_bytes`. An import that fills the disk deletes its files.
  That alone left 2 of 8 replicas waiting: each copy brought the sender's overwritten rows, 45 MiB for 25 MiB of data. With little free space, imports are therefore compacted.
- **Test.** `SnapshotAdmissionTest.receiverInstallsOnlyTheSnapshotsThatFitIntoItsFreeSpaceTogether`, `FullDiskTest.verifyFailedImportFreesItsSpace`, `verifyImportIsCompactedWhenSpaceIsLow`
- **Cost.** Raft messages have format 3. With little free space, transfers run one at a time.

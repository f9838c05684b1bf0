# Bug 81: a link cut exhausted the source's heap

- **Found by** an independent model that tested replication.
- **Symptom.** During a cut, one write of 4 MiB to each partition ended the source after about 134 writes.
- **Cause.** The retained snapshot referenced the write buffer of the start of the cut, which grew until its checkpoint and counted against no bound.
- **Fix.** Once that buffer exceeds the partition's share of the write buffers, the snapshot reverts to the preceding checkpoint. Readers already compare each base's version.
- **Test.** `ReplicationMemoryTest.retainedSnapshotReleasesALargeRecordAndKeepsItsBases`
- **Cost.** After such a write, keys that changed between that checkpoint and the cut have no exact base; not measured.

# Bug 6: a rollback at a node's former path lost acknowledged writes

- **Found by** reasoning in [disk-rollback.md](disk-rollback.md); an independent model that tested one site reproduced it.
- **Symptom.** A node ran from a copy of its directory and then from the outdated original. It voted, and 20 of 20 writes were lost.
- **Cause.** The high-water mark is named by the log's path, so a run at another path left the first mark valid.
- **Fix.** A mark records its owner: the site's random identifier and the node's. Once a node knows its site, and before it starts a partition, it deletes its other marks.
- **Rejected.** The first fix used the node's name and peer address, and missed a run that changed both path and address.
  An identifier in the directory would miss a run from an empty directory; the name alone would confuse deployments on one host.
- **Not fixed:** a run under another `/dev/shm`, as on another host. Let B move there and commit with A while C is down. A stops,
  and B returns to its first host, which has not rebooted. Its mark is valid there, so B and C elect a leader without those entries.
  No local record can show this. A fix in Raft would record each recovery in the replicated membership, and count no vote from a log
  that ends before its replica's last recovery; it was not attempted.
  `DiskRollbackTest.outdatedDirectoryOnAFormerHostFormsNoMajority` is the expected failure.
- **Test.** `MappedHighWaterMarkTest.runAtAnotherPathInvalidatesOnlyTheSameNodesMark`, `NodeTest.runAtAnotherPathAndAddressInvalidatesTheFormerMark`
- **Cost.** A node that returns to a former path recovers as after a reboot. So does a node whose copy has run on the same host.

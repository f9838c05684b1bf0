# Bug 6: a rollback at a node's former path lost acknowledged writes

- **Found by** reasoning in [disk-rollback.md](../decisions/disk-rollback.md); an independent model that tested one site reproduced it.
- **Symptom.** A node ran from a copy of its directory and then from the outdated original. It voted, and 20 of 20 writes were lost.
- **Cause.** The high-water mark is named by the log's path, so a run at another path left the first mark valid.
- **Fix.** A mark records its owner: the site's random identifier and the node's. Once a node knows its site, and before it starts a partition, it deletes its other marks.
- **Rejected.** The first fix used the node's name and peer address, and missed a run that changed both path and address.
  An identifier in the directory would miss a run from an empty directory; the name alone would confuse deployments on one host.
- **Test.** `MappedHighWaterMarkTest.runAtAnotherPathInvalidatesOnlyTheSameNodesMark`, `NodeTest.runAtAnotherPathAndAddressInvalidatesTheFormerMark`
- **Cost.** A node that returns to a former path recovers as after a reboot. So does a node whose copy has run on the same host.

## A former host

A run under another `/dev/shm` cannot delete the first mark. Let B move to another host and commit with A while C is down. A stops,
and B returns to its first host, which has not rebooted. B and C then elected a leader without those entries. No local record can show this.

- **Fix.** The entry that begins a recovery is a configuration entry, which records its own position for that replica. A majority without
  the replica stores it before the replica counts. Every message carries the receiver's recorded position, and a log that ends before it recovers again.
- **Stop tokens** end a recovery without such a majority. The outdated directory then holds the used token, and must ask its holders.
  It adopts their term, and supports no election of a log that ends before theirs.
- **Rejected.** Recording the position only after the replica has synced it needs a second commit without the replica,
  so a second failure during a long transfer would stop the group.
- **Limit.** If a majority restarts without its marks, the unanimous election counts the replicas at once. A voter that crashes
  between its vote and that term's first entry misses the record. That takes more than a minority of failures.
- **Test.** `FormerHostTest` (all seven cases fail without the fix), and `RaftSimulationTest.keepsOneHistoryWhenNodesReturnToFormerHosts`
  (6 of its 300 seeds fail without it, none of 4,000 with it).
- **Cost.** Two varints in each Raft message. A replica that answers a leader, uses its token and is killed before it has stored that entry recovers again.

# Bug 720: the repair of a dead node filled all other disks

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** After `cluster.dead_node_timeout`, the three survivors of four nodes fell below `storage.min_free_bytes`, or to 0 bytes, and the site refused all writes.
- **Cause.** No step of a move compared the size of the copy with the target's free space.
- **Fix.** `MoveSpace` admits a move only if the target's spare space holds it, its running moves and a margin: the copy's size, up to `storage.min_free_bytes`.
  It also counts the growth of the target's log; without that, the first fix still filled two disks, because small partitions are replayed.
  The size is the partition's share of its leader's store. A move whose target becomes full anyway is cancelled, which deletes its files.
- **Test.** `MoveSpaceTest`
- **Cost.** A site without the space stays at fewer replicas. Only the log of the metadata leader says why. Needs `cluster_version` 2.

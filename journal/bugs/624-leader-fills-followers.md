# Bug 624: a leader with free space filled its followers' disks

- **Found by** an independent model that tested disk faults in one site.
- **Symptom.** Two of three nodes reached 0 free bytes. `DEL` then timed out, so clients could free nothing.
- **Cause.** Only the leader's disk decided whether a write was refused.
- **Fix.** Each heartbeat carries the sender's spare space. A partition refuses growth unless a majority of its voters is reachable and has space, or no reachable voter is full.
- **Test.** `LowDiskSpaceTest.refusesGrowthUnlessMostReplicasHaveSpace`
- **Cost.** Eight bytes per heartbeat, from `cluster_version` 2. With one node down and another full, growing writes are refused although the leader has space.

## A full minority

A full minority still applied every write until no byte was left. Its log then blocked, so it never reached the deletes that would have freed its space.

- **Fix.** Below a quarter of its reserve, a follower reports the size that its partition had then, and its free space (`GrowthLimit`). The leader sends it entries only while the partition is no larger, and the backlog is small.
  It sends differences instead of the backlog once the partition has shrunk by a tenth and fits into a quarter of that free space.
  The limit is lifted while the other voters are no quorum, or have committed nothing for a second, so that deletes continue after a second failure if the backlog fits.
- **Tests.** In `LowDiskSpaceTest`: `fullMinorityDoesNotGrowButAppliesLaterDeletes`, `fullMinorityCatchesUpOnceItHasSpace` and `fullMinorityCommitsDeletesAfterAnotherNodeFails`. The joint seeds of `RandomFaultRun` exhaust disks too.
  The first replaces the expected failure `fullMinorityDoesNotGrow`, which allowed no write. It allows one of 100, because the leader measures the size after it has applied a write.
- **Cost.** A Raft message from `cluster_version` 2. Such a node lags earlier than before, by the writes that a quarter of its reserve holds.
  `NodeFailureTest.followerWithAFullDiskDelaysNoWriteAndCatchesUpAfterARestart` now runs with a reserve of one byte, so that the follower's log still blocks.
- **Limit.** A partition that stays above a quarter of the remaining space, 64 MiB by default, waits until the operator adds space.

Three processes held eight partitions, one of them on a disk of 1,400 MiB with a reserve of 800 MiB. A client wrote 1.1 GB and then deleted four fifths. Each variant ran once.

| Variant | Free MiB after the writes | After the deletes |
|---|--:|---|
| The limit is the follower's current size (in the simulator only) | | It grew with the leader, and limited nothing |
| Differences as soon as the partition has shrunk by a tenth | 196 | Six updates in 6 s wrote new records faster than compactions removed old ones, and the disk stayed full |
| **Also only if the partition fits** | 189 | Current again within 5 s, with 656 MiB free |

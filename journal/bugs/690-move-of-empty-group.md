# Bug 690: a move erased the only copies of a partition whose disks were unmounted

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** During `node add`, the three nodes of a copy set ran without their disks for 20 s. When the disks returned, the nodes deleted their replicas: 338 of 2,000 keys were lost.
- **Cause.** Empty replicas [form a second group](../decisions/disk-rollback.md#a-group-that-is-formed-twice). It has a leader, so it executed the pending moves, and the placement then no longer named the nodes with the data.
- **Fix.** In a site that has an epoch, a leader changes no membership and ends no move while its partition has neither data nor a position.
  The check is at the leader, not in the planner, whose view of the partitions is seconds old.
- **Rejected.** Storing each move's incarnation needs a new format, and would keep the replica without a way to serve it.
- **Test.** `DataLossTest.groupFormedOnEmptyDirectoriesDoesNotMove`, seen failing.
- **Cost.** Such a partition moves only after its refill has begun, or after `create --force` or a restore.

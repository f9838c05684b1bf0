# Bug 639: a moved partition that lost all replicas could not be created again

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** The partition answered `CLUSTERDOWN` instead of `LOADING`, `status` gave no cause, and `create --force` timed out.
- **Cause.** The empty replicas of a moved group started without members, so that its first voters could not form a second group. Nothing ever gave them any.
- **Fix.** They start with the current placement, as those of an unmoved group do. The target of a move is not in it, so a group forms again only if all its current voters are empty.
  Its [incarnation](../decisions/disk-rollback.md#a-group-that-is-formed-twice) then protects disks that return. The metadata group is unchanged.
- **Test.** `DataLossTest.movedPartitionThatLostItsOnlyReplicaCanBeCreatedAgain`. `SiteLayoutTest` had asserted the empty membership; it now asserts the placement before, during and after a move, and the empty one for the metadata group.
- **Cost.** None.

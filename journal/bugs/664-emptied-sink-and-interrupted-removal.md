# Bug 664: an emptied sink needed commands that nothing named, and an interrupted `sink remove` left a pause

**Found by** independent models that tested the operator's tools and the membership of sites.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A sink that was emptied in an upgrade from 0.3.0 waited for `sink reset`, and `status` blamed a forced promotion. | The migration stored no reconciled epoch. | In the first epoch, with unchanged members, the sinks count as reconciled. Later epochs do not record whether a sink has missed a forced promotion, so the reset stays, and the message names the upgrade. | `MetadataMigrationTest.sinkIsReconciledOnlyInAFirstEpochWithUnchangedMembers` |
| An emptied sink whose file lists only retired sites stayed empty, without `waiting`. | It had known the current source only from its lost metadata, and refused its connections. | `waiting` names that site, with the required command `sink_add`. Accepting any site that connects would let a foreign deployment fill it. | `EmptiedSinkTest` |
| After a crash during `sink remove`, the sink stayed paused, and synchronous writes got `NOREPLICAS`. | Only the running command undid its pause. | The pause holds the command's identifier, and the coordinator ends it after 15 s. | `SynchronousRemovalTest.interruptedRemovalKeepsOnlyThePauseOfAnOperator` |

A pause that can end needs a check at the removal, because the sink may then confirm another synchronous write alone. `sink resume` could cause that before. The removal now commits only beside its own pause (`removalIsRefusedIfItsPauseHasEnded`).

**Cost.** One optional field in a sink's settings, from cluster version 2; below it, an interrupted removal still needs `sink resume`. Each node's report has `unlisted_sites`.

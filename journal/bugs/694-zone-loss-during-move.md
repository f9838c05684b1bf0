# Bug 694: a zone that was lost during a move stopped a partition

- **Found by** an independent model that tested the operator's tools: six nodes in three zones, three replicas, `node replace` within a zone, and that zone killed 1.5 s after the first move. One partition of 48 stopped in each of three runs.
- **Symptom.** The partition answered `CLUSTERDOWN`, although two of its three placed replicas ran. Neither `node evacuate --zone` nor `node override-recovery` for the survivors helped. No write was lost.
- **Cause.** `Memberships.planStep` added the new voter before it removed the old one. Four voters need three, and two of them were in the lost zone.
  If the old replica led, that membership lasted until its handover.
- **Fix.** From `cluster_version` 2, a change of several voters uses [joint consensus](../decisions/joint-consensus.md), in the metadata group too.
- **Tests.** `ZoneTest.partitionSurvivesTheLossOfAZoneDuringAMoveWithinIt`, which was an expected failure; `JointConsensusTest`; `RaftSimulationTest.keepsOneHistoryWithJointConsensus`.
- **Cost.** A new form of the configuration entry.
- **Before `upgrade finalize`** the window remains. The zone's return ends the outage, and so does starting empty nodes under the names of *both* the old and the new replica; one of them is not enough.
  `ZoneTest.emptyNodesRepairAZoneThatWasLostDuringAMove` covers that at `cluster_version` 1.

# Bug 694: a zone that is lost during a move stops a partition (open)

- **Found by** an independent model that tested the operator's tools: six nodes in three zones, three replicas, `node replace` within a zone, and that zone killed 1.5 s after the first move. One partition of 48 stopped in each of three runs.
- **Symptom.** The partition answers `CLUSTERDOWN`, although two of its three placed replicas run. Neither `node evacuate --zone` nor `node override-recovery` for the survivors helps. No write is lost.
- **Cause.** `Memberships.planStep` adds the new voter before it removes the old one. Four voters need three, and two of them are in the lost zone.
  If the old replica leads, `MoveExecutor` keeps that membership until the handover, the successor's read of the document and its next tick.
  From reading, five replicas in three zones pass through 3 + 2 + 1 of six in the same way; three runs with five replicas did not hit it.
- **Repair.** The zone's return ends it. So does starting empty nodes under the names of *both* the old and the new replica, also after an evacuation. That needs no override.

  | Started empty, in the simulator | Result |
  |---|---|
  | The old node only, or the new node only | Still stopped, also after `override-recovery` for every running node |
  | Both | Serves again, with every acknowledged key |

- **Fix.** None yet. Joint consensus closes the window, because {old, b, c} and {new, b, c} share the majority {b, c}. It changes the membership's encoding, so it needs a cluster version.
  Removing the old voter first only moves the window: {b, c} survives the loss of this zone, but not of b or c.
- **Tests.** In `ZoneTest`, `partitionSurvivesTheLossOfAZoneDuringAMoveWithinIt` is expected to fail, and `emptyNodesRepairAZoneThatWasLostDuringAMove` covers the repair.

# Bug 607: `lost-writes apply --overwrite` also repeated an earlier incident

- **Found by** an independent model that tested failover.
- **Symptom.** Without `--epoch`, the command replaced a current value with a lost write of the incident before the last.
- **Cause.** Each partition chose its own last incident, and one that had not diverged again chose the earlier one. An earlier incident with a quarantined key was always selected.
- **Fix.** The command first asks every partition for the epoch of its last divergence, and selects only the partitions with the highest. Quarantined keys of earlier incidents need `--epoch` too.
  A partition remembers that epoch after its list is empty, so a repeated command does not proceed to the earlier incident.
- **Test.** `LastIncidentTest` applied two writes instead of one, at a former source and at a sink. `QuarantineTest.secondDivergenceDoesNotTakeOverTheQuarantineOfTheFirst` had relied on the default selection of an earlier incident, and now names its epoch.
- **Cost.** One more call per command. While some nodes of a site still run release 0.4.0, their partitions choose for themselves, and `--overwrite` is refused. The first version failed every `apply` there, which an independent model found.
  If a sink's partitions were in different epochs when it diverged, the lower epoch is reported as not selected.

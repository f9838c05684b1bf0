# Bug 691: one zone held half of the metadata voters

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** With four nodes in three zones, the loss of the zone with two nodes disabled `promote` and every change of nodes.
- **Cause.** Every node was a voter, up to five. Five nodes in zones of 3, 1 and 1 had the same fault.
- **Fix.** With three or more zones, voters of the largest zone become learners until it is a minority, down to the replication factor.
- **Test.** `ZoneTest.metadataGroupOfFourNodesSurvivesTheLossOfTheLargestZone`, seen failing.
- **Cost.** Five nodes in zones of 3, 1 and 1 have three voters, so their metadata group survives fewer pairs of failures. Their partitions survive no more.

# Bug 871: `sink add` of a drill site finalized the upgrade

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** A site was removed, promoted, upgraded and finalized in a drill, and added again during the rolling upgrade. The source took its `cluster_version`, and its nodes of 0.4.0 halted.
- **Cause.** Sites took the version of any site with the same first epoch. Only `upgrade finalize` checks the nodes, and the drill site had checked only its own.
- **Fix.** A site takes the version only of its source or of a member, and a site with a higher version becomes no member. `waiting` names `upgrade finalize`.
- **Rejected.** A refusal in `sink add`, which needs an answer of that site, and so misses one that is down at that time.
- **Test.** `RollingUpgradeTest.aSiteThatWasFinalizedInADrillJoinsOnlyAfterTheFinalizationOfTheOthers`
- **Cost.** That site serves no reads until the deployment is finalized. A restored source has the lowest version until a member raises it, so a sink that no site knew waits in the same way.
  `RestoreMembershipTest` has such a sink, and now finalizes after the restore, as the manual says.

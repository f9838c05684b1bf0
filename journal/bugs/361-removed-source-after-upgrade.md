# Bug 361: after an upgrade, later windows omitted a removed source

- **Found by** an independent model that tested upgrades.
- **Symptom.** A source is replaced under 0.2.0, and removed after the upgrade. The window of the next switchover was final, while the removed site still accepted writes.
- **Cause.** Earlier releases store which sources are unfenced, but no time for them. Only sites with a time outlast a removal and a change of epoch.
- **Fix.** Decoding an earlier state gives each unfenced source a time, so [later reports list it](228-restore-forgets-removed-source.md).
- **Test.** `TakeoverUpgradeTest.unfencedSourceOfAnEarlierReleaseKeepsItsWindow`
- **Cost.** None.
- **Limit.** If the removal and a further takeover both precede the upgrade, the earlier release has already dropped the name.

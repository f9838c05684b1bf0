# Bug 362: `lost-writes apply` undid writes that 0.2.0 had made

- **Found by** an independent model that tested upgrades.
- **Symptom.** A promoted site of 0.2.0 ran `FLUSHALL`, or an `SADD` that found its member. After the upgrade, `apply` undid them without `--overwrite`.
- **Cause.** The source trusted its record of such writes, although 0.2.0 had not kept one.
- **Failed attempt.** A sink's record from an earlier format counted as released, so every lost write of that sink was a conflict. That brought back [bug 74](074-upgrade-during-rejoin.md):
  only `--overwrite` could apply them, which also replaces every key that has really changed. That is worse, so the change was undone.
- **Fix.** The earlier release stored nothing about such writes, so their keys look like unchanged ones. A plain `apply` now keeps every group from before the upgrade, says why, and exits with 1.
  `--epoch` or `--key` applies them with the usual check, which still protects keys that have really changed, and warns. The takeover's age comes from the epochs of all sites, because a site that is upgraded in a cut has not seen it.
- **Tests.** `PreUpgradeApplyTest` and `InterruptedFixtureTest`. With real processes of 0.1.0, a plain `apply` undid an `SADD` before the fix.
- **Cost.** Incidents of 0.3.0 need `--epoch` too, because their data may have come from 0.2.0.
- **During a rejoin.** A site that is upgraded from 0.1.0 during its rejoin, as in bug 74, lists the writes under the new epoch, so its migration counts that epoch as before the upgrade (`EarlierStateTest`).
  A rule in `apply` was tried first. It also refused the writes of a later failover and return.
  That missed a site that 0.2.0 to 0.4.0 had migrated in that state. `apply` now judges each group by the epochs of its writes' own versions, and not by the epoch under which it is listed
  (`PreUpgradeApplyTest.judgesAWriteByItsOwnEpochAndNotByThatOfItsIncident`, which failed before).
- **With `--epoch` or `--key` (open).** A source of 0.2.0 that has answered a `DEL` of an absent key has the same store as one that never got it, so no check can tell them apart.
  The warning used to follow the apply. It now precedes it, also without `--yes`, which costs one more scan of the selected writes. `PreUpgradeApplyTest.explicitApplyKeepsAnUnrecordedDelete` is the expected failure.

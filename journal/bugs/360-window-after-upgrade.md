# Bug 360: a failover during an upgrade reported a window from 1970

- **Found by** an independent model that tested upgrades.
- **Symptom.** The sinks are upgraded from 0.2.0, and the source fails. The promoted sink's window started in 1970.
- **Cause.** Earlier releases do not store which sites their time of agreement covers. The empty list counted as covering none, so the promotion discarded that time.
- **Fix.** An empty list covers the sites of the configuration.
- **Test.** `CoverageUpgradeTest.agreementOfAnEarlierReleaseCoversOnlyTheConfiguredSites`: "[coversAllSites] Expecting value to be true but was false".
- **What remains** is too wide, never too narrow. The window starts at the upgrade of the first sink, 5 s early in the reproduction, because 0.2.0 does not store whether a sink was refilled.
  With a sink from `sink add` it still starts in 1970 until the source is upgraded, because that sink may be newer than the last mark. `promote --dry-run` shows the right `complete_through` in both cases.
  `SinkMembershipTest.windowOfAnUpgradedSinkStartsAtItsLastMark` is the expected failure. It clears the stored list instead of running 0.2.0.

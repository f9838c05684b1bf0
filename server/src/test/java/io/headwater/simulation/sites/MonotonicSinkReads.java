package io.headwater.simulation.sites;

/**
 * Promise 3. Each state of a key that a site serves, in any role and across the loss of its disks,
 * reflects the last write that the site has served as a sink. {@link DurableLinearizableSource}
 * checks that reads at all nodes follow those states.
 *
 * <p>A state on another branch passes only if that branch has had the same record, as after {@code
 * lost-writes apply}. {@link CommitHistory#forgetShownWrites} has the exemptions.
 */
final class MonotonicSinkReads {
  private MonotonicSinkReads() {}

  /** Checks the current state of {@code key}, which {@code log} serves. */
  static void checkServedKey(PartitionLog log, KeyHistory key, RunLog runLog) {
    KeyHistory.Timeline timeline = key.getTimeline(log.site);
    SourceWrite served = timeline.getCurrentWrite();
    SourceWrite shown = timeline.shownWrite;
    // The site lists its last record, which may follow the one that it has served as a sink.
    if (!served.reflectsWrite(shown)
        && !served.continuesRecordOf(shown)
        && timeline.abandonedWrites.stream()
            .noneMatch(last -> last.reflectsWrite(shown) && served.continuesRecordOf(last))) {
      runLog.reportViolation(
          MonotonicSinkReads.class, "%s went back from %s to %s".formatted(log, shown, served));
    }
    timeline.shownWrite = log.isSource() ? served.findCommonAncestor(shown) : served;
  }
}

package io.headwater.simulation.sites;

import io.headwater.simulation.sites.EpochHistory.Position;

/**
 * A site quarantines a key, or answers {@code -DIVERGED}, only when it leaves a position of the
 * key's slot group that it has served, and a removal of the site or {@link Overrides} explains
 * that. It quarantines no record that the new branch has had.
 */
final class NoRefusalWithoutForce {
  private NoRefusalWithoutForce() {}

  /** {@code log} has quarantined the key of {@code previous}, and has moved to {@code position}. */
  static void checkQuarantine(
      CommitHistory history, PartitionLog log, SourceWrite previous, Position position) {
    KeyHistory key = previous.key;
    if (!mayRefuseAt(history, log.site, key, position)) {
      reportViolation(history, log, key);
    } else if (previous.record != null && position.findWrite(key).reflectsWrite(previous)) {
      history.log.reportViolation(
          NoRefusalWithoutForce.class,
          "%s quarantines %s, which its new position includes".formatted(log, previous));
    }
  }

  /** A leader can refuse a key before any replica has applied its quarantine. */
  static void checkRefusal(CommitHistory history, ClientOperation operation) {
    PartitionLog log = operation.partitionLog;
    EpochHistory promised =
        history.partitions.get(log.partition).epochs.get(log.state.getPromise());
    for (KeyHistory key : operation.keys) {
      if (key.isQuarantined(log.site)
          || key.getTimeline(log.site).lastRefusalNanos >= operation.submittedNanos
          || (promised != null
              && mayRefuseAt(history, log.site, key, new Position(promised, Long.MAX_VALUE)))) {
        return;
      }
    }
    reportViolation(history, log, operation);
  }

  /** Returns whether {@code site} may refuse {@code key} once it has moved to {@code position}. */
  static boolean mayRefuseAt(CommitHistory history, Site site, KeyHistory key, Position position) {
    KeyHistory.Timeline timeline = key.getTimeline(site);
    Position served = timeline.servedPosition;
    return served != null
        && !position.includesPosition(served, key)
        && (history.overrides.wasRemovedAtSeparation(
                site, key, served.history(), position.history())
            || history.overrides.explainsLoss(
                site, key, served.history(), timeline.servedPositionNanos, position.history()));
  }

  private static void reportViolation(CommitHistory history, PartitionLog log, Object subject) {
    history.log.reportViolation(
        NoRefusalWithoutForce.class,
        "%s refuses %s as diverged, although no override explains that".formatted(log, subject));
  }
}

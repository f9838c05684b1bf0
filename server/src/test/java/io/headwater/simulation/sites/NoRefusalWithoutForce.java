package io.headwater.simulation.sites;

/**
 * No site quarantines a key or answers {@code -DIVERGED} before a forced command, a removal, a
 * restore of a source or a rollback of a whole site's disks.
 */
final class NoRefusalWithoutForce {
  private NoRefusalWithoutForce() {}

  /** {@code log} refuses {@code subject} as diverged. */
  static void checkRefusal(CommitHistory history, PartitionLog log, Object subject) {
    if (!history.mayDiverge()) {
      history.log.reportViolation(
          NoRefusalWithoutForce.class,
          "%s refuses %s as diverged, although nothing was forced".formatted(log, subject));
    }
  }
}

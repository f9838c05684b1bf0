package io.headwater.simulation.sites;

import io.headwater.record.Epochs;
import java.util.HashMap;
import java.util.Map;

/**
 * A source that a majority has promoted is never deposed by an epoch that had forked before that
 * promotion began. Runs with a removal, lost disks or {@code --above-epoch} are exempt.
 */
final class MajoritySourceWins {
  /** Whether an operator has passed {@code --above-epoch}. */
  boolean aboveEpochRequested;

  private final CommitHistory history;

  /** By epoch, when its unforced promotion began. */
  private final Map<Long, Long> startTimesNanos = new HashMap<>();

  private final Map<Long, Long> firstPromiseTimesNanos = new HashMap<>();

  /** By site, when its first {@code promote --force} began. */
  private final Map<Site, Long> firstForceTimesNanos = new HashMap<>();

  MajoritySourceWins(CommitHistory history) {
    this.history = history;
  }

  /** A {@code promote --force} begins at {@code site}. */
  void recordForcedCommand(Site site) {
    firstForceTimesNanos.putIfAbsent(site, history.log.getNanoTime());
  }

  /** An unforced promotion of {@code site}, which began at {@code startNanos}, has succeeded. */
  void recordPromotion(Site site, long startNanos) {
    PartitionHistory partition = history.partitions.getFirst();
    EpochHistory epoch = partition.epochs.get(partition.logs.get(site.index).position.epoch());
    // Of two sites, one can be promoted alone without force.
    if (partition.logs.size() > 2
        && epoch != null
        && epoch.source.site.equals(site)
        && epoch.forkNanos > startNanos
        && !isEarlierForcedCandidacy(site, epoch.epoch, startNanos)) {
      // A repeated command only waits for a candidacy that sites have promised before it.
      startTimesNanos.putIfAbsent(
          epoch.epoch, Math.min(startNanos, firstPromiseTimesNanos.get(epoch.epoch)));
    }
  }

  /**
   * Returns whether {@code epoch} has no majority, and was promised after a forced command at
   * {@code site} and before {@code startNanos}. A command that began then has only waited for it.
   */
  private boolean isEarlierForcedCandidacy(Site site, long epoch, long startNanos) {
    long promiseNanos = firstPromiseTimesNanos.get(epoch);
    return !Epochs.hasMajorityLevel(epoch)
        && firstForceTimesNanos.getOrDefault(site, Long.MAX_VALUE) < promiseNanos
        && promiseNanos < startNanos;
  }

  /** {@code log} is about to promise {@code epoch}. */
  void checkPromise(PartitionLog log, long epoch) {
    firstPromiseTimesNanos.putIfAbsent(epoch, history.log.getNanoTime());
    PartitionHistory partition = history.partitions.get(log.partition);
    EpochHistory rival = partition.epochs.get(epoch);
    Long startNanos = startTimesNanos.get(log.position.epoch());
    if (log.isSource()
        && rival != null
        && startNanos != null
        && rival.forkNanos < startNanos
        && !aboveEpochRequested
        && partition.logs.stream()
            .noneMatch(other -> other.site.membershipChanged || other.site.dataLossNanos >= 0)) {
      history.log.reportViolation(
          MajoritySourceWins.class,
          "%s leaves epoch=%s of a majority for the earlier epoch=%s of %s"
              .formatted(
                  log,
                  Epochs.formatEpoch(log.position.epoch()),
                  Epochs.formatEpoch(epoch),
                  rival.source.site));
    }
  }
}

package io.headwater.simulation.sites;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.replication.state.UnresolvedWrite;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Promise 4. A promoted site lacks only writes of its predecessor that were acknowledged inside the
 * reported window, no site holds a record that no source wrote, and a former source exports the
 * writes that reached no other site. {@link MonotonicSinkReads} checks that nothing is reordered.
 */
final class LossWithinReportedWindow {
  private final CommitHistory history;
  private final List<SourceWrite> overwrittenWrites = new ArrayList<>();

  LossWithinReportedWindow(CommitHistory history) {
    this.history = history;
  }

  /** A report without partitions, as in {@code status}, states one window for all of them. */
  void checkReport(Site site, PromotionReport report, long wallTimeOriginMillis) {
    for (int index = 0; index < history.partitions.size(); index++) {
      CommitHistory.Partition partition = history.partitions.get(index);
      PromotionReport.LossWindow window = getWindow(report, index);
      long startNanos = convertStartTime(site, window.start(), wallTimeOriginMillis);
      long endNanos =
          TimeUnit.MILLISECONDS.toNanos(
              window.end().toEpochMilli() + 1 - wallTimeOriginMillis - site.minClockOffsetMillis);
      for (EpochHistory promoted : partition.epochs.values()) {
        if (!promoted.source.site.equals(site)
            || promoted.sourceDataLost
            || Epochs.getNumber(promoted.start.epoch()) != report.epoch()) {
          continue;
        }
        partition.epochs.forEach(
            (epoch, previous) -> {
              if (!promoted.coversEpoch(previous) || !wasAwaited(partition, promoted, previous)) {
                return;
              }
              long toleranceNanos = partition.getClockToleranceNanos(site, epoch);
              PromotionReport.RemovedSite removed = findRemovedSite(report, previous.source.site);
              if (removed != null && isRemovedFrom(partition, promoted, previous)) {
                history.log.countEvent("loss windows of removed sites checked");
                long removedStartNanos =
                    convertStartTime(site, removed.start(), wallTimeOriginMillis);
                checkWindow(
                    site,
                    previous,
                    Math.min(startNanos, removedStartNanos) - toleranceNanos,
                    Long.MAX_VALUE);
              } else {
                checkWindow(
                    site,
                    previous,
                    startNanos - toleranceNanos,
                    window.sourceFenced() ? endNanos : Long.MAX_VALUE);
              }
            });
      }
    }
  }

  private static long convertStartTime(Site site, Instant start, long wallTimeOriginMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        start.toEpochMilli() - wallTimeOriginMillis - site.maxClockOffsetMillis);
  }

  private static PromotionReport.RemovedSite findRemovedSite(PromotionReport report, Site site) {
    return report.unfencedRemovedSites().stream()
        .filter(removed -> removed.site().equals(site.name))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the site of {@code previous} was a member in {@code promoted}, or in an
   * ancestor that had to cover {@code previous} too. Otherwise no site may have seen its promotion
   * (bug 155).
   */
  private static boolean wasAwaited(
      CommitHistory.Partition partition, EpochHistory promoted, EpochHistory previous) {
    Site site = previous.source.site;
    if (!site.membershipChanged || promoted.memberNames.contains(site.name)) {
      return true;
    }
    EpochHistory parent = partition.epochs.get(promoted.previousEpochs.getLast());
    return parent != null
        && parent != previous
        && parent.start.epoch() < promoted.start.epoch()
        && parent.coversEpoch(previous)
        && wasAwaited(partition, parent, previous);
  }

  /**
   * Returns whether the site of {@code previous} was removed before the takeover of {@code
   * promoted}, and has not returned. A raised epoch continues the takeover of its parent.
   */
  private static boolean isRemovedFrom(
      CommitHistory.Partition partition, EpochHistory promoted, EpochHistory previous) {
    Site site = previous.source.site;
    if (!site.membershipChanged || promoted.memberNames.contains(site.name)) {
      return false;
    }
    EpochHistory parent = partition.epochs.get(promoted.previousEpochs.getLast());
    return parent == null
        || parent.start.epoch() >= promoted.start.epoch()
        || !Epochs.hasSameIdentifier(parent.start.epoch(), promoted.start.epoch())
        || !parent.coversEpoch(previous)
        || isRemovedFrom(partition, parent, previous);
  }

  private static PromotionReport.LossWindow getWindow(PromotionReport report, int partition) {
    if (report.partitions().isEmpty()) {
      return report.lossWindow();
    }
    PromotionReport.Partition window = report.partitions().get(partition);
    return new PromotionReport.LossWindow(window.start(), window.end(), window.sourceFenced());
  }

  private void checkWindow(Site site, EpochHistory previous, long startNanos, long endNanos) {
    history.log.countEvent("loss windows checked");
    for (KeyHistory key : history.partitions.get(previous.source.partition).keys) {
      SourceWrite before = previous.findAcknowledgedWrite(key, startNanos);
      if (before != null && previous.restored && before.version.epoch() != previous.start.epoch()) {
        // A backup can hold a write that an earlier takeover lost; its own epoch's check covers it.
        before = null;
      }
      SourceWrite last = previous.findAcknowledgedWrite(key, Long.MAX_VALUE);
      for (SourceWrite write :
          Arrays.asList(
              before, last != null && last.getWindowEndBoundNanos() > endNanos ? last : null)) {
        if (write != null && !key.hasReceived(site, write)) {
          reportViolation(
              "%s lacks %s, acknowledged at %.3f s; its window is from %.3f s to %.3f s"
                  .formatted(
                      site,
                      write,
                      write.acknowledgedNanos / 1e9,
                      startNanos / 1e9,
                      endNanos / 1e9));
        }
      }
    }
  }

  void reportInventedRecord(PartitionLog log, KeyHistory key, KeyState state) {
    reportViolation(
        "%s holds a record of %s that no source wrote at origin=%s"
            .formatted(log, key, state.metadata().version()));
  }

  /** Another site's {@code next} has replaced {@code previous} in {@code log}. */
  void recordOverwrite(PartitionLog log, KeyHistory.State previous, KeyHistory.State next) {
    SourceWrite write = previous.write;
    if (write == null
        || !write.site.equals(log.site)
        // Only a backup can have kept such a write, and it still does.
        || write.committedNanos <= log.site.dataLossNanos
        // An offered write is adopted or is a conflict, which NoSilentLoss checks.
        || !write.version.isAfter(log.offeredThrough)
        || write.isReplicated()
        || (write.record == null && isRepeatedByReplicatedDelete(write))
        || write.equals(next.write)) {
      return;
    }
    // A delete is lost only if an older record returns, and is known only while its tombstone is.
    if (write.record != null
        || (next.record != null
            && write.version.isAfter(next.write.version)
            && !history.partitions.get(log.partition).tombstoneBoundExceeded
            && !log.purgedWithoutSinks)) {
      overwrittenWrites.add(write);
    }
  }

  /**
   * A delete of a missing key replaces the tombstone of {@code delete}, and is replicated instead.
   */
  private static boolean isRepeatedByReplicatedDelete(SourceWrite delete) {
    return delete.key.listDeletesAfter(delete).stream()
        .anyMatch(later -> later.site.equals(delete.site) && later.isReplicated());
  }

  /** The exported writes of {@code site} were on the disks that it has lost. */
  void recordDataLoss(Site site) {
    overwrittenWrites.removeIf(write -> write.site.equals(site));
  }

  /**
   * An applied write leaves the list. A delete of a key that is absent needs no new write, and
   * neither does an expiry time that a client has set again.
   */
  private boolean mayHaveBeenApplied(SourceWrite lost) {
    return history.lostWrites.wasRequested(lost)
        && (lost.record == null
            || lost.key.writes.stream()
                .filter(write -> write.version.epoch() > lost.version.epoch())
                .anyMatch(
                    write ->
                        (write.repeated || lost.expiryOnly)
                            && Arrays.equals(write.record, lost.record)));
  }

  /** Checks the complete output of {@code lost-writes list} at {@code site}. */
  void checkExportedWrites(Site site, List<UnresolvedWrite> exported) {
    Set<SourceWrite> missing = new LinkedHashSet<>(overwrittenWrites);
    missing.removeIf(write -> !write.site.equals(site) || mayHaveBeenApplied(write));
    for (UnresolvedWrite lost : exported) {
      history.log.countEvent("lost writes exported");
      SourceWrite write =
          history.partitions.stream()
              .map(partition -> partition.writes.get(lost.version()))
              .filter(
                  candidate -> candidate != null && candidate.key.key.equals(new Key(lost.key())))
              .findFirst()
              .orElse(null);
      if (write == null
          || !write.site.equals(site)
          || !Arrays.equals(write.record, lost.record())) {
        reportViolation(
            "%s exported key=%s at version=%s, which it never wrote"
                .formatted(site, new Key(lost.key()), lost.version()));
      }
      // A later delete of the missing key replaces the tombstone of an earlier one.
      missing.removeIf(
          candidate ->
              candidate.equals(write)
                  || (write != null
                      && write.record == null
                      && candidate.record == null
                      && candidate.key.equals(write.key)));
    }
    missing.forEach(
        write -> reportViolation("unreplicated " + write + " was overwritten and not exported"));
  }

  private void reportViolation(String description) {
    history.log.reportViolation(LossWithinReportedWindow.class, description);
  }
}

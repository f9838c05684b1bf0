package io.headwater.simulation.sites;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.EpochWindow;
import io.headwater.record.Epochs;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Promise 4. Each acknowledged write of a lower epoch that a promoted site lacks lies in the window
 * that it reports for that epoch, on the clock of that epoch's source. Unless an earlier promotion
 * had lost it, or its site was removed, the write also lies in {@code loss_window}. A removed site
 * keeps that window open.
 *
 * <p>An epoch that is no ancestor may lack a window if it or the promotion had no majority, or if
 * the voters were changed by force, unless its source has answered since. While that source is an
 * intact member, {@code loss_window} must then stay open. The writes of a site whose disks were
 * rolled back are exempt.
 */
final class LossWithinReportedWindow {
  private final CommitHistory history;
  private final long wallTimeOriginMillis;

  LossWithinReportedWindow(CommitHistory history, long wallTimeOriginMillis) {
    this.history = history;
    this.wallTimeOriginMillis = wallTimeOriginMillis;
  }

  /** Checks {@code report} in each partition of {@code site} that is still its source. */
  void checkReport(Site site, PromotionReport report, long requestNanos) {
    for (PartitionLog log : history.listLogs(site)) {
      PartitionHistory partition = history.partitions.get(log.partition);
      if (!log.isSource() || Epochs.getNumber(log.position.epoch()) != report.epoch()) {
        continue;
      }
      EpochHistory promoted = partition.epochs.get(log.position.epoch()).findTakeover();
      if (promoted.forkNanos > requestNanos) {
        continue;
      }
      history.log.countEvent("loss windows checked");
      for (EpochHistory lower : partition.epochs.headMap(promoted.epoch).values()) {
        for (SourceWrite write : lower.writesBySequence.values()) {
          if (write.acknowledgedNanos < requestNanos
              && write.site.rollbackNanos < 0
              && !promoted.findInheritedWrite(write.key).reflectsWrite(write)) {
            checkLostWrite(promoted, report, write);
          }
        }
      }
    }
  }

  private void checkLostWrite(EpochHistory promoted, PromotionReport report, SourceWrite write) {
    String epochId = Epochs.formatEpoch(write.version.epoch());
    EpochWindow window =
        report.windows().stream()
            .filter(candidate -> candidate.epochId().equals(epochId))
            .findFirst()
            .orElse(null);
    EpochHistory.Position fork = promoted.forks[write.key.key.getSlotGroup()];
    if (window == null) {
      if (promoted.hasAncestor(write.version.epoch(), write.key)
          || !mayBeUnknown(promoted, write)
          || hasAnswered(report, write)) {
        reportViolation(promoted, write, "has no window for its epoch: " + report);
      } else if (report.lossWindow().sourceFenced()
          && !write.site.membershipChanged
          && write.site.dataLossNanos < 0) {
        reportViolation(promoted, write, "reports a final window without its epoch: " + report);
      }
      return;
    }
    if (!containsWrite(window.start(), window.end(), window.closed(), write)) {
      reportViolation(promoted, write, "reports " + window);
    }
    boolean lostByThisFork = fork != null && fork.history().epoch == write.version.epoch();
    if (lostByThisFork && report.lossless() && report.previousSource().equals(write.site.name)) {
      reportViolation(promoted, write, "reports a lossless handover");
    }
    boolean removed =
        report.unfencedRemovedSites().stream()
            .anyMatch(site -> site.site().equals(write.site.name));
    if (removed && report.lossWindow().sourceFenced()) {
      reportViolation(promoted, write, "reports a final window beside a removed site: " + report);
    }
    if (lostByThisFork || (!window.inherited() && !removed)) {
      // A window may be inherited in only some partitions.
      PromotionReport.LossWindow combined =
          lostByThisFork ? getPartitionWindow(report, write.key.partition) : report.lossWindow();
      boolean closed = combined.sourceFenced() || window.closed();
      if (!containsWrite(combined.start(), combined.end(), closed, write)) {
        reportViolation(promoted, write, "reports " + combined);
      }
    }
  }

  /** Any two majorities share a voter, unless force, a restore or older disks have replaced it. */
  private boolean mayBeUnknown(EpochHistory promoted, SourceWrite write) {
    List<Site> sites =
        history.partitions.getFirst().logs.stream().map(partitionLog -> partitionLog.site).toList();
    boolean votersChanged =
        history.mayDiverge()
            && sites.stream().anyMatch(site -> site.membershipChanged || site.dataLossNanos >= 0);
    return !Epochs.hasMajorityLevel(promoted.epoch)
        || !Epochs.hasMajorityLevel(write.version.epoch())
        || votersChanged;
  }

  /** A member that has kept its disks knows its own epochs, and tells them when it answers. */
  private static boolean hasAnswered(PromotionReport report, SourceWrite write) {
    return !report.unansweredSites().contains(write.site.name)
        && !write.site.membershipChanged
        && write.site.dataLossNanos < 0;
  }

  /** A report without partitions, as in {@code status}, states one window for all of them. */
  private static PromotionReport.LossWindow getPartitionWindow(
      PromotionReport report, int partition) {
    if (report.partitions().isEmpty()) {
      return report.lossWindow();
    }
    PromotionReport.Partition window = report.partitions().get(partition);
    return new PromotionReport.LossWindow(window.start(), window.end(), window.sourceFenced());
  }

  private boolean containsWrite(Instant start, Instant end, boolean closed, SourceWrite write) {
    long startMillis =
        start.toEpochMilli() - wallTimeOriginMillis - write.site.maxClockOffsetMillis;
    long endMillis = end.toEpochMilli() + 1 - wallTimeOriginMillis - getEndClockOffsetMillis(write);
    return write.acknowledgedNanos >= TimeUnit.MILLISECONDS.toNanos(startMillis)
        && (!closed || write.getWindowEndBoundNanos() <= TimeUnit.MILLISECONDS.toNanos(endMillis));
  }

  /** A source that has lost its disks cannot close its window, so another site's clock does. */
  private long getEndClockOffsetMillis(SourceWrite write) {
    return history.partitions.getFirst().logs.stream()
        .map(partitionLog -> partitionLog.site)
        .filter(site -> site.equals(write.site) || write.site.dataLossNanos >= write.committedNanos)
        .mapToLong(site -> site.minClockOffsetMillis)
        .min()
        .orElseThrow();
  }

  private void reportViolation(EpochHistory promoted, SourceWrite write, String description) {
    long wallMillis =
        wallTimeOriginMillis
            + write.site.maxClockOffsetMillis
            + write.acknowledgedNanos / 1_000_000;
    history.log.reportViolation(
        LossWithinReportedWindow.class,
        "in epoch=%s, %s lacks %s, acknowledged at %s, and %s"
            .formatted(
                Epochs.formatEpoch(promoted.epoch),
                promoted.source,
                write,
                Instant.ofEpochMilli(wallMillis),
                description));
  }
}

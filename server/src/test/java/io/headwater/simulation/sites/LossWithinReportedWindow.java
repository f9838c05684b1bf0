package io.headwater.simulation.sites;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.record.Epochs;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Promise 4. A promoted site lacks only writes of its predecessors that were acknowledged inside a
 * reported window.
 */
final class LossWithinReportedWindow {
  private final CommitHistory history;

  LossWithinReportedWindow(CommitHistory history) {
    this.history = history;
  }

  /** A report without partitions, as in {@code status}, states one window for all of them. */
  void checkReport(Site site, PromotionReport report, long wallTimeOriginMillis) {
    for (int index = 0; index < history.partitions.size(); index++) {
      PartitionHistory partition = history.partitions.get(index);
      PromotionReport.LossWindow window = getWindow(report, index);
      long startNanos = convertStartTime(site, window.start(), wallTimeOriginMillis);
      long endNanos =
          TimeUnit.MILLISECONDS.toNanos(
              window.end().toEpochMilli() + 1 - wallTimeOriginMillis - site.minClockOffsetMillis);
      for (EpochHistory promoted : partition.epochs.values()) {
        if (promoted.source.site.equals(site)
            && !promoted.sourceDataLost
            && Epochs.getNumber(promoted.epoch) == report.epoch()) {
          Arrays.stream(promoted.forks)
              .filter(Objects::nonNull)
              .map(EpochHistory.Position::history)
              .distinct()
              .forEach(
                  previous ->
                      checkWindow(
                          promoted,
                          previous,
                          startNanos - partition.getClockToleranceNanos(site, promoted.epoch),
                          window.sourceFenced() ? endNanos : Long.MAX_VALUE));
        }
      }
    }
  }

  private static long convertStartTime(Site site, Instant start, long wallTimeOriginMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        start.toEpochMilli() - wallTimeOriginMillis - site.maxClockOffsetMillis);
  }

  private static PromotionReport.LossWindow getWindow(PromotionReport report, int partition) {
    if (report.partitions().isEmpty()) {
      return report.lossWindow();
    }
    PromotionReport.Partition window = report.partitions().get(partition);
    return new PromotionReport.LossWindow(window.start(), window.end(), window.sourceFenced());
  }

  private void checkWindow(
      EpochHistory promoted, EpochHistory previous, long startNanos, long endNanos) {
    history.log.countEvent("loss windows checked");
    for (SourceWrite write : previous.writesBySequence.values()) {
      boolean outside =
          write.acknowledgedNanos < startNanos
              || (write.acknowledgedNanos != Long.MAX_VALUE
                  && write.getWindowEndBoundNanos() > endNanos);
      if (outside && !promoted.findInheritedWrite(write.key).reflectsWrite(write)) {
        reportViolation(
            "%s lacks %s, acknowledged at %.3f s; its window is from %.3f s to %.3f s"
                .formatted(
                    promoted.source,
                    write,
                    write.acknowledgedNanos / 1e9,
                    startNanos / 1e9,
                    endNanos / 1e9));
      }
    }
  }

  private void reportViolation(String description) {
    history.log.reportViolation(LossWithinReportedWindow.class, description);
  }
}

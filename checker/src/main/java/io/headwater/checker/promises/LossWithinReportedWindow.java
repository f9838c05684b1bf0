package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import io.headwater.client.ClusterClient;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A promoted site has, or has superseded, every write acknowledged before the start of its
 * partition's loss window. Once the window is final, the former source accepted no write after its
 * end.
 */
final class LossWithinReportedWindow implements Checker {
  private static final int SLOT_COUNT = 16384;

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.SourceChange> promotions = history.timeline().getPromotions();
    for (KeyHistory key : history.listOrderedKeys()) {
      for (Operation read : key.listSuccessfulReads()) {
        // A write of an earlier segment must have been outside the windows of all later promotions.
        long windowStartMicros = Timeline.MAX_MICROS;
        for (int segment = history.timeline().findSourceSegment(read) - 1;
            segment >= 0;
            segment--) {
          windowStartMicros =
              Math.min(
                  windowStartMicros, getWindowStartMicros(promotions.get(segment), read.key()));
          Operation missed =
              key.findMissedWrite(
                  read, segment, windowStartMicros - history.getClockToleranceMicros());
          findings.checkCondition(
              missed == null,
              "%s misses %s, but the loss window starts at %d",
              read,
              missed,
              windowStartMicros);
        }
      }
    }
    checkWindowEnds(history, findings);
  }

  private static long getWindowStartMicros(Event.SourceChange promotion, String key) {
    List<Long> partitionStarts = promotion.partitionWindowStartsMicros();
    long siteStartMicros = Objects.requireNonNull(promotion.lossWindow()).startMicros();
    int slot = ClusterClient.computeSlot(key.getBytes(StandardCharsets.UTF_8));
    return partitionStarts.isEmpty()
        ? siteStartMicros
        : Math.max(
            siteStartMicros, partitionStarts.get(slot * partitionStarts.size() / SLOT_COUNT));
  }

  private static void checkWindowEnds(IndexedHistory history, Findings findings) {
    Map<Integer, Operation> lastWrites = new HashMap<>();
    for (Operation write :
        history.keys().stream().flatMap(key -> key.getOperations().stream()).toList()) {
      if (write.hasAcknowledgedWrite()) {
        lastWrites.merge(
            history.timeline().findSourceSegment(write),
            write,
            (first, second) -> first.startMicros() > second.startMicros() ? first : second);
      }
    }
    for (Event.StatusSample sample : history.history().listEvents(Event.StatusSample.class)) {
      Event.LossWindow window = sample.lossWindow();
      int lostSegment = history.timeline().findEpochSegment(sample.epoch()) - 1;
      Operation lastWrite = lostSegment < 0 ? null : lastWrites.get(lostSegment);
      if (window != null && window.sourceFenced() && lastWrite != null) {
        findings.checkCondition(
            lastWrite.startMicros() <= window.endMicros() + history.getClockToleranceMicros(),
            "%s began after the final %s",
            lastWrite,
            window);
      }
    }
  }
}

package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.Comparator;
import java.util.List;

/**
 * After a promotion without force, the new source has or has superseded every write of a
 * synchronous key that the former source has acknowledged or returned, also after the promotion.
 */
final class SynchronousWritesSurvive implements Checker {
  /** A read, and the lowest position that its version can have. */
  private record Observation(Operation read, long position) {}

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.SourceChange> promotions = history.timeline().getPromotions();
    for (int segment = 0; segment < promotions.size(); segment++) {
      if (history.isUnforced(promotions.get(segment))) {
        for (KeyHistory key : history.listOrderedKeys()) {
          if (KeyKind.isSynchronous(key.getName())) {
            checkKey(history.timeline(), key, segment, findings);
          }
        }
      }
    }
  }

  /** Checks the promotion that ends {@code segment}. */
  private static void checkKey(Timeline timeline, KeyHistory key, int segment, Findings findings) {
    List<Operation> reads = key.listSuccessfulReads();
    Observation shown =
        reads.stream()
            // After its rejoin, the former source returns the new one's counts, which a lost
            // increment could equal.
            .filter(read -> key.findReadPosition(read, Timeline.createPosition(segment + 1, 0)) < 0)
            .map(read -> new Observation(read, key.findReadPosition(read, 0)))
            .filter(
                observation ->
                    observation.position >= 0
                        && Timeline.getSegment(observation.position) == segment)
            .filter(
                observation ->
                    observation.read.site().equals(timeline.getFormerSource(segment).site()))
            .filter(
                observation ->
                    observation.read.startMicros() < timeline.getFormerSource(segment).endMicros())
            .max(Comparator.comparingLong(Observation::position))
            .orElse(null);
    for (Operation read : reads) {
      if (timeline.findSourceSegment(read) == segment + 1) {
        Operation missed = key.findMissedWrite(read, segment, Timeline.MAX_MICROS);
        findings.checkCondition(missed == null, "%s misses the acknowledged %s", read, missed);
        if (shown != null) {
          findings.checkCondition(
              key.findReadPosition(read, shown.position) >= 0,
              "%s is older than the former source's %s",
              read,
              shown.read);
        }
      }
    }
  }
}

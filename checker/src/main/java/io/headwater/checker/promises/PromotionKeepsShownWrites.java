package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import java.util.Comparator;
import java.util.List;

/** After a promotion without force, the new source has or has superseded what any sink returned. */
final class PromotionKeepsShownWrites implements Checker {
  /** A read at a sink, and the lowest position that its version can have. */
  private record Observation(Operation read, long position) {}

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.SourceChange> promotions = history.timeline().getPromotions();
    for (int segment = 0; segment < promotions.size(); segment++) {
      if (history.isUnforced(promotions.get(segment))) {
        for (KeyHistory key : history.listOrderedKeys()) {
          checkKey(history.timeline(), key, segment, findings);
        }
      }
    }
  }

  /** Checks the promotion that ends {@code segment}. */
  private static void checkKey(Timeline timeline, KeyHistory key, int segment, Findings findings) {
    Timeline.Demotion formerSource = timeline.getFormerSource(segment);
    long promotedMicros = timeline.getPromotions().get(segment).endMicros();
    List<Operation> reads = key.listSuccessfulReads();
    reads.stream()
        .filter(read -> !read.site().equals(formerSource.site()))
        .filter(read -> read.endMicros() < promotedMicros)
        .map(read -> new Observation(read, key.findReadPosition(read, 0)))
        .filter(shown -> shown.position >= 0 && Timeline.getSegment(shown.position) == segment)
        .max(Comparator.comparingLong(Observation::position))
        .ifPresent(
            shown ->
                reads.stream()
                    .filter(read -> timeline.findSourceSegment(read) == segment + 1)
                    .forEach(
                        read ->
                            findings.checkCondition(
                                key.findReadPosition(read, shown.position) >= 0,
                                "%s is older than the sink's %s",
                                read,
                                shown.read)));
  }
}

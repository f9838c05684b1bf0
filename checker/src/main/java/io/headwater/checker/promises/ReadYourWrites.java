package io.headwater.checker.promises;

import io.headwater.checker.history.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A read returns every write that its own site acknowledged before it began, or a newer one. The
 * exceptions are those of {@link MonotonicSinkReads}.
 */
final class ReadYourWrites implements Checker {
  /** An acknowledged write, and the lowest position that its version can have. */
  private record Acknowledgement(Operation write, long position) {}

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    Map<List<String>, List<Acknowledgement>> acknowledgementsByKeyAndSite =
        history.history().listEvents(Operation.class).stream()
            .filter(Operation::hasAcknowledgedWrite)
            .map(write -> new Acknowledgement(write, findLowestPosition(history, write)))
            .collect(
                Collectors.groupingBy(entry -> List.of(entry.write.key(), entry.write.site())));
    for (KeyHistory key : history.listOrderedKeys()) {
      List<Timeline.Demotion> demotions = history.timeline().listDemotions(key.getName());
      for (Operation read : key.listSuccessfulReads()) {
        acknowledgementsByKeyAndSite
            .getOrDefault(List.of(read.key(), read.site()), List.of())
            .stream()
            .filter(entry -> mustBeVisible(demotions, entry.write, read))
            .max(Comparator.comparingLong(Acknowledgement::position))
            .ifPresent(
                newest ->
                    findings.checkCondition(
                        key.findReadPosition(read, newest.position) >= 0,
                        "%s misses its own site's %s",
                        read,
                        newest.write));
      }
    }
  }

  private static long findLowestPosition(IndexedHistory history, Operation write) {
    int segment =
        history
            .forwardedWrites()
            .attributeToSources(write)
            .mapToInt(history.timeline()::findSourceSegment)
            .min()
            .orElseThrow();
    return Timeline.createPosition(Math.max(0, segment), write.startMicros());
  }

  private static boolean mustBeVisible(
      List<Timeline.Demotion> demotions, Operation write, Operation read) {
    return write.endMicros() < read.startMicros()
        && demotions.stream()
            .noneMatch(
                demotion ->
                    demotion.site().equals(read.site())
                        && demotion.endMicros() >= write.startMicros()
                        && demotion.startMicros() <= read.endMicros());
  }
}

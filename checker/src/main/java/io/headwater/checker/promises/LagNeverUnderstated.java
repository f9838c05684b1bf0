package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * After the source or a sink has reported {@code complete_through} and {@code lag_seconds}, no read
 * at that sink misses a write acknowledged before the time that either implies. During a cut,
 * {@code pending_writes} counts at least the writes made since it began.
 */
final class LagNeverUnderstated implements Checker {
  /** A sink, and the segment whose writes a report covers. */
  private record Subject(String sink, int segment) {}

  private record Claim(long completeMicros, Event.StatusSample sample) {}

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.StatusSample> samples =
        history.history().listEvents(Event.StatusSample.class).stream()
            .sorted(Comparator.comparingLong(Event.StatusSample::endMicros))
            .toList();
    Map<Subject, NavigableMap<Long, Claim>> claims = collectClaims(history, samples);
    List<Event.SinkReset> resets = history.history().listEvents(Event.SinkReset.class);
    for (KeyHistory key : history.listOrderedKeys()) {
      List<Timeline.Demotion> discards = history.timeline().listDiscards(key.getName());
      for (Operation read : key.listSuccessfulReads()) {
        claims.forEach(
            (subject, claimsByTime) -> {
              Map.Entry<Long, Claim> entry =
                  subject.sink().equals(read.site())
                      ? claimsByTime.lowerEntry(read.startMicros())
                      : null;
              if (entry != null
                  && discards.stream().noneMatch(discard -> isVoidedBy(discard, read, subject))
                  && resets.stream()
                      .noneMatch(reset -> isVoidedBy(reset, read, subject, history.timeline()))) {
                Operation missed =
                    key.findMissedWrite(
                        read,
                        subject.segment(),
                        entry.getValue().completeMicros() - history.getClockToleranceMicros());
                findings.checkCondition(
                    missed == null,
                    "%s misses %s after %s",
                    read,
                    missed,
                    entry.getValue().sample());
              }
            });
      }
    }
    history
        .history()
        .listEvents(Event.Cut.class)
        .forEach(cut -> checkPendingWrites(history, cut, samples, findings));
  }

  private static boolean isVoidedBy(Timeline.Demotion discard, Operation read, Subject subject) {
    return discard.site().equals(read.site())
        && discard.startMicros() <= read.endMicros()
        && subject.segment() <= discard.lostSegment();
  }

  /** A reset discards what the sink had from the sources before the current one. */
  private static boolean isVoidedBy(
      Event.SinkReset reset, Operation read, Subject subject, Timeline timeline) {
    return reset.site().equals(read.site())
        && reset.startMicros() <= read.endMicros()
        && subject.segment() < timeline.getPromotions().size()
        && timeline.getPromotions().get(subject.segment()).startMicros() < reset.startMicros();
  }

  /** Returns, by the time of its report, each claim that exceeds all earlier ones. */
  private static Map<Subject, NavigableMap<Long, Claim>> collectClaims(
      IndexedHistory history, List<Event.StatusSample> samples) {
    Map<Subject, NavigableMap<Long, Claim>> claims = new LinkedHashMap<>();
    for (Event.StatusSample sample : samples) {
      int segment = history.timeline().findEpochSegment(sample.epoch());
      for (Event.SinkProgress sink : sample.sinks()) {
        var claim =
            new Claim(
                Math.max(sink.completeThroughMicros(), sample.startMicros() - sink.lagMicros()),
                sample);
        NavigableMap<Long, Claim> claimsByTime =
            claims.computeIfAbsent(new Subject(sink.name(), segment), _ -> new TreeMap<>());
        if (claimsByTime.isEmpty()
            || claim.completeMicros() > claimsByTime.lastEntry().getValue().completeMicros()) {
          claimsByTime.put(sample.endMicros(), claim);
        }
      }
    }
    return claims;
  }

  private static void checkPendingWrites(
      IndexedHistory history, Event.Cut cut, List<Event.StatusSample> samples, Findings findings) {
    List<Operation> writes =
        history.history().listEvents(Operation.class).stream()
            .filter(
                write ->
                    write.hasAcknowledgedWrite()
                        && write.site().equals(cut.source())
                        && write.startMicros() > cut.startMicros()
                        && write.endMicros() < cut.endMicros()
                        && !(write.action() == Action.DELETE && write.result().equals("0")))
            .toList();
    for (Event.StatusSample sample : samples) {
      if (sample.site().equals(cut.source())
          && sample.startMicros() > cut.startMicros()
          && sample.endMicros() < cut.endMicros()) {
        long writeCount =
            writes.stream().filter(write -> write.endMicros() < sample.startMicros()).count();
        for (Event.SinkProgress sink : sample.sinks()) {
          if (cut.site().equals(cut.source()) || cut.site().equals(sink.name())) {
            findings.checkCondition(
                sink.pendingWrites() >= writeCount,
                "%d writes were acknowledged during %s before %s",
                writeCount,
                cut,
                sample);
          }
        }
      }
    }
  }
}

package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which site was the source when.
 *
 * <p>A <i>segment</i> is a sequence of epochs joined by switchovers; each promotion starts the
 * next. A segment loses nothing, so its operations form one linearizable history. A <i>position</i>
 * orders writes by segment, then by time.
 */
final class Timeline {
  /** A time above all recorded ones, which also leaves 11 bits of a position for the segment. */
  static final long MAX_MICROS = (1L << 52) - 1;

  /** One epoch. Its site may accept writes from the command's start, and must from its end. */
  record Epoch(
      String site, int number, int segment, long commandStartMicros, long commandEndMicros) {}

  /**
   * The time from a promotion until the former source {@code site} has rejoined, of a sink's reset,
   * or of a discard. Its reads may come from before or after its lost writes were taken back.
   */
  record Demotion(String site, int lostSegment, long startMicros, long endMicros) {}

  private final List<Epoch> epochs = new ArrayList<>();
  private final List<Demotion> demotions = new ArrayList<>();
  private final List<Event.Resolution> resolutions;
  private final List<Event.SourceChange> promotions = new ArrayList<>();

  Timeline(History history) {
    int initialEpoch =
        history.listEvents(Event.StatusSample.class).stream()
            .mapToInt(Event.StatusSample::epoch)
            .findFirst()
            .orElse(1);
    epochs.add(new Epoch(history.header().sites().getFirst(), initialEpoch, 0, 0, 0));
    resolutions = history.listEvents(Event.Resolution.class);
    List<Event.Rejoin> rejoins = history.listEvents(Event.Rejoin.class);
    for (Event.SourceChange change : history.listEvents(Event.SourceChange.class)) {
      Epoch previous = epochs.getLast();
      if (change.lossWindow() != null) {
        promotions.add(change);
        long rejoinMicros =
            rejoins.stream()
                .filter(rejoin -> rejoin.site().equals(previous.site()))
                .mapToLong(Event.Rejoin::timeMicros)
                .filter(time -> time > change.startMicros())
                .findFirst()
                .orElse(MAX_MICROS);
        demotions.add(
            new Demotion(previous.site(), previous.segment(), change.startMicros(), rejoinMicros));
      }
      epochs.add(
          new Epoch(
              change.site(),
              change.epoch(),
              promotions.size(),
              change.startMicros(),
              change.endMicros()));
    }
    for (Event.SinkReset reset : history.listEvents(Event.SinkReset.class)) {
      demotions.add(
          new Demotion(
              reset.site(),
              findSegmentAt(reset.startMicros()) - 1,
              reset.startMicros(),
              reset.endMicros()));
    }
  }

  /** Returns the last segment whose promotion began before {@code timeMicros}. */
  int findSegmentAt(long timeMicros) {
    return (int) promotions.stream().filter(change -> change.startMicros() < timeMicros).count();
  }

  static long createPosition(int segment, long timeMicros) {
    return segment * (MAX_MICROS + 1) + timeMicros;
  }

  static int getSegment(long position) {
    return (int) (position / (MAX_MICROS + 1));
  }

  /** Returns the promotions; the one at index {@code i} ends segment {@code i}. */
  List<Event.SourceChange> getPromotions() {
    return promotions;
  }

  /** Returns the first epoch of each segment. */
  List<Epoch> listSegmentStarts() {
    List<Epoch> starts = new ArrayList<>();
    for (Epoch epoch : epochs) {
      if (epoch.segment() == starts.size()) {
        starts.add(epoch);
      }
    }
    return starts;
  }

  /** Returns the epoch that switchovers from {@code first} had reached at {@code timeMicros}. */
  Epoch findSuccessorAt(Epoch first, long timeMicros) {
    return epochs.reversed().stream()
        .filter(
            epoch -> epoch.segment() == first.segment() && epoch.commandStartMicros() <= timeMicros)
        .findFirst()
        .orElse(first);
  }

  /** Returns the former source of {@code segment}, which a promotion has ended. */
  Demotion getFormerSource(int segment) {
    return demotions.get(segment);
  }

  /** Returns the periods in which a site may take back a state of {@code key}. */
  List<Demotion> listDemotions(String key) {
    return Stream.concat(demotions.stream(), listDiscards(key).stream()).toList();
  }

  /** Returns the periods in which an operator has discarded the quarantined {@code key}. */
  List<Demotion> listDiscards(String key) {
    return resolutions.stream()
        .filter(resolution -> resolution.discardedKeys().contains(key))
        .map(
            discard ->
                new Demotion(
                    discard.site(),
                    findSegmentAt(discard.startMicros()) - 1,
                    discard.startMicros(),
                    discard.endMicros()))
        .toList();
  }

  String getFinalSource() {
    return epochs.getLast().site();
  }

  /**
   * Returns the segment of the epoch {@code number}. A reset raises the number within a segment.
   */
  int findEpochSegment(int number) {
    return epochs.stream()
        .filter(epoch -> epoch.number() <= number)
        .mapToInt(Epoch::segment)
        .max()
        .orElse(0);
  }

  /**
   * Returns the last epoch in which the site of {@code operation} was the source before its end.
   */
  @Nullable Epoch findEpoch(Operation operation) {
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.site().equals(operation.site())
          && epoch.commandStartMicros() <= operation.endMicros()) {
        return epoch;
      }
    }
    return null;
  }

  /**
   * Returns the segment whose source executed {@code operation}. Returns -1 for an operation that a
   * sink executed, and for a read that a sink may have executed.
   */
  int findSourceSegment(Operation operation) {
    Epoch epoch = findEpoch(operation);
    if (epoch == null) {
      return -1;
    }
    return operation.action() != Operation.Action.READ
            || (operation.startMicros() >= epoch.commandEndMicros()
                && operation.endMicros() < getSuccessorStartMicros(epoch))
        ? epoch.segment()
        : -1;
  }

  /** Returns the time by which the site of {@code epoch} must have stopped accepting writes. */
  long getFencingMicros(Epoch epoch) {
    int index = epochs.indexOf(epoch) + 1;
    if (index == epochs.size()) {
      return MAX_MICROS;
    }
    Epoch successor = epochs.get(index);
    return successor.segment() == epoch.segment()
        ? successor.commandEndMicros()
        : demotions.get(epoch.segment()).endMicros();
  }

  private long getSuccessorStartMicros(Epoch epoch) {
    int index = epochs.indexOf(epoch) + 1;
    return index == epochs.size() ? MAX_MICROS : epochs.get(index).commandStartMicros();
  }
}

package io.headwater.checker.promises;

import static io.headwater.checker.history.Operation.ABSENT;
import static io.headwater.checker.promises.Timeline.MAX_MICROS;
import static io.headwater.checker.promises.Timeline.createPosition;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one key, and the versions that they may have produced. Clients cannot see a
 * version's position at the source, only an interval that contains it. One version is provably
 * older than another if its interval ends before the other's starts.
 */
final class KeyHistory {
  /** A possible version, which no read that ended before {@code visibleMicros} can return. */
  private record Version(long minPosition, long maxPosition, long visibleMicros) {}

  private record Count(int segment, String value) {}

  private final KeyKind kind;
  private final Timeline timeline;
  private final List<Operation> operations;
  private final Map<String, List<Version>> versionsByState = new HashMap<>();
  private final List<Version> unknownIncrements = new ArrayList<>();
  private final Set<Count> acknowledgedCounts = new HashSet<>();
  private final Map<String, Long> firstObservationMicros = new HashMap<>();

  /** Maps the position of an acknowledgement to the latest-started write acknowledged by then. */
  private final NavigableMap<Long, Operation> acknowledgements = new TreeMap<>();

  KeyHistory(List<Operation> unsortedOperations, Timeline timeline, long clockToleranceMicros) {
    this.timeline = timeline;
    operations =
        unsortedOperations.stream().sorted(Comparator.comparingLong(Operation::endMicros)).toList();
    kind = KeyKind.parseKind(operations.getFirst().key());
    for (Operation operation : operations) {
      if (operation.hasObservedState()) {
        firstObservationMicros.putIfAbsent(
            identifyVersion(operation.result()), operation.endMicros());
      }
    }
    addVersion(ABSENT, new Version(0, 0, 0));
    for (Operation operation : operations) {
      int segment = operation.mayHaveWritten() ? timeline.findSourceSegment(operation) : -1;
      if (segment >= 0) {
        addWrite(operation, segment, clockToleranceMicros);
      }
    }
  }

  String getName() {
    return operations.getFirst().key();
  }

  KeyKind getKind() {
    return kind;
  }

  /** Returns the operations in the order of their completion. */
  List<Operation> getOperations() {
    return operations;
  }

  List<Operation> listSuccessfulReads() {
    return operations.stream()
        .filter(operation -> operation.action() == Action.READ && operation.hasSucceeded())
        .toList();
  }

  /**
   * Returns the part of {@code state} that identifies its write: a list's last token, or a pair's
   * first.
   */
  String identifyVersion(String state) {
    return kind == KeyKind.PAIR && state.contains("|")
        ? state.substring(0, state.indexOf('|'))
        : state.substring(state.lastIndexOf(',') + 1);
  }

  /**
   * Returns the lowest position, at least {@code minPosition}, of a version that {@code read} can
   * have returned, or -1 if there is none.
   */
  long findReadPosition(Operation read, long minPosition) {
    List<Version> exactVersions =
        versionsByState.getOrDefault(identifyVersion(read.result()), List.of());
    long position = Long.MAX_VALUE;
    for (Version version : exactVersions) {
      position = Math.min(position, matchVersion(version, read, minPosition));
    }
    for (Version version : read.result().isEmpty() ? List.<Version>of() : unknownIncrements) {
      // Within a segment only one increment produces a number.
      int segment = Timeline.getSegment(version.minPosition());
      if (!acknowledgedCounts.contains(new Count(segment, read.result()))) {
        position = Math.min(position, matchVersion(version, read, minPosition));
      }
    }
    return position == Long.MAX_VALUE ? -1 : position;
  }

  /**
   * Returns a write of {@code segment}, acknowledged before {@code timeMicros}, that is provably
   * newer than what {@code read} returned, or null.
   */
  @Nullable Operation findMissedWrite(Operation read, int segment, long timeMicros) {
    Map.Entry<Long, Operation> entry =
        acknowledgements.lowerEntry(createPosition(segment, timeMicros));
    if (entry == null || Timeline.getSegment(entry.getKey()) != segment) {
      return null;
    }
    return findReadPosition(read, createPosition(segment, entry.getValue().startMicros())) < 0
        ? entry.getValue()
        : null;
  }

  private static long matchVersion(Version version, Operation read, long minPosition) {
    return version.maxPosition() >= minPosition && version.visibleMicros() <= read.endMicros()
        ? Math.max(minPosition, version.minPosition())
        : Long.MAX_VALUE;
  }

  private void addWrite(Operation write, int segment, long clockToleranceMicros) {
    String state =
        write.action() == Action.INCREMENT ? write.result() : identifyVersion(write.argument());
    long endMicros =
        write.hasSucceeded() || write.action() == Action.RESTORE || !write.result().isEmpty()
            ? write.endMicros()
            : state.isEmpty() ? MAX_MICROS : firstObservationMicros.getOrDefault(state, MAX_MICROS);
    var version =
        new Version(
            createPosition(segment, write.startMicros()),
            createPosition(segment, endMicros),
            write.startMicros());
    if (write.action() == Action.INCREMENT && write.hasSucceeded()) {
      acknowledgedCounts.add(new Count(segment, state));
    }
    if (write.action() == Action.INCREMENT && state.isEmpty()) {
      unknownIncrements.add(version);
    } else {
      addVersion(state, version);
    }
    if (write.action() == Action.SET_EXPIRING
        || (write.action() == Action.RESTORE && kind == KeyKind.EXPIRING)) {
      addExpiry(
          version,
          write.action() == Action.RESTORE
              ? write.startMicros()
              : write.startMicros() + Operation.TIME_TO_LIVE_MICROS - 2 * clockToleranceMicros);
    }
    if (write.hasSucceeded()) {
      long position = createPosition(segment, write.endMicros());
      Map.Entry<Long, Operation> previous = acknowledgements.floorEntry(position);
      if (previous == null
          || Timeline.getSegment(previous.getKey()) != segment
          || previous.getValue().startMicros() < write.startMicros()) {
        acknowledgements.put(position, write);
      }
    }
  }

  /** An expiry directly follows its write, or is the first change of the key in a later segment. */
  private void addExpiry(Version write, long expiryMicros) {
    addVersion(ABSENT, new Version(write.minPosition(), write.maxPosition(), expiryMicros));
    for (int segment = Timeline.getSegment(write.minPosition()) + 1;
        segment <= timeline.getPromotions().size();
        segment++) {
      long position = createPosition(segment, 0);
      addVersion(
          ABSENT,
          new Version(
              position,
              position,
              Math.max(expiryMicros, timeline.getPromotions().get(segment - 1).startMicros())));
    }
  }

  private void addVersion(String state, Version version) {
    versionsByState.computeIfAbsent(state, _ -> new ArrayList<>()).add(version);
  }
}

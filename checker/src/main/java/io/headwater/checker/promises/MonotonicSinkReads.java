package io.headwater.checker.promises;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * At each site, over all its nodes and across promotions, a read never returns an older version
 * than a read that ended before it began. Absence is a version, so this covers revived deletes. A
 * counter never decreases and a list never loses an element, whichever source wrote the new
 * version. The exceptions are a former source, which rolls back its unreplicated writes when it
 * rejoins, a sink that an operator resets, and a quarantined key that an operator discards.
 */
final class MonotonicSinkReads implements Checker {
  /** The reads of one site between two rollbacks. */
  private record Period(String site, long demotionCount) {}

  /** A read, and the lowest position that its version can have. */
  private record Observation(Operation read, long position) {}

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.listOrderedKeys()) {
      List<Timeline.Demotion> demotions = history.timeline().listDemotions(key.getName());
      key.listSuccessfulReads().stream()
          .collect(
              Collectors.groupingBy(
                  read ->
                      new Period(
                          read.site(),
                          demotions.stream()
                              .filter(
                                  demotion ->
                                      demotion.site().equals(read.site())
                                          && demotion.startMicros() <= read.endMicros())
                              .count())))
          .values()
          .forEach(
              reads -> {
                checkPositions(key, reads, demotions, findings);
                List<Operation> settledReads =
                    reads.stream().filter(read -> findLostSegment(read, demotions) < 0).toList();
                checkRepeatedVersions(key, settledReads, findings);
                checkAccumulatedValues(key, settledReads, findings);
              });
    }
  }

  /** Returns the segment whose writes the site of {@code read} may yet roll back, or -1. */
  private static int findLostSegment(Operation read, List<Timeline.Demotion> demotions) {
    return demotions.stream()
        .filter(
            demotion ->
                demotion.site().equals(read.site())
                    && demotion.startMicros() <= read.endMicros()
                    && read.startMicros() <= demotion.endMicros())
        .mapToInt(Timeline.Demotion::lostSegment)
        .max()
        .orElse(-1);
  }

  private static void checkPositions(
      KeyHistory key, List<Operation> reads, List<Timeline.Demotion> demotions, Findings findings) {
    NavigableMap<Long, Observation> newestByEnd = new TreeMap<>();
    for (Operation read : reads) {
      Map.Entry<Long, Observation> earlier = newestByEnd.lowerEntry(read.startMicros());
      long position =
          key.findReadPosition(read, earlier == null ? 0 : earlier.getValue().position());
      if (earlier != null) {
        findings.checkCondition(
            position >= 0, "%s is older than %s", read, earlier.getValue().read());
      }
      if (position >= 0
          && Timeline.getSegment(position) > findLostSegment(read, demotions)
          && (newestByEnd.isEmpty() || position > newestByEnd.lastEntry().getValue().position())) {
        newestByEnd.put(read.endMicros(), new Observation(read, position));
      }
    }
  }

  /**
   * Concurrent writes have no provable order, and neither have a write and its expiry. But a token
   * is written once, so it cannot be read again after another state has followed it.
   */
  private static void checkRepeatedVersions(
      KeyHistory key, List<Operation> reads, Findings findings) {
    if (key.getKind() == KeyKind.COUNTER) {
      return;
    }
    Set<String> restoredTokens =
        key.getOperations().stream()
            .filter(operation -> operation.action() == Action.RESTORE)
            .map(restore -> key.identifyVersion(restore.argument()))
            .collect(Collectors.toSet());
    Map<String, Operation> currentTokens = new HashMap<>();
    Map<String, Operation> replacedTokens = new HashMap<>();
    for (Operation read : reads) {
      String token = key.identifyVersion(read.result());
      Operation replacement = replacedTokens.get(token);
      if (replacement != null) {
        findings.checkCondition(
            replacement.endMicros() >= read.startMicros(),
            "%s returns a value that had been replaced in %s",
            read,
            replacement);
      } else if (!token.isEmpty() && !restoredTokens.contains(token)) {
        currentTokens.putIfAbsent(token, read);
      }
      currentTokens.forEach(
          (current, firstRead) -> {
            if (!current.equals(token) && firstRead.endMicros() < read.startMicros()) {
              replacedTokens.put(current, read);
            }
          });
      currentTokens.keySet().removeIf(replacedTokens::containsKey);
    }
  }

  /**
   * A write of a later source has a higher position even if it is based on an older value, so
   * positions cannot show that such a value has gone back.
   */
  private static void checkAccumulatedValues(
      KeyHistory key, List<Operation> reads, Findings findings) {
    if (key.getKind() != KeyKind.COUNTER && key.getKind() != KeyKind.LIST) {
      return;
    }
    NavigableMap<Long, Operation> largestByEnd = new TreeMap<>();
    for (Operation read : reads) {
      Map.Entry<Long, Operation> earlier = largestByEnd.lowerEntry(read.startMicros());
      if (earlier != null) {
        findings.checkCondition(
            includesState(key.getKind(), read.result(), earlier.getValue().result()),
            "%s lacks part of the earlier %s",
            read,
            earlier.getValue());
      }
      if (largestByEnd.isEmpty()
          || includesState(
              key.getKind(), read.result(), largestByEnd.lastEntry().getValue().result())) {
        largestByEnd.put(read.endMicros(), read);
      }
    }
  }

  private static boolean includesState(KeyKind kind, String state, String earlierState) {
    if (kind == KeyKind.LIST) {
      return earlierState.isEmpty() || (state + ",").startsWith(earlierState + ",");
    }
    // Counts have no sign and no leading zero.
    return state.length() == earlierState.length()
        ? state.compareTo(earlierState) >= 0
        : state.length() > earlierState.length();
  }
}

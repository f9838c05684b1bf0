package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * No read at any site sees part of a transaction: the keys of a pair are equal, and the amounts of
 * each transfer in a bank add up to 0. The exception is a pair or bank that two sources had written
 * before the read, and that a site reports as a conflict.
 */
final class AtomicTransactions implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    Set<String> conflictKeys =
        history.history().listEvents(Event.Conflict.class).stream()
            .map(Event.Conflict::key)
            .collect(Collectors.toSet());
    for (KeyHistory key : history.keys()) {
      if (key.getKind() != KeyKind.PAIR && key.getKind() != KeyKind.BANK) {
        continue;
      }
      for (Operation read : key.listSuccessfulReads()) {
        findings.checkCondition(
            !read.result().contains(Operation.PARTIAL_SEPARATOR)
                || (conflictKeys.contains(read.key())
                    && hadTwoWriters(history.timeline(), key, read)),
            "%s sees part of a transaction that is no reported conflict",
            read);
      }
    }
  }

  private static boolean hadTwoWriters(Timeline timeline, KeyHistory key, Operation read) {
    return key.getOperations().stream()
            .filter(write -> write.mayHaveWritten() && write.startMicros() <= read.endMicros())
            .mapToInt(timeline::findSourceSegment)
            .filter(segment -> segment >= 0)
            .distinct()
            .count()
        > 1;
  }
}

package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A lost write that the operator has not applied stays lost, also when the lost writes of a later
 * takeover are applied. A write that the first read at the source returns was applied by another
 * site that had lost it too.
 */
final class DeclinedWritesStayLost implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    Map<String, List<Event.DeclinedWrite>> writesByKey =
        history.history().listEvents(Event.DeclinedWrite.class).stream()
            // An absence or a count does not identify its write.
            .filter(
                write ->
                    !write.state().isEmpty() && KeyKind.parseKind(write.key()) != KeyKind.COUNTER)
            .collect(Collectors.groupingBy(Event.DeclinedWrite::key));
    for (KeyHistory key : history.listOrderedKeys()) {
      for (Event.DeclinedWrite write :
          writesByKey.getOrDefault(key.getOperations().getFirst().key(), List.of())) {
        List<Operation> reads =
            key.listSuccessfulReads().stream()
                .filter(read -> read.startMicros() > write.timeMicros())
                .filter(read -> history.timeline().findSourceSegment(read) >= 0)
                .toList();
        if (!reads.isEmpty() && !reads.getFirst().result().equals(write.state())) {
          reads.forEach(
              read ->
                  findings.checkCondition(
                      !read.result().equals(write.state()), "%s returns %s", read, write));
        }
      }
    }
  }
}

package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * During a cut the source acknowledges writes, and no key's writes fail for longer than an election
 * explains. Synchronous keys need a sink, so they count only if the cut spares the source.
 */
final class SourceAvailability implements Checker {
  private static final long MAX_FAILURE_MICROS = 5_000_000;

  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Operation> operations = history.history().listEvents(Operation.class);
    for (Event.Cut cut : history.history().listEvents(Event.Cut.class)) {
      // Redirections and aborted transactions are correct answers.
      List<Operation> writes =
          operations.stream()
              .filter(
                  write ->
                      write.action() != Action.READ
                          && write.site().equals(cut.source())
                          && !(KeyKind.isSynchronous(write.key())
                              && cut.site().equals(cut.source()))
                          && write.startMicros() > cut.startMicros()
                          && write.startMicros() < cut.endMicros()
                          && !write.error().startsWith("MOVED")
                          && !write.error().startsWith("ABORTED"))
              .toList();
      findings.checkCondition(
          writes.stream()
              .anyMatch(write -> write.hasSucceeded() && write.endMicros() < cut.endMicros()),
          "the source acknowledged no write during %s",
          cut);
      Map<String, Operation> firstFailures = new HashMap<>();
      for (Operation write : writes) {
        if (write.hasSucceeded()) {
          firstFailures.remove(write.key());
        }
        Operation first =
            write.hasSucceeded() ? write : firstFailures.computeIfAbsent(write.key(), _ -> write);
        findings.checkCondition(
            write.startMicros() - first.endMicros() <= MAX_FAILURE_MICROS,
            "during %s all writes failed from %s to %s",
            cut,
            first,
            write);
      }
    }
  }
}

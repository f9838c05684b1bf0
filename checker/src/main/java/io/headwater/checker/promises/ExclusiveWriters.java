package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import java.util.Comparator;
import java.util.List;

/**
 * In an automatic failover, the former source acknowledges no write that was sent after its
 * successor's first acknowledgement.
 */
final class ExclusiveWriters implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (Event.AutomaticFailover failover :
        history.history().listEvents(Event.AutomaticFailover.class)) {
      List<Operation> writes =
          history.history().listEvents(Operation.class).stream()
              .filter(Operation::hasAcknowledgedWrite)
              .filter(
                  write ->
                      write.startMicros() > failover.startMicros()
                          && write.endMicros() < failover.endMicros())
              .toList();
      Operation first =
          writes.stream()
              .filter(write -> write.site().equals(failover.site()))
              .min(Comparator.comparingLong(Operation::endMicros))
              .orElse(null);
      findings.checkCondition(first != null, "no write was acknowledged after %s", failover);
      for (Operation write : writes) {
        if (first != null && write.site().equals(failover.formerSource())) {
          findings.checkCondition(
              write.startMicros() < first.endMicros(),
              "%s was acknowledged after %s",
              write,
              first);
        }
      }
    }
  }
}

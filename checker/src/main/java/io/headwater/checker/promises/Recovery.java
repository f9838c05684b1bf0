package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;

/** No node exits by itself, operator commands succeed, and all sites recover from each fault. */
final class Recovery implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (Event event : history.history().events()) {
      if (event instanceof Event.Fault || event instanceof Event.Failure) {
        findings.checkCondition(event instanceof Event.Fault, "%s", event);
      }
    }
    findings.checkCondition(
        history.history().listEvents(Operation.class).stream()
            .anyMatch(Operation::hasAcknowledgedWrite),
        "the history has no acknowledged write");
  }
}

package io.headwater.checker.promises;

import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;

/**
 * Without forwarding, only a source acknowledges writes; a former source stops by the time it has
 * become a sink.
 */
final class SinksRefuseWrites implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (Operation write : history.history().listEvents(Operation.class)) {
      if (write.action() != Action.READ && !history.forwardedWrites().isForwarding(write.site())) {
        Timeline.Epoch epoch = history.timeline().findEpoch(write);
        if (epoch == null || write.startMicros() > history.timeline().getFencingMicros(epoch)) {
          findings.checkCondition(!write.hasSucceeded(), "a sink acknowledged %s", write);
        }
      }
    }
  }
}

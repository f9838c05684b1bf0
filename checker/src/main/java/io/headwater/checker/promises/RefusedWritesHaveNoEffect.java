package io.headwater.checker.promises;

import io.headwater.checker.history.Operation;
import java.util.HashMap;
import java.util.Map;

/**
 * A write is never visible after an error that promises no effect, or after a failed comparison.
 */
final class RefusedWritesHaveNoEffect implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.keys()) {
      Map<String, Operation> observations = new HashMap<>();
      key.getOperations().stream()
          .filter(Operation::hasObservedState)
          .forEach(
              read ->
                  Operation.splitState(read.result())
                      .forEach(token -> observations.putIfAbsent(token, read)));
      for (Operation write : key.getOperations()) {
        if (!write.argument().isEmpty() && !write.mayHaveWritten()) {
          Operation read = observations.get(write.argument());
          findings.checkCondition(read == null, "%s returns the refused %s", read, write);
        }
      }
    }
  }
}

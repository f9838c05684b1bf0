package io.headwater.checker.promises;

import static io.headwater.checker.history.Operation.ABSENT;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Every value that any site returns, or exports as a lost write, was sent by a client before. A
 * list element has the same index and predecessor in every read, and the index that its append
 * returned.
 */
final class NothingInventedOrReordered implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.keys()) {
      Map<String, Operation> writesByToken = new HashMap<>();
      List<Operation> increments = new ArrayList<>();
      for (Operation write : key.getOperations()) {
        if (write.mayHaveWritten() && write.action() == Action.INCREMENT) {
          increments.add(write);
        } else if (write.mayHaveWritten() && write.action() != Action.RESTORE) {
          writesByToken.put(write.argument(), write);
        }
      }
      Map<String, String> predecessors = new HashMap<>();
      for (Operation read : key.getOperations()) {
        if (!read.hasObservedState() && read.action() != Action.RESTORE) {
          continue;
        }
        String state = read.action() == Action.RESTORE ? read.argument() : read.result();
        List<String> tokens = Operation.splitState(state);
        boolean written =
            key.getKind() == KeyKind.COUNTER
                ? isReachableCount(state, increments, read)
                : tokens.stream()
                    .map(writesByToken::get)
                    .allMatch(write -> write != null && write.startMicros() <= read.endMicros());
        findings.checkCondition(written, "no client wrote the value of %s", read);
        if (written && key.getKind() == KeyKind.LIST) {
          findings.checkCondition(
              hasConsistentOrder(tokens, writesByToken, predecessors),
              "the order of %s contradicts an append or another read",
              read);
        }
      }
    }
  }

  private static boolean isReachableCount(
      String state, List<Operation> increments, Operation read) {
    return state.isEmpty()
        || (state.matches("[1-9]\\d{0,17}")
            && Long.parseLong(state)
                <= increments.stream()
                    .filter(write -> write.startMicros() <= read.endMicros())
                    .count());
  }

  private static boolean hasConsistentOrder(
      List<String> tokens, Map<String, Operation> writesByToken, Map<String, String> predecessors) {
    for (int index = 0; index < tokens.size(); index++) {
      String predecessor = index == 0 ? ABSENT : tokens.get(index - 1);
      Operation write = Objects.requireNonNull(writesByToken.get(tokens.get(index)));
      if (!predecessors.computeIfAbsent(tokens.get(index), _ -> predecessor).equals(predecessor)
          || (write.hasSucceeded() && !write.result().equals(Integer.toString(index + 1)))) {
        return false;
      }
    }
    return true;
  }
}

package io.headwater.checker.promises;

import static io.headwater.checker.history.Operation.ABSENT;

import io.headwater.checker.history.Operation;
import java.util.stream.Collectors;

/**
 * The operations at the source are linearizable, at leaders and followers and across switchovers.
 * Linearizability is local, so each key, or pair of keys, is searched separately.
 */
final class SourceLinearizability implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.listOrderedKeys()) {
      key.getOperations().stream()
          .filter(operation -> operation.hasSucceeded() || operation.mayHaveWritten())
          .collect(Collectors.groupingBy(history.timeline()::findSourceSegment))
          .forEach(
              (segment, operations) -> {
                if (segment >= 0) {
                  Operation unexplained =
                      new LinearizationSearch(operations, history.getClockToleranceMicros())
                          .findUnexplainedOperation(segment == 0 ? ABSENT : KeyModel.INHERITED);
                  findings.checkCondition(
                      unexplained == null, "no linearization explains %s", unexplained);
                }
              });
    }
  }
}

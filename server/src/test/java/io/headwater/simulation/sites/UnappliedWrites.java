package io.headwater.simulation.sites;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The acknowledged writes of one {@link PartitionLog} that no replica has applied, and so recorded.
 * Later operations must observe them at once. Their own checks wait for the record.
 */
final class UnappliedWrites {
  private record Write(ClientOperation operation, Runnable check) {}

  private final List<Write> writes = new ArrayList<>();

  /** Runs {@code check} once the entry of the successful {@code operation} is applied. */
  void runWhenApplied(ClientOperation operation, Runnable check) {
    if (isApplied(operation)) {
      check.run();
      return;
    }
    operation.awaitingApply = true;
    writes.add(new Write(operation, check));
    for (int index = 0; index < operation.keys.size(); index++) {
      var timeline = operation.keys.get(index).getTimeline(operation.partitionLog.site);
      boolean changed =
          !Arrays.equals(operation.readRecords[index], operation.writtenRecords[index]);
      timeline.unappliedWrite =
          changed || timeline.unappliedWrite == null
              ? new EarlyRead(operation, index, changed ? timeline.states.size() : 0)
              : timeline.unappliedWrite;
    }
  }

  /** Call this after each recorded batch. */
  void checkAppliedWrites() {
    List<Write> applied = writes.stream().filter(write -> isApplied(write.operation)).toList();
    writes.removeAll(applied);
    for (Write write : applied) {
      ClientOperation operation = write.operation;
      operation.awaitingApply = false;
      operation.resolveMinIndexes();
      write.check.run();
      for (KeyHistory key : operation.keys) {
        var timeline = key.getTimeline(operation.partitionLog.site);
        if (timeline.unappliedWrite != null && isApplied(timeline.unappliedWrite.operation())) {
          timeline.unappliedWrite = null;
        }
      }
    }
  }

  /** Call this once every committed entry is applied. */
  void checkAllApplied(RunLog log) {
    for (Write write : writes) {
      log.reportViolation(
          DurableLinearizableSource.class, write.operation + " was acknowledged and never applied");
    }
  }

  /** The site has lost its disks. */
  void discardWrites() {
    writes.forEach(write -> write.operation.awaitingApply = false);
    writes.clear();
  }

  private static boolean isApplied(ClientOperation operation) {
    return operation.entryIndex.getAsLong() <= operation.partitionLog.appliedIndex;
  }
}

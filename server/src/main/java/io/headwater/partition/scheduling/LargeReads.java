package io.headwater.partition.scheduling;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Limits the threads of the read pool that run the reads of one {@link CostClass}. Thread-safe. */
public final class LargeReads {
  private static final int MIN_PURGE_SIZE = 64;

  private record Read(Operation operation, Runnable task) {}

  private final int maxRunningCount;
  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private int runningCount;

  /** The size at which the queue drops its abandoned reads: twice that after the last purge. */
  private int purgeSize = MIN_PURGE_SIZE;

  LargeReads(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /** Runs {@code task} in its turn, or fails {@code operation} if it is abandoned before. */
  public void submitRead(Executor readExecutor, Operation operation, Runnable task) {
    List<Operation> abandoned = new ArrayList<>(0);
    boolean waiting;
    synchronized (this) {
      waiting = runningCount == maxRunningCount;
      if (waiting) {
        waitingReads.add(new Read(operation, task));
        if (waitingReads.size() >= purgeSize) {
          removeAbandonedReads(abandoned);
        }
      } else {
        runningCount++;
        purgeSize = MIN_PURGE_SIZE;
      }
    }
    Operation.failOperations(abandoned, Failure.OVERLOADED);
    if (!waiting) {
      startRead(readExecutor, task);
    }
  }

  private void removeAbandonedReads(List<Operation> abandoned) {
    waitingReads.removeIf(read -> read.operation.isAbandoned() && abandoned.add(read.operation));
    purgeSize = Math.max(MIN_PURGE_SIZE, 2 * waitingReads.size());
  }

  private void startRead(Executor readExecutor, Runnable task) {
    readExecutor.execute(
        () -> {
          task.run();
          Read nextRead;
          synchronized (this) {
            nextRead = waitingReads.poll();
            runningCount -= nextRead == null ? 1 : 0;
          }
          if (nextRead != null) {
            startRead(readExecutor, nextRead.task);
          }
        });
  }
}

package io.headwater.partition.scheduling;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Limits the threads of the read pool that run the reads of one {@link CostClass}. Thread-safe. */
public final class LargeReads {
  private final int maxRunningCount;
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private int runningCount;

  LargeReads(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public void submitRead(Executor readExecutor, Runnable read) {
    synchronized (this) {
      if (runningCount == maxRunningCount) {
        waitingReads.add(read);
        return;
      }
      runningCount++;
    }
    startRead(readExecutor, read);
  }

  private void startRead(Executor readExecutor, Runnable read) {
    readExecutor.execute(
        () -> {
          read.run();
          Runnable nextRead;
          synchronized (this) {
            nextRead = waitingReads.poll();
            runningCount -= nextRead == null ? 1 : 0;
          }
          if (nextRead != null) {
            startRead(readExecutor, nextRead);
          }
        });
  }
}

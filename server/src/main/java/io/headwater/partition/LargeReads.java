package io.headwater.partition;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs a node's large and slow reads on at most half of the smallest read pool, so that its other
 * threads stay free for small reads and replication. Thread-safe.
 */
final class LargeReads {
  static final int MAX_RUNNING_COUNT = 4;

  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private int runningCount;

  void submitRead(Executor readExecutor, Runnable read) {
    synchronized (this) {
      if (runningCount == MAX_RUNNING_COUNT) {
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

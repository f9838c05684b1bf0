package io.headwater.raft;

import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries calls from any thread to the consensus scheduler, in order. On an idle node a call runs
 * at once. Under load, calls run in one batch per interval: submitting then wakes no thread, and a
 * batch shares one message per peer and one sync.
 */
final class RequestQueue {
  /** Bounds the time for which a batch keeps the scheduler from its connections. */
  private static final int MAX_BATCH_SIZE = 4096;

  /** A client that waits for each reply gains nothing from batching, so it is rarely delayed. */
  private static final int UNDELAYED_BATCH_COUNT = 16;

  private static final int MIN_USEFUL_BATCH_SIZE = 3;

  private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Scheduler scheduler;
  private final Duration busyInterval;
  private final Queue<Runnable> nextBatchTasks = new ArrayDeque<>();
  private boolean batchPending;
  private int undelayedBatchesLeft;
  private double meanDelayedBatchSize;

  RequestQueue(Scheduler scheduler, Duration busyInterval) {
    this.scheduler = scheduler;
    this.busyInterval = busyInterval;
  }

  void submit(Runnable request) {
    requests.add(request);
    scheduleBatch();
  }

  /**
   * Runs {@code task} with the next batch; returns false unless calls are being batched. Call it on
   * the scheduler.
   */
  boolean tryAddToNextBatch(Runnable task) {
    return batchPending && nextBatchTasks.add(task);
  }

  private void scheduleBatch() {
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      scheduler.execute(() -> runBatch(false));
    }
  }

  private void runBatch(boolean delayed) {
    batchPending = false;
    while (!nextBatchTasks.isEmpty()) {
      nextBatchTasks.remove().run();
    }
    int requestCount = 0;
    for (Runnable request; requestCount < MAX_BATCH_SIZE && (request = requests.poll()) != null; ) {
      request.run();
      requestCount++;
    }
    if (delayed) {
      // Requests arrive in bursts, so one small batch does not show that the load has ended.
      meanDelayedBatchSize += (requestCount - meanDelayedBatchSize) / 8;
      undelayedBatchesLeft =
          meanDelayedBatchSize < MIN_USEFUL_BATCH_SIZE ? UNDELAYED_BATCH_COUNT : 0;
    }
    Duration interval = scheduler.scaleBatchInterval(busyInterval);
    if (undelayedBatchesLeft == 0 && requestCount < MAX_BATCH_SIZE && interval.isPositive()) {
      batchPending = true;
      scheduler.scheduleBatch(interval, () -> runBatch(true));
      return;
    }
    undelayedBatchesLeft = Math.max(0, undelayedBatchesLeft - 1);
    scheduled.set(false);
    if (!requests.isEmpty()) {
      scheduleBatch();
    }
  }
}

package io.headwater.raft;

import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Carries calls from any thread to the consensus scheduler, in order. On an idle node a call runs
 * at once. Under load, calls run in one batch per interval: submitting then wakes no thread, and a
 * batch shares one message per peer. Proposals do not wait, because their state machines have
 * batched them already.
 */
final class RequestQueue {
  /** Bounds the time for which a batch keeps the scheduler from its connections. */
  private static final int MAX_BATCH_SIZE = 4096;

  /** A client that waits for each reply gains nothing from batching, so it is rarely delayed. */
  private static final int UNDELAYED_BATCH_COUNT = 16;

  private static final int MIN_USEFUL_BATCH_SIZE = 3;

  /** While the CPUs allow it, the interval shrinks to what collects this many requests. */
  private static final int TARGET_BATCH_SIZE = 16;

  private static final double INTERVAL_STEP = 1.05;

  /**
   * A proposal counts as this many requests per busy interval, at least twice, since it stands for
   * all writes that its state machine has collected in a longer interval.
   */
  private static final int PROPOSAL_WEIGHT = 4;

  private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicInteger proposalCount = new AtomicInteger();
  private final Scheduler scheduler;
  private final Duration busyInterval;
  private final Queue<Runnable> nextBatchTasks = new ArrayDeque<>();
  private boolean batchPending;
  private int undelayedBatchesLeft;
  private int drainedCount;
  private double meanDelayedBatchSize;
  private double intervalShare = 1;

  RequestQueue(Scheduler scheduler, Duration busyInterval) {
    this.scheduler = scheduler;
    this.busyInterval = busyInterval;
  }

  void submit(Runnable request) {
    requests.add(request);
    var _ = scheduleBatch();
  }

  /** Like {@link #submit}, but does not wait for the next batch, nor do earlier requests then. */
  void submitProposal(Runnable request) {
    proposalCount.incrementAndGet();
    requests.add(request);
    if (!scheduleBatch() && drainScheduled.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            drainScheduled.set(false);
            drainedCount += runRequests();
          });
    }
  }

  /** Returns whether calls wait for a batch. Call it on the scheduler. */
  boolean isBatching() {
    return batchPending;
  }

  /**
   * Runs {@code task} with the next batch; returns false unless calls are being batched. Call it on
   * the scheduler.
   */
  boolean tryAddToNextBatch(Runnable task) {
    return batchPending && nextBatchTasks.add(task);
  }

  /** Returns false if a batch was scheduled already. */
  private boolean scheduleBatch() {
    boolean idle = !scheduled.get() && scheduled.compareAndSet(false, true);
    if (idle) {
      scheduler.execute(() -> runBatch(false));
    }
    return idle;
  }

  private int runRequests() {
    int requestCount = 0;
    for (Runnable request; requestCount < MAX_BATCH_SIZE && (request = requests.poll()) != null; ) {
      request.run();
      requestCount++;
    }
    return requestCount;
  }

  private void recordDelayedBatch(int requestCount, int batchProposalCount) {
    double factor =
        (double) scheduler.scaleBatchInterval(busyInterval).toNanos() / busyInterval.toNanos();
    double batchSize =
        requestCount + batchProposalCount * (Math.max(2, PROPOSAL_WEIGHT * factor) - 1);
    // Requests arrive in bursts, so one small batch does not show that the load has ended.
    meanDelayedBatchSize += (batchSize - meanDelayedBatchSize) / 8;
    undelayedBatchesLeft = meanDelayedBatchSize < MIN_USEFUL_BATCH_SIZE ? UNDELAYED_BATCH_COUNT : 0;
    double step = meanDelayedBatchSize > TARGET_BATCH_SIZE ? 1 / INTERVAL_STEP : INTERVAL_STEP;
    intervalShare = Math.clamp(intervalShare * step, Math.min(1, factor), 1);
  }

  private void runBatch(boolean delayed) {
    batchPending = false;
    while (!nextBatchTasks.isEmpty()) {
      nextBatchTasks.remove().run();
    }
    int requestCount = runRequests();
    int batchProposalCount = proposalCount.getAndSet(0);
    if (delayed) {
      recordDelayedBatch(drainedCount + requestCount, batchProposalCount);
    }
    drainedCount = 0;
    Duration interval = Duration.ofNanos((long) (busyInterval.toNanos() * intervalShare));
    if (undelayedBatchesLeft == 0 && requestCount < MAX_BATCH_SIZE && interval.isPositive()) {
      batchPending = true;
      scheduler.scheduleBatch(interval, () -> runBatch(true));
      return;
    }
    undelayedBatchesLeft = Math.max(0, undelayedBatchesLeft - 1);
    scheduled.set(false);
    if (!requests.isEmpty()) {
      var _ = scheduleBatch();
    }
  }
}

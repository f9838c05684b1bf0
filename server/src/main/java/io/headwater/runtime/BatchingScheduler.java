package io.headwater.runtime;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Under load, holds the tasks of {@link #executeInBatch} until the next interval or the next other
 * task. Submitting them then wakes no thread (journal/request-cpu.md).
 */
public final class BatchingScheduler implements Scheduler {
  /** Below this mean per interval, the delay costs clients more than the wakeups cost the node. */
  static final int MIN_TASKS_PER_BATCH = 6;

  private static final int INTERVALS_PER_SAMPLE = 32;

  private final Scheduler delegate;
  private final Clock clock;
  private final Duration busyInterval;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Runnable nextTaskRunner = this::runNextTask;

  /** The number of {@link #tasks} for which {@link #delegate} has no runner yet. */
  private final AtomicInteger heldCount = new AtomicInteger();

  private final AtomicInteger sampledCount = new AtomicInteger();
  private long sampleStartNanos;
  private volatile boolean batching;

  public BatchingScheduler(Scheduler delegate, Clock clock, Duration busyInterval) {
    this.delegate = delegate;
    this.clock = clock;
    this.busyInterval = busyInterval;
    sampleStartNanos = clock.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    holdTask(task);
    releaseTasks();
  }

  @Override
  public void executeInBatch(Runnable task) {
    holdTask(task);
    sampledCount.incrementAndGet();
    if (!batching) {
      releaseTasks();
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    // The task must not overtake those that are held when it is due.
    delegate.schedule(delay, () -> execute(task));
  }

  @Override
  public boolean isCurrentThread() {
    return delegate.isCurrentThread();
  }

  private void holdTask(Runnable task) {
    tasks.add(task);
    heldCount.incrementAndGet();
  }

  private void releaseTasks() {
    for (int count = heldCount.getAndSet(0); count > 0; count--) {
      delegate.execute(nextTaskRunner);
    }
  }

  private void runNextTask() {
    tasks.remove().run();
    if (!batching) {
      startInterval();
    }
  }

  private void startInterval() {
    Duration interval = delegate.scaleBatchInterval(busyInterval);
    long intervalCount = (clock.getNanoTime() - sampleStartNanos) / interval.toNanos();
    if (intervalCount >= INTERVALS_PER_SAMPLE) {
      sampleStartNanos = clock.getNanoTime();
      batching = sampledCount.getAndSet(0) >= MIN_TASKS_PER_BATCH * intervalCount;
    }
    if (batching) {
      delegate.schedule(interval, this::startInterval);
    }
    releaseTasks();
  }
}

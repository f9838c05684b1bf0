package io.headwater.storage;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of reads on the caller's thread while they are served from memory, and spreads the
 * rest over several threads once most have waited for the device.
 */
final class ParallelReader implements AutoCloseable {
  /** Above a read from the page cache, and below the two device reads of an uncached record. */
  private static final long SLOW_READ_NANOS = 125_000;

  /** One slow read is more often a preempted thread, and waking others would add to the delay. */
  private static final long MIN_SEQUENTIAL_NANOS = 1_000_000;

  private static final int MAX_THREAD_COUNT = 32;
  private static final int MAX_THREADS_PER_BATCH = 8;

  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("storage-read-", 0).daemon().factory());

  /** See {@link EngineView#runReads}. */
  void runReads(int count, IntConsumer read) {
    long slowNanos = 0;
    int slowCount = 0;
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      read.accept(index);
      long endNanos = System.nanoTime();
      if (endNanos - startNanos > SLOW_READ_NANOS) {
        slowNanos += endNanos - startNanos;
        slowCount++;
      }
      if (slowNanos > MIN_SEQUENTIAL_NANOS
          && 2 * slowCount > index + 1
          && slowCount > 1
          && count - index > 2) {
        runInParallel(index + 1, count, read);
        return;
      }
      startNanos = endNanos;
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void runInParallel(int start, int end, IntConsumer read) {
    AtomicInteger nextIndex = new AtomicInteger(start);
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    Semaphore finishedReads = new Semaphore(0);
    Runnable worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < end; ) {
            try {
              read.accept(index);
            } catch (RuntimeException exception) {
              failure.compareAndSet(null, exception);
            } finally {
              finishedReads.release();
            }
          }
        };
    try {
      for (int count = Math.min(MAX_THREADS_PER_BATCH, end - start); count > 1; count--) {
        executor.execute(worker);
      }
    } catch (RejectedExecutionException exception) {
      // Every thread is busy, so the caller does more of the reads.
    }
    worker.run();
    finishedReads.acquireUninterruptibly(end - start);
    RuntimeException exception = failure.get();
    if (exception != null) {
      throw exception;
    }
  }
}

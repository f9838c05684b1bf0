package io.headwater.storage.rocks;

import io.headwater.runtime.WorkerPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads on the caller's thread while they are served from memory, and on several threads while
 * they wait for the device. It tells the two apart by their duration.
 */
final class ParallelReader implements AutoCloseable {
  /** Above a read from the page cache, and below the two device reads of an uncached record. */
  private static final long SLOW_READ_NANOS = 125_000;

  /** One slow read is more often a preempted thread, and waking others would add to the delay. */
  private static final long MIN_SEQUENTIAL_NANOS = 1_000_000;

  private static final int MAX_THREAD_COUNT = 32;
  private static final int MAX_THREADS_PER_BATCH = 8;

  /** A dropped prefetch would block a partition's worker instead, so reads wait for a thread. */
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          MAX_THREAD_COUNT,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("storage-read-", 0).daemon().factory());

  ParallelReader() {
    executor.allowCoreThreadTimeOut(true);
  }

  /** See {@link EngineView#runReads}. */
  void runReads(int count, IntConsumer read) {
    long slowNanos = 0;
    int slowCount = 0;
    for (int index = 0; index < count; index++) {
      boolean slow = slowNanos > MIN_SEQUENTIAL_NANOS && 2 * slowCount > index && slowCount > 1;
      if (slow && count - index > 1) {
        new SharedReads(index, count, read).runWithWorkers();
        return;
      }
      long startNanos = System.nanoTime();
      read.accept(index);
      long readNanos = System.nanoTime() - startNanos;
      if (readNanos > SLOW_READ_NANOS) {
        slowNanos += readNanos;
        slowCount++;
      }
    }
  }

  /** See {@link Engine#startReads}. */
  CompletableFuture<Void> startReads(int count, IntConsumer read) {
    SharedReads reads = new SharedReads(0, count, read);
    return reads.startWorkers(Math.min(MAX_THREADS_PER_BATCH, Math.ceilDiv(count, 2))) == 0
        ? CompletableFuture.completedFuture(null)
        : reads.completion;
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  /** Reads that several threads take in turn. */
  private final class SharedReads {
    private final int endIndex;
    private final IntConsumer read;
    private final AtomicInteger nextIndex;
    private final AtomicInteger unfinishedCount;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile @Nullable RuntimeException failure;

    SharedReads(int startIndex, int endIndex, IntConsumer read) {
      this.endIndex = endIndex;
      this.read = read;
      nextIndex = new AtomicInteger(startIndex);
      unfinishedCount = new AtomicInteger(endIndex - startIndex);
    }

    /** Returns the number of workers that were submitted. */
    int startWorkers(int maxCount) {
      int count = 0;
      try {
        for (; count < maxCount; count++) {
          executor.execute(this::runRemainingReads);
        }
      } catch (RejectedExecutionException exception) {
        // The reader is closed.
      }
      return count;
    }

    void runWithWorkers() {
      startWorkers(Math.min(MAX_THREADS_PER_BATCH, unfinishedCount.get()) - 1);
      runRemainingReads();
      try {
        WorkerPool.runBlocking(completion::join);
      } catch (CompletionException exception) {
        throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
      }
    }

    private void runRemainingReads() {
      for (int index; (index = nextIndex.getAndIncrement()) < endIndex; ) {
        try {
          read.accept(index);
        } catch (RuntimeException exception) {
          failure = exception;
        }
        if (unfinishedCount.decrementAndGet() == 0) {
          RuntimeException exception = failure;
          var _ =
              exception == null
                  ? completion.complete(null)
                  : completion.completeExceptionally(exception);
        }
      }
    }
  }
}

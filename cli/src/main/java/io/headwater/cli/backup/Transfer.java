package io.headwater.cli.backup;

import io.headwater.client.AdminClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the backup commands share: parallel partitions, retries, a rate limit and progress. */
public final class Transfer {
  /** Work on one item, such as a partition. */
  interface Task<T> {
    void runTask(T item) throws IOException, InterruptedException;
  }

  /** The partitions in progress in a phase whose work is not spread over the nodes. */
  private static final int DEFAULT_PARALLELISM = 8;

  private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(500);
  private static final int MAX_ATTEMPTS = 5;

  /** Keeps the requests of 40 nodes at their disks' rate below 1,000 per second. */
  private static final long MAX_STEP_BYTES = 32 << 20;

  /** At this rate a copy moves a chunk every 16 s, so its node does not close it as abandoned. */
  private static final long MIN_COPY_BYTES_PER_SECOND = 64 << 10;

  private final @Nullable Integer parallelism;
  private final long maxBytesPerSecond;
  private final ProgressReporter progress;
  private final AtomicLong byteCount = new AtomicLong();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile String phase = "";
  private volatile int partitionCount;
  private long nextTransferNanos = System.nanoTime();

  /** With a null {@code parallelism}, each phase has its default. */
  public Transfer(
      @Nullable Integer parallelism, long maxBytesPerSecond, ProgressReporter progress) {
    this.parallelism = parallelism;
    this.maxBytesPerSecond = maxBytesPerSecond;
    this.progress = progress;
  }

  /** Runs {@code task} for each of {@code items}, and stops all of them at the first failure. */
  static <T> void runInParallel(List<T> items, int threadCount, Task<T> task)
      throws IOException, InterruptedException {
    if (items.isEmpty()) {
      return;
    }
    try (var threads = Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory())) {
      var completions = new ExecutorCompletionService<T>(threads);
      for (T item : items) {
        var _ =
            completions.submit(
                () -> {
                  task.runTask(item);
                  return item;
                });
      }
      try {
        for (int count = 0; count < items.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        throw switch (e.getCause()) {
          case IOException cause -> cause;
          case UncheckedIOException cause -> new IOException(cause.getMessage(), cause);
          case null, default -> new IOException(String.valueOf(e.getCause()), e);
        };
      } finally {
        threads.shutdownNow();
      }
    }
  }

  void runPhase(String name, List<Integer> partitions, Task<Integer> task)
      throws IOException, InterruptedException {
    runPartitions(
        name, partitions, Objects.requireNonNullElse(parallelism, DEFAULT_PARALLELISM), task);
  }

  /** Like {@link #runPhase}, but by default only the limits of {@link ReplicaCopier} apply. */
  void runCopyPhase(String name, List<Integer> partitions, Task<Integer> task)
      throws IOException, InterruptedException {
    runPartitions(
        name, partitions, Objects.requireNonNullElse(parallelism, partitions.size()), task);
  }

  /**
   * Passes {@code attempt} its index, from 0, and repeats it after a failure that another replica,
   * a new leader or a new session may not have.
   */
  void runWithRetries(Task<Integer> attempt) throws IOException, InterruptedException {
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        attempt.runTask(attemptNumber - 1);
        return;
      } catch (AdminClient.RejectedException | RetryableException e) {
        boolean permanent =
            e instanceof AdminClient.RejectedException rejection
                && rejection.getStatusCode() != HttpURLConnection.HTTP_CONFLICT
                && rejection.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE;
        if (permanent || attemptNumber == MAX_ATTEMPTS) {
          throw e;
        }
        reportRetry(e);
        Thread.sleep(RETRY_DELAY_STEP.multipliedBy(attemptNumber));
      }
    }
  }

  void reportRetry(IOException cause) {
    progress.reportProgress(() -> "retrying: " + cause.getMessage());
  }

  public ProgressReporter getProgress() {
    return progress;
  }

  /** Returns how many copies the rate limit lets run at once. */
  int getMaxCopyCount() {
    return Math.clamp(maxBytesPerSecond / MIN_COPY_BYTES_PER_SECOND, 1, Integer.MAX_VALUE);
  }

  /**
   * Returns a size at which one step of each of {@code copyCount} copies takes 250 ms of the rate.
   */
  long computeStepBytes(int copyCount) {
    return Math.clamp(maxBytesPerSecond / 4 / copyCount, 1, MAX_STEP_BYTES);
  }

  /** Counts {@code bytes} toward the progress, and waits as long as the rate limit requires. */
  void throttleBytes(long bytes) throws InterruptedException {
    byteCount.addAndGet(bytes);
    reportProgress();
    TimeUnit.NANOSECONDS.sleep(reserveTime(bytes));
  }

  private void runPartitions(
      String name, List<Integer> partitions, int threadCount, Task<Integer> task)
      throws IOException, InterruptedException {
    phase = name;
    partitionCount = partitions.size();
    finishedCount.set(0);
    byteCount.set(0);
    runInParallel(
        partitions,
        threadCount,
        partition -> {
          task.runTask(partition);
          finishedCount.incrementAndGet();
          reportProgress();
        });
  }

  private void reportProgress() {
    progress.reportProgress(
        () ->
            String.format(
                Locale.ROOT,
                "%s: %d of %d partitions, %,.1f MiB",
                phase,
                finishedCount.get(),
                partitionCount,
                byteCount.get() / (double) (1 << 20)));
  }

  /** Returns the delay after which the rate limit has allowed {@code bytes}. */
  private synchronized long reserveTime(long bytes) {
    long durationNanos = (long) (bytes * 1e9 / maxBytesPerSecond);
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextTransferNanos + durationNanos - nowNanos);
    nextTransferNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}

package io.headwater.cli.backup;

import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What a backup and a restore share: parallel partitions, retries, a rate limit and progress. */
public final class Transfer {
  /** Work on one partition. */
  interface PartitionTask<T> {
    T runTask(int partition) throws IOException, InterruptedException;
  }

  /** Work that is safe to repeat. */
  interface Attempt<T> {
    T runAttempt() throws IOException, InterruptedException;
  }

  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPTS = 5;

  private final int threadCount;
  private final long maxBytesPerSecond;
  private final ProgressReporter progress;
  private final AtomicLong byteCount = new AtomicLong();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile String phase = "";
  private volatile int partitionCount;
  private long nextTransferNanos = System.nanoTime();

  public Transfer(int threadCount, long maxBytesPerSecond, ProgressReporter progress) {
    this.threadCount = threadCount;
    this.maxBytesPerSecond = maxBytesPerSecond;
    this.progress = progress;
  }

  static <T> T callNode(AdminClient client, String path, Object request, Class<T> resultType)
      throws IOException {
    return Json.MAPPER.treeToValue(
        client.postJson(path, Json.MAPPER.valueToTree(request), REQUEST_TIMEOUT), resultType);
  }

  /**
   * Runs {@code task} for each of {@code partitions}, and stops all of them at the first failure.
   */
  <T> List<T> runPhase(String name, List<Integer> partitions, PartitionTask<T> task)
      throws IOException, InterruptedException {
    phase = name;
    partitionCount = partitions.size();
    finishedCount.set(0);
    byteCount.set(0);
    try (var threads = Executors.newFixedThreadPool(threadCount)) {
      var completions = new ExecutorCompletionService<T>(threads);
      var futures =
          partitions.stream()
              .map(partition -> completions.submit(() -> task.runTask(partition)))
              .toList();
      try {
        while (finishedCount.get() < partitions.size()) {
          completions.take().get();
          finishedCount.incrementAndGet();
          countBytes(0);
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause
            ? cause
            : new IOException(String.valueOf(e.getCause()), e);
      } finally {
        threads.shutdownNow();
      }
      return futures.stream().map(Future::resultNow).toList();
    }
  }

  /** Repeats {@code attempt} when the node reports a failure that a new leader may not have. */
  <T> T runWithRetries(Attempt<T> attempt) throws IOException, InterruptedException {
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        return attempt.runAttempt();
      } catch (AdminClient.RejectedException e) {
        boolean temporary =
            e.getStatusCode() == HttpURLConnection.HTTP_CONFLICT
                || e.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE;
        if (!temporary || attemptNumber == MAX_ATTEMPTS) {
          throw e;
        }
        reportRetry(e);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  void reportRetry(IOException cause) {
    progress.reportProgress(() -> "retrying: " + cause.getMessage());
  }

  /** Counts {@code bytes} toward the progress, and waits as long as the rate limit requires. */
  void throttleBytes(int bytes) throws InterruptedException {
    countBytes(bytes);
    TimeUnit.NANOSECONDS.sleep(reserveTime(bytes));
  }

  void countBytes(int bytes) {
    long total = byteCount.addAndGet(bytes);
    progress.reportProgress(
        () ->
            String.format(
                Locale.ROOT,
                "%s: %d of %d partitions, %,.1f MiB",
                phase,
                finishedCount.get(),
                partitionCount,
                total / (double) (1 << 20)));
  }

  private synchronized long reserveTime(int bytes) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextTransferNanos - nowNanos);
    nextTransferNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(bytes) / maxBytesPerSecond;
    return delayNanos;
  }
}

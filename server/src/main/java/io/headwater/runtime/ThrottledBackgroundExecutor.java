package io.headwater.runtime;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A thread pool whose byte rate falls while foreground reads are slow. Tasks start in submission
 * order. Callers bound the queue by submitting a scan's next step only when its last has run.
 */
public final class ThrottledBackgroundExecutor implements BackgroundExecutor, AutoCloseable {
  /**
   * The range of the rate limit, and the latency that steers it.
   *
   * @param minBytesPerSecond the rate that is allowed however slow reads are, so that work finishes
   * @param targetReadLatency the foreground read latency above which the rate falls
   */
  public record Limits(long minBytesPerSecond, long maxBytesPerSecond, Duration targetReadLatency) {
    /** The target leaves more than half of a 10 ms read p99 to the network and to Raft. */
    public static final Duration TARGET_READ_LATENCY = Duration.ofMillis(4);

    public Limits {
      if (minBytesPerSecond < 1 || minBytesPerSecond > maxBytesPerSecond) {
        throw new IllegalArgumentException(
            "minBytesPerSecond=%d must be between 1 and maxBytesPerSecond=%d"
                .formatted(minBytesPerSecond, maxBytesPerSecond));
      }
    }
  }

  private static final long MAX_PARK_NANOS = 20_000_000;

  /**
   * While other tasks have read within this period, or foreground reads are slow, one deferrable
   * task starts per period, and as many more as the minimum rate needs.
   */
  private static final long DEFERRAL_NANOS = 200_000_000;

  private final ThreadPoolExecutor threads;
  private final AdaptiveRateLimiter limiter;
  private final ScheduledExecutorService timer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("background-timer").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Consumer<Throwable> fatalErrorHandler;
  private volatile long lastDeferredStartNanos = System.nanoTime();
  private volatile long lastReadNanos = System.nanoTime() - DEFERRAL_NANOS;

  /**
   * @param latencyNanos returns a high percentile of the foreground latency since its last call, or
   *     0 without requests
   * @param saturated returns whether the CPUs or the disk were saturated since its last call
   * @param fatalErrorHandler gets each exception that escapes a task
   */
  public ThrottledBackgroundExecutor(
      int threadCount,
      Limits limits,
      LongSupplier latencyNanos,
      BooleanSupplier saturated,
      Consumer<Throwable> fatalErrorHandler) {
    this.threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("background-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.prestartAllCoreThreads();
    this.limiter = new AdaptiveRateLimiter(limits, new SystemClock());
    this.fatalErrorHandler = fatalErrorHandler;
    long periodMillis = AdaptiveRateLimiter.ADJUSTMENT_PERIOD_MILLIS;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> finishPeriod(latencyNanos, saturated),
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void submit(LongSupplier task) {
    enqueueTask(
        () -> {
          long byteCount = task.getAsLong();
          if (byteCount > 0) {
            lastReadNanos = System.nanoTime();
          }
          return byteCount;
        });
  }

  @Override
  public boolean isThrottling() {
    return limiter.getDelayNanos() > 0;
  }

  @Override
  public void submitDeferrable(LongSupplier task) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReadNanos >= DEFERRAL_NANOS && !limiter.isLatencyCritical()) {
      enqueueTask(task);
      return;
    }
    long delayNanos =
        Math.min(lastDeferredStartNanos + DEFERRAL_NANOS - nowNanos, limiter.getMinRateLeadNanos());
    if (delayNanos > 0) {
      var _ = timer.schedule(() -> submitDeferrable(task), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      lastDeferredStartNanos = nowNanos;
      enqueueTask(task);
    }
  }

  /** Returns the current rate limit. */
  public long getBytesPerSecond() {
    return limiter.getBytesPerSecond();
  }

  /** Drops the queued tasks and waits for the running ones, which it does not interrupt. */
  @Override
  public void close() {
    timer.shutdownNow();
    threads.close();
  }

  private void finishPeriod(LongSupplier latencyNanos, BooleanSupplier saturated) {
    try {
      limiter.finishPeriod(
          latencyNanos.getAsLong(), limiter.needsSaturation() && saturated.getAsBoolean());
    } catch (RuntimeException failure) {
      fatalErrorHandler.accept(failure);
    }
  }

  private void enqueueTask(LongSupplier task) {
    threads.execute(() -> runThrottled(task));
  }

  private void runThrottled(LongSupplier task) {
    while (!threads.isShutdown()) {
      long advanceNanos = limiter.tryStartTask();
      if (advanceNanos >= 0) {
        try {
          RequestBudget.runTask(() -> limiter.finishTask(advanceNanos, task.getAsLong()));
        } catch (Throwable failure) {
          fatalErrorHandler.accept(failure);
        }
        return;
      }
      LockSupport.parkNanos(Math.min(limiter.getDelayNanos(), MAX_PARK_NANOS));
    }
  }
}

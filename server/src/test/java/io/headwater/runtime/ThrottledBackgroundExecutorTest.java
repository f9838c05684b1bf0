package io.headwater.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ThrottledBackgroundExecutorTest {
  private static final Limits LIMITS = new Limits(1_000_000, 100_000_000, Duration.ofMillis(4));

  private final Simulator simulator = new Simulator(1);
  private final AtomicLong latencyNanos = new AtomicLong();
  private final AdaptiveRateLimiter limiter =
      new AdaptiveRateLimiter(LIMITS, new SimulatedProcess(simulator, "host").getClock());

  private long nextSampleNanos;

  private long measureBytesPerSecond(int seconds) {
    long endNanos = simulator.getNanoTime() + seconds * 1_000_000_000L;
    long byteCount = 0;
    while (simulator.getNanoTime() < endNanos) {
      simulator.runFor(Duration.ofNanos(Math.max(1000, limiter.getDelayNanos())));
      limiter.finishTask(0, 10_000);
      if (simulator.getNanoTime() >= nextSampleNanos) {
        nextSampleNanos += AdaptiveRateLimiter.ADJUSTMENT_PERIOD_MILLIS * 1_000_000;
        limiter.finishPeriod(latencyNanos.get(), /* saturated= */ false);
      }
      byteCount += 10_000;
    }
    return byteCount / seconds;
  }

  @Test
  void rateFallsToTheFloorWhileReadsAreSlowAndRecovers() {
    assertThat(measureBytesPerSecond(1)).isCloseTo(100_000_000, withinPercentage(3));
    latencyNanos.set(7_000_000);
    measureBytesPerSecond(20);
    assertThat(measureBytesPerSecond(5)).isCloseTo(1_000_000, withinPercentage(3));
    latencyNanos.set(1_000_000);
    measureBytesPerSecond(3);
    assertThat(measureBytesPerSecond(1)).isCloseTo(100_000_000, withinPercentage(3));
  }

  @Test
  void spacesDeferrableTasksWhileOtherTasksRead() throws Exception {
    var fatalError = new CompletableFuture<Throwable>();
    var readTasks = new CountDownLatch(2);
    var deferrableTasks = new CountDownLatch(5);
    try (var executor =
        new ThrottledBackgroundExecutor(1, LIMITS, () -> 0, () -> false, fatalError::complete)) {
      executor.submit(
          new LongSupplier() {
            @Override
            public long getAsLong() {
              readTasks.countDown();
              executor.submit(this);
              return 100_000;
            }
          });
      assertThat(readTasks.await(20, SECONDS)).isTrue();

      long startNanos = System.nanoTime();
      for (long count = deferrableTasks.getCount(); count > 0; count--) {
        executor.submitDeferrable(
            () -> {
              deferrableTasks.countDown();
              return 1;
            });
      }

      assertThat(deferrableTasks.await(20, SECONDS)).isTrue();
      assertThat(System.nanoTime() - startNanos).isGreaterThan(150_000_000);
    }
    assertThat(fatalError).isNotDone();
  }

  @Test
  void holdsDeferrableTasksToTheMinimumRateWhileReadsAreSlow() throws Exception {
    assertThat(runScanBesideSlowReads(/* taskCount= */ 8, /* taskBytes= */ 200_000))
        .isGreaterThan(900_000_000);
  }

  /** One task per 200 ms would take 200 s. */
  @Test
  void deferrableTasksKeepTheMinimumRateWhileReadsAreSlow() throws Exception {
    runScanBesideSlowReads(/* taskCount= */ 1000, /* taskBytes= */ 100);
  }

  /** Returns the duration in nanoseconds. */
  private long runScanBesideSlowReads(int taskCount, int taskBytes) throws Exception {
    var fatalError = new CompletableFuture<Throwable>();
    var tasks = new CountDownLatch(taskCount);
    // The second poll follows the first adjustment.
    var polls = new CountDownLatch(2);
    LongSupplier slowReads =
        () -> {
          polls.countDown();
          // A constant latency would become the baseline.
          return latencyNanos.updateAndGet(nanos -> Math.max(9_000_000, nanos + nanos / 100));
        };
    try (var executor =
        new ThrottledBackgroundExecutor(1, LIMITS, slowReads, () -> false, fatalError::complete)) {
      assertThat(polls.await(20, SECONDS)).isTrue();
      long startNanos = System.nanoTime();
      executor.submitDeferrable(
          new LongSupplier() {
            @Override
            public long getAsLong() {
              tasks.countDown();
              executor.submitDeferrable(this);
              return taskBytes;
            }
          });

      assertThat(tasks.await(20, SECONDS)).isTrue();
      assertThat(fatalError).isNotDone();
      return System.nanoTime() - startNanos;
    }
  }

  @Test
  void delaysTaskAfterLargeReadAndReportsItsException() throws Exception {
    var fatalError = new CompletableFuture<Throwable>();
    try (var executor =
        new ThrottledBackgroundExecutor(1, LIMITS, () -> 0, () -> false, fatalError::complete)) {
      long startNanos = System.nanoTime();
      executor.submit(() -> 10_000_000);
      executor.submit(
          () -> {
            throw new IllegalStateException("injected");
          });
      assertThat(fatalError.get(20, SECONDS)).hasMessage("injected");
      assertThat(System.nanoTime() - startNanos).isGreaterThan(80_000_000);
    }
  }
}

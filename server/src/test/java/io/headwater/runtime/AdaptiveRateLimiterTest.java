package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveRateLimiterTest {
  private static final Limits LIMITS = new Limits(16 << 20, 1 << 30, Duration.ofMillis(4));
  private static final int LINK_RATE = 12 << 20;

  private final Simulator simulator = new Simulator(1);
  private final AdaptiveRateLimiter limiter =
      new AdaptiveRateLimiter(LIMITS, new SimulatedProcess(simulator, "node").getClock());
  private boolean saturated;

  @Test
  void keepsTheRateIfReadsAreAsSlowWithoutBackgroundWork() {
    runSeconds(60, 20, false);
    runSeconds(120, 22, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());
  }

  @Test
  void staysAtTheMinimumWhileBackgroundWorkRaisesLatency() {
    runSeconds(60, 20, false);
    runSeconds(300, 50, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void latencyIsCriticalOnlyAboveItsBaseline() {
    runSeconds(60, 20, false);
    runSeconds(60, 22, true);
    assertThat(limiter.isLatencyCritical()).isFalse();

    runSeconds(1, 50, true);
    assertThat(limiter.isLatencyCritical()).isTrue();
  }

  @Test
  void shortLatencySpikeDoesNotRaiseTheBaseline() {
    runSeconds(10, 100, false);
    runSeconds(25, 7, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void fastReadsLowerTheBaselineDuringBackgroundWork() {
    runSeconds(60, 20, false);
    runSeconds(60, 1, true);
    runSeconds(5, 7, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void newWorkStartsBelowTheMinimumWhileItRaisesLatency() {
    runSeconds(60, 2, false);
    runSeconds(5, 10, true);

    assertThat(limiter.getBytesPerSecond()).isLessThan(LIMITS.minBytesPerSecond() / 2);
  }

  @Test
  void newWorkStartsAtTheMinimumIfReadsAreSlowWithoutIt() {
    runSeconds(60, 10, false);
    runSeconds(1, 50, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void newWorkReachesTheMaximumWhileReadsStayFast() {
    runSeconds(60, 2, false);
    runSeconds(4, 2, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());
  }

  @Test
  void newWorkStartsAtTheMaximumWithoutRequests() {
    runSeconds(60, 0, false);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());
  }

  @Test
  void slightlySlowRequestsLowerTheRateOnlyOnSaturatedResources() {
    runSeconds(60, 2, false);
    runSeconds(10, 5, true);
    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());

    saturated = true;
    runSeconds(15, 5, true);
    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void catchUpContinuesIfRequestsStaySlowAtTheMinimumRate() {
    runSeconds(60, 2, false);
    saturated = true;

    assertThat(measureMeanRate(120, _ -> 30)).isGreaterThan(0.85 * LINK_RATE);
  }

  @Test
  void latencySpikesThatAreIndependentOfTheRateDoNotStopACatchUp() {
    var random = new SplittableRandom(1);
    saturated = true;
    runSeconds(60, 10, false);

    assertThat(measureMeanRate(120, _ -> random.nextInt(4) == 0 ? 40 : 10))
        .isGreaterThan(0.7 * LINK_RATE);
  }

  @Test
  void fastRequestsKeepTheRateOnSaturatedResources() {
    saturated = true;
    runSeconds(60, 2, false);
    runSeconds(10, 2, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());
  }

  @Test
  void firstDecreaseHalvesTheUsedRateAndNotTheLimit() {
    runSeconds(60, 2, false);
    for (int period = 0; period < 100; period++) {
      runPeriod(2, 4_000_000);
    }

    saturated = true;
    runPeriod(20, 4_000_000);

    assertThat(limiter.getBytesPerSecond()).isCloseTo(20_000_000, withinPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 500})
  void saturatedNodeKeepsTheMinimumRateAtAnyBaseline(int baselineMillis) {
    saturated = true;
    runSeconds(60, baselineMillis, false);
    measureMeanRate(30, _ -> 1000);

    assertThat(measureMeanRate(60, _ -> 1000)).isCloseTo(LINK_RATE, withinPercentage(1));
    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 30})
  void stealTimeThatComesAndGoesDoesNotStopACatchUp(int baselineMillis) {
    var random = new SplittableRandom(1);
    runSeconds(60, baselineMillis, false);

    double rateSum = 0;
    for (int phase = 0; phase < 12; phase++) {
      saturated = phase % 4 != 0;
      int meanMillis = saturated ? random.nextInt(30, 400) : baselineMillis;
      rateSum += measureMeanRate(15, _ -> random.nextInt(meanMillis / 2, 2 * meanMillis));
    }

    assertThat(rateSum / 12).isGreaterThan(0.7 * LINK_RATE);
  }

  @Test
  void catchUpContinuesOnANodeThatWasSlowBeforeIt() {
    saturated = true;
    runSeconds(60, 20, false);

    assertThat(measureMeanRate(120, _ -> 80)).isGreaterThan(0.9 * LINK_RATE);
  }

  @Test
  void waitingThreadsDoNotAllStartAtOnce() {
    runSeconds(60, 2, false);
    for (int count = 0; count < 20; count++) {
      limiter.finishTask(0, 64 << 10);
    }
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(limiter.tryStartTask()).isPositive();
    assertThat(limiter.tryStartTask()).isNegative();
  }

  /** Runs work that the link limits to {@link #LINK_RATE}, and returns its mean rate. */
  private double measureMeanRate(int seconds, IntUnaryOperator latencyMillisByRate) {
    long byteCount = 0;
    for (int period = 0; period < 10 * seconds; period++) {
      int rate = (int) Math.min(LINK_RATE, limiter.getBytesPerSecond());
      runPeriod(latencyMillisByRate.applyAsInt(rate), rate / 10);
      byteCount += rate / 10;
    }
    return (double) byteCount / seconds;
  }

  private void runSeconds(int seconds, int readLatencyMillis, boolean busy) {
    for (int period = 0; period < 10 * seconds; period++) {
      runPeriod(readLatencyMillis, busy ? limiter.getBytesPerSecond() / 10 : 0);
    }
  }

  private void runPeriod(int readLatencyMillis, long byteCount) {
    limiter.finishTask(0, byteCount);
    simulator.runFor(Duration.ofMillis(AdaptiveRateLimiter.ADJUSTMENT_PERIOD_MILLIS));
    limiter.finishPeriod(Duration.ofMillis(readLatencyMillis).toNanos(), saturated);
  }
}

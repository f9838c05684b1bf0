package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdaptiveRateLimiterTest {
  private static final Limits LIMITS = new Limits(16 << 20, 1 << 30, Duration.ofMillis(4));

  private final Simulator simulator = new Simulator(1);
  private long readLatencyNanos;
  private final AdaptiveRateLimiter limiter =
      new AdaptiveRateLimiter(
          LIMITS, new SimulatedProcess(simulator, "node").getClock(), () -> readLatencyNanos);

  @Test
  void keepsTheRateIfReadsAreAsSlowWithoutBackgroundWork() {
    runSeconds(60, 20, false);
    runSeconds(120, 22, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.maxBytesPerSecond());
  }

  @Test
  void staysAtTheMinimumWhileBackgroundWorkRaisesLatency() {
    runSeconds(60, 20, false);
    runSeconds(300, 40, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void shortLatencySpikeDoesNotRaiseTheBaseline() {
    runSeconds(10, 100, false);
    runSeconds(25, 6, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void fastReadsLowerTheBaselineDuringBackgroundWork() {
    runSeconds(60, 20, false);
    runSeconds(60, 1, true);
    runSeconds(5, 6, true);

    assertThat(limiter.getBytesPerSecond()).isEqualTo(LIMITS.minBytesPerSecond());
  }

  @Test
  void newWorkStartsBelowTheMinimumWhileItRaisesLatency() {
    runSeconds(60, 2, false);
    runSeconds(5, 10, true);

    assertThat(limiter.getBytesPerSecond()).isLessThan(LIMITS.minBytesPerSecond() / 2);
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

  private void runSeconds(int seconds, int readLatencyMillis, boolean busy) {
    readLatencyNanos = Duration.ofMillis(readLatencyMillis).toNanos();
    for (int millis = 100; millis <= 1000 * seconds; millis += 100) {
      simulator.runFor(Duration.ofMillis(100));
      if (busy) {
        limiter.chargeBytes(limiter.getBytesPerSecond() / 10);
      }
      if (millis % AdaptiveRateLimiter.BASELINE_PERIOD_MILLIS == 0) {
        limiter.sampleBaseline();
      }
    }
  }
}

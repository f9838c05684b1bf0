package io.headwater.transport;

import static io.headwater.transport.NettyPollingEventLoop.DETACH_UTILIZATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopUtilizationTest {
  private static final long PERIOD_MICROS = 500;

  private long nowNanos;
  private long cpuNanos;
  private final LoopUtilization utilization = new LoopUtilization(0, () -> cpuNanos);

  @ParameterizedTest
  @ValueSource(longs = {0, 290})
  void waitsForACpuDoNotCountWhilePollsAreOnTime(long waitMicros) {
    runPolls(2000, 200, waitMicros);

    assertThat(utilization.getShare()).isCloseTo(0.4, within(0.01));
  }

  @Test
  void threadThatGetsHalfOfItsCpuExceedsTheThresholdUntilItKeepsUp() {
    runPolls(2000, 200, 0);

    runPolls(200, 325, 325);
    assertThat(utilization.getShare()).isGreaterThan(DETACH_UTILIZATION);

    runPolls(2000, 200, 0);
    assertThat(utilization.getShare()).isCloseTo(0.4, within(0.01));
  }

  @Test
  void singlePauseStaysBelowTheThreshold() {
    runPolls(2000, 250, 0);

    runPolls(1, 250, 1_000_000);

    assertThat(utilization.getShare()).isLessThan(DETACH_UTILIZATION);
  }

  /** Each poll runs for {@code cpuMicros}, and waits for a CPU for {@code waitMicros}. */
  private void runPolls(int pollCount, long cpuMicros, long waitMicros) {
    long durationMicros = cpuMicros + waitMicros;
    for (int index = 0; index < pollCount; index++) {
      cpuNanos += 1000 * cpuMicros;
      nowNanos += 1000 * Math.max(durationMicros, PERIOD_MICROS);
      utilization.recordPoll(nowNanos, durationMicros >= PERIOD_MICROS ? 1000 * durationMicros : 0);
    }
  }
}

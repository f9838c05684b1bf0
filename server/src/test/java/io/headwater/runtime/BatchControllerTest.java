package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BatchControllerTest {
  private static final int SETTLING_SAMPLE_COUNT =
      BatchController.SUSTAINED_SAMPLE_COUNT + BatchController.RAMP_SAMPLE_COUNT;

  private final BatchController controller = new BatchController();

  @Test
  void usesTheShortestIntervalsWithSpareCpus() {
    assertThat(repeatSample(20, 0.35, 0.6)).isEqualTo(BatchController.MIN_FACTOR);
  }

  @Test
  void batchesWithinTwoSamplesOfABurstAndLongestOnlyIfItLasts() {
    repeatSample(20, 0.1, 0.1);

    assertThat(repeatSample(2, 1, 0.1)).isEqualTo(1);
    assertThat(repeatSample(BatchController.SUSTAINED_SAMPLE_COUNT - 2, 1, 0.1)).isEqualTo(1);
    assertThat(repeatSample(BatchController.RAMP_SAMPLE_COUNT + 2, 1, 0.1))
        .isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void returnsToTheLongestIntervalsAfterAShortPauseOfTheLoad() {
    repeatSample(SETTLING_SAMPLE_COUNT, 1, 0.1);

    assertThat(repeatSample(10, 0.1, 0.1)).isEqualTo(BatchController.MIN_FACTOR);
    assertThat(repeatSample(12, 1, 0.1)).isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void lengthensRoundsInProportionToSlowReadsOnBusyCpus() {
    repeatSample(SETTLING_SAMPLE_COUNT, 1, 0.1);

    assertThat(repeatLatency(200, 10)).isEqualTo(1);
    assertThat(repeatLatency(200, 15)).isBetween(1.49, 1.5);
    assertThat(repeatLatency(200, 100)).isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void keepsRoundsShortIfSlowReadsHaveSpareCpus() {
    repeatSample(SETTLING_SAMPLE_COUNT, 0.35, 0.1);

    assertThat(repeatLatency(200, 100)).isEqualTo(1);
  }

  @Test
  void keepsRoundsShortAfterOneStall() {
    repeatSample(SETTLING_SAMPLE_COUNT, 1, 0.1);
    repeatLatency(200, 5);

    assertThat(repeatLatency(5, 1000)).isEqualTo(1);
  }

  @Test
  void batchesForOneSaturatedEventLoopOnAnIdleMachine() {
    assertThat(repeatSample(SETTLING_SAMPLE_COUNT, 0.1, 0.95))
        .isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void batchesForAnIdleNodeOnABusyMachine() {
    for (int sample = 1; sample < SETTLING_SAMPLE_COUNT; sample++) {
      controller.updateFactor(0.1, 0.65, 0.1);
    }

    assertThat(controller.updateFactor(0.1, 0.65, 0.1)).isEqualTo(BatchController.MAX_FACTOR);
  }

  /** The model has the measured saving of long intervals. */
  @Test
  void settlesAlthoughTheFactorChangesTheUtilization() {
    double factor = 1;
    double previousFactor = 0;
    for (int sample = 0; sample < 50; sample++) {
      previousFactor = factor;
      factor = controller.updateFactor(0.52 * Math.pow(factor, -0.25), 0, 0);
    }

    assertThat(factor).isBetween(0.3, 1.0);
    assertThat(factor / previousFactor).isBetween(0.99, 1.01);
  }

  private double repeatLatency(int count, long readP99Millis) {
    double roundFactor = 0;
    for (int sample = 0; sample < count; sample++) {
      roundFactor = controller.updateRoundFactor(Duration.ofMillis(readP99Millis));
    }
    return roundFactor;
  }

  private double repeatSample(int count, double cpuUtilization, double eventLoopUtilization) {
    for (int sample = 1; sample < count; sample++) {
      controller.updateFactor(cpuUtilization, cpuUtilization, eventLoopUtilization);
    }
    return controller.updateFactor(cpuUtilization, cpuUtilization, eventLoopUtilization);
  }
}

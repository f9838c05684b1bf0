package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BatchControllerTest {
  private final BatchController controller = new BatchController();

  @Test
  void usesTheShortestIntervalsWithSpareCpus() {
    assertThat(repeatSample(20, 0.35, 0.6)).isEqualTo(BatchController.MIN_FACTOR);
  }

  @Test
  void usesTheLongestIntervalsWithinTwoSamplesOfABurst() {
    repeatSample(20, 0.1, 0.1);

    assertThat(repeatSample(2, 1, 0.1)).isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void batchesForOneSaturatedEventLoopOnAnIdleMachine() {
    assertThat(repeatSample(20, 0.1, 0.95)).isEqualTo(BatchController.MAX_FACTOR);
  }

  @Test
  void batchesForAnIdleNodeOnABusyMachine() {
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

  private double repeatSample(int count, double cpuUtilization, double eventLoopUtilization) {
    for (int sample = 1; sample < count; sample++) {
      controller.updateFactor(cpuUtilization, cpuUtilization, eventLoopUtilization);
    }
    return controller.updateFactor(cpuUtilization, cpuUtilization, eventLoopUtilization);
  }
}

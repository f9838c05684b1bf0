package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Random faults under load in three sites of 40 nodes. A seed takes minutes and 7 GB or more. */
@Tag("measurement")
final class LargeSiteSimulationTest {
  private static final int SEED_COUNT = 12;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void keepsAllPromises() {
    LongStream.range(0, SEED_COUNT).forEach(LargeSiteSimulationTest::runSeed);
  }

  private static void runSeed(long seed) {
    var run =
        new SimulationRun(
            seed,
            false,
            parameters ->
                RunParameters.createDefault(40, 256, 8)
                    .withBounds(parameters.queueMaxBytes(), parameters.tombstoneMaxBytes()));

    assertThatCode(run::runSimulation).as("seed %d", seed).doesNotThrowAnyException();

    System.out.printf("seed %d: %s%n", seed, run.deployment.log.counts);
    assertThat(run.deployment.log.getCount("writes")).as("seed %d", seed).isPositive();
  }
}

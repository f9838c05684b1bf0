package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ThreeSiteSimulationTest {
  private static final int FIXED_SEED_COUNT = 300;
  private static final int MAX_SEED_COUNT = 5 * FIXED_SEED_COUNT;

  @Test
  void keepsAllPromisesAndReachesRarePaths() {
    Set<String> missingPaths =
        new TreeSet<>(
            List.of(
                "unforced forks checked",
                "promotions interrupted",
                "own writes lost",
                "other writes lost",
                "diverged keys refused",
                "keys released",
                "sketches",
                "skips after an overflow",
                "skips by the catch-up policy",
                "sink resets",
                "Raft snapshots installed",
                "lost writes listed",
                "lost writes repeated",
                "sums read",
                "nodes added",
                "nodes removed",
                "handovers without a fault",
                "losses of a majority's disks",
                "losses of a source's disks",
                "losses of a sink's disks",
                "switchovers",
                "power losses during a sync"));

    // Any change of timing changes what a seed reaches, and some paths need hundreds of seeds.
    for (long firstSeed = 0;
        firstSeed < MAX_SEED_COUNT && !missingPaths.isEmpty();
        firstSeed += FIXED_SEED_COUNT) {
      LongStream.range(firstSeed, firstSeed + FIXED_SEED_COUNT)
          .parallel()
          .mapToObj(seed -> runSeed(seed).log.counts.keySet())
          .toList()
          .forEach(missingPaths::removeAll);
    }

    assertThat(missingPaths).isEmpty();
  }

  @Test
  void keepsAllPromisesDuringInterruptedTakeovers() {
    long quarantinedKeyCount =
        LongStream.range(0, 8)
            .parallel()
            .map(
                index ->
                    runSeed(SimulationRun.FIRST_TAKEOVER_SEED + index)
                        .log
                        .getCount("keys quarantined"))
            .sum();

    assertThat(quarantinedKeyCount).isPositive();
  }

  /** Every seed above the fixed ones that has ever failed. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        302, 303, 311, 319, 320, 323, 337, 358, 360, 370, 371, 375, 382, 388, 397, 411, 429, 461,
        465, 468, 478, 483, 487, 500, 526, 543, 549, 569, 578, 590, 602, 605, 632, 653, 654, 661,
        674, 682, 688, 710, 715, 726, 727, 762, 768, 779, 781, 784, 859, 885, 903, 939, 940, 1072,
        1073, 1241, 1491, 1675, 1895, 1962, 2013, 2014, 2033, 2120, 2153, 2303, 2379, 2391, 2433,
        2564, 2583, 2662, 2766, 2770, 2806, 2809, 2815, 2819, 3836, 5367, 6063, 6461, 8349, 10012,
        12041, 19484, 20010, 21367, 22608, 23392, 27079, 31095, 37639, 42820, 47942, 48763, 51728,
        74096, 79178, 88553, 91754, 500030914, 500032263
      })
  void passesASeedThatHasFailed(long seed) {
    runSeed(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void replaysASeedExactly(long seed) {
    Deployment first = runSeed(seed);
    Deployment second = runSeed(seed);

    assertThat(second.simulator.getTraceHash()).isEqualTo(first.simulator.getTraceHash());
    assertThat(second.log.counts).isEqualTo(first.log.counts);
  }

  private static Deployment runSeed(long seed) {
    var run = new SimulationRun(seed, false);
    assertThatCode(run::runSimulation)
        .as("replay with: scripts/simulate --trace %d", seed)
        .doesNotThrowAnyException();
    return run.deployment;
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ExtendedSimulationTest {
  private static final int FIXED_SEED_COUNT = 8;
  private static final int MAX_SEED_COUNT = 20 * FIXED_SEED_COUNT;

  @Test
  void keepsAllPromisesWithAllWritesAndCommands() {
    runUntilReached(
        SimulationRun.FIRST_EXTENDED_SEED, "lost writes listed", "sinks added", "sinks removed");
  }

  @Test
  void keepsAllPromisesWithReducedLimits() {
    runUntilReached(
        SimulationRun.FIRST_REDUCED_LIMITS_SEED, "lost writes repeated", "keys released");
  }

  @Test
  void keepsAllPromisesWithRestoresAndPausedSinks() {
    runUntilReached(
        SimulationRun.FIRST_RESTORE_SEED,
        "sources restored",
        "sinks restored",
        "runs with sinks left paused");
  }

  @Test
  void keepsAllPromisesWithSinkChangesRestoresAndRollbacks() {
    runUntilReached(
        SimulationRun.FIRST_COMBINED_SEED,
        "sinks removed",
        "sources restored",
        "promotions interrupted",
        "rollbacks of a site");
  }

  @Test
  void keepsAllPromisesWithPagedCollections() {
    runUntilReached(
        SimulationRun.FIRST_PAGED_SEED,
        "pages applied",
        "lost paged collections listed",
        "lost writes repeated");
  }

  private static void runUntilReached(long firstSeed, String... eventNames) {
    Set<String> missingEvents = new ConcurrentSkipListSet<>(List.of(eventNames));
    for (long start = firstSeed;
        start < firstSeed + MAX_SEED_COUNT && !missingEvents.isEmpty();
        start += FIXED_SEED_COUNT) {
      LongStream.range(start, start + FIXED_SEED_COUNT)
          .parallel()
          .forEach(seed -> missingEvents.removeAll(runSeed(seed)));
    }
    assertThat(missingEvents).isEmpty();
  }

  /** Returns the names of the seed's events. */
  private static Set<String> runSeed(long seed) {
    Map<String, Long> counts = new HashMap<>();
    Throwable failure = catchThrowable(() -> SimulationRun.runSeed(seed, false, counts));
    if (failure != null) {
      throw new AssertionError("replay with: scripts/simulate --trace " + seed, failure);
    }
    return counts.keySet();
  }
}

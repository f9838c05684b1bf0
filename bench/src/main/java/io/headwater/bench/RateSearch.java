package io.headwater.bench;

import io.headwater.bench.recording.RunRecording.SearchStep;
import java.util.List;
import java.util.OptionalInt;

/** Chooses the write rates of a search: doubling or halving from the first, then bisection. */
final class RateSearch {
  private static final int MAX_STEP_COUNT = 10;

  /** The search ends once the lowest failed rate is within this factor of the highest sustained. */
  private static final double RESOLUTION_FACTOR = 1.1;

  private RateSearch() {}

  /** Returns the rate of the step after {@code steps}, or nothing if the search has ended. */
  static OptionalInt selectNextRate(int firstRate, List<SearchStep> steps) {
    int sustained = 0;
    int failed = Integer.MAX_VALUE;
    for (SearchStep step : steps) {
      if (step.failure() == null) {
        sustained = Math.max(sustained, step.writesPerSecond());
      } else {
        failed = Math.min(failed, step.writesPerSecond());
      }
    }
    if (steps.size() >= MAX_STEP_COUNT || failed <= Math.max(1, RESOLUTION_FACTOR * sustained)) {
      return OptionalInt.empty();
    }
    if (failed == Integer.MAX_VALUE) {
      return OptionalInt.of(steps.isEmpty() ? firstRate : 2 * sustained);
    }
    return OptionalInt.of((sustained + failed) / 2);
  }
}

package io.headwater.bench.report;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.RunRecording.SearchStep;
import io.headwater.bench.recording.TimeSeries;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The intervals of a run that figures refer to.
 *
 * @param steady the load before the cut; in a search, the highest sustained step
 * @param catchUp from the heal until lag was above its bound for the last time; null without a cut,
 *     or if lag did not then stay within the bound for the settle time
 * @param afterCatchUp from the first 5 s with lag within its bound until the end of the load
 */
record Phases(
    Interval steady,
    @Nullable Interval cut,
    @Nullable Interval catchUp,
    @Nullable Interval afterCatchUp) {
  static final String STEADY = "steady";
  static final String WRITE_ONLY = "write_only";
  static final String READ_ONLY = "read_only";

  private static final double STABLE_SECONDS = 5;

  /** Returns the phases of {@code run} that have a duration, by their names in the report. */
  Map<String, Interval> listIntervals(RunRecording run) {
    Map<String, Interval> intervals = new LinkedHashMap<>();
    intervals.put(STEADY, steady);
    double endSeconds = run.timeline().endSeconds();
    if (cut != null) {
      double currentSeconds = catchUp == null ? endSeconds : catchUp.endSeconds();
      intervals.put("cut", cut);
      intervals.put("catch_up", new Interval(cut.endSeconds(), currentSeconds));
      intervals.put("after_catch_up", new Interval(currentSeconds, endSeconds));
    } else if (run.plan().mode() == BenchmarkPlan.Mode.CPU) {
      Interval writeOnly = run.plan().schedule().computeWriteOnlyInterval();
      intervals.put(WRITE_ONLY, writeOnly);
      intervals.put(READ_ONLY, new Interval(writeOnly.endSeconds(), endSeconds));
    } else if (run.plan().mode() != BenchmarkPlan.Mode.SEARCH) {
      intervals.put("after_steady", new Interval(steady.endSeconds(), endSeconds));
    }
    intervals.values().removeIf(interval -> interval.computeDurationSeconds() <= 0);
    return intervals;
  }

  static Phases findPhases(RunRecording run) {
    Interval cut = run.timeline().cut();
    if (cut == null) {
      Interval steady =
          run.timeline().searchSteps().stream()
              .filter(step -> step.failure() == null)
              .max(Comparator.comparingInt(SearchStep::writesPerSecond))
              .map(SearchStep::interval)
              .orElse(new Interval(0, run.plan().schedule().steadySeconds()));
      return new Phases(steady, null, null, null);
    }
    double endSeconds = run.timeline().endSeconds();
    double settleSeconds = run.plan().schedule().settleSeconds();
    TimeSeries lag = run.load().computeWorstLag();
    double currentSince = cut.endSeconds();
    Interval afterCatchUp = null;
    int endBucket = TimeSeries.toBucket(endSeconds);
    for (int bucket = TimeSeries.toBucket(currentSince); bucket < endBucket; bucket++) {
      double bucketEnd = TimeSeries.toSeconds(bucket + 1);
      if (lag.getValue(bucket) > BenchmarkPlan.MAX_LAG_MILLIS) {
        currentSince = bucketEnd;
      } else if (afterCatchUp == null
          && bucketEnd - currentSince >= Math.min(STABLE_SECONDS, settleSeconds)) {
        afterCatchUp = new Interval(currentSince, endSeconds);
      }
    }
    boolean settled = endSeconds - currentSince >= settleSeconds;
    return new Phases(
        new Interval(0, cut.startSeconds()),
        cut,
        settled ? new Interval(cut.endSeconds(), currentSince) : null,
        afterCatchUp);
  }
}

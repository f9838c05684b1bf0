package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computeLagPercentileSeconds;

import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.RunRecording.SearchStep;
import io.headwater.bench.recording.TimeSeries;
import org.HdrHistogram.Histogram;

/** Decides whether one step of the search for the highest write rate was sustained. */
public final class SearchStepEvaluator {
  /** Lag that grows faster would exceed its bound soon after a step of half a minute. */
  private static final double MAX_LAG_GROWTH_PER_SECOND = 0.01;

  private SearchStepEvaluator() {}

  /** {@code interval} consists of whole latency windows. */
  public static SearchStep evaluateStep(
      LoadRecording load, int writesPerSecond, Interval interval) {
    TimeSeries lag = load.computeWorstLag();
    Histogram latencies = load.writeLatencies().sumWindows(interval::overlapsInterval);
    double lagP99 = computeLagPercentileSeconds(lag, interval, 99);
    // The first third is left out, because lag rises once to the level of the new rate.
    double third = interval.computeDurationSeconds() / 3;
    double end = interval.endSeconds();
    double lagGrowth =
        computeLagPercentileSeconds(lag, new Interval(end - third, end), 50)
            - computeLagPercentileSeconds(lag, new Interval(end - 2 * third, end - third), 50);
    String failure = null;
    if (Statistics.computeOnScheduleFraction(latencies) < ValidityChecks.MIN_ON_SCHEDULE_FRACTION) {
      failure = "fewer than 99% of the writes succeeded on schedule";
    } else if (lagP99 > ValidityChecks.MAX_LAG_SECONDS) {
      failure = "lag p99 is above 2 s";
    } else if (lagGrowth / third > MAX_LAG_GROWTH_PER_SECOND) {
      failure = "lag grows by more than 10 ms per second";
    }
    return new SearchStep(
        writesPerSecond,
        interval,
        lagP99,
        Statistics.computePercentileMillis(latencies, 99),
        failure);
  }
}

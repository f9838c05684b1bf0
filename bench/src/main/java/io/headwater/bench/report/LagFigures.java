package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computeLagPercentileSeconds;
import static io.headwater.bench.report.Statistics.roundFigure;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import io.headwater.bench.recording.TimeSeries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lag of the worst sink as measured from outside, beside what {@code status} claimed.
 *
 * @param faultRecoverySeconds from the first signal of {@code --fault} until lag was above 2 s for
 *     the last time; 0 if it never was
 * @param catchUpRatio the catch-up time divided by the duration of the cut
 * @param statusCatchUpSeconds from the heal until {@code status} last reported more than 2 s
 * @param statusUnderstatementSeconds the largest amount by which a reported lag was proven too low;
 *     null without any reply to {@code status}
 */
public record LagFigures(
    double steadyP50Seconds,
    double steadyP99Seconds,
    double maxSeconds,
    @Nullable Double faultRecoverySeconds,
    @Nullable Double cutSeconds,
    @Nullable Double catchUpSeconds,
    @Nullable Double catchUpRatio,
    @Nullable Double afterCatchUpP99Seconds,
    @Nullable Double statusCatchUpSeconds,
    @Nullable Double statusUnderstatementSeconds) {

  static LagFigures computeFigures(RunRecording run, Phases phases) {
    TimeSeries lag = run.load().computeWorstLag();
    Interval cut = phases.cut();
    Interval catchUp = phases.catchUp();
    Interval after = phases.afterCatchUp();
    return new LagFigures(
        computeLagPercentileSeconds(lag, phases.steady(), 50),
        computeLagPercentileSeconds(lag, phases.steady(), 99),
        computeLagPercentileSeconds(lag, new Interval(0, run.timeline().endSeconds()), 100),
        cut == null ? computeFaultRecovery(run.timeline().restarts(), lag) : null,
        cut == null ? null : roundFigure(cut.computeDurationSeconds()),
        catchUp == null ? null : roundFigure(catchUp.computeDurationSeconds()),
        cut == null || catchUp == null
            ? null
            : roundFigure(catchUp.computeDurationSeconds() / cut.computeDurationSeconds()),
        after == null ? null : computeLagPercentileSeconds(lag, after, 99),
        cut == null ? null : computeStatusCatchUp(run.statuses(), cut.endSeconds()),
        run.statuses().isEmpty() ? null : computeUnderstatement(run));
  }

  private static @Nullable Double computeFaultRecovery(
      List<RunRecording.Restart> restarts, TimeSeries lag) {
    if (restarts.isEmpty()) {
      return null;
    }
    int startBucket = TimeSeries.toBucket(restarts.getFirst().interval().startSeconds());
    int endBucket = lag.getBucketCount();
    while (endBucket > 0 && lag.getValue(endBucket - 1) <= BenchmarkPlan.MAX_LAG_MILLIS) {
      endBucket--;
    }
    return TimeSeries.toSeconds(Math.max(0, endBucket - startBucket));
  }

  private static @Nullable Double computeStatusCatchUp(
      List<StatusSample> statuses, double healSeconds) {
    double lastExcessSeconds =
        statuses.stream()
            .filter(status -> status.lagSeconds() * 1000 > BenchmarkPlan.MAX_LAG_MILLIS)
            .mapToDouble(status -> status.request().endSeconds())
            .reduce(healSeconds, Math::max);
    return statuses.stream()
        .map(status -> status.request().endSeconds())
        .filter(timeSeconds -> timeSeconds > lastExcessSeconds)
        .findFirst()
        .map(timeSeconds -> roundFigure(timeSeconds - healSeconds))
        .orElse(null);
  }

  /**
   * A claim is refuted by a read that was sent after the claim was received, and that missed a
   * write acknowledged before the claimed complete time.
   */
  private static double computeUnderstatement(RunRecording run) {
    double understatement = 0;
    for (LoadRecording.Site sink : run.load().listSinks()) {
      double[] oldestMissing = findOldestMissingWrites(sink.provenLagMillis());
      for (StatusSample status : run.statuses()) {
        int bucket = Math.max(0, TimeSeries.toBucket(status.request().endSeconds()) + 1);
        if (status.sink().equals(sink.name()) && bucket < oldestMissing.length) {
          understatement =
              Math.max(
                  understatement, status.computeCompleteThroughSeconds() - oldestMissing[bucket]);
        }
      }
    }
    return roundFigure(understatement);
  }

  /** For each bucket, the acknowledgment time of the oldest write missed in it or later. */
  private static double[] findOldestMissingWrites(TimeSeries provenLagMillis) {
    double[] timesSeconds = new double[provenLagMillis.getBucketCount()];
    double oldestSeconds = Double.POSITIVE_INFINITY;
    for (int bucket = timesSeconds.length - 1; bucket >= 0; bucket--) {
      long lagMillis = provenLagMillis.getValue(bucket);
      if (lagMillis > 0) {
        oldestSeconds = Math.min(oldestSeconds, TimeSeries.toSeconds(bucket) - lagMillis / 1000.0);
      }
      timesSeconds[bucket] = oldestSeconds;
    }
    return timesSeconds;
  }
}

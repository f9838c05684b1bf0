package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computePercentileMillis;

import io.headwater.bench.recording.ErrorLog;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LatencySeries;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.RunRecording;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Latencies from the scheduled time. A failed request counts as 100,000 ms.
 *
 * @param worstReadP99Ms over the sites and {@code windows}; null if they contain no read
 * @param windows the 10 s windows without a deliberate restart
 * @param restartWindows the other windows
 */
public record RequestFigures(
    Summary writes,
    double writeP99OutsideRestartsMs,
    Map<String, Summary> reads,
    @Nullable Double worstReadP99Ms,
    ErrorLog failedAttempts,
    ErrorLog unknownOutcomes,
    List<Window> windows,
    List<Window> restartWindows) {
  /** All requests of one kind; those that succeeded within 1 s are on schedule. */
  public record Summary(
      long offeredCount,
      double onScheduleFraction,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs) {
    private static Summary summarizeSeries(LatencySeries series) {
      Histogram latencies = series.sumWindows(_ -> true);
      return new Summary(
          latencies.getTotalCount(),
          Statistics.computeOnScheduleFraction(latencies),
          computePercentileMillis(latencies, 50),
          computePercentileMillis(latencies, 99),
          computePercentileMillis(latencies, 99.9),
          computePercentileMillis(latencies, 100));
    }
  }

  /** {@code generatorDelayP99Ms} is the part of each latency that the generator itself caused. */
  public record Window(
      double startSeconds,
      Map<String, Double> readP99Ms,
      double writeP99Ms,
      double generatorDelayP99Ms,
      Map<String, LeaderWindow> leaders) {}

  /** The requests of one window that were first sent to one node; retries count in their time. */
  public record LeaderWindow(double readP99Ms, double writeP99Ms, double writeMaxMs) {
    private static LeaderWindow summarizeWindow(LoadRecording.Leader leader, int index) {
      Histogram writes = leader.writeLatencies().getWindow(index);
      return new LeaderWindow(
          computePercentileMillis(leader.readLatencies().getWindow(index), 99),
          computePercentileMillis(writes, 99),
          computePercentileMillis(writes, 100));
    }
  }

  static RequestFigures computeFigures(RunRecording run) {
    LoadRecording load = run.load();
    List<Window> windows = new ArrayList<>();
    List<Window> restartWindows = new ArrayList<>();
    for (int index = 0; index < load.writeLatencies().getWindowCount(); index++) {
      Interval interval = LatencySeries.getWindowInterval(index);
      Map<String, Double> readP99s = new LinkedHashMap<>();
      for (LoadRecording.Site site : load.sites()) {
        readP99s.put(
            site.name(), computePercentileMillis(site.readLatencies().getWindow(index), 99));
      }
      Map<String, LeaderWindow> leaders = new LinkedHashMap<>();
      for (Map.Entry<String, LoadRecording.Leader> leader : load.leaders().entrySet()) {
        leaders.put(leader.getKey(), LeaderWindow.summarizeWindow(leader.getValue(), index));
      }
      (containsRestart(run, interval) ? restartWindows : windows)
          .add(
              new Window(
                  interval.startSeconds(),
                  readP99s,
                  computePercentileMillis(load.writeLatencies().getWindow(index), 99),
                  computePercentileMillis(load.schedulingDelays().getWindow(index), 99),
                  leaders));
    }
    Map<String, Summary> reads = new LinkedHashMap<>();
    for (LoadRecording.Site site : load.sites()) {
      reads.put(site.name(), Summary.summarizeSeries(site.readLatencies()));
    }
    return new RequestFigures(
        Summary.summarizeSeries(load.writeLatencies()),
        computePercentileMillis(
            load.writeLatencies().sumWindows(window -> !containsRestart(run, window)), 99),
        reads,
        windows.stream()
            .flatMap(window -> window.readP99Ms.values().stream())
            .filter(p99 -> p99 > 0)
            .max(Double::compare)
            .orElse(null),
        load.failedAttempts(),
        load.unknownOutcomes(),
        windows,
        restartWindows);
  }

  private static boolean containsRestart(RunRecording run, Interval window) {
    return run.timeline().restarts().stream()
        .anyMatch(restart -> restart.interval().overlapsInterval(window));
  }
}

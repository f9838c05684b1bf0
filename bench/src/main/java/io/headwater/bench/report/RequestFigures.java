package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computePercentileMillis;

import io.headwater.bench.recording.ErrorLog;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LatencySeries;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.ResourceSample;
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
 * @param writeP99MsByPhase over the windows that overlap each phase
 * @param worstReadP99Ms over the sites and {@code windows}; null if they contain no read
 * @param windows the 10 s windows without a deliberate restart
 * @param restartWindows the other windows
 */
public record RequestFigures(
    Summary writes,
    Map<String, Double> writeP99MsByPhase,
    double writeP99OutsideRestartsMs,
    Map<String, Summary> reads,
    @Nullable Double worstReadP99Ms,
    ErrorLog failedAttempts,
    ErrorLog unknownOutcomes,
    List<Window> windows,
    List<Window> restartWindows) {
  private static final double PHASE_TOLERANCE_SECONDS = 0.1;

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

  /**
   * The latencies of one window, and what may explain them.
   *
   * @param generatorDelayP99Ms the part of each latency that the generator itself caused
   * @param echoP99Ms the round trip to an echo server on the generator's machine
   * @param stealSeconds the time that the hypervisor withheld, summed over that machine's CPUs
   */
  public record Window(
      double startSeconds,
      Map<String, Double> readP99Ms,
      double writeP99Ms,
      double generatorDelayP99Ms,
      double echoP99Ms,
      double stealSeconds,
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

  static RequestFigures computeFigures(RunRecording run, Phases phases) {
    LoadRecording load = run.load();
    List<Window> windows = new ArrayList<>();
    List<Window> restartWindows = new ArrayList<>();
    int windowCount =
        Math.max(
            load.writeLatencies().getWindowCount(),
            load.sites().getFirst().readLatencies().getWindowCount());
    for (int index = 0; index < windowCount; index++) {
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
                  computePercentileMillis(run.echoLatencies().getWindow(index), 99),
                  Statistics.roundFigure(
                      Statistics.computeIncrease(
                          run.resources(), interval, ResourceSample::stealSeconds)),
                  leaders));
    }
    Map<String, Summary> reads = new LinkedHashMap<>();
    for (LoadRecording.Site site : load.sites()) {
      reads.put(site.name(), Summary.summarizeSeries(site.readLatencies()));
    }
    Map<String, Double> writeP99s = new LinkedHashMap<>();
    phases
        .listIntervals(run)
        .forEach(
            (name, phase) ->
                writeP99s.put(
                    name,
                    computePercentileMillis(
                        load.writeLatencies().sumWindows(window -> isInPhase(window, phase)), 99)));
    writeP99s.remove(Phases.READ_ONLY);
    return new RequestFigures(
        Summary.summarizeSeries(load.writeLatencies()),
        writeP99s,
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

  /** A phase that is scheduled to end with a window ends slightly later. */
  private static boolean isInPhase(Interval window, Interval phase) {
    return phase.overlapsInterval(
        new Interval(window.startSeconds() + PHASE_TOLERANCE_SECONDS, window.endSeconds()));
  }

  private static boolean containsRestart(RunRecording run, Interval window) {
    return run.timeline().restarts().stream()
        .anyMatch(restart -> restart.interval().overlapsInterval(window));
  }
}

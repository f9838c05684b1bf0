package io.headwater.bench.report;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LatencySeries;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The recording of a valid run at 1,000 writes/s, which tests then modify: 20 s of steady load at
 * 50 bytes per write per sink, a cut until 60 s, catch-up on a full link until 70 s, and 30 s more.
 */
final class SyntheticRun {
  static final long MEMORY_BOUND_BYTES = 1 << 30;
  static final long QUEUE_BOUND_BYTES = 1 << 20;

  private static final int END_SECONDS = 100;

  final LoadRecording load = LoadRecording.createEmpty(List.of("a", "b", "c"));
  final LatencySeries echoLatencies = new LatencySeries();
  final List<ResourceSample> resources = new ArrayList<>();
  final List<StatusSample> statuses = new ArrayList<>();
  final List<RunRecording.Restart> restarts = new ArrayList<>();
  final Map<String, Long> keyCounts = new HashMap<>(Map.of("a", 400L, "b", 400L, "c", 400L));
  BenchmarkPlan.Recovery recovery = BenchmarkPlan.Recovery.DEFAULT;
  BenchmarkPlan.Fault fault = BenchmarkPlan.Fault.NONE;
  BenchmarkPlan.Mode mode = BenchmarkPlan.Mode.CUT;
  BenchmarkPlan.Outage outage = BenchmarkPlan.Outage.SINGLE_CUT;
  Interval linkUp;
  boolean rebuild;
  int processCount = 1;
  int processIndex;

  SyntheticRun() {
    long sentBytes = 0;
    for (int second = 0; second < END_SECONDS; second++) {
      boolean behind = second >= 20 && second < 70;
      long lagMillis = behind ? (second - 20) * 1000L + 100 : 100;
      recordRequests(load.writeLatencies(), second, 1000, 5);
      for (LoadRecording.Site site : load.sites()) {
        recordRequests(site.readLatencies(), second, 1000, 1);
      }
      load.acknowledgedWrites().addValue(second * 1000L, 1000);
      recordLag(second, second + 1, lagMillis);
      load.sites().get(1).provenLagMillis().recordMaximum(second * 1000L, lagMillis);
      recordStatus(second, lagMillis / 1000.0 + 0.1);
      resources.add(createSample(second, sentBytes, 1000));
      sentBytes += !behind ? 100_000 : second >= 60 ? 400_000 : 0;
    }
  }

  static void recordRequests(LatencySeries series, int second, int count, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      series.recordLatency(second * 1_000_000_000L, latencyMillis * 1000);
    }
  }

  static ResourceSample createSample(int second, long sentBytes, long residentBytes) {
    return createSample(second, sentBytes, residentBytes, 2000, 1000);
  }

  static ResourceSample createSample(
      int second, long sentBytes, long residentBytes, long memoryBytes, long queueBytes) {
    return new ResourceSample(
        second,
        new ResourceSample.LinkCounters(sentBytes, sentBytes / 10),
        List.of(
            new ResourceSample.NodeUsage(
                "a",
                "a-1",
                new ResourceSample.Work(second / 2.0, 0, 0, 0),
                residentBytes,
                memoryBytes,
                second * 1_000_000L,
                queueBytes)),
        0,
        Math.max(0, second - 90),
        0);
  }

  void recordLag(int startSecond, int endSecond, long lagMillis) {
    for (long millis = startSecond * 1000L; millis < endSecond * 1000L; millis += 100) {
      load.sites().get(1).lagMillis().recordMaximum(millis, lagMillis);
    }
  }

  void recordStatus(int second, double lagSeconds) {
    statuses.add(
        new StatusSample(new Interval(second, second + 0.01), "b", "streaming", lagSeconds, 0, 0));
  }

  RunRecording buildRecording() {
    var plan =
        new BenchmarkPlan(
            "test",
            mode,
            recovery,
            new WorkloadConfig(1, 100, WorkloadConfig.Writers.ZIPF, ValueFormat.JSON),
            0,
            new BenchmarkPlan.Load(1000, 3000, false, false, 0, 1, 1, processCount),
            new BenchmarkPlan.Schedule(
                0, 20, 40, outage, 10, 120, false, false, false, fault, rebuild),
            new BenchmarkPlan.Cluster(
                3, 3, 3.2, List.of(80.0), MEMORY_BOUND_BYTES, true, QUEUE_BOUND_BYTES, Map.of()));
    return new RunRecording(
        RunRecording.FORMAT_VERSION,
        plan,
        List.of(processIndex),
        0,
        new RunRecording.Timeline(
            1,
            mode == BenchmarkPlan.Mode.CUT && fault == BenchmarkPlan.Fault.NONE
                ? new Interval(20, 60)
                : null,
            linkUp,
            END_SECONDS,
            restarts,
            null,
            null,
            List.of()),
        load,
        echoLatencies,
        new RunRecording.Comparison(500, 400 / processCount, keyCounts),
        resources,
        statuses);
  }

  BenchmarkReport computeReport() {
    return BenchmarkReport.computeReport(buildRecording());
  }
}

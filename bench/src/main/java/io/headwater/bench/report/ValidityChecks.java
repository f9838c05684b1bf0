package io.headwater.bench.report;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ErrorLog;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import io.headwater.bench.report.Condition.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Evaluates the conditions under which a result is valid. */
final class ValidityChecks {
  static final double MIN_ON_SCHEDULE_FRACTION = 0.99;
  static final double MAX_LAG_SECONDS = BenchmarkPlan.MAX_LAG_MILLIS / 1000.0;

  private static final double MAX_WRITE_P99_MILLIS = 25;
  private static final double MAX_READ_P99_MILLIS = 10;
  private static final double MAX_FAILOVER_MILLIS = 2000;
  private static final double MAX_LAG_RECOVERY_SECONDS = 5;

  /** Covers rounding to milliseconds and the offsets between generator machines' clocks. */
  private static final double MAX_UNDERSTATEMENT_SECONDS = 0.02;

  /** A resource sample is not instantaneous, so it can see a kill that follows its timestamp. */
  private static final double SAMPLE_DURATION_SECONDS = 2;

  private final RunRecording run;
  private final List<Condition> conditions = new ArrayList<>();

  private ValidityChecks(RunRecording run) {
    this.run = run;
  }

  static List<Condition> evaluateConditions(
      RunRecording run, RequestFigures requests, LagFigures lag, ResourceFigures resources) {
    var checks = new ValidityChecks(run);
    if (run.plan().mode() == BenchmarkPlan.Mode.SEARCH) {
      boolean found =
          run.timeline().searchSteps().stream().anyMatch(step -> step.failure() == null);
      checks.addCondition("rate_sustained", found, "at least one step must be sustained", false);
    } else {
      checks.checkRequests(requests);
      checks.checkLag(lag, resources);
    }
    checks.checkAnswers();
    checks.checkMaximum(
        "status_understatement_seconds",
        lag.statusUnderstatementSeconds(),
        MAX_UNDERSTATEMENT_SECONDS,
        true);
    checks.checkResources(resources);
    return checks.conditions;
  }

  private void checkRequests(RequestFigures requests) {
    double fraction =
        requests.reads().values().stream()
            .filter(reads -> reads.offeredCount() > 0)
            .map(RequestFigures.Summary::onScheduleFraction)
            .reduce(requests.writes().onScheduleFraction(), Math::min);
    addCondition(
        "requests_on_schedule",
        fraction >= MIN_ON_SCHEDULE_FRACTION,
        String.format(
            Locale.ROOT,
            "%.3f%% for the worst of the writes and each site's reads, minimum 99%%",
            100 * fraction),
        false);
    BenchmarkPlan.Fault fault = run.plan().schedule().fault();
    if (fault == BenchmarkPlan.Fault.NONE) {
      double worstP99 =
          requests.writeP99MsByPhase().values().stream()
              .reduce(requests.writes().p99Ms(), Math::max);
      checkMaximum("write_p99_ms", worstP99, MAX_WRITE_P99_MILLIS, false);
    } else {
      checkMaximum(
          "write_p99_ms", requests.writeP99OutsideRestartsMs(), MAX_WRITE_P99_MILLIS, false);
      checkMaximum("slowest_write_ms", requests.writes().maxMs(), MAX_FAILOVER_MILLIS, false);
    }
    if (fault == BenchmarkPlan.Fault.RESTART) {
      checkErrors("no_unknown_outcomes", requests.unknownOutcomes(), "unknown outcomes");
    }
    checkMaximum(
        "read_p99_ms_in_every_window", requests.worstReadP99Ms(), MAX_READ_P99_MILLIS, false);
  }

  private void checkLag(LagFigures lag, ResourceFigures resources) {
    checkMaximum(
        "steady_lag_p99_seconds",
        run.load().listSinks().isEmpty() ? null : lag.steadyP99Seconds(),
        MAX_LAG_SECONDS,
        false);
    if (lag.faultRecoverySeconds() != null) {
      checkMaximum(
          "lag_recovery_seconds", lag.faultRecoverySeconds(), MAX_LAG_RECOVERY_SECONDS, false);
    }
    if (run.plan().schedule().rebuild()) {
      addCondition(
          "rebuild_finished",
          run.timeline().rebuild() != null,
          "the rebuild must end under load",
          false);
    }
    if (run.timeline().cut() == null) {
      return;
    }
    addCondition(
        "caught_up",
        lag.catchUpSeconds() != null,
        "lag must end within 2 s for " + run.plan().schedule().settleSeconds() + " s of load",
        false);
    checkMaximum(
        "lag_p99_seconds_after_catch_up", lag.afterCatchUpP99Seconds(), MAX_LAG_SECONDS, false);
    if (run.plan().recovery() == BenchmarkPlan.Recovery.OVERFLOW) {
      addCondition(
          "queue_overflowed",
          run.statuses().isEmpty() ? null : resources.queueOverflowCount() > 0,
          resources.queueOverflowCount() + " overflows, minimum 1",
          false);
    }
    Interval linkUp = run.timeline().linkUp();
    if (linkUp != null) {
      checkOutage(linkUp);
    }
  }

  /** Requires the last status of a sink before the last cut to show what {@code --outage} needs. */
  private void checkOutage(Interval linkUp) {
    Map<String, StatusSample> lastStatuses = new TreeMap<>();
    run.statuses().stream()
        .filter(status -> status.request().overlapsInterval(linkUp))
        .forEach(status -> lastStatuses.put(status.sink(), status));
    List<String> states = lastStatuses.values().stream().map(StatusSample::state).toList();
    String expectedState =
        run.plan().schedule().outage() == BenchmarkPlan.Outage.PAUSED_SINK ? "paused" : "fullsync";
    addCondition(
        "sink_state_before_last_cut",
        run.statuses().isEmpty() ? null : states.contains(expectedState),
        states + ", expected one " + expectedState,
        false);
  }

  private void checkAnswers() {
    checkErrors("no_wrong_answers", run.load().wrongAnswers(), "wrong answers");
    RunRecording.Comparison comparison = run.comparison();
    checkErrors(
        "final_values_equal",
        run.load().mismatches(),
        "mismatches among " + comparison.comparedKeyCount() + " keys");
    boolean complete =
        run.processIndexes().size() == run.plan().load().processCount()
            && !comparison.siteKeyCounts().isEmpty();
    boolean equal =
        comparison.siteKeyCounts().values().stream()
            .allMatch(count -> count == comparison.expectedKeyCount());
    addCondition(
        "final_key_counts_equal",
        complete ? equal : null,
        comparison.siteKeyCounts() + ", expected " + comparison.expectedKeyCount(),
        true);
  }

  private void checkResources(ResourceFigures resources) {
    BenchmarkPlan.Cluster cluster = run.plan().cluster();
    checkBound("resident_bytes", resources.maxResidentBytes(), cluster.nodeMemoryBytes());
    if (cluster.pageCacheLimited()) {
      checkBound(
          "resident_and_cached_bytes",
          resources.maxResidentAndCachedBytes(),
          cluster.nodeMemoryBytes());
    }
    checkBound("queue_bytes", resources.maxQueueBytes(), cluster.queueMaxBytes());
    var exitedNodes = new TreeSet<String>();
    for (ResourceSample sample : run.resources()) {
      var interval =
          new Interval(sample.timeSeconds(), sample.timeSeconds() + SAMPLE_DURATION_SECONDS);
      sample.nodes().stream()
          .filter(node -> node.residentBytes() == 0 && !isRestarting(node.name(), interval))
          .forEach(node -> exitedNodes.add(node.name()));
    }
    addCondition(
        "no_unplanned_node_exit",
        resources.maxResidentBytes().isEmpty() ? null : exitedNodes.isEmpty(),
        "nodes that exited: " + exitedNodes,
        true);
  }

  private boolean isRestarting(String node, Interval interval) {
    return run.timeline().restarts().stream()
        .anyMatch(
            restart ->
                restart.node().equals(node) && restart.interval().overlapsInterval(interval));
  }

  private void checkBound(String name, Map<String, Long> bytesByNode, long boundBytes) {
    Long bytes = bytesByNode.values().stream().max(Long::compare).orElse(null);
    Boolean passed = (bytes == null || boundBytes == 0) ? null : bytes <= boundBytes;
    addCondition(name, passed, bytes + " on one node, maximum " + boundBytes, false);
  }

  private void checkMaximum(
      String name, @Nullable Double value, double maximum, boolean correctness) {
    addCondition(
        name, value == null ? null : value <= maximum, value + ", maximum " + maximum, correctness);
  }

  private void checkErrors(String name, ErrorLog errors, String description) {
    String examples = errors.getCount() == 0 ? "" : ": " + String.join("; ", errors.getExamples());
    addCondition(
        name, errors.getCount() == 0, errors.getCount() + " " + description + examples, true);
  }

  /** {@code passed} is null if the quantity was not measured. */
  private void addCondition(
      String name, @Nullable Boolean passed, String detail, boolean correctness) {
    Verdict verdict = Verdict.NOT_MEASURED;
    if (passed != null) {
      verdict = passed ? Verdict.PASS : Verdict.FAIL;
    }
    conditions.add(new Condition(name, verdict, detail, correctness));
  }
}

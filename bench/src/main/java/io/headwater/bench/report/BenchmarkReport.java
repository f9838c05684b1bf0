package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.roundFigure;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.RunRecording.SearchStep;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The JSON result of a run. A figure that the run did not measure is null.
 *
 * @param valid whether every condition was measured and met
 */
public record BenchmarkReport(
    String scale,
    boolean valid,
    Verdict verdict,
    List<Condition> conditions,
    LagFigures lag,
    @Nullable LinkFigures link,
    @Nullable Search search,
    RunRecording.Timeline timeline,
    RunRecording.Comparison comparison,
    ResourceFigures resources,
    RequestFigures requests,
    BenchmarkPlan plan) {
  /** The result of all conditions together. */
  public enum Verdict {
    @JsonProperty("valid")
    VALID,
    /** No condition failed, but one was not measured. */
    @JsonProperty("incomplete")
    INCOMPLETE,
    @JsonProperty("invalid")
    INVALID;

    private static Verdict combineConditions(List<Condition> conditions) {
      List<Condition.Verdict> verdicts = conditions.stream().map(Condition::verdict).toList();
      if (verdicts.contains(Condition.Verdict.FAIL)) {
        return INVALID;
      }
      return verdicts.contains(Condition.Verdict.NOT_MEASURED) ? INCOMPLETE : VALID;
    }
  }

  /** The highest sustained rate, and its ratio to the rate for which the link is sized. */
  public record Search(int maxWritesPerSecond, double multipleOfPeak) {}

  public static BenchmarkReport computeReport(RunRecording run) {
    Phases phases = Phases.findPhases(run);
    RequestFigures requests = RequestFigures.computeFigures(run, phases);
    LagFigures lag = LagFigures.computeFigures(run, phases);
    ResourceFigures resources = ResourceFigures.computeFigures(run, phases);
    List<Condition> conditions = ValidityChecks.evaluateConditions(run, requests, lag, resources);
    double peakRate = run.plan().load().writesPerSecond();
    Verdict verdict = Verdict.combineConditions(conditions);
    return new BenchmarkReport(
        formatScale(run.plan()),
        verdict == Verdict.VALID,
        verdict,
        conditions,
        lag,
        LinkFigures.computeFigures(run, phases),
        run.timeline().searchSteps().stream()
            .filter(step -> step.failure() == null)
            .map(SearchStep::writesPerSecond)
            .max(Integer::compare)
            .map(rate -> new Search(rate, roundFigure(rate / peakRate)))
            .orElse(null),
        run.timeline(),
        run.comparison(),
        resources,
        requests,
        run.plan());
  }

  /** Returns the label that must accompany every figure of a run with {@code plan}. */
  public static String formatScale(BenchmarkPlan plan) {
    String course =
        plan.mode() == BenchmarkPlan.Mode.CUT
            ? formatNumber(plan.schedule().cutSeconds())
                + switch (plan.schedule().outage()) {
                  case SINGLE_CUT -> " s cut, ";
                  case SECOND_CUT -> " s outage with a second cut, ";
                  case PAUSED_SINK -> " s outage with a paused sink, ";
                }
                + plan.recovery()
                + " recovery"
            : plan.mode().name();
    return String.format(
        Locale.ROOT,
        "1/%s of the load (%s): %d x %d nodes, %,d writes/s, %,d reads/s, %s Mbit/s, %,d keys (%s GB), %s, %s",
        formatNumber(BenchmarkPlan.PEAK_WRITES_PER_SECOND / (double) plan.load().writesPerSecond()),
        plan.profile(),
        plan.cluster().siteCount(),
        plan.cluster().nodeCount(),
        plan.load().writesPerSecond(),
        plan.load().readsPerSecond(),
        formatNumber(plan.cluster().linkMbps()),
        plan.countWorkloadKeys() + plan.fillerKeyCount(),
        formatNumber(plan.estimateDataBytes() / 1e9),
        plan.cluster().pageCacheLimited()
            ? formatNumber(plan.cluster().nodeMemoryBytes() / 1e9) + " GB per node with page cache"
            : "page cache not limited",
        (plan.workload().writers() + ", " + plan.workload().valueFormat() + ", " + course)
            .toLowerCase(Locale.ROOT));
  }

  static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(roundFigure(value)).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}

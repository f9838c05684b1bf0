package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computeIncrease;
import static io.headwater.bench.report.Statistics.computePercentileMillis;
import static io.headwater.bench.report.Statistics.roundFigure;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.NodeUsage;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The use of CPU, memory and disk.
 *
 * @param phases by name: steady, cut and catch_up
 * @param maxResidentBytes by node; empty if the nodes run on other machines
 * @param maxQueueBytesPerNode the site's queue as {@code status} reports it, times the replication
 *     factor, divided by the number of nodes
 */
public record ResourceFigures(
    Map<String, PhaseUsage> phases,
    Map<String, Long> maxResidentBytes,
    @Nullable Long maxQueueBytesPerNode,
    long queueOverflowCount,
    double generatorDelayP99Ms,
    double generatorDelayMaxMs) {
  /**
   * Mean rates within one phase.
   *
   * @param cpuMicrosPerWrite by site: all CPU time of its nodes, that of the reads included
   * @param deviceWriteMbPerSecond of the whole machine
   */
  public record PhaseUsage(
      Map<String, Double> cpuCores,
      Map<String, Double> cpuMicrosPerWrite,
      @Nullable Double deviceWriteMbPerSecond,
      double generatorCpuCores) {}

  static ResourceFigures computeFigures(RunRecording run, Phases phases) {
    Map<String, PhaseUsage> usages = new LinkedHashMap<>();
    usages.put("steady", computeUsage(run, phases.steady()));
    if (phases.cut() != null) {
      usages.put("cut", computeUsage(run, phases.cut()));
    }
    if (phases.catchUp() != null && phases.catchUp().computeDurationSeconds() > 0) {
      usages.put("catch_up", computeUsage(run, phases.catchUp()));
    }
    Map<String, Long> maxResidentBytes = new LinkedHashMap<>();
    for (ResourceSample sample : run.resources()) {
      sample
          .nodes()
          .forEach(node -> maxResidentBytes.merge(node.name(), node.residentBytes(), Math::max));
    }
    BenchmarkPlan.Cluster cluster = run.plan().cluster();
    Histogram delays = run.load().schedulingDelays().sumWindows(_ -> true);
    return new ResourceFigures(
        usages,
        maxResidentBytes,
        run.statuses().stream()
            .map(status -> status.queueBytes() * cluster.replicationFactor() / cluster.nodeCount())
            .max(Long::compare)
            .orElse(null),
        countOverflows(run),
        computePercentileMillis(delays, 99),
        computePercentileMillis(delays, 100));
  }

  /** Sums the increases of the worst sink's counter, which a restart may reset. */
  private static long countOverflows(RunRecording run) {
    Map<String, Long> previousCounts = new LinkedHashMap<>();
    Map<String, Long> increases = new LinkedHashMap<>();
    for (StatusSample status : run.statuses()) {
      Long previous = previousCounts.put(status.sink(), status.queueOverflowCount());
      if (previous != null) {
        increases.merge(
            status.sink(), Math.max(0, status.queueOverflowCount() - previous), Long::sum);
      }
    }
    return increases.values().stream().reduce(0L, Math::max);
  }

  private static PhaseUsage computeUsage(RunRecording run, Interval interval) {
    double seconds = interval.computeDurationSeconds();
    long writeCount = Math.max(1, run.load().acknowledgedWrites().computeSum(interval));
    Map<String, Double> cores = sumCpuSeconds(run, interval, NodeUsage::name);
    cores.replaceAll((_, cpuSeconds) -> roundFigure(cpuSeconds / seconds));
    Map<String, Double> micros = sumCpuSeconds(run, interval, NodeUsage::site);
    micros.replaceAll((_, cpuSeconds) -> roundFigure(cpuSeconds * 1e6 / writeCount));
    double writtenBytes =
        computeIncrease(run.resources(), interval, sample -> (double) sample.deviceWriteBytes());
    return new PhaseUsage(
        cores,
        micros,
        writtenBytes == 0 ? null : roundFigure(writtenBytes / 1e6 / seconds),
        roundFigure(
            computeIncrease(run.resources(), interval, ResourceSample::generatorCpuSeconds)
                / seconds));
  }

  private static Map<String, Double> sumCpuSeconds(
      RunRecording run, Interval interval, Function<NodeUsage, String> group) {
    List<NodeUsage> nodes =
        run.resources().isEmpty() ? List.of() : run.resources().getFirst().nodes();
    Map<String, Double> sums = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      int nodeIndex = index;
      sums.merge(
          group.apply(nodes.get(index)),
          computeIncrease(
              run.resources(), interval, sample -> sample.nodes().get(nodeIndex).cpuSeconds()),
          Double::sum);
    }
    return sums;
  }
}

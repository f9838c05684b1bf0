package io.headwater.bench.report;

import static io.headwater.bench.report.Statistics.computeIncrease;
import static io.headwater.bench.report.Statistics.computePercentileMillis;
import static io.headwater.bench.report.Statistics.roundFigure;

import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.NodeUsage;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The use of CPU, memory and disk. Maxima are by node, and empty if the nodes run on other
 * machines.
 *
 * @param cpuMicrosPerWrite of all nodes together, in a phase without reads; null if there is none
 * @param cpuMicrosPerRead by site, in a phase without writes; empty if there is none
 * @param maxResidentAndCachedBytes empty unless the page cache is limited
 * @param maxQueueBytes the queues and retained records of all replicas on each source node
 * @param maxDiskBytes the size of each data directory
 */
public record ResourceFigures(
    Map<String, PhaseUsage> phases,
    @Nullable Double cpuMicrosPerWrite,
    Map<String, Double> cpuMicrosPerRead,
    Map<String, Long> maxResidentBytes,
    Map<String, Long> maxResidentAndCachedBytes,
    Map<String, Long> maxQueueBytes,
    Map<String, Long> maxDiskBytes,
    long queueOverflowCount,
    double generatorDelayP99Ms,
    double generatorDelayMaxMs) {
  /**
   * The use within one phase.
   *
   * @param cpuSeconds by site
   * @param cpuCores by node
   * @param readCallMb by site: what read system calls returned
   * @param deviceReadMb by site: what came from disks
   * @param diskGrowthMb by node: the change in the size of its data directory
   * @param cpuMicrosPerWrite by site: all CPU time of its nodes, that of the reads included
   * @param deviceWriteMbPerSecond of the whole machine
   */
  public record PhaseUsage(
      Map<String, Double> cpuSeconds,
      Map<String, Double> cpuCores,
      Map<String, Double> cpuMicrosPerWrite,
      Map<String, Double> readCallMb,
      Map<String, Double> deviceReadMb,
      Map<String, Double> diskGrowthMb,
      @Nullable Double deviceWriteMbPerSecond,
      double generatorCpuCores) {}

  static ResourceFigures computeFigures(RunRecording run, Phases phases) {
    Map<String, PhaseUsage> usages = new LinkedHashMap<>();
    Map<String, Interval> intervals = phases.listIntervals(run);
    intervals.forEach(
        (name, interval) ->
            usages.put(
                name,
                computeUsage(
                    run,
                    interval,
                    name.equals(Phases.READ_ONLY)
                        ? 0
                        : run.load().acknowledgedWrites().computeSum(interval))));
    PhaseUsage writeOnly =
        usages.get(run.plan().load().readsPerSecond() == 0 ? Phases.STEADY : Phases.WRITE_ONLY);
    Interval readOnly = intervals.get(Phases.READ_ONLY);
    Histogram delays = run.load().schedulingDelays().sumWindows(_ -> true);
    return new ResourceFigures(
        usages,
        writeOnly == null
            ? null
            : writeOnly.cpuMicrosPerWrite.values().stream()
                .reduce(Double::sum)
                .map(Statistics::roundFigure)
                .orElse(null),
        readOnly == null ? Map.of() : computeMicrosPerRead(run, readOnly),
        findMaxima(run, NodeUsage::residentBytes),
        findMaxima(run, node -> node.memoryBytes() == 0 ? null : node.memoryBytes()),
        findMaxima(run, NodeUsage::queueBytes),
        findMaxima(run, NodeUsage::diskBytes),
        countOverflows(run),
        computePercentileMillis(delays, 99),
        computePercentileMillis(delays, 100));
  }

  private static Map<String, Long> findMaxima(
      RunRecording run, Function<NodeUsage, @Nullable Long> gauge) {
    Map<String, Long> maxima = new LinkedHashMap<>();
    for (ResourceSample sample : run.resources()) {
      for (NodeUsage node : sample.nodes()) {
        Long value = gauge.apply(node);
        if (value != null) {
          maxima.merge(node.name(), value, Math::max);
        }
      }
    }
    return maxima;
  }

  private static Map<String, Double> computeMicrosPerRead(RunRecording run, Interval interval) {
    Map<String, Double> micros =
        sumIncreases(run, interval, NodeUsage::site, ResourceFigures::getCpuSeconds, 1e6);
    for (LoadRecording.Site site : run.load().sites()) {
      long readCount = site.readLatencies().sumWindows(interval::overlapsInterval).getTotalCount();
      micros.computeIfPresent(
          site.name(), (_, total) -> readCount == 0 ? null : roundFigure(total / readCount));
    }
    return micros;
  }

  private static double getCpuSeconds(NodeUsage node) {
    return node.work().cpuSeconds();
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

  private static PhaseUsage computeUsage(RunRecording run, Interval interval, long writeCount) {
    double seconds = interval.computeDurationSeconds();
    double writtenBytes =
        computeIncrease(run.resources(), interval, sample -> (double) sample.deviceWriteBytes());
    return new PhaseUsage(
        sumIncreases(run, interval, NodeUsage::site, ResourceFigures::getCpuSeconds, 1),
        sumIncreases(run, interval, NodeUsage::name, ResourceFigures::getCpuSeconds, 1 / seconds),
        writeCount == 0
            ? Map.of()
            : sumIncreases(
                run, interval, NodeUsage::site, ResourceFigures::getCpuSeconds, 1e6 / writeCount),
        sumIncreases(
            run, interval, NodeUsage::site, node -> (double) node.work().readCallBytes(), 1e-6),
        sumIncreases(
            run, interval, NodeUsage::site, node -> (double) node.work().deviceReadBytes(), 1e-6),
        sumIncreases(run, interval, NodeUsage::name, node -> (double) node.diskBytes(), 1e-6),
        writtenBytes == 0 ? null : roundFigure(writtenBytes / 1e6 / seconds),
        roundFigure(
            computeIncrease(run.resources(), interval, ResourceSample::generatorCpuSeconds)
                / seconds));
  }

  /** Returns {@code factor} times the increase of {@code counter} for each group of nodes. */
  private static Map<String, Double> sumIncreases(
      RunRecording run,
      Interval interval,
      Function<NodeUsage, String> group,
      ToDoubleFunction<NodeUsage> counter,
      double factor) {
    List<NodeUsage> nodes =
        run.resources().isEmpty() ? List.of() : run.resources().getFirst().nodes();
    Map<String, Double> sums = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      int nodeIndex = index;
      sums.merge(
          group.apply(nodes.get(index)),
          computeIncrease(
              run.resources(),
              interval,
              sample -> counter.applyAsDouble(sample.nodes().get(nodeIndex))),
          Double::sum);
    }
    sums.replaceAll((_, sum) -> roundFigure(factor * sum));
    return sums;
  }
}

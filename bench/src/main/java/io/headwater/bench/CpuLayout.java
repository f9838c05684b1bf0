package io.headwater.bench;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.runtime.CpuAssignment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The division of one machine's CPUs among local nodes and the generator. Each source node and each
 * generator thread has CPUs of its own. A sink node has one for requests, and all sinks share the
 * rest, except the last, which is left to the operating system (journal/cpu-assignment.md).
 *
 * @param nodes in the order of sites, the source first
 */
record CpuLayout(List<CpuAssignment> nodes, CpuAssignment generator) {
  private static final int DEFAULT_SOURCE_CPU_COUNT = 4;
  private static final int DEFAULT_MIN_WRITES_PER_SECOND = 10_000;
  private static final double DEFAULT_MIN_CPUS_PER_SINK_NODE = 2.5;
  private static final double REQUEST_CPU_FRACTION = 0.4;

  /**
   * Returns the layout of {@code machineCpus}, or null if nothing is pinned.
   *
   * @param sourceCpuCount the CPUs per source node; 0 pins nothing, and null pins only a heavy load
   *     with sinks that fits
   * @throws IllegalArgumentException if {@code sourceCpuCount} does not fit
   */
  static @Nullable CpuLayout createLayout(
      BenchmarkPlan plan, @Nullable Integer sourceCpuCount, List<Integer> machineCpus) {
    List<Integer> cpus = machineCpus.subList(0, Math.max(0, machineCpus.size() - 1));
    int nodeCount = plan.cluster().nodeCount();
    int sinkNodeCount = (plan.cluster().siteCount() - 1) * nodeCount;
    int threadCount = plan.load().threadCount();
    if (sourceCpuCount == null) {
      double requiredCount =
          DEFAULT_SOURCE_CPU_COUNT * nodeCount
              + DEFAULT_MIN_CPUS_PER_SINK_NODE * sinkNodeCount
              + threadCount;
      boolean useful =
          sinkNodeCount > 0 && plan.load().writesPerSecond() >= DEFAULT_MIN_WRITES_PER_SECOND;
      sourceCpuCount =
          useful && requiredCount <= cpus.size()
              ? (int) (DEFAULT_SOURCE_CPU_COUNT * cpus.size() / requiredCount)
              : 0;
    }
    if (sourceCpuCount == 0) {
      return null;
    }
    int maxCount = (cpus.size() - threadCount - 2 * sinkNodeCount) / nodeCount;
    if (sourceCpuCount < 2 || sourceCpuCount > maxCount) {
      throw new IllegalArgumentException(
          "--source-cpus is %d; expected 0, or at least 2 and at most the %d that fit on %d CPUs"
              .formatted(sourceCpuCount, Math.max(0, maxCount), cpus.size()));
    }
    List<CpuAssignment> nodes = new ArrayList<>();
    int requestCount = Math.max(1, (int) (sourceCpuCount * REQUEST_CPU_FRACTION));
    int start = 0;
    for (; nodes.size() < nodeCount; start += sourceCpuCount) {
      nodes.add(
          new CpuAssignment(
              cpus.subList(start, start + requestCount),
              cpus.subList(start + requestCount, start + sourceCpuCount)));
    }
    int generatorStart = start + sinkNodeCount;
    int sharedStart = generatorStart + threadCount;
    List<Integer> sharedCpus = cpus.subList(sharedStart, cpus.size());
    for (int cpu : cpus.subList(start, generatorStart)) {
      nodes.add(new CpuAssignment(List.of(cpu), sharedCpus));
    }
    return new CpuLayout(
        nodes,
        new CpuAssignment(
            cpus.subList(generatorStart, sharedStart),
            machineCpus.subList(sharedStart, machineCpus.size())));
  }
}

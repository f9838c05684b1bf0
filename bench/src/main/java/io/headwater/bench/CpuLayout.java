package io.headwater.bench;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.runtime.CpuAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The division of one machine's CPUs among local nodes and the generator. Each source node and each
 * generator thread has CPUs of its own. A sink node has one for requests, and all sinks share the
 * rest, except the last, which is left to the operating system
 * (journal/decisions/cpu-assignment.md).
 *
 * @param nodes in the order of sites, the source first
 */
record CpuLayout(List<CpuAssignment> nodes, CpuAssignment generator) {
  private static final double REQUEST_CPU_FRACTION = 0.4;

  /**
   * Returns the layout of {@code machineCpus}, or null if nothing is pinned.
   *
   * @param sourceCpuCount the CPUs per source node; 0 pins nothing
   * @throws IllegalArgumentException if {@code sourceCpuCount} does not fit
   */
  static @Nullable CpuLayout createLayout(
      BenchmarkPlan plan, int sourceCpuCount, List<Integer> machineCpus) {
    List<Integer> cpus = machineCpus.subList(0, Math.max(0, machineCpus.size() - 1));
    int nodeCount = plan.cluster().nodeCount();
    int sinkNodeCount = (plan.cluster().siteCount() - 1) * nodeCount;
    int threadCount = plan.load().threadCount();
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

  /** Returns the keys of {@code local up --set} that pin sites of {@code nodeCount} nodes. */
  Map<String, String> createSettings(int nodeCount) {
    Map<String, String> settings = new TreeMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      String prefix = "site-%c-%d:node.".formatted('a' + index / nodeCount, 1 + index % nodeCount);
      settings.put(prefix + "request_cpus", nodes.get(index).requestCpus().toString());
      settings.put(prefix + "worker_cpus", nodes.get(index).workerCpus().toString());
    }
    return settings;
  }
}

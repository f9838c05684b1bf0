package io.headwater.bench.recording;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cumulative counters of the machines at one time.
 *
 * @param link null if the link's counters are not available
 * @param nodes empty if the nodes run on other machines
 * @param deviceWriteBytes of all disks of the local sites' machine; 0 if unknown
 * @param stealSeconds the CPU time that the hypervisor withheld from the generator's machine
 */
public record ResourceSample(
    double timeSeconds,
    @Nullable LinkCounters link,
    List<NodeUsage> nodes,
    long deviceWriteBytes,
    double stealSeconds,
    double generatorCpuSeconds) {
  /** Returns the increase of each node's counters after {@code earlier}, by node name. */
  public Map<String, Work> computeWorkSince(ResourceSample earlier) {
    Map<String, Work> increases = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeUsage node = nodes.get(index);
      increases.put(node.name, node.work.addWork(earlier.nodes.get(index).work, -1));
    }
    return increases;
  }

  /** The bytes that left and entered the source site. */
  public record LinkCounters(long sentBytes, long receivedBytes) {}

  /**
   * The state of one node.
   *
   * @param residentBytes the peak of its current process; 0 while it is stopped
   * @param memoryBytes the peak of resident memory plus page cache; 0 unless that sum is limited
   * @param diskBytes the size of its data directory
   * @param queueBytes its metric {@code node_queue_bytes}; null until it has reported one
   */
  public record NodeUsage(
      String site,
      String name,
      Work work,
      long residentBytes,
      long memoryBytes,
      long diskBytes,
      @Nullable Long queueBytes) {}

  /**
   * The counters of one node, accumulated over its restarts.
   *
   * @param readCallBytes what its read system calls returned, from files and sockets
   * @param deviceReadBytes what it read from disks, which excludes the page cache
   */
  public record Work(
      double cpuSeconds, long readCallCount, long readCallBytes, long deviceReadBytes) {
    public static final Work NONE = new Work(0, 0, 0, 0);

    /** Returns these counters plus {@code factor} times {@code other}. */
    public Work addWork(Work other, int factor) {
      return new Work(
          Math.round(1000 * (cpuSeconds + factor * other.cpuSeconds)) / 1000.0,
          readCallCount + factor * other.readCallCount,
          readCallBytes + factor * other.readCallBytes,
          deviceReadBytes + factor * other.deviceReadBytes);
    }
  }
}

package io.headwater.bench.recording;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cumulative counters of the machines at one time.
 *
 * @param link null if the link's counters are not available
 * @param nodes empty if the nodes run on other machines
 * @param deviceWriteBytes of all disks of the local sites' machine; 0 if unknown
 */
public record ResourceSample(
    double timeSeconds,
    @Nullable LinkCounters link,
    List<NodeUsage> nodes,
    long deviceWriteBytes,
    double generatorCpuSeconds) {
  /** The bytes that left and entered the source site. */
  public record LinkCounters(long sentBytes, long receivedBytes) {}

  /**
   * One node's counters, accumulated over its restarts. {@code residentBytes} is the peak of its
   * current process, and 0 while it is stopped.
   */
  public record NodeUsage(String site, String name, double cpuSeconds, long residentBytes) {}
}

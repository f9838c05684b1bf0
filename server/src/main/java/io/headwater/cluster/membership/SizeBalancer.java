package io.headwater.cluster.membership;

import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans replicas by the sizes of their partitions once those differ, as large collections and hash
 * tags make them. Every node samples; the metadata leader plans
 * (journal/decisions/load-balance.md).
 */
final class SizeBalancer {
  /** Replicas move when a node stores this multiple of the mean. */
  private static final double MAX_IMBALANCE = 1.2;

  /** A plan must lower the fullest node to this share, because moves also split replica sets. */
  private static final double MAX_PLANNED_SHARE = 0.95;

  /** A smaller excess is not worth a move. */
  private static final long MIN_EXCESS_BYTES = 1 << 30;

  /** A restore, an import or a fullsync fills partitions unevenly, so sizes must have settled. */
  private static final Duration SAMPLE_PERIOD = Duration.ofMinutes(5);

  private static final double MAX_GROWTH = 0.05;

  private final Clock clock;
  private long nextSampleNanos;
  private double lastTotalBytes;
  private @Nullable List<Double> dueSizes;

  SizeBalancer(Clock clock) {
    this.clock = clock;
    nextSampleNanos = clock.getNanoTime() + SAMPLE_PERIOD.toNanos();
  }

  void handleTick(SiteLayout layout, @Nullable SiteStatus status) {
    if (status != null && clock.getNanoTime() - nextSampleNanos >= 0) {
      nextSampleNanos = clock.getNanoTime() + SAMPLE_PERIOD.toNanos();
      double[] sizes = new double[status.partitionCount()];
      List<SiteStatus.LedPartition> partitions = SiteStatus.listLedPartitions(status.nodes());
      partitions.forEach(led -> sizes[led.partition()] = (double) led.recordBytes());
      dueSizes =
          partitions.size() == sizes.length && status.loadingPartitions().isEmpty()
              ? sampleSizes(layout, sizes)
              : null;
    }
  }

  /** Returns {@code layout} with a plan for the last sample, if that is due. */
  SiteLayout planReplicas(SiteLayout layout) {
    return dueSizes == null || dueSizes.equals(layout.partitionSizes()) || !isSettled(layout)
        ? layout
        : layout.withPartitionSizes(dueSizes);
  }

  /** Returns {@code sizes} relative to their mean if replicas should move, or null. */
  @Nullable List<Double> sampleSizes(SiteLayout layout, double[] sizes) {
    double totalBytes = Arrays.stream(sizes).sum();
    boolean stable = Math.abs(totalBytes - lastTotalBytes) < MAX_GROWTH * totalBytes;
    lastTotalBytes = totalBytes;
    double meanBytes = totalBytes * layout.getReplicationFactor() / layout.members().size();
    double maxBytes = computeMaxNodeBytes(layout, sizes);
    if (!stable
        || !isSettled(layout)
        || maxBytes <= Math.max(MAX_IMBALANCE * meanBytes, meanBytes + MIN_EXCESS_BYTES)) {
      return null;
    }
    List<Double> relativeSizes =
        Arrays.stream(sizes)
            .mapToObj(size -> Math.max(1, Math.rint(100 * size * sizes.length / totalBytes)) / 100)
            .toList();
    double plannedBytes = computeMaxNodeBytes(layout.withPartitionSizes(relativeSizes), sizes);
    return plannedBytes <= MAX_PLANNED_SHARE * maxBytes ? relativeSizes : null;
  }

  private static boolean isSettled(SiteLayout layout) {
    return layout.moves().isEmpty()
        && layout.countRemainingMoves() == 0
        && layout.members().stream().allMatch(Member::isActive);
  }

  private static double computeMaxNodeBytes(SiteLayout layout, double[] sizes) {
    Map<Integer, Double> nodeBytes = new HashMap<>();
    for (int partition = 0; partition < sizes.length; partition++) {
      for (int nodeId : layout.plan().get(partition)) {
        nodeBytes.merge(nodeId, sizes[partition], Double::sum);
      }
    }
    return Collections.max(nodeBytes.values());
  }
}

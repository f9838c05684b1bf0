package io.headwater.link.pacing;

import io.headwater.link.LinkConfig;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much fullsync has left to send to one site, in partitions. A node or partition that is behind
 * the others gets more of the link, so that all finish together and none is left to fill the link
 * alone (journal/decisions/catch-up-tail.md). Methods run on the I/O scheduler, unless they say
 * otherwise.
 */
public final class RepairBacklog {
  /** The lower bound leaves a node that has nearly finished enough for its stream. */
  private static final double MIN_WEIGHT = 0.5;

  private static final double MAX_WEIGHT = 4;

  /**
   * A node that is short of CPU time fills its window irregularly, and gets about half of its
   * weight's share. With this exponent it then trails by a fifth, instead of by half.
   */
  private static final double NODE_WEIGHT_EXPONENT = 4;

  private static final long REPORT_TIMEOUT_NANOS = 4 * LinkConfig.TICK_PERIOD.toNanos();

  private record Report(double partitionCount, long arrivalNanos) {}

  private final Map<Integer, Double> recentFractions = new ConcurrentHashMap<>();
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();
  private volatile Map<Integer, Double> partitionWeights = Map.of();
  private double partitionCount;

  /** See {@link SiteLink#reportRepairBacklog}. Thread-safe. */
  public void recordPartition(int partition, double fraction) {
    recentFractions.put(partition, fraction);
  }

  /** Records the result of {@link #finishTick} at another node. */
  public void recordReport(int nodeId, double nodePartitionCount, long nowNanos) {
    reportsByNode.put(nodeId, new Report(nodePartitionCount, nowNanos));
  }

  /**
   * Returns the sum of the fractions that this node's partitions have recorded since the last tick.
   */
  public double finishTick(long nowNanos) {
    Map<Integer, Double> weights = new TreeMap<>(recentFractions);
    recentFractions.clear();
    partitionCount = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    weights.replaceAll((_, fraction) -> limitWeight(fraction * weights.size() / partitionCount));
    partitionWeights = weights;
    reportsByNode
        .values()
        .removeIf(report -> nowNanos - report.arrivalNanos > REPORT_TIMEOUT_NANOS);
    return partitionCount;
  }

  /** Returns the share of {@code partition}, relative to this node's average one. Thread-safe. */
  public double getPartitionWeight(int partition) {
    return partitionWeights.getOrDefault(partition, 1.0);
  }

  /**
   * Returns this node's share relative to the average repairing node, or else {@code idleWeight}.
   */
  public double getNodeWeight(double idleWeight) {
    if (partitionCount == 0) {
      return idleWeight;
    }
    double otherCount = reportsByNode.values().stream().mapToDouble(Report::partitionCount).sum();
    double relativeBacklog =
        partitionCount * (1 + reportsByNode.size()) / (partitionCount + otherCount);
    return limitWeight(StrictMath.pow(relativeBacklog, NODE_WEIGHT_EXPONENT));
  }

  private static double limitWeight(double weight) {
    return Math.clamp(weight, MIN_WEIGHT, MAX_WEIGHT);
  }
}

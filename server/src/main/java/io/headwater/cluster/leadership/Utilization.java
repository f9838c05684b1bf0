package io.headwater.cluster.leadership;

/**
 * Predicts the share of a node's capacity that a load uses; 1 is saturation. The node's <i>work</i>
 * is {@code followerLoad} plus the load that it leads. Its <i>cost</i>, the utilization per work,
 * varies over time, so each prediction states which end of that range it assumes.
 *
 * @param minCost the least cost that its queues have recently shown
 * @param maxCost the highest that its queues and CPUs have recently shown
 * @param peakCost like {@code maxCost}, for a longer time
 * @param everSaturated whether its queues have shown saturation since the site became loaded
 * @param cpuMeasured whether the node reports its CPU load
 */
record Utilization(
    double followerLoad,
    double minCost,
    double maxCost,
    double peakCost,
    boolean everSaturated,
    boolean cpuMeasured) {
  static final Utilization UNMEASURED = new Utilization(0, 0, 0, 0, false, false);

  /** Above this utilization, a queueing delay of 20 ms, a node sheds leaders. */
  static final double SATURATED = 0.88;

  /** Up to this utilization, a queueing delay of 10 ms, a node has spare capacity. */
  static final double SPARE = 0.75;

  double predictMin(double leaderLoad) {
    return minCost * (followerLoad + leaderLoad);
  }

  double predictMax(double leaderLoad) {
    return maxCost * (followerLoad + leaderLoad);
  }

  double predictPeak(double leaderLoad) {
    return peakCost * (followerLoad + leaderLoad);
  }
}

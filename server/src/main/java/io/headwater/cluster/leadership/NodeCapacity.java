package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;

/**
 * What the leader plan knows of a node.
 *
 * @param receiving whether it can get a further leader now. A node that cannot, for example during
 *     an apply backlog, keeps those that it has.
 */
record NodeCapacity(NodeHealth health, boolean receiving) {
  /** Up to this queueing delay, a node has spare capacity. */
  private static final double MAX_SPARE_DELAY_SECONDS = 0.01;

  /** It also has some compared with a node whose delay is this many times its own. */
  static final double SPARE_DELAY_RATIO = 3;

  /** Below this queueing delay, a node keeps up with its load, whatever its steal time. */
  static final double SATURATION_DELAY_SECONDS = 0.02;

  double getWeight() {
    return health.leaderWeight();
  }

  /** Returns whether the node stayed slow with few leaders, for a cause other than its load. */
  boolean isUnusable() {
    Resource cause = health.slowResource();
    return getWeight() == 0
        && (cause == Resource.DISK_READ || cause == Resource.NETWORK || cause == Resource.CPU);
  }

  /**
   * Returns whether a leader may come from a node that delays reads by {@code otherDelaySeconds}.
   * Long queues must be {@code ratio} times shorter than that, and a slow device no slower.
   */
  boolean hasSpareCapacity(double otherDelaySeconds, double ratio) {
    return getQueueingSeconds(health)
            <= Math.max(MAX_SPARE_DELAY_SECONDS, otherDelaySeconds / ratio)
        && getMaxDelaySeconds(health) <= Math.max(SATURATION_DELAY_SECONDS, otherDelaySeconds);
  }

  /** Returns the time that a task waits for a thread, which grows quickly near saturation. */
  static double getQueueingSeconds(NodeHealth health) {
    return Math.max(health.getDelay(Resource.CPU), health.getDelay(Resource.TASK_QUEUE));
  }

  static boolean isSaturated(NodeHealth health) {
    return getQueueingSeconds(health) > SATURATION_DELAY_SECONDS;
  }

  /** Returns the longest of the delays that a read can meet. */
  static double getMaxDelaySeconds(NodeHealth health) {
    return Math.max(
        getQueueingSeconds(health),
        Math.max(health.getDelay(Resource.DISK_READ), health.getDelay(Resource.NETWORK)));
  }
}

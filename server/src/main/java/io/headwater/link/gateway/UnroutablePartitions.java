package io.headwater.link.gateway;

import java.util.function.IntUnaryOperator;

/**
 * Counts the partitions whose packets this node cannot bring to a leader, as after a cut inside its
 * site. Runs on the I/O scheduler.
 */
final class UnroutablePartitions {
  /** An election ends sooner, and no other gateway would do better meanwhile. */
  private static final int MIN_LEADERLESS_TICKS = 8;

  private final IntUnaryOperator leaders;
  private final int[] leaderlessTicks;

  UnroutablePartitions(int partitionCount, IntUnaryOperator leaders) {
    this.leaders = leaders;
    leaderlessTicks = new int[partitionCount];
  }

  /** Call this once per tick. */
  int updateCount() {
    int unroutableCount = 0;
    for (int partition = 0; partition < leaderlessTicks.length; partition++) {
      leaderlessTicks[partition] =
          leaders.applyAsInt(partition) >= 0
              ? 0
              : Math.min(leaderlessTicks[partition] + 1, MIN_LEADERLESS_TICKS);
      unroutableCount += leaderlessTicks[partition] / MIN_LEADERLESS_TICKS;
    }
    return unroutableCount;
  }
}

package io.headwater.link.pacing;

import java.util.Map;

/**
 * This node's share of the link, which follows the number of partitions that it leads. All
 * partitions of a site then get equal rates, and finish a catch-up together. Confined to the I/O
 * scheduler.
 */
public final class LeaderShare {
  private double fraction = 1;
  private int senderCount = 1;

  /** {@code leaderCounts} is the result of {@link PacketRouter#countLeaders} at {@code nodeId}. */
  public void updateShare(Map<Integer, Integer> leaderCounts, int nodeId) {
    senderCount = leaderCounts.size();
    fraction =
        (double) leaderCounts.getOrDefault(nodeId, 1)
            / leaderCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Returns the share as a fraction of the whole. */
  public double getFraction() {
    return fraction;
  }

  /** Returns the share relative to that of the average node. */
  public double getWeight() {
    return fraction * senderCount;
  }

  /** Returns the number of this site's nodes that lead a partition. */
  public int getSenderCount() {
    return senderCount;
  }
}

package io.headwater.link.gateway;

import io.headwater.transport.PeerNetwork;
import java.util.function.IntUnaryOperator;

/**
 * Counts the partitions whose packets this node cannot bring to a leader, as after a cut inside its
 * site. Runs on the I/O scheduler.
 */
final class UnroutablePartitions {
  /** An election ends sooner, and no other gateway would do better meanwhile. */
  private static final int MIN_LEADERLESS_TICKS = 8;

  /** Five Raft heartbeats, and one announcement of every other node. */
  private static final int MIN_SILENT_TICKS = 2;

  private final PeerNetwork peers;
  private final IntUnaryOperator leaders;
  private final int[] leaderlessTicks;
  private int silentTickCount;

  UnroutablePartitions(int partitionCount, IntUnaryOperator leaders, PeerNetwork peers) {
    this.peers = peers;
    this.leaders = leaders;
    leaderlessTicks = new int[partitionCount];
  }

  /** Call this once per tick. */
  int updateCount() {
    int unroutableCount = 0;
    for (int partition = 0; partition < leaderlessTicks.length; partition++) {
      int leader = leaders.applyAsInt(partition);
      leaderlessTicks[partition] =
          leader >= 0 ? 0 : Math.min(leaderlessTicks[partition] + 1, MIN_LEADERLESS_TICKS);
      if (leaderlessTicks[partition] == MIN_LEADERLESS_TICKS || peers.isForwardingFailing(leader)) {
        unroutableCount++;
      }
    }
    silentTickCount = peers.pollSilence() ? Math.min(silentTickCount + 1, MIN_SILENT_TICKS) : 0;
    // The known leaders of an isolated node expire only seconds later.
    return silentTickCount == MIN_SILENT_TICKS ? leaderlessTicks.length : unroutableCount;
  }
}

package io.headwater.raft;

import io.headwater.raft.Message.DiskExhausted;

/**
 * Keeps a follower with an exhausted disk from growing, while its group can do without it. It gets
 * entries only while the state is no larger than its own was then. A backlog may grow the state
 * before it shrinks it, so a snapshot replaces that once it fits
 * (journal/bugs/624-leader-fills-followers.md).
 */
final class GrowthLimit {
  /** The margin keeps a state whose size fluctuates from being transferred again and again. */
  private static final double MAX_SNAPSHOT_SHARE = 0.9;

  /** The follower stores a snapshot's records before it compacts those that they replace. */
  private static final int FREE_BYTES_PER_SNAPSHOT_BYTE = 4;

  private final GroupReplica replica;
  private long followerBytes = StateMachine.UNKNOWN_BYTES;
  private long leaderBytes = StateMachine.UNKNOWN_BYTES;
  private long freeBytes;
  private int ticksSinceReport;

  GrowthLimit(GroupReplica replica) {
    this.replica = replica;
  }

  void handleReport(DiskExhausted report) {
    followerBytes = report.maxStateBytes();
    freeBytes = report.freeBytes();
    leaderBytes = replica.machine.pollStateBytes();
    ticksSinceReport = 0;
  }

  /** A silent follower keeps its limit, because it may be restarting. */
  void handleResponse() {
    if (ticksSinceReport >= Ticks.LEADER_STICKINESS) {
      followerBytes = StateMachine.UNKNOWN_BYTES;
    }
  }

  void handleTick() {
    ticksSinceReport = Math.min(ticksSinceReport + 1, Ticks.LEADER_STICKINESS);
  }

  boolean isActive() {
    return followerBytes != StateMachine.UNKNOWN_BYTES;
  }

  /** Returns whether the entries from {@code nextIndex} on could grow the follower's state. */
  boolean isExceededFrom(long nextIndex) {
    long commitIndex = replica.getCommitIndex();
    return nextIndex <= replica.log.getBaseIndex()
        || leaderBytes > followerBytes
        || (nextIndex <= commitIndex
            && replica.log.getEntryBytes(nextIndex, commitIndex)
                > replica.context.getGroupWindowBytes());
  }

  boolean permitsSnapshot() {
    return leaderBytes != StateMachine.UNKNOWN_BYTES
        && leaderBytes < MAX_SNAPSHOT_SHARE * followerBytes
        && leaderBytes <= freeBytes / FREE_BYTES_PER_SNAPSHOT_BYTE;
  }
}

package io.headwater.raft;

/**
 * Decides when a state machine that was far behind its group has caught up, while writes continue.
 *
 * <p>A round lasts until the machine has applied what was committed at the round's start, so its
 * duration is the time for which writes would wait if this replica became the leader. The replay
 * ends when the n-th round takes at most n ticks. The limit grows so that a machine with a high but
 * constant latency finishes too.
 */
final class ReplayTracker {
  private static final long NO_ROUND = -1;

  private boolean replaying;
  private long roundEndIndex;
  private int roundCount;
  private int roundTickCount;

  boolean isReplaying() {
    return replaying;
  }

  void startReplay() {
    if (!replaying) {
      replaying = true;
      roundEndIndex = NO_ROUND;
      roundCount = 0;
    }
  }

  void cancelReplay() {
    replaying = false;
  }

  /** {@code commitIndex} is the group's; it may decrease when the replica loses its leader. */
  void handleTick(long appliedIndex, long commitIndex) {
    if (!replaying) {
      return;
    }
    if (roundEndIndex != NO_ROUND) {
      roundTickCount++;
      if (appliedIndex < Math.min(roundEndIndex, commitIndex)) {
        return;
      }
      replaying = roundTickCount > roundCount;
    }
    roundEndIndex = commitIndex;
    roundCount++;
    roundTickCount = 0;
  }
}

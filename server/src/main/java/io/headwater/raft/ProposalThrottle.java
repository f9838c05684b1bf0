package io.headwater.raft;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits a leader's proposals to the rate at which a quorum applies them, because a successor must
 * apply its backlog before it can serve (journal/bugs/510-hot-sorted-set.md). No proposal waits
 * longer than {@link Ticks#MAX_PROPOSAL_DELAY}, so a follower that applies nothing does not stop
 * the group.
 */
final class ProposalThrottle {
  /** The argument of {@link #handleTick} if no follower reports its progress. */
  static final long NO_INDEX = Long.MAX_VALUE;

  /** The proposals per applied entry while the quorum lags, so that its backlog shrinks. */
  private static final double LAGGING_RATIO = 0.5;

  /**
   * The same for {@link Ticks#THROTTLE_RECOVERY} afterwards. A new lag shows only after a delay.
   */
  private static final double RECOVERY_RATIO = 2;

  private record DelayedProposal(long deadlineTick, Runnable append) {}

  private final Queue<DelayedProposal> delayedProposals = new ArrayDeque<>();
  private long tickCount;
  private long throttleEndTick;
  private long lastAppliedIndex = NO_INDEX;
  private boolean lagging;

  /** The number of proposals that need not wait. */
  private double credit;

  /** Runs {@code append} now or in a later tick, in the order of submission. */
  void submitProposal(Runnable append) {
    if (isThrottling()) {
      delayedProposals.add(new DelayedProposal(tickCount + Ticks.MAX_PROPOSAL_DELAY, append));
      releaseProposals();
    } else {
      append.run();
    }
  }

  /**
   * @param appliedIndex the last index that a quorum has applied
   * @param overdueIndex see {@link MachineDriver#getOverdueIndex}
   */
  void handleTick(long appliedIndex, long overdueIndex) {
    tickCount++;
    double appliedCount = (double) Math.max(0, appliedIndex - lastAppliedIndex);
    lastAppliedIndex = appliedIndex;
    boolean wasLagging = lagging;
    lagging = appliedIndex < overdueIndex;
    if (lagging) {
      credit = (wasLagging ? credit : 0) + LAGGING_RATIO * appliedCount;
      throttleEndTick = tickCount + Ticks.THROTTLE_RECOVERY;
    } else if (appliedIndex == NO_INDEX) {
      throttleEndTick = tickCount;
    } else {
      credit += 1 + RECOVERY_RATIO * appliedCount;
    }
    releaseProposals();
  }

  void discardProposals() {
    delayedProposals.clear();
  }

  private boolean isThrottling() {
    return tickCount < throttleEndTick;
  }

  private void releaseProposals() {
    while (!delayedProposals.isEmpty()
        && (!isThrottling()
            || credit >= 1
            || delayedProposals.element().deadlineTick <= tickCount)) {
      credit = Math.max(0, credit - 1);
      delayedProposals.remove().append.run();
    }
  }
}

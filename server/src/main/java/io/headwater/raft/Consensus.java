package io.headwater.raft;

import io.headwater.runtime.Scheduler;

/** Hosts the Raft groups of one node. Thread-safe. */
public interface Consensus {
  /**
   * Starts the local replica of {@code groupId}, which is not negative.
   *
   * @param initialMembership a committed membership, which one in the log overrides. A replica that
   *     joins an existing group must not be a voter in it, or empty replicas on all its voters
   *     could form a second group.
   * @param appliedPosition the position of {@code machine}; {@link LogPosition#START} if it is
   *     empty
   */
  RaftGroup startGroup(
      int groupId,
      Membership initialMembership,
      LogPosition appliedPosition,
      StateMachine machine,
      Scheduler machineScheduler);

  /**
   * Declares that {@code groupId} has committed entries, so that empty replicas do not form it
   * again without an operator's override. Call it before {@link #startGroup}.
   */
  void markGroupExisting(int groupId);

  /**
   * Lets this node's leaders change several voters in one step, through a {@link Membership.Joint}.
   * Call it once every node of the site can read such entries.
   */
  void enableJointConsensus();

  /** Stops the local replica of {@code groupId} and releases its part of the log. */
  void removeGroup(int groupId);
}

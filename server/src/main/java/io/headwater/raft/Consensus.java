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
   * Sets the site's {@code cluster_version}, which is 1 at first. From 2, leaders change several
   * voters through a {@link Membership.Joint}, and followers report an exhausted disk.
   */
  void setClusterVersion(int clusterVersion);

  /** Stops the local replica of {@code groupId} and releases its part of the log. */
  void removeGroup(int groupId);
}

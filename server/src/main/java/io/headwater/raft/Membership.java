package io.headwater.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node identifiers of a group's replicas, each list in ascending order.
 *
 * @param joint present during a change of several voters; {@code voters} is then its union
 */
public record Membership(List<Integer> voters, List<Integer> learners, @Nullable Joint joint) {
  /** A quorum needs a majority of both lists (journal/decisions/joint-consensus.md). */
  public record Joint(List<Integer> oldVoters, List<Integer> newVoters) {}

  public Membership(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, null);
  }

  /** Returns the voters after the joint change in progress, if any. */
  public List<Integer> getNewVoters() {
    return joint == null ? voters : joint.newVoters();
  }

  /** Returns the voters before the joint change in progress, if any. */
  List<Integer> getOldVoters() {
    return joint == null ? voters : joint.oldVoters();
  }
}

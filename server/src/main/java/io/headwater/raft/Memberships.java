package io.headwater.raft;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Operations on {@link Membership}. Its encoding is two lists of varints: voters, learners. */
final class Memberships {
  private Memberships() {}

  static void writeTo(Membership membership, ByteWriter writer) {
    writer.writeList(membership.voters(), (nodeId, output) -> output.writeVarint(nodeId));
    writer.writeList(membership.learners(), (nodeId, output) -> output.writeVarint(nodeId));
  }

  static Membership readFrom(ByteReader reader) {
    return create(
        reader.readList(ByteReader::readVarintAsInt), reader.readList(ByteReader::readVarintAsInt));
  }

  /** Returns a membership in which every one of {@code members} that is no voter is a learner. */
  static Membership create(Collection<Integer> voters, Collection<Integer> members) {
    var learners = new TreeSet<>(members);
    learners.removeAll(voters);
    return new Membership(List.copyOf(new TreeSet<>(voters)), List.copyOf(learners));
  }

  static SortedSet<Integer> getMembers(Membership membership) {
    var members = new TreeSet<>(membership.voters());
    members.addAll(membership.learners());
    return members;
  }

  static int getQuorumSize(List<Integer> voters) {
    return voters.size() / 2 + 1;
  }

  /** Returns whether {@code predicate} holds for a majority of {@code voters}. */
  static boolean hasQuorum(List<Integer> voters, IntPredicate predicate) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      count += predicate.test(voters.get(index)) ? 1 : 0;
    }
    return count >= getQuorumSize(voters);
  }

  /**
   * Returns the next membership on the way to {@code target}, or {@code current} if no step is
   * possible yet. A step changes at most one voter, so any two consecutive majorities intersect.
   * New members start as learners, voters are added before any is removed, and {@code leaderNodeId}
   * is never removed.
   *
   * @param isCurrent whether a replica responds and has nearly all entries
   */
  static Membership planStep(
      Membership current, Membership target, int leaderNodeId, IntPredicate isCurrent) {
    SortedSet<Integer> members = getMembers(target);
    members.addAll(current.voters());
    Membership withLearners = create(current.voters(), members);
    if (!withLearners.equals(current)) {
      return withLearners;
    }
    boolean adding = !current.voters().containsAll(target.voters());
    for (int nodeId : members) {
      var voters = new TreeSet<>(current.voters());
      boolean changed =
          target.voters().contains(nodeId)
              ? isCurrent.test(nodeId) && voters.add(nodeId)
              : !adding && nodeId != leaderNodeId && voters.remove(nodeId);
      if (changed && hasQuorum(List.copyOf(voters), isCurrent)) {
        return create(voters, getMembers(target));
      }
    }
    return current;
  }
}

package io.headwater.raft;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.raft.Membership.Joint;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Operations on {@link Membership}. Its encoding is two lists of varints: voters, learners. A joint
 * one has four: an empty list, old voters, new voters, learners.
 */
final class Memberships {
  private Memberships() {}

  static void writeTo(Membership membership, ByteWriter writer) {
    if (membership.joint() != null) {
      writeNodeIds(List.of(), writer);
      writeNodeIds(membership.getOldVoters(), writer);
    }
    writeNodeIds(membership.getNewVoters(), writer);
    writeNodeIds(membership.learners(), writer);
  }

  private static void writeNodeIds(List<Integer> nodeIds, ByteWriter writer) {
    writer.writeList(nodeIds, (nodeId, output) -> output.writeVarint(nodeId));
  }

  static Membership readFrom(ByteReader reader) {
    List<Integer> voters = readNodeIds(reader);
    return voters.isEmpty()
        ? createJoint(new Joint(readNodeIds(reader), readNodeIds(reader)), readNodeIds(reader))
        : create(voters, readNodeIds(reader));
  }

  private static List<Integer> readNodeIds(ByteReader reader) {
    return reader.readList(ByteReader::readVarintAsInt);
  }

  /** Returns a membership in which every one of {@code members} that is no voter is a learner. */
  static Membership create(Collection<Integer> voters, Collection<Integer> members) {
    var learners = new TreeSet<>(members);
    learners.removeAll(voters);
    return new Membership(List.copyOf(new TreeSet<>(voters)), List.copyOf(learners));
  }

  private static Membership createJoint(Joint joint, Collection<Integer> members) {
    var voters = new TreeSet<>(joint.oldVoters());
    voters.addAll(joint.newVoters());
    Membership union = create(voters, members);
    return new Membership(union.voters(), union.learners(), joint);
  }

  static SortedSet<Integer> getMembers(Membership membership) {
    var members = new TreeSet<>(membership.voters());
    members.addAll(membership.learners());
    return members;
  }

  static int getQuorumSize(List<Integer> voters) {
    return voters.size() / 2 + 1;
  }

  /** Returns whether {@code predicate} holds for a quorum of {@code membership}. */
  static boolean hasQuorum(Membership membership, IntPredicate predicate) {
    return countSpareVoters(membership, predicate) >= 0;
  }

  /**
   * Returns whether {@code predicate} holds for a majority of the old or of the new voters. Either
   * may have committed entries alone, before or after a joint membership.
   */
  static boolean hasAnyMajority(Membership membership, IntPredicate predicate) {
    return countSpareVoters(membership.getOldVoters(), predicate) >= 0
        || countSpareVoters(membership.getNewVoters(), predicate) >= 0;
  }

  /** Returns by how many the voters for which {@code predicate} holds exceed a quorum. */
  static int countSpareVoters(Membership membership, IntPredicate predicate) {
    int count = countSpareVoters(membership.getNewVoters(), predicate);
    return membership.joint() == null
        ? count
        : Math.min(count, countSpareVoters(membership.getOldVoters(), predicate));
  }

  private static int countSpareVoters(List<Integer> voters, IntPredicate predicate) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      count += predicate.test(voters.get(index)) ? 1 : 0;
    }
    return count - getQuorumSize(voters);
  }

  /** Returns the highest index that a quorum of {@code membership} has reached. */
  static long computeQuorumIndex(Membership membership, IntToLongFunction indexByNode) {
    long index = computeMajorityIndex(membership.getNewVoters(), indexByNode);
    return membership.joint() == null
        ? index
        : Math.min(index, computeMajorityIndex(membership.getOldVoters(), indexByNode));
  }

  private static long computeMajorityIndex(List<Integer> voters, IntToLongFunction indexByNode) {
    long[] indexes = new long[voters.size()];
    for (int position = 0; position < indexes.length; position++) {
      indexes[position] = indexByNode.applyAsLong(voters.get(position));
    }
    Arrays.sort(indexes);
    return indexes[voters.size() - getQuorumSize(voters)];
  }

  /**
   * Returns the next membership on the way to {@code target}, or {@code current} if no step is
   * possible yet. A step changes one voter, or enters or leaves a joint membership, so any two
   * consecutive quorums intersect. New members start as learners, voters are added before any is
   * removed, and {@code leaderNodeId} is never removed.
   *
   * @param jointEnabled see {@link Consensus#setClusterVersion}
   * @param isCurrent whether a replica responds and has nearly all entries
   */
  static Membership planStep(
      Membership current,
      Membership target,
      int leaderNodeId,
      boolean jointEnabled,
      IntPredicate isCurrent) {
    if (current.joint() != null) {
      return planJointExit(current, target, leaderNodeId, isCurrent);
    }
    SortedSet<Integer> members = getMembers(target);
    members.addAll(current.voters());
    Membership withLearners = create(current.voters(), members);
    if (!withLearners.equals(current)) {
      return withLearners;
    }
    List<Integer> added = subtractNodeIds(target.voters(), current.voters());
    List<Integer> removed = subtractNodeIds(current.voters(), target.voters());
    if (jointEnabled && added.size() + removed.size() > 1) {
      Membership joint = createJoint(new Joint(current.voters(), target.voters()), members);
      return added.stream().allMatch(isCurrent::test) && hasQuorum(joint, isCurrent)
          ? joint
          : current;
    }
    for (int nodeId : added.isEmpty() ? removed : added) {
      var voters = new TreeSet<>(current.voters());
      boolean changed =
          added.isEmpty()
              ? nodeId != leaderNodeId && voters.remove(nodeId)
              : isCurrent.test(nodeId) && voters.add(nodeId);
      Membership next = create(voters, getMembers(target));
      if (changed && hasQuorum(next, isCurrent)) {
        return next;
      }
    }
    return current;
  }

  /** If the target has changed to a third set of voters, either list leads there. */
  private static Membership planJointExit(
      Membership current, Membership target, int leaderNodeId, IntPredicate isCurrent) {
    List<List<Integer>> choices = List.of(current.getNewVoters(), current.getOldVoters());
    return (choices.contains(target.voters()) ? List.of(target.voters()) : choices)
        .stream()
            .filter(voters -> voters.contains(leaderNodeId))
            .map(voters -> create(voters, getMembers(target)))
            .filter(next -> hasQuorum(next, isCurrent))
            .findFirst()
            .orElse(current);
  }

  private static List<Integer> subtractNodeIds(List<Integer> nodeIds, List<Integer> excluded) {
    return nodeIds.stream().filter(nodeId -> !excluded.contains(nodeId)).toList();
  }
}

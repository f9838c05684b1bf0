package io.headwater.cluster.model;

import io.headwater.raft.Membership;
import io.headwater.record.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a site, where its replicas are, and where they should be.
 *
 * @param formerMembers the removed nodes
 * @param placement the voters of each group when its last move ended
 * @param plan for each partition, the intended voters, with the preferred leader first
 * @param fullPlan while some node is absent, the plan for its return; otherwise null
 * @param partitionSizes relative to the mean, once they have caused moves; otherwise null
 * @param moves the moves in progress, at most one per partition
 * @param movedGroupIds the groups that have had other voters than their first ones
 */
public record SiteLayout(
    List<Member> members,
    List<Member> formerMembers,
    Placement placement,
    List<List<Integer>> plan,
    @Nullable List<List<Integer>> fullPlan,
    @Nullable List<Double> partitionSizes,
    List<Move> moves,
    List<Integer> movedGroupIds) {
  public static final int METADATA_GROUP_ID = Slots.SLOT_COUNT;

  private static final Membership NO_MEMBERS = new Membership(List.of(), List.of());

  static SiteLayout createInitial(List<Member> members, Placement placement) {
    return new SiteLayout(
        members, List.of(), placement, placement.replicas(), null, null, List.of(), List.of());
  }

  /** Returns whether the site still has exactly the nodes with which it was created. */
  public boolean hasInitialMembers() {
    return formerMembers.isEmpty()
        && members.stream().allMatch(member -> member.isActive())
        && movedGroupIds.isEmpty();
  }

  public int getReplicationFactor() {
    return placement.replicas().getFirst().size();
  }

  public int getNextNodeId() {
    return members.size() + formerMembers.size();
  }

  /** Searches the current and the former members. */
  public Optional<Member> findNode(Predicate<Member> condition) {
    return Stream.concat(members.stream(), formerMembers.stream()).filter(condition).findFirst();
  }

  public Member getNode(int nodeId) {
    return findNode(member -> member.nodeId() == nodeId)
        .orElseThrow(
            () ->
                new IllegalStateException("nodeId=" + nodeId + " was never a member of the site"));
  }

  public boolean isRemoved(int nodeId) {
    return formerMembers.stream().anyMatch(member -> member.nodeId() == nodeId);
  }

  public boolean isPlanned(int nodeId) {
    return Stream.concat(plan.stream(), fullPlan == null ? Stream.empty() : fullPlan.stream())
        .anyMatch(nodeIds -> nodeIds.contains(nodeId));
  }

  public @Nullable Move findMove(int partition) {
    return moves.stream().filter(move -> move.partition() == partition).findFirst().orElse(null);
  }

  /** Returns the voters that {@code partition}, which has {@code voters}, must get next. */
  public List<Integer> getTargetReplicas(int partition, List<Integer> voters) {
    Move move = findMove(partition);
    List<Integer> replicas = placement.replicas().get(partition);
    return move == null || move.isReverting(voters)
        ? replicas
        : orderReplicas(partition, move.applyTo(replicas));
  }

  /** Returns the partitions of which {@code nodeId} runs a replica, in ascending order. */
  public List<Integer> getHostedPartitions(int nodeId) {
    return Stream.concat(
            placement.getHostedPartitions(nodeId).stream(),
            moves.stream().filter(move -> move.toNodeId() == nodeId).map(Move::partition))
        .sorted()
        .toList();
  }

  /** Returns the highest number of replicas that any node runs. */
  public int getMaxReplicasPerNode() {
    return Collections.max(
        Stream.concat(
                placement.replicas().stream().flatMap(List::stream),
                moves.stream().map(Move::toNodeId))
            .collect(Collectors.toMap(nodeId -> nodeId, _ -> 1, Integer::sum))
            .values());
  }

  /**
   * Returns the membership of a replica of {@code groupId} until its log holds one. The target of a
   * move is not in it, so a partition's group is formed again only if all its current voters are
   * empty. A moved metadata group never is.
   */
  public Membership getInitialMembership(int groupId) {
    if (groupId != METADATA_GROUP_ID) {
      return placement.getMembership(groupId);
    }
    return movedGroupIds.contains(groupId)
        ? NO_MEMBERS
        : createMetadataMembership(placement.metadataVoters());
  }

  /** Returns a membership of {@code voters} in which all other members are learners. */
  public Membership createMetadataMembership(List<Integer> voters) {
    return new Membership(
        voters.stream().sorted().toList(),
        members.stream().map(Member::nodeId).filter(nodeId -> !voters.contains(nodeId)).toList());
  }

  /** Returns the number of replicas that the plan has yet to create. */
  public int countRemainingMoves() {
    if (plan.equals(placement.replicas())) {
      return 0;
    }
    return (int)
        placement.getPartitions().stream()
            .mapToLong(
                partition ->
                    plan.get(partition).stream()
                        .filter(nodeId -> !placement.replicas().get(partition).contains(nodeId))
                        .count())
            .sum();
  }

  /** Replaces the members, and the plan if the set of active nodes changes. */
  public SiteLayout withMembers(List<Member> value) {
    List<List<Integer>> newPlan = plan;
    List<List<Integer>> newFullPlan = fullPlan;
    if (!listPlanInputs(value).equals(listPlanInputs(members))) {
      List<List<Integer>> expected = new ArrayList<>(placement.replicas());
      for (Move move : moves) {
        if (!move.cancelled()) {
          expected.set(move.partition(), move.applyTo(expected.get(move.partition())));
        }
      }
      if (Stream.concat(members.stream(), value.stream()).noneMatch(Member::isAbsent)) {
        newPlan = RebalancePlanner.computePlan(expected, value, partitionSizes);
      } else {
        var planner = new OutagePlanner(expected, value, partitionSizes);
        newFullPlan = fullPlan == null ? plan : fullPlan;
        // Earlier releases stored no full plan for their dead nodes.
        if (!listPermanentNodes(value).equals(listPermanentNodes(members))
            || (fullPlan == null && members.stream().anyMatch(Member::isAbsent))) {
          newFullPlan = planner.computeFullPlan(newFullPlan);
        }
        newPlan = planner.computePlan(newFullPlan);
        newFullPlan = value.stream().anyMatch(Member::isAbsent) ? newFullPlan : null;
      }
    }
    return new SiteLayout(
            value,
            formerMembers,
            placement,
            newPlan,
            newFullPlan,
            partitionSizes,
            moves,
            movedGroupIds)
        .adoptPreferredLeaders();
  }

  /** Replaces the plan of a site whose nodes are all active, and have their planned replicas. */
  public SiteLayout withPartitionSizes(List<Double> value) {
    List<List<Integer>> newPlan = RebalancePlanner.computePlan(plan, members, value);
    return new SiteLayout(
            members, formerMembers, placement, newPlan, null, value, moves, movedGroupIds)
        .adoptPreferredLeaders();
  }

  public SiteLayout changeMembers(UnaryOperator<Member> change) {
    List<Member> changed = members.stream().map(change).toList();
    return changed.equals(members) ? this : withMembers(changed);
  }

  public SiteLayout removeMember(Member member) {
    return new SiteLayout(
        members.stream().filter(other -> !other.equals(member)).toList(),
        appendElement(formerMembers, member),
        placement,
        plan,
        fullPlan,
        partitionSizes,
        moves,
        movedGroupIds);
  }

  public SiteLayout withMoves(List<Move> value) {
    return new SiteLayout(
        members, formerMembers, placement, plan, fullPlan, partitionSizes, value, movedGroupIds);
  }

  /** Ends {@code move}, if it is in progress, with {@code voters} as the committed voters. */
  public SiteLayout finishMove(Move move, List<Integer> voters) {
    if (!moves.contains(move)) {
      return this;
    }
    int partition = move.partition();
    List<List<Integer>> replicas = new ArrayList<>(placement.replicas());
    replicas.set(partition, getTargetReplicas(partition, voters));
    return new SiteLayout(
        members,
        formerMembers,
        new Placement(List.copyOf(replicas), placement.metadataVoters()),
        plan,
        fullPlan,
        partitionSizes,
        moves.stream().filter(other -> !other.equals(move)).toList(),
        // A move can be undone before the log has any entry with a membership.
        move.isReverting(voters) ? movedGroupIds : markMoved(partition));
  }

  /** Records the committed {@code voters} of the metadata group. */
  public SiteLayout withMetadataVoters(List<Integer> voters) {
    return voters.equals(placement.metadataVoters().stream().sorted().toList())
        ? this
        : new SiteLayout(
            members,
            formerMembers,
            new Placement(placement.replicas(), voters),
            plan,
            fullPlan,
            partitionSizes,
            moves,
            markMoved(SiteLayout.METADATA_GROUP_ID));
  }

  public static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static List<Map.Entry<Integer, Member.State>> listPlanInputs(List<Member> members) {
    return members.stream()
        .filter(member -> member.isActive() || member.isAbsent())
        .map(member -> Map.entry(member.nodeId(), member.state()))
        .toList();
  }

  private static List<Integer> listPermanentNodes(List<Member> members) {
    return listPlanInputs(members).stream().map(Map.Entry::getKey).toList();
  }

  private List<Integer> markMoved(int groupId) {
    return movedGroupIds.contains(groupId) ? movedGroupIds : appendElement(movedGroupIds, groupId);
  }

  private SiteLayout adoptPreferredLeaders() {
    List<List<Integer>> replicas =
        placement.getPartitions().stream()
            .map(partition -> orderReplicas(partition, placement.replicas().get(partition)))
            .toList();
    return new SiteLayout(
        members,
        formerMembers,
        new Placement(replicas, placement.metadataVoters()),
        plan,
        fullPlan,
        partitionSizes,
        moves,
        movedGroupIds);
  }

  /** Puts the planned leader of {@code partition} first, if it is one of {@code replicas}. */
  private List<Integer> orderReplicas(int partition, List<Integer> replicas) {
    int leader = plan.get(partition).getFirst();
    return replicas.stream().sorted(Comparator.comparing(nodeId -> nodeId != leader)).toList();
  }
}

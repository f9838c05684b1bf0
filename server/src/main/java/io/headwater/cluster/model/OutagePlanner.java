package io.headwater.cluster.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans around absent nodes. The <i>full plan</i> places replicas as if they were active, and the
 * plan differs from it only by their substitutes. So each returns to its former replicas, and the
 * number of distinct replica sets does not grow with every outage (journal/decisions/zones.md).
 */
final class OutagePlanner {
  private final List<Member> members;
  private final @Nullable List<Double> partitionSizes;
  private final Map<Integer, Member> membersById;

  /** Each partition's voters once the moves in progress have ended. */
  private final List<List<Integer>> replicas;

  OutagePlanner(
      List<List<Integer>> replicas, List<Member> members, @Nullable List<Double> partitionSizes) {
    this.partitionSizes = partitionSizes;
    this.replicas = replicas;
    this.members = members;
    membersById = members.stream().collect(Collectors.toMap(Member::nodeId, member -> member));
  }

  /** Adapts {@code fullPlan} to added and leaving nodes. */
  List<List<Integer>> computeFullPlan(List<List<Integer>> fullPlan) {
    List<List<Integer>> adapted = new ArrayList<>();
    for (int partition = 0; partition < fullPlan.size(); partition++) {
      List<Integer> nodeIds = new ArrayList<>(fullPlan.get(partition));
      for (Member member : members) {
        if (member.isActive()
            && !nodeIds.contains(member.nodeId())
            && nodeIds.contains(member.replacedNodeId())
            && getMember(member.replacedNodeId()).state() == Member.State.LEAVING) {
          Collections.replaceAll(nodeIds, member.replacedNodeId(), member.nodeId());
        }
      }
      // The substitute of a node that is removed becomes permanent.
      for (int nodeId : List.copyOf(nodeIds)) {
        if (getMember(nodeId).state() == Member.State.LEAVING
            && !replicas.get(partition).contains(nodeId)) {
          substituteNode(partition, nodeIds, nodeId);
        }
      }
      adapted.add(nodeIds);
    }
    return RebalancePlanner.computePlan(
        adapted,
        members.stream()
            .map(member -> member.isAbsent() ? member.withState(Member.State.ACTIVE) : member)
            .toList(),
        partitionSizes);
  }

  /** Returns {@code fullPlan} with substitutes, the present ones where possible. */
  List<List<Integer>> computePlan(List<List<Integer>> fullPlan) {
    List<List<Integer>> plan =
        IntStream.range(0, fullPlan.size())
            .<List<Integer>>mapToObj(
                partition -> {
                  List<Integer> nodeIds = new ArrayList<>(fullPlan.get(partition));
                  for (int nodeId : fullPlan.get(partition)) {
                    if (getMember(nodeId).isAbsent() && !replicas.get(partition).contains(nodeId)) {
                      substituteNode(partition, nodeIds, nodeId);
                    }
                  }
                  return nodeIds;
                })
            .toList();
    return plan.equals(fullPlan) && members.stream().noneMatch(Member::isAbsent)
        ? fullPlan
        : RebalancePlanner.replaceInactiveNodes(plan, members, partitionSizes);
  }

  /** Replaces {@code nodeId} in {@code nodeIds} by a voter of {@code partition} that they lack. */
  private void substituteNode(int partition, List<Integer> nodeIds, int nodeId) {
    List<String> otherZones =
        nodeIds.stream()
            .filter(other -> other != nodeId)
            .map(other -> getMember(other).zone())
            .toList();
    replicas.get(partition).stream()
        .filter(voter -> !nodeIds.contains(voter))
        .map(this::getMember)
        .min(
            Comparator.comparing((Member voter) -> !voter.isActive())
                .thenComparingInt(voter -> Collections.frequency(otherZones, voter.zone())))
        .ifPresent(voter -> Collections.replaceAll(nodeIds, nodeId, voter.nodeId()));
  }

  private Member getMember(int nodeId) {
    return Objects.requireNonNull(membersById.get(nodeId));
  }
}

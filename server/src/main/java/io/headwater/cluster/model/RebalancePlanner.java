package io.headwater.cluster.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a balanced placement from the current one by replacing single replicas. Among equally
 * useful replacements it takes the one that leaves the fewest distinct replica sets. A replica
 * counts by its partition's size relative to the mean, if sizes are given.
 * journal/decisions/membership.md compares the results with the lower bounds.
 */
final class RebalancePlanner {
  /** A node within this fraction of the mean replica count causes no move. */
  private static final double TOLERANCE = 0.1;

  /** A move must narrow the gap between its nodes by this much, so that planning ends. */
  private static final double MIN_GAIN = 0.5;

  private record Step(List<Integer> replicaSet, int fromNodeId, int toNodeId) {
    List<Integer> computeResult() {
      return replicaSet.stream()
          .map(nodeId -> nodeId == fromNodeId ? toNodeId : nodeId)
          .sorted()
          .toList();
    }
  }

  private final List<List<Integer>> plan = new ArrayList<>();
  private final Map<Integer, Member> members = new HashMap<>();
  private final Map<Integer, Double> activeReplicaCounts = new TreeMap<>();
  private final Map<List<Integer>, TreeSet<Integer>> partitionsBySet = new LinkedHashMap<>();
  private final List<Double> sizes;
  private final double meanCount;
  private final int minCount;
  private final int maxCount;
  private final int zoneLimit;

  private RebalancePlanner(
      List<List<Integer>> replicas,
      List<Member> siteMembers,
      @Nullable List<Double> partitionSizes) {
    sizes = partitionSizes == null ? Collections.nCopies(replicas.size(), 1.0) : partitionSizes;
    for (Member member : siteMembers) {
      members.put(member.nodeId(), member);
      if (member.isActive()) {
        activeReplicaCounts.put(member.nodeId(), 0.0);
      }
    }
    for (List<Integer> nodeIds : replicas) {
      plan.add(new ArrayList<>(nodeIds));
      indexPartition(plan.size() - 1);
      nodeIds.forEach(nodeId -> changeCount(nodeId, sizes.get(plan.size() - 1)));
    }
    int replicationFactor = replicas.getFirst().size();
    meanCount = (double) replicas.size() * replicationFactor / activeReplicaCounts.size();
    minCount = (int) (meanCount * (1 - TOLERANCE));
    maxCount = (int) Math.max(Math.ceil(meanCount), meanCount * (1 + TOLERANCE));
    // A zone whose nodes are dead still counts, so that its loss puts no majority into another.
    Set<String> zones = new TreeSet<>();
    siteMembers.stream()
        .filter(member -> member.isActive() || member.state() == Member.State.DEAD)
        .forEach(member -> zones.add(member.zone()));
    // The first node that returns to an evacuated zone cannot hold that zone's whole share.
    siteMembers.stream()
        .filter(member -> member.state() == Member.State.EVACUATED)
        .forEach(member -> zones.remove(member.zone()));
    zoneLimit = Placement.computeZoneLimit(replicationFactor, Math.max(1, zones.size()));
  }

  /**
   * Returns each partition's voters, preferred leader first. {@code members} has an active node.
   */
  static List<List<Integer>> computePlan(
      List<List<Integer>> replicas, List<Member> members, @Nullable List<Double> partitionSizes) {
    var planner = new RebalancePlanner(replicas, members, partitionSizes);
    planner.replaceMisplacedReplicas(/* includeActive= */ true);
    planner.fillUnderloadedNodes();
    planner.relieveOverloadedNodes();
    planner.balanceLeaders();
    return planner.plan.stream().map(List::copyOf).toList();
  }

  /** Like {@link #computePlan}, but moves no replica of an active node. */
  static List<List<Integer>> replaceInactiveNodes(
      List<List<Integer>> replicas, List<Member> members, @Nullable List<Double> partitionSizes) {
    var planner = new RebalancePlanner(replicas, members, partitionSizes);
    planner.replaceMisplacedReplicas(/* includeActive= */ false);
    planner.balanceLeaders();
    return planner.plan.stream().map(List::copyOf).toList();
  }

  /** Moves the replicas of inactive nodes and, optionally, those beyond their zone's limit. */
  private void replaceMisplacedReplicas(boolean includeActive) {
    for (int partition = 0; partition < plan.size(); partition++) {
      double size = sizes.get(partition);
      List<Integer> nodeIds =
          plan.get(partition).stream()
              .sorted(
                  Comparator.comparing((Integer nodeId) -> getMember(nodeId).isActive())
                      .thenComparingDouble(nodeId -> -getCount(nodeId)))
              .toList();
      for (int nodeId : nodeIds) {
        Member member = getMember(nodeId);
        List<Integer> replicaSet = getReplicaSet(partition);
        if (member.isActive() && (!includeActive || countInZone(replicaSet, nodeId) <= zoneLimit)) {
          continue;
        }
        Optional<Step> best =
            activeReplicaCounts.keySet().stream()
                .filter(target -> !replicaSet.contains(target))
                .map(target -> new Step(replicaSet, nodeId, target))
                .filter(
                    step ->
                        member.isActive()
                            ? computeZoneExcess(step) == 0
                            : member.state() != Member.State.DEAD || respectsZones(step))
                .min(
                    Comparator.comparingInt(this::computeZoneExcess)
                        .thenComparingDouble(
                            step -> classifyCount(getCount(step.toNodeId()) + size))
                        .thenComparingInt(this::computeSetCountChange)
                        .thenComparingDouble(step -> getCount(step.toNodeId())));
        if (best.isPresent()) {
          applyStep(partition, best.get());
        }
      }
    }
  }

  private void fillUnderloadedNodes() {
    Set<Integer> targets = new TreeSet<>(activeReplicaCounts.keySet());
    targets.removeIf(
        nodeId -> getCount(nodeId) >= Math.max(minCount, Math.min(1, (int) meanCount)));
    while (!targets.isEmpty()) {
      int target = Collections.min(targets, Comparator.comparingDouble(this::getCount));
      if (getCount(target) >= (int) meanCount
          || !applyBestStep(nodeId -> getCount(nodeId) > minCount, List.of(target))) {
        targets.remove(target);
      }
    }
  }

  private void relieveOverloadedNodes() {
    boolean changed = true;
    while (changed) {
      changed =
          applyBestStep(
              nodeId -> getCount(nodeId) > maxCount,
              activeReplicaCounts.keySet().stream()
                  .filter(nodeId -> getCount(nodeId) < maxCount)
                  .toList());
    }
  }

  /** Applies one step that reduces the imbalance, and returns whether there was one. */
  private boolean applyBestStep(Predicate<Integer> isSource, List<Integer> targets) {
    Optional<Step> best =
        partitionsBySet.keySet().stream()
            .flatMap(
                replicaSet ->
                    replicaSet.stream()
                        .filter(isSource)
                        .flatMap(source -> listSteps(replicaSet, source, targets)))
            .min(
                Comparator.comparing(
                        (Step step) -> getCount(step.fromNodeId()) <= Math.ceil(meanCount))
                    .thenComparingInt(this::computeSetCountChange)
                    .thenComparingDouble(
                        step -> getCount(step.toNodeId()) - getCount(step.fromNodeId())));
    best.ifPresent(step -> applyStep(findSmallestPartition(step.replicaSet()), step));
    return best.isPresent();
  }

  private Stream<Step> listSteps(List<Integer> replicaSet, int source, List<Integer> targets) {
    double minDifference = sizes.get(findSmallestPartition(replicaSet)) + MIN_GAIN;
    return targets.stream()
        .filter(
            target ->
                !replicaSet.contains(target)
                    && getCount(source) - getCount(target) >= minDifference)
        .map(target -> new Step(replicaSet, source, target))
        .filter(this::respectsZones);
  }

  private int findSmallestPartition(List<Integer> replicaSet) {
    return Collections.min(
        getPartitions(replicaSet).descendingSet(), Comparator.comparing(sizes::get));
  }

  private void balanceLeaders() {
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    plan.forEach(nodeIds -> leaderCounts.merge(nodeIds.getFirst(), 1, Integer::sum));
    Comparator<Integer> byLeaderCount =
        Comparator.comparingInt(nodeId -> leaderCounts.getOrDefault(nodeId, 0));
    boolean changed = true;
    while (changed) {
      changed = false;
      for (List<Integer> nodeIds : plan) {
        int leader = nodeIds.getFirst();
        int successor =
            nodeIds.stream()
                .filter(activeReplicaCounts::containsKey)
                .min(byLeaderCount)
                .orElse(leader);
        if (successor != leader
            && (!getMember(leader).isActive()
                || leaderCounts.getOrDefault(leader, 0) - leaderCounts.getOrDefault(successor, 0)
                    >= 2)) {
          Collections.swap(nodeIds, 0, nodeIds.indexOf(successor));
          leaderCounts.merge(leader, -1, Integer::sum);
          leaderCounts.merge(successor, 1, Integer::sum);
          changed = true;
        }
      }
    }
  }

  private void applyStep(int partition, Step step) {
    Set<Integer> partitions = getPartitions(step.replicaSet());
    partitions.remove(partition);
    if (partitions.isEmpty()) {
      partitionsBySet.remove(step.replicaSet());
    }
    Collections.replaceAll(plan.get(partition), step.fromNodeId(), step.toNodeId());
    indexPartition(partition);
    changeCount(step.fromNodeId(), -sizes.get(partition));
    changeCount(step.toNodeId(), sizes.get(partition));
  }

  private int computeSetCountChange(Step step) {
    return (partitionsBySet.containsKey(step.computeResult()) ? 0 : 1)
        - (getPartitions(step.replicaSet()).size() == 1 ? 1 : 0);
  }

  private boolean respectsZones(Step step) {
    return computeZoneExcess(step) == 0
        || getMember(step.fromNodeId()).zone().equals(getMember(step.toNodeId()).zone());
  }

  private int computeZoneExcess(Step step) {
    return Math.max(0, countInZone(step.computeResult(), step.toNodeId()) - zoneLimit);
  }

  private int countInZone(List<Integer> replicaSet, int nodeId) {
    String zone = getMember(nodeId).zone();
    return (int) replicaSet.stream().filter(other -> getMember(other).zone().equals(zone)).count();
  }

  /** Returns 0 up to the mean, 1 within the tolerance, and more beyond it. */
  private double classifyCount(double replicaCount) {
    return replicaCount <= meanCount ? 0 : 1 + Math.max(0, replicaCount - maxCount);
  }

  private void indexPartition(int partition) {
    partitionsBySet.computeIfAbsent(getReplicaSet(partition), _ -> new TreeSet<>()).add(partition);
  }

  private void changeCount(int nodeId, double change) {
    activeReplicaCounts.computeIfPresent(nodeId, (_, count) -> count + change);
  }

  private List<Integer> getReplicaSet(int partition) {
    return plan.get(partition).stream().sorted().toList();
  }

  private NavigableSet<Integer> getPartitions(List<Integer> replicaSet) {
    return Objects.requireNonNull(partitionsBySet.get(replicaSet));
  }

  private double getCount(int nodeId) {
    return activeReplicaCounts.getOrDefault(nodeId, 0.0);
  }

  private Member getMember(int nodeId) {
    return Objects.requireNonNull(members.get(nodeId));
  }
}

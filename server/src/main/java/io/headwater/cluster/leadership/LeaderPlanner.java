package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Assigns leaders. A saturated node sheds them as far as the predicted {@link Utilization} of its
 * peers allows (journal/decisions/leader-utilization.md). Otherwise each node's <i>weighted
 * load</i>, its load divided by its weight, stays near that of its peers. A partition stays at its
 * first replica, its <i>default</i> leader, where the balance allows: sites of equal size agree on
 * those, which saves their packets a hop.
 *
 * <p>Each move needs a target with spare capacity that stays within a bound, so wrong weights or
 * loads cannot overload a node (journal/decisions/leader-placement.md).
 */
final class LeaderPlanner {
  /** Leaders move away above this multiple of the even weighted load. */
  private static final double MAX_WEIGHTED_LOAD = 1.15;

  /** They move until, and return up to, this multiple. The gap absorbs the noise of the loads. */
  private static final double TARGET_WEIGHTED_LOAD = 1.08;

  /** A leader moves only to a node with at most this share of its node's weighted load. */
  private static final double MAX_TARGET_SHARE = 0.9;

  /** The multiple of its even share that a node may reach with the leaders of an unusable one. */
  private static final double MAX_EVICTION_SHARE = 2;

  /** The multiple of its even number of leaders that a node may reach if those have little load. */
  private static final double MAX_LEADER_COUNT_SHARE = 2;

  /** A saturated node's leader moves only if its target stays this much less utilized. */
  private static final double MIN_UTILIZATION_GAIN = 0.1;

  /** Long queues alone leave a node a higher weight. */
  private static final double MAX_FAULTY_WEIGHT = 0.5;

  private final List<List<Integer>> replicas;
  private final double[] loads;
  private final Map<Integer, NodeCapacity> nodes;
  private final int[] leaders;
  private final LeaderShares shares;
  private final double meanPartitionLoad;
  private final Map<Integer, Double> nodeLoads = new HashMap<>();
  private final Map<Integer, Integer> leaderCounts = new HashMap<>();
  private final Set<Integer> warmingNodeIds = new HashSet<>();
  private Set<Integer> heldPartitions = Set.of();
  private Map<Integer, Utilization> utilizations = Map.of();
  private boolean paced;
  private boolean delaysIgnored;

  /**
   * @param replicas for each partition, the nodes that can lead it, with the default leader first
   * @param loads for each partition, a positive number
   * @param nodes the live nodes
   * @param leaders for each partition, its present leader, which may be missing from {@code nodes}
   */
  LeaderPlanner(
      List<List<Integer>> replicas,
      double[] loads,
      Map<Integer, NodeCapacity> nodes,
      int[] leaders) {
    this.replicas = replicas;
    this.loads = loads;
    this.nodes = nodes;
    this.leaders = leaders.clone();
    shares = new LeaderShares(replicas, loads, nodes);
    meanPartitionLoad = Arrays.stream(loads).average().orElse(0);
    for (int partition = 0; partition < leaders.length; partition++) {
      addLeaders(leaders[partition], 1, loads[partition]);
    }
  }

  int getLeader(int partition) {
    return leaders[partition];
  }

  double getEvenLeaderCount(int nodeId) {
    return shares.getEvenLeaderCount(nodeId);
  }

  void setUtilizations(Map<Integer, Utilization> utilizations) {
    this.utilizations = utilizations;
  }

  /** Without load, a delay does not show that a node lacks capacity. */
  void ignoreDelays() {
    delaysIgnored = true;
  }

  /**
   * Keeps {@code partitions} at their leaders, unless those are degraded or overloaded. Gives each
   * node at most one leader, and none to {@code nodeIds}, except for those of unusable nodes.
   */
  void paceMoves(Set<Integer> partitions, Set<Integer> nodeIds) {
    paced = true;
    heldPartitions = partitions;
    warmingNodeIds.addAll(nodeIds);
  }

  /** Moves the leaders of nodes with a weight of 0, the busiest partition first. */
  void evictLeaders() {
    IntStream.range(0, leaders.length)
        .filter(partition -> nodes.containsKey(leaders[partition]))
        .filter(partition -> getNode(leaders[partition]).getWeight() == 0)
        .boxed()
        .sorted(Comparator.comparingDouble(partition -> -loads[partition]))
        .toList()
        .forEach(
            partition ->
                findEvictionTarget(partition).ifPresent(nodeId -> moveLeader(partition, nodeId)));
  }

  /** Moves leaders off saturated nodes, the worst first, while a peer stays less utilized. */
  void relieveSaturatedNodes() {
    SortedSet<Integer> candidates = new TreeSet<>(nodes.keySet());
    while (!candidates.isEmpty()) {
      int nodeId = Collections.max(candidates, Comparator.comparingDouble(this::predictMin));
      if (predictMin(nodeId) <= Utilization.SATURATED) {
        return;
      }
      if (!tryShedLeader(nodeId)) {
        candidates.remove(nodeId);
      }
    }
  }

  /** Prefers a partition that is away from its default leader, and then the busiest. */
  private boolean tryShedLeader(int nodeId) {
    double maxUtilization = predictMin(nodeId) - MIN_UTILIZATION_GAIN;
    List<Integer> partitions =
        IntStream.range(0, leaders.length)
            .filter(partition -> leaders[partition] == nodeId && !isHeld(partition))
            .boxed()
            .sorted(
                Comparator.<Integer, Boolean>comparing(
                        partition -> replicas.get(partition).getFirst() == nodeId)
                    .thenComparingDouble(partition -> -loads[partition]))
            .toList();
    for (int partition : partitions) {
      Optional<Integer> best =
          replicas.get(partition).stream()
              .filter(target -> canTakeOver(target, partition))
              .filter(target -> predictMax(target, loads[partition]) <= maxUtilization)
              .min(
                  Comparator.<Integer>comparingDouble(
                          target ->
                              Math.max(Utilization.SPARE, predictMax(target, loads[partition])))
                      .thenComparingDouble(this::getLoad));
      if (best.isPresent()) {
        moveLeader(partition, best.get());
        return true;
      }
    }
    return false;
  }

  /** Queues grow only near saturation, so they alone show no capacity beyond the usual bound. */
  private boolean canTakeOver(int target, int partition) {
    return hasCapacity(target, partition)
        && !getNode(target).health().isDegraded()
        && getLeaderCount(target)
            < (getUtilization(target).cpuMeasured()
                ? MAX_LEADER_COUNT_SHARE * shares.getEvenLeaderCount(target)
                : shares.getMaxLeaderCount(target));
  }

  /**
   * Returns whether a move for balance leaves {@code target} spare capacity, so that it does not
   * reverse one of {@link #relieveSaturatedNodes}. A faulty leader needs only a healthy target.
   */
  private boolean hasHeadroom(int target, int partition) {
    Utilization utilization = getUtilization(target);
    // Until a node has saturated, its CPU load may be that of other nodes on the same machine.
    return !utilization.everSaturated()
        || utilization.predictPeak(getLoad(target) + loads[partition]) <= Utilization.SPARE
        || (getNode(leaders[partition]).getWeight() <= MAX_FAULTY_WEIGHT
            && getNode(target).getWeight() > MAX_FAULTY_WEIGHT);
  }

  private Utilization getUtilization(int nodeId) {
    return utilizations.getOrDefault(nodeId, Utilization.UNMEASURED);
  }

  private double predictMin(int nodeId) {
    return getUtilization(nodeId).predictMin(getLoad(nodeId));
  }

  private double predictMax(int nodeId, double addedLoad) {
    return getUtilization(nodeId).predictMax(getLoad(nodeId) + addedLoad);
  }

  /** Returns partitions to their default leaders where that costs no balance. */
  void restoreDefaultLeaders() {
    int[] defaults = leaders.clone();
    for (int partition = 0; partition < leaders.length; partition++) {
      int target = replicas.get(partition).getFirst();
      if (target != leaders[partition]
          && !isHeld(partition)
          && hasCapacity(target, partition)
          && hasHeadroom(target, partition)) {
        defaults[partition] = target;
      }
    }
    if (Arrays.equals(defaults, leaders)) {
      return;
    }
    // Two nodes that lead each other's partitions can return them only together.
    boolean restoreAll = !paced && isAsBalanced(defaults);
    for (int partition = 0; partition < leaders.length; partition++) {
      int target = defaults[partition];
      if (target != leaders[partition] && (restoreAll || canRestore(partition, target))) {
        moveLeader(partition, target);
      }
    }
  }

  /** Returns whether {@code nodeId} has a positive weight and too much load for it. */
  boolean isImbalanced(int nodeId) {
    return hasWeight(nodeId)
        && computeWeightedLoad(nodeId, 0) > MAX_WEIGHTED_LOAD * shares.getEvenWeightedLoad(nodeId);
  }

  /** Returns whether {@code nodeId} exceeds the bound on its load, as after elections. */
  boolean isOverloaded(int nodeId) {
    return getLoad(nodeId) - meanPartitionLoad / 2 > shares.getMaxLoad(nodeId);
  }

  /** Moves leaders off the imbalanced {@code nodeIds}, as long as a single move lowers one. */
  void relieveNodes(Collection<Integer> nodeIds) {
    SortedSet<Integer> candidates = new TreeSet<>(nodeIds);
    candidates.removeIf(nodeId -> !isImbalanced(nodeId));
    while (!candidates.isEmpty()) {
      int busiest =
          Collections.max(
              candidates, Comparator.comparingDouble(nodeId -> computeWeightedLoad(nodeId, 0)));
      if (computeWeightedLoad(busiest, 0) <= getTargetWeightedLoad(busiest)
          || !tryRelieveNode(busiest)) {
        candidates.remove(busiest);
      }
    }
  }

  private Optional<Integer> findEvictionTarget(int partition) {
    List<Integer> targets =
        replicas.get(partition).stream()
            .filter(this::hasWeight)
            .sorted(
                Comparator.comparingDouble(nodeId -> computeWeightedLoad(nodeId, loads[partition])))
            .toList();
    boolean unusable = getNode(leaders[partition]).isUnusable();
    // Only the least utilized peer may exceed its bound, so the peers exceed it evenly.
    return targets.stream()
        .filter(
            target ->
                canMove(partition, target)
                    || (unusable
                        && target.equals(targets.getFirst())
                        && hasCapacity(target, partition)
                        && hasRoom(
                            target, partition, MAX_EVICTION_SHARE * shares.getEvenLoad(target))))
        .findFirst();
  }

  private boolean canRestore(int partition, int target) {
    int leader = leaders[partition];
    // While a replica is degraded, the next change of its weight would undo a mere exchange.
    boolean settled =
        replicas.get(partition).stream()
            .filter(nodes::containsKey)
            .noneMatch(nodeId -> getNode(nodeId).health().isDegraded());
    double leaderWeightedLoad = settled && hasWeight(leader) ? computeWeightedLoad(leader, 0) : 0;
    return canMove(partition, target)
        && computeWeightedLoad(target, loads[partition])
            <= Math.max(getTargetWeightedLoad(target), leaderWeightedLoad);
  }

  private boolean isAsBalanced(int[] otherLeaders) {
    var other = new LeaderPlanner(replicas, loads, nodes, otherLeaders);
    return nodes.keySet().stream()
        .filter(nodeId -> hasWeight(nodeId) && other.getLoad(nodeId) > getLoad(nodeId))
        .allMatch(
            nodeId ->
                other.computeWeightedLoad(nodeId, 0)
                        <= Math.max(getTargetWeightedLoad(nodeId), computeWeightedLoad(nodeId, 0))
                    && !other.isOverloaded(nodeId)
                    && predictMax(nodeId, other.getLoad(nodeId) - getLoad(nodeId))
                        <= Utilization.SPARE);
  }

  /** A paced plan first moves the partitions that must leave the node later anyway. */
  private boolean tryRelieveNode(int nodeId) {
    List<Integer> partitions =
        IntStream.range(0, leaders.length)
            .filter(partition -> leaders[partition] == nodeId && !isHeld(partition))
            .boxed()
            .toList();
    return (paced
            && tryMoveOneLeader(
                nodeId,
                partitions.stream()
                    .filter(partition -> replicas.get(partition).getFirst() != nodeId)
                    .toList()))
        || tryMoveOneLeader(nodeId, partitions);
  }

  private boolean tryMoveOneLeader(int nodeId, List<Integer> partitions) {
    double weightedLoad = computeWeightedLoad(nodeId, 0);
    double bestResult = weightedLoad;
    int bestPartition = -1;
    int bestTarget = -1;
    for (int partition : partitions) {
      double remaining = computeWeightedLoad(nodeId, -loads[partition]);
      // A move that only exchanges the two loads would be undone by noise.
      double maxResult = Math.max(remaining, (1 + MAX_TARGET_SHARE) / 2 * weightedLoad);
      for (int target : replicas.get(partition)) {
        if (canMove(partition, target)
            && computeWeightedLoad(target, 0) <= MAX_TARGET_SHARE * weightedLoad) {
          double result = Math.max(remaining, computeWeightedLoad(target, loads[partition]));
          boolean lessLoaded =
              result == bestResult
                  && bestPartition == partition
                  && computeWeightedLoad(target, 0) < computeWeightedLoad(bestTarget, 0);
          if (result <= maxResult && (result < bestResult || lessLoaded)) {
            bestResult = result;
            bestPartition = partition;
            bestTarget = target;
          }
        }
      }
    }
    if (bestPartition >= 0) {
      moveLeader(bestPartition, bestTarget);
    }
    return bestPartition >= 0;
  }

  /** Beyond a bound, a move is allowed only if it does not raise the maximum of the two nodes. */
  private boolean canMove(int partition, int target) {
    int leader = leaders[partition];
    return hasCapacity(target, partition)
        && hasHeadroom(target, partition)
        && (hasRoom(target, partition, shares.getMaxLoad(target))
            || getLoad(target) + loads[partition] <= getLoad(leader))
        && getLeaderCount(target)
            < Math.max(getMaxLeaderCount(target, leader), getLeaderCount(leader));
  }

  /** Clients wait for a slow {@code leader}, so its partitions have more load than it reports. */
  private double getMaxLeaderCount(int target, int leader) {
    NodeHealth health = getNode(leader).health();
    return health.isDegraded() || (!delaysIgnored && NodeCapacity.isSaturated(health))
        ? shares.getMaxLeaderCount(target)
        : MAX_LEADER_COUNT_SHARE * shares.getEvenLeaderCount(target);
  }

  /** Up to its even share, {@code target} need only be as fast as the partition's leader. */
  private boolean hasCapacity(int target, int partition) {
    NodeCapacity leader = nodes.get(leaders[partition]);
    if (leader == null
        || !hasWeight(target)
        || !getNode(target).receiving()
        || (warmingNodeIds.contains(target) && !leader.isUnusable())) {
      return false;
    }
    double ratio =
        hasRoom(target, partition, shares.getEvenLoad(target)) ? 1 : NodeCapacity.SPARE_DELAY_RATIO;
    return delaysIgnored
        || getNode(target)
            .hasSpareCapacity(NodeCapacity.getMaxDelaySeconds(leader.health()), ratio);
  }

  /** Rounds to whole partitions. A busy partition counts as a mean one, or it could never move. */
  private boolean hasRoom(int target, int partition, double maxLoad) {
    return getLoad(target) + Math.min(loads[partition], meanPartitionLoad) / 2 <= maxLoad;
  }

  private boolean isHeld(int partition) {
    NodeCapacity leader = nodes.get(leaders[partition]);
    return heldPartitions.contains(partition)
        && leader != null
        && !leader.health().isDegraded()
        && !isOverloaded(leaders[partition]);
  }

  private boolean hasWeight(int nodeId) {
    return nodes.containsKey(nodeId) && getNode(nodeId).getWeight() > 0;
  }

  private NodeCapacity getNode(int nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  private double getLoad(int nodeId) {
    return nodeLoads.getOrDefault(nodeId, 0.0);
  }

  private int getLeaderCount(int nodeId) {
    return leaderCounts.getOrDefault(nodeId, 0);
  }

  private double getTargetWeightedLoad(int nodeId) {
    return TARGET_WEIGHTED_LOAD * shares.getEvenWeightedLoad(nodeId);
  }

  private double computeWeightedLoad(int nodeId, double addedLoad) {
    return (getLoad(nodeId) + addedLoad) / getNode(nodeId).getWeight();
  }

  private void moveLeader(int partition, int nodeId) {
    addLeaders(leaders[partition], -1, -loads[partition]);
    addLeaders(nodeId, 1, loads[partition]);
    if (paced) {
      // The old leader carries the partition until the transfer has ended.
      warmingNodeIds.add(leaders[partition]);
      warmingNodeIds.add(nodeId);
    }
    leaders[partition] = nodeId;
  }

  private void addLeaders(int nodeId, int count, double load) {
    leaderCounts.merge(nodeId, count, Integer::sum);
    nodeLoads.merge(nodeId, load, Double::sum);
  }
}

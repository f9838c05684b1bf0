package io.headwater.cluster.leadership;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Assigns leaders so that each node's <i>utilization</i>, its load divided by its weight, is near
 * the mean. A partition stays at its first replica, its <i>default</i> leader, where the balance
 * allows: sites of equal size agree on those, which saves their packets a hop.
 */
final class LeaderPlanner {
  /** Leaders move away above this multiple of the mean utilization. */
  private static final double MAX_UTILIZATION = 1.15;

  /** They move until, and return up to, this multiple. The gap absorbs the noise of the loads. */
  private static final double TARGET_UTILIZATION = 1.08;

  /** A leader moves only to a node with at most this share of its node's utilization. */
  private static final double MAX_TARGET_SHARE = 0.9;

  private final List<List<Integer>> replicas;
  private final double[] loads;
  private final Map<Integer, Double> weights;
  private final int[] leaders;
  private final SortedMap<Integer, Double> nodeLoads = new TreeMap<>();
  private final double meanUtilization;
  private Set<Integer> heldPartitions = Set.of();

  /**
   * @param replicas for each partition, the nodes that can lead it, with the default leader first
   * @param loads for each partition, a positive number
   * @param weights the positive weight of each node that may get leaders
   * @param leaders for each partition, its present leader, which may have no weight
   */
  LeaderPlanner(
      List<List<Integer>> replicas, double[] loads, Map<Integer, Double> weights, int[] leaders) {
    this.replicas = replicas;
    this.loads = loads;
    this.weights = weights;
    this.leaders = leaders.clone();
    weights.keySet().forEach(nodeId -> nodeLoads.put(nodeId, 0.0));
    double totalLoad = 0;
    for (int partition = 0; partition < leaders.length; partition++) {
      addLoad(leaders[partition], loads[partition]);
      totalLoad += loads[partition];
    }
    meanUtilization = totalLoad / weights.values().stream().mapToDouble(weight -> weight).sum();
  }

  int getLeader(int partition) {
    return leaders[partition];
  }

  /** Keeps {@code partitions} at their leaders, unless those have no weight. */
  void holdPartitions(Set<Integer> partitions) {
    heldPartitions = partitions;
  }

  /** Moves the leaders of nodes without a weight, the busiest partition first. */
  void evictLeaders() {
    SortedSet<Integer> partitions =
        new TreeSet<>(
            Comparator.comparingDouble((Integer partition) -> -loads[partition])
                .thenComparingInt(partition -> partition));
    for (int partition = 0; partition < leaders.length; partition++) {
      if (!weights.containsKey(leaders[partition])) {
        partitions.add(partition);
      }
    }
    for (int partition : partitions) {
      replicas.get(partition).stream()
          .filter(weights::containsKey)
          .min(Comparator.comparingDouble(nodeId -> computeUtilization(nodeId, loads[partition])))
          .ifPresent(nodeId -> moveLeader(partition, nodeId));
    }
  }

  /** Returns partitions to their default leaders where that costs no balance. */
  void restoreDefaultLeaders() {
    int[] defaults = leaders.clone();
    for (int partition = 0; partition < leaders.length; partition++) {
      if (weights.containsKey(replicas.get(partition).getFirst())
          && !heldPartitions.contains(partition)) {
        defaults[partition] = replicas.get(partition).getFirst();
      }
    }
    double targetUtilization = TARGET_UTILIZATION * meanUtilization;
    var restored = new LeaderPlanner(replicas, loads, weights, defaults);
    // Two nodes that lead each other's partitions can return them only together.
    boolean restoreAll =
        nodeLoads.keySet().stream()
            .allMatch(
                nodeId ->
                    restored.computeUtilization(nodeId, 0)
                        <= Math.max(targetUtilization, computeUtilization(nodeId, 0)));
    for (int partition = 0; partition < leaders.length; partition++) {
      if (defaults[partition] != leaders[partition]
          && (restoreAll
              || !weights.containsKey(leaders[partition])
              || computeUtilization(defaults[partition], loads[partition])
                  <= Math.max(targetUtilization, computeUtilization(leaders[partition], 0)))) {
        moveLeader(partition, defaults[partition]);
      }
    }
  }

  boolean isImbalanced() {
    return nodeLoads.keySet().stream()
        .anyMatch(nodeId -> computeUtilization(nodeId, 0) > MAX_UTILIZATION * meanUtilization);
  }

  /** Moves leaders off the busiest nodes, for as long as a single move lowers one of them. */
  void relieveBusiestNodes() {
    SortedSet<Integer> candidates = new TreeSet<>(nodeLoads.keySet());
    candidates.removeIf(
        nodeId -> computeUtilization(nodeId, 0) <= MAX_UTILIZATION * meanUtilization);
    while (!candidates.isEmpty()) {
      int busiest =
          Collections.max(
              candidates, Comparator.comparingDouble(nodeId -> computeUtilization(nodeId, 0)));
      if (computeUtilization(busiest, 0) <= TARGET_UTILIZATION * meanUtilization
          || !tryRelieveNode(busiest)) {
        candidates.remove(busiest);
      }
    }
  }

  private boolean tryRelieveNode(int nodeId) {
    double utilization = computeUtilization(nodeId, 0);
    double bestUtilization = utilization;
    int bestPartition = -1;
    int bestTarget = -1;
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] != nodeId || heldPartitions.contains(partition)) {
        continue;
      }
      double remaining = computeUtilization(nodeId, -loads[partition]);
      // A move that only exchanges the two utilizations would be undone by noise.
      double maxResult = Math.max(remaining, (1 + MAX_TARGET_SHARE) / 2 * utilization);
      for (int target : replicas.get(partition)) {
        if (weights.containsKey(target)
            && computeUtilization(target, 0) <= MAX_TARGET_SHARE * utilization) {
          double result = Math.max(remaining, computeUtilization(target, loads[partition]));
          boolean lessLoaded =
              result == bestUtilization
                  && bestPartition == partition
                  && computeUtilization(target, 0) < computeUtilization(bestTarget, 0);
          if (result <= maxResult && (result < bestUtilization || lessLoaded)) {
            bestUtilization = result;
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

  private double computeUtilization(int nodeId, double addedLoad) {
    return (Objects.requireNonNull(nodeLoads.get(nodeId)) + addedLoad)
        / Objects.requireNonNull(weights.get(nodeId));
  }

  private void moveLeader(int partition, int nodeId) {
    addLoad(leaders[partition], -loads[partition]);
    addLoad(nodeId, loads[partition]);
    leaders[partition] = nodeId;
  }

  private void addLoad(int nodeId, double load) {
    nodeLoads.computeIfPresent(nodeId, (_, nodeLoad) -> nodeLoad + load);
  }
}

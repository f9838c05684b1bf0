package io.headwater.cluster.leadership;

import io.headwater.cluster.rpc.ControlMessage.Measurements;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@link UtilizationHistory} of each node. Parameters are those of {@link LeaderPlanner}. */
final class UtilizationTracker {
  private final LeaderDirectory directory;
  private final Map<Integer, UtilizationHistory> histories = new TreeMap<>();

  UtilizationTracker(LeaderDirectory directory) {
    this.directory = directory;
  }

  /** Forgets a node that has restarted. One that was only unreachable may be saturated. */
  void handleMeasurements(int nodeId, Measurements measurements) {
    if (measurements.health().delays().isEmpty()) {
      histories.remove(nodeId);
    }
  }

  void clearSamples() {
    histories.clear();
  }

  /** Call this once per {@link SlowNodeDetector#SAMPLE_PERIOD}. */
  void addSamples(List<List<Integer>> replicas, double[] loads, int[] leaders) {
    Map<Integer, Double> leaderLoads = new TreeMap<>();
    for (int partition = 0; partition < loads.length; partition++) {
      leaderLoads.merge(leaders[partition], loads[partition], Double::sum);
    }
    Map<Integer, Double> replicaLoads = sumReplicaLoads(replicas, loads);
    histories.keySet().retainAll(replicaLoads.keySet());
    replicaLoads.forEach(
        (nodeId, replicaLoad) -> {
          // The work of a node that starts does not follow from its load.
          if (leaderLoads.containsKey(nodeId) || directory.acceptsLeadership(nodeId)) {
            histories
                .computeIfAbsent(nodeId, _ -> new UtilizationHistory())
                .addSample(
                    directory.getMeasurements(nodeId),
                    leaderLoads.getOrDefault(nodeId, 0.0) / replicaLoad);
          }
        });
  }

  /** Omits the nodes without samples. */
  Map<Integer, Utilization> estimateUtilizations(
      List<List<Integer>> replicas, double[] loads, boolean costlyMoves) {
    Map<Integer, Utilization> utilizations = new TreeMap<>();
    sumReplicaLoads(replicas, loads)
        .forEach(
            (nodeId, replicaLoad) -> {
              UtilizationHistory history = histories.get(nodeId);
              if (history != null) {
                utilizations.put(nodeId, history.estimateUtilization(replicaLoad, costlyMoves));
              }
            });
    return utilizations;
  }

  private static Map<Integer, Double> sumReplicaLoads(
      List<List<Integer>> replicas, double[] loads) {
    Map<Integer, Double> sums = new TreeMap<>();
    for (int partition = 0; partition < loads.length; partition++) {
      for (int nodeId : replicas.get(partition)) {
        sums.merge(nodeId, loads[partition], Double::sum);
      }
    }
    return sums;
  }
}

package io.headwater.cluster.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPlannerTest {
  @ParameterizedTest
  @CsvSource({"3, 24", "5, 32", "5, 256"})
  void skewedLoadIsBalancedAndNoiseMovesNothing(int nodeCount, int partitionCount) {
    List<List<Integer>> replicas = createReplicas(nodeCount, partitionCount);
    Map<Integer, Double> weights = createWeights(nodeCount);
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      double[] loads = random.doubles(partitionCount).map(value -> 1 / (value + 0.1)).toArray();
      IntStream.range(0, partitionCount / nodeCount).forEach(partition -> loads[partition] *= 1.5);
      int[] leaders = replicas.stream().mapToInt(List::getFirst).toArray();
      int moveCount = 0;

      for (int round = 0; round < 50; round++) {
        double[] noisyLoads =
            Arrays.stream(loads).map(load -> load * random.nextDouble(0.98, 1.02)).toArray();
        int[] next = planLeaders(replicas, noisyLoads, weights, leaders);
        moveCount += round >= 5 && !Arrays.equals(next, leaders) ? 1 : 0;
        leaders = next;
      }

      double[] nodeLoads = sumLoads(nodeCount, loads, leaders);
      assertThat(Arrays.stream(nodeLoads).max().orElseThrow())
          .as("seed %d", seed)
          .isLessThanOrEqualTo(1.2 * Arrays.stream(loads).sum() / nodeCount);
      assertThat(moveCount).as("seed %d", seed).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void partitionAboveTheMeanGetsANodeToItself() {
    List<List<Integer>> replicas = createReplicas(3, 12);
    double[] loads = IntStream.range(0, 12).mapToDouble(index -> index == 0 ? 20 : 1).toArray();
    int[] defaults = replicas.stream().mapToInt(List::getFirst).toArray();

    int[] leaders = planLeaders(replicas, loads, createWeights(3), defaults);

    assertThat(sumLoads(3, loads, leaders)).containsExactlyInAnyOrder(20, 6, 5);
    assertThat(planLeaders(replicas, loads, createWeights(3), leaders)).isEqualTo(leaders);
    Arrays.fill(loads, 1);
    assertThat(planLeaders(replicas, loads, createWeights(3), leaders)).isEqualTo(defaults);
  }

  @Test
  void nodeGetsLeadersInProportionToItsWeight() {
    List<List<Integer>> replicas = createReplicas(5, 45);
    double[] loads = IntStream.range(0, 45).mapToDouble(_ -> 1).toArray();
    Map<Integer, Double> weights = createWeights(5);
    weights.put(2, 0.5);

    int[] leaders =
        planLeaders(replicas, loads, weights, replicas.stream().mapToInt(List::getFirst).toArray());

    assertThat(sumLoads(5, loads, leaders)).containsExactly(10, 10, 5, 10, 10);
  }

  @Test
  void noSequenceOfWeightsAndBacklogsGivesANodeAQuarterAboveItsShare() {
    List<List<Integer>> replicas = createReplicas(5, 32);
    double[] loads = IntStream.range(0, 32).mapToDouble(_ -> 1).toArray();
    int[] leaders = replicas.stream().mapToInt(List::getFirst).toArray();
    var random = new Random(1);

    for (int round = 0; round < 5000; round++) {
      Map<Integer, NodeCapacity> nodes = new TreeMap<>();
      for (int nodeId = 0; nodeId < 5; nodeId++) {
        NodeCapacity node =
            createNode(random.nextInt(5) / 4.0, Resource.TASK_QUEUE, random.nextDouble(0.03));
        nodes.put(nodeId, new NodeCapacity(node.health(), random.nextInt(3) > 0));
      }
      leaders = planForNodes(replicas, loads, nodes, leaders);
      assertThat(Arrays.stream(sumLoads(5, loads, leaders))).allMatch(count -> count <= 8);
    }
  }

  @Test
  void onlyUnusableNodesAreEmptiedBeyondTheBound() {
    NodeCapacity fast = createNode(1, Resource.CPU, 0.002);
    NodeCapacity stolen = createNode(0, Resource.CPU_STEAL, 0.1);
    NodeCapacity faulty = createNode(0, Resource.DISK_READ, 0.1);

    assertThat(planLeaderCounts(fast, fast, fast, stolen, stolen)).startsWith(8, 8, 8);
    assertThat(planLeaderCounts(fast, fast, fast, faulty, faulty))
        .containsExactlyInAnyOrder(11, 11, 10, 0, 0);
    assertThat(planLeaderCounts(fast, faulty, faulty, faulty, faulty)).startsWith(13);
  }

  @Test
  void saturatedNodeGetsNoLeaderAndItsPeersDoNotMakeUpForIt() {
    NodeCapacity fast = createNode(1, Resource.CPU, 0.002);
    NodeCapacity saturated = createNode(1, Resource.CPU, 0.06);
    NodeCapacity faulty = createNode(0, Resource.DISK_READ, 0.1);

    assertThat(planLeaderCounts(saturated, fast, saturated, fast, faulty))
        .containsExactly(7, 8, 7, 8, 2);
  }

  @Test
  void nodeWithASlowerNetworkGetsNoLeader() {
    NodeCapacity fast = createNode(1, Resource.CPU, 0.002);
    var congested =
        new NodeCapacity(
            new NodeHealth(1, null, Map.of(Resource.NETWORK, 0.045)), /* receiving= */ true);
    NodeCapacity stolen = createNode(0, Resource.CPU_STEAL, 0.03);

    assertThat(planLeaderCounts(fast, congested, fast, fast, stolen))
        .containsExactly(8, 6, 8, 8, 2);
  }

  /** As after elections on a machine whose CPUs the nodes share. */
  @ParameterizedTest
  @CsvSource({"false, 11", "true, 18"})
  void busyCpusPreventBalancingOnlyAfterTheTargetHasSaturated(
      boolean everSaturated, int expectedCount) {
    List<List<Integer>> replicas = createReplicas(5, 30);
    double[] loads = IntStream.range(0, 30).mapToDouble(_ -> 1).toArray();
    int[] leaders = IntStream.range(0, 30).map(index -> index < 18 ? 0 : 1 + index % 2).toArray();
    NodeCapacity node = createNode(1, Resource.CPU, 0.002);
    var replaying = new NodeCapacity(node.health(), /* receiving= */ false);
    Map<Integer, NodeCapacity> nodes =
        Map.of(0, node, 1, node, 2, node, 3, replaying, 4, replaying);
    var planner = new LeaderPlanner(replicas, loads, nodes, leaders);
    double cost = 0.8 / (6 + 6);
    var target = new Utilization(6, 0, cost, cost, everSaturated, /* cpuMeasured= */ true);
    planner.setUtilizations(Map.of(1, target, 2, target));

    planner.relieveNodes(List.of(0));

    assertThat(IntStream.range(0, 30).filter(index -> planner.getLeader(index) == 0).count())
        .isBetween(expectedCount - 1L, (long) expectedCount);
  }

  private static int[] planLeaders(
      List<List<Integer>> replicas, double[] loads, Map<Integer, Double> weights, int[] leaders) {
    Map<Integer, NodeCapacity> nodes = new TreeMap<>();
    weights.forEach(
        (nodeId, weight) -> nodes.put(nodeId, createNode(weight, Resource.CPU_STEAL, 0)));
    return planForNodes(replicas, loads, nodes, leaders);
  }

  private static NodeCapacity createNode(double weight, Resource cause, double queueingSeconds) {
    return new NodeCapacity(
        new NodeHealth(
            weight, weight < 1 ? cause : null, Map.of(Resource.TASK_QUEUE, queueingSeconds)),
        /* receiving= */ true);
  }

  /** Returns the leader counts of five {@code nodes} with 32 equal partitions, after one plan. */
  private static double[] planLeaderCounts(NodeCapacity... nodes) {
    List<List<Integer>> replicas = createReplicas(5, 32);
    double[] loads = IntStream.range(0, 32).mapToDouble(_ -> 1).toArray();
    Map<Integer, NodeCapacity> nodesById = new TreeMap<>();
    IntStream.range(0, 5).forEach(nodeId -> nodesById.put(nodeId, nodes[nodeId]));
    int[] defaults = replicas.stream().mapToInt(List::getFirst).toArray();
    return sumLoads(5, loads, planForNodes(replicas, loads, nodesById, defaults));
  }

  private static int[] planForNodes(
      List<List<Integer>> replicas,
      double[] loads,
      Map<Integer, NodeCapacity> nodes,
      int[] leaders) {
    var planner = new LeaderPlanner(replicas, loads, nodes, leaders);
    planner.evictLeaders();
    planner.restoreDefaultLeaders();
    planner.relieveNodes(nodes.keySet());
    return IntStream.range(0, leaders.length).map(planner::getLeader).toArray();
  }

  private static double[] sumLoads(int nodeCount, double[] loads, int[] leaders) {
    double[] nodeLoads = new double[nodeCount];
    for (int partition = 0; partition < leaders.length; partition++) {
      nodeLoads[leaders[partition]] += loads[partition];
    }
    return nodeLoads;
  }

  private static List<List<Integer>> createReplicas(int nodeCount, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .map(partition -> partition * nodeCount / partitionCount)
        .mapToObj(
            first ->
                IntStream.range(0, nodeCount)
                    .mapToObj(index -> (first + index) % nodeCount)
                    .toList())
        .toList();
  }

  private static Map<Integer, Double> createWeights(int nodeCount) {
    Map<Integer, Double> weights = new TreeMap<>();
    IntStream.range(0, nodeCount).forEach(nodeId -> weights.put(nodeId, 1.0));
    return weights;
  }
}

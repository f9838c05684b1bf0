package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Resource;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.SiteStatus.NodeState;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(40);

  private CoreDeployment deployment;

  @ParameterizedTest
  @CsvSource({
    "DISK_READ, 3, a-1",
    "DISK_READ, 5, a-2",
    "CPU_STEAL, 5, a-3",
    "CPU, 3, a-2",
    "CPU, 5, a-1",
    "NETWORK, 3, a-3",
    "NETWORK, 5, a-1",
    "NETWORK, 10, a-7"
  })
  void slowNodeGivesUpItsLeadersAndRegainsThem(Resource resource, int nodeCount, String name) {
    startSite(nodeCount);
    List<Integer> defaultLeaders = listLeaders();
    var writes = new BackgroundWrites(deployment, "a");

    slowNode(name, resource);
    deployment.simulator.runFor(Duration.ofSeconds(20));

    for (SiteStatus.Node node : deployment.getStatus("a-1").nodes()) {
      if (node.name().equals(name)) {
        assertThat(node.state()).isEqualTo(NodeState.DEGRADED);
        assertThat(node.health().slowResource()).isEqualTo(resource);
        assertThat(node.report().leaderCount()).isZero();
      } else {
        assertThat(node.state()).isEqualTo(NodeState.UP);
        assertThat(node.report().leaderCount()).isBetween(4, nodeCount == 3 ? 6 : 5);
      }
    }
    assertThat(deployment.getCore("a-1").getTopology().partitions())
        .flatExtracting(Topology.Partition::replicas)
        .noneMatch(node -> node.name().equals(name));
    long termSum = sumTerms();
    deployment.simulator.runFor(FAULT_DURATION.minusSeconds(20));
    assertThat(sumTerms()).isEqualTo(termSum);

    deployment.simulator.runFor(Duration.ofSeconds(50));
    assertThat(listStates()).containsOnly(NodeState.UP);
    assertThat(listLeaders()).isEqualTo(defaultLeaders);
    writes.assertAllKept("a-1");
    assertThat(writes.countFailures(Failure.UNKNOWN_OUTCOME)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"DISK_READ", "CPU_STEAL", "CPU", "NETWORK"})
  void uniformlySlowSiteMovesNoLeader(Resource resource) {
    startSite(5);
    long termSum = sumTerms();

    deployment.hosts.keySet().forEach(name -> slowNode(name, resource));
    deployment.simulator.runFor(FAULT_DURATION.minusSeconds(1));

    assertThat(listStates()).containsOnly(NodeState.UP);
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  @Test
  void threeStolenNodesOfFiveShedNoMoreThanTheOthersCanTake() {
    startSite(5);

    List.of("a-1", "a-2", "a-3").forEach(name -> slowNode(name, Resource.CPU_STEAL));
    deployment.simulator.runFor(Duration.ofSeconds(35));

    List<SiteStatus.Node> nodes = deployment.getStatus("a-1").nodes();
    // The two others take at most 1.25 times their share of 4, which leaves 10 of 20 leaders.
    assertThat(nodes.subList(0, 3))
        .allMatch(node -> node.state() == NodeState.DEGRADED)
        .map(node -> node.report().leaderCount())
        .containsExactlyInAnyOrder(3, 3, 4);
    assertThat(nodes.subList(3, 5))
        .allMatch(node -> node.state() == NodeState.UP && node.report().leaderCount() == 5);
  }

  @Test
  void singlePauseDegradesNoNode() {
    startSite(3);
    SimulatedProcess process = deployment.hosts.get("a-2").process;

    process.pause();
    deployment.simulator.runFor(Duration.ofSeconds(20));
    process.resume();

    for (int second = 0; second < 12; second++) {
      deployment.simulator.runFor(Duration.ofSeconds(1));
      assertThat(listStates()).doesNotContain(NodeState.DEGRADED);
    }
  }

  @Test
  void lastFastNodeIsNotBlamedForItsSlowPeer() {
    startSite(3);
    deployment.crashNode("a-3");

    slowNode("a-2", Resource.CPU);
    deployment.simulator.runFor(Duration.ofSeconds(25));

    assertThat(listStates())
        .containsExactly(NodeState.UP, NodeState.DEGRADED, NodeState.UNREACHABLE);
    assertThat(listLeaders()).containsOnly(0);
  }

  @Test
  void outageOfAPeerReturnsNoLeaderToANodeWhoseNetworkIsStillSlow() {
    startSite(3);
    setLatency("a-2", Duration.ofMillis(20));
    deployment.simulator.runFor(Duration.ofSeconds(20));

    deployment.crashNode("a-3");
    deployment.simulator.runFor(Duration.ofSeconds(60));

    assertThat(listStates())
        .containsExactly(NodeState.UP, NodeState.DEGRADED, NodeState.UNREACHABLE);
    assertThat(listLeaders()).containsOnly(0);
  }

  @Test
  void assignmentsSurviveTheLossOfEachOtherNode() {
    startSite(5);
    CoreDeployment.Host host = deployment.hosts.get("a-1");
    host.process.probeSlowDisk(host.diskReadDelays, Duration.ofMillis(50), Duration.ofHours(1));
    deployment.simulator.runFor(Duration.ofSeconds(15));

    for (String name : List.of("a-2", "a-3", "a-4", "a-5")) {
      deployment.crashNode(name);
      deployment.simulator.runFor(Duration.ofSeconds(5));
      assertThat(listLeaders()).doesNotContain(0);
      deployment.startNode(name);
      deployment.simulator.runFor(Duration.ofSeconds(5));
    }
  }

  private void startSite(int nodeCount) {
    deployment = new CoreDeployment(nodeCount, List.of("a"), nodeCount, 4 * nodeCount);
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(5));
  }

  private void slowNode(String name, Resource resource) {
    CoreDeployment.Host host = deployment.hosts.get(name);
    switch (resource) {
      case CPU_STEAL -> {
        host.stealShare = 0.45;
        deployment.simulator.schedule(FAULT_DURATION, () -> host.stealShare = 0);
        slowNode(name, Resource.CPU);
      }
      case COMPACTION, TASK_QUEUE, DISK_SYNC ->
          throw new IllegalArgumentException("not simulated: " + resource);
      case DISK_READ ->
          host.process.probeSlowDisk(host.diskReadDelays, Duration.ofMillis(50), FAULT_DURATION);
      case CPU -> {
        for (long millis = 0; millis < FAULT_DURATION.toMillis(); millis += 250) {
          deployment.simulator.schedule(Duration.ofMillis(millis), host.process::pause);
          deployment.simulator.schedule(Duration.ofMillis(millis + 150), host.process::resume);
        }
      }
      case NETWORK -> {
        setLatency(name, Duration.ofMillis(20));
        deployment.simulator.schedule(
            FAULT_DURATION, () -> setLatency(name, Duration.ofNanos(100_000)));
      }
    }
  }

  private void setLatency(String name, Duration latency) {
    for (String peer : deployment.hosts.keySet()) {
      deployment.network.setLatency(name, peer, latency, latency.dividedBy(10));
    }
  }

  private List<NodeState> listStates() {
    return deployment.getStatus("a-1").nodes().stream().map(SiteStatus.Node::state).toList();
  }

  private List<Integer> listLeaders() {
    return deployment.getCore("a-1").getTopology().partitions().stream()
        .map(partition -> partition.leader().nodeId())
        .toList();
  }

  private long sumTerms() {
    return deployment.getCore("a-1").getTopology().partitions().stream()
        .mapToLong(Topology.Partition::term)
        .sum();
  }
}

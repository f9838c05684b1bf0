package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.membership.MembershipOperations.NodeEntry;
import io.headwater.cluster.membership.MembershipOperations.NodeList;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.keyspace.Failure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MembershipTest {
  private static final List<String> INITIAL_NODES = List.of("a-1", "a-2", "a-3");

  private CoreDeployment deployment;

  @Test
  void siteGrowsAndShrinksWithoutLossOrCrossSiteRepair() {
    deployment = CoreDeployment.startThreeSites(1);
    var writes = new BackgroundWrites(deployment, "a");

    addNodes("a-1", "a-4", "a-5", "a-6");
    assertThat(awaitSettled("a-1").nodes()).extracting(NodeEntry::replicaCount).containsOnly(3);
    deployment.waitForStatus(
        "a-6",
        status -> status.nodes().stream().allMatch(node -> node.report().leaderCount() == 1));
    addNodes("b-1", "b-4");
    NodeList nodes = removeNodes("a-1", "a-1", "a-5");
    awaitSettled("b-4");

    assertThat(nodes.nodes())
        .extracting(NodeEntry::name)
        .containsExactly("a-2", "a-3", "a-4", "a-6");
    deployment.awaitResult(deployment.getCore("a-1").getRemoval());
    writes.assertAllKept("a-4", "b-4", "c-1");
    assertThat(writes.countFailures(Failure.UNKNOWN_OUTCOME)).isZero();
    assertThat(deployment.getStatus("a-2").sinks())
        .extracting(SiteStatus.Sink::fullsyncKeysSent)
        .containsOnly(0L);
    assertOnlyPlacedReplicasHaveData("a-2");
  }

  @Test
  void otherSitesReachSiteWhoseNodesWereAllReplaced() {
    deployment = CoreDeployment.startThreeSites(2);
    var writes = new BackgroundWrites(deployment, "a");

    for (int number = 1; number <= 3; number++) {
      deployment.addNode("b-1", "b-" + (number + 3), "b-" + number);
      deployment.startNode("b-" + (number + 3));
    }
    assertThat(awaitSettled("b-1").nodes())
        .extracting(NodeEntry::name)
        .containsExactly("b-4", "b-5", "b-6");
    List.of("b-1", "b-2", "b-3").forEach(deployment::crashNode);
    // These files list only nodes that no longer exist.
    for (String name : List.of("b-4", "b-5", "b-6", "a-1", "a-2", "a-3")) {
      deployment.crashNode(name);
      deployment.startNode(name);
    }

    writes.assertAllKept("a-1", "b-5");
  }

  @Test
  void emptiedAddedNodeFindsItsSiteAfterAllNodesOfItsFileHaveLeft() {
    startSite(3, 3, "");
    deployment.writeKey("a-1", "key");
    for (int number = 1; number <= 3; number++) {
      deployment.addNode("a-1", "a-" + (number + 3), "a-" + number);
      deployment.startNode("a-" + (number + 3));
    }
    var _ = awaitSettled("a-1");
    List.of("a-1", "a-2", "a-3").forEach(deployment::crashNode);

    deployment.wipeNode("a-4");
    deployment.simulator.runFor(Duration.ofSeconds(20));

    assertThat(deployment.getCore("a-4").isReady()).isTrue();
    assertThat(deployment.hasKey("a-4", "key")).isTrue();
  }

  @Test
  void removalIsRefusedIfARemainingNodeLacksDescriptors() {
    startSite(4, 4, "");
    deployment.hosts.get("a-2").engine.setMaxReplicaCount(7);

    assertThatThrownBy(() -> removeNodes("a-1", "a-4"))
        .hasMessageContaining("a-2 would have 8 replicas");
    assertThat(listNodes("a-1")).extracting(NodeEntry::plannedReplicaCount).containsOnly(6);

    deployment.hosts.get("a-2").engine.setMaxReplicaCount(8);
    assertThat(removeNodes("a-1", "a-4").nodes()).hasSize(3);
  }

  @Test
  void replicasOfDeadNodeAreRecreatedOnlyWithinTheLimitOnOpenFiles() {
    startSite(4, 4, "dead_node_timeout = \"5s\"");
    deployment.hosts.get("a-2").engine.setMaxReplicaCount(7);

    deployment.crashNode("a-4");
    deployment.simulator.runFor(Duration.ofSeconds(40));

    assertThat(listNodes("a-1")).extracting(NodeEntry::replicaCount).containsExactly(8, 7, 8, 1);
    deployment.hosts.get("a-2").engine.setMaxReplicaCount(8);
    assertThat(awaitSettled("a-1").nodes())
        .extracting(NodeEntry::replicaCount)
        .containsExactly(8, 8, 8, 0);
  }

  @Test
  void deadNodeIsReplacedInSiteOfThree() {
    startSite(3, 3, "");
    var writes = new BackgroundWrites(deployment, "a");
    deployment.crashNode("a-2");

    assertThatThrownBy(() -> removeNodes("a-1", "a-2")).hasMessageContaining("node replace");
    deployment.addNode("a-1", "a-4", "a-2");
    deployment.startNode("a-4");
    assertThat(awaitSettled("a-1").nodes())
        .extracting(NodeEntry::replicaCount)
        .containsExactly(8, 8, 8);

    deployment.crashNode("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    writes.assertAllKept("a-4");
    deployment.startNode("a-2");
    assertThat(deployment.awaitResult(deployment.getCore("a-2").getRemoval())).contains("removed");
    assertThat(countStoredPartitions("a-2")).isZero();
  }

  @Test
  void replicasOfDeadNodeAreRecreatedAfterTimeoutAndReturnWithIt() {
    startSite(4, 4, "dead_node_timeout = \"20s\"");
    var writes = new BackgroundWrites(deployment, "a");
    deployment.crashNode("a-4");

    deployment.simulator.runFor(Duration.ofSeconds(18));
    assertThat(listNodes("a-1")).extracting(NodeEntry::plannedReplicaCount).containsOnly(6);
    deployment.simulator.runFor(Duration.ofSeconds(7));
    assertThat(awaitSettled("a-1").nodes())
        .extracting(NodeEntry::replicaCount)
        .containsExactly(8, 8, 8, 0);
    assertThat(listNodes("a-1").getLast().state()).isEqualTo(Member.State.DEAD);

    deployment.startNode("a-4");
    deployment.simulator.runFor(Duration.ofSeconds(15));
    assertThat(awaitSettled("a-1").nodes()).extracting(NodeEntry::replicaCount).containsOnly(6);
    writes.assertAllKept("a-4");
  }

  @Test
  void nothingIsRecreatedWhileMoreThanOneThirdIsDown() {
    startSite(5, 8, "dead_node_timeout = \"5s\"\nreplication_factor = 3");
    List.of("a-6", "a-7", "a-8").forEach(deployment::crashNode);

    deployment.simulator.runFor(Duration.ofSeconds(20));

    assertThat(listNodes("a-1")).extracting(NodeEntry::state).containsOnly(Member.State.ACTIVE);
  }

  /** With one replica, an empty node that trusted its file would serve empty partitions. */
  @Test
  void wipedNodeWithOriginalConfigurationStartsNoMovedPartition() {
    startSite(6, 2, "replication_factor = 1");
    var writes = new BackgroundWrites(deployment, "a");
    addNodes("a-1", "a-3", "a-4");
    awaitSettled("a-1");
    removeNodes("a-3", "a-1");

    deployment.wipeNode("a-1");

    deployment.simulator.runUntil(
        () -> {
          assertThat(IntStream.range(0, 8))
              .allMatch(partition -> deployment.getCore("a-1").findPartition(partition) == null);
          return deployment.getCore("a-1").getRemoval().isDone();
        },
        CoreDeployment.TIMEOUT);
    writes.assertAllKept("a-2");
  }

  @Test
  void wipedInitialNodesCreateNoSecondSiteWhileAddedNodeRuns() {
    startSite(10, 3, "");
    addNodes("a-1", "a-4");
    awaitSettled("a-1");
    INITIAL_NODES.forEach(name -> deployment.network.powerOff(deployment.hosts.get(name).process));
    INITIAL_NODES.forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(30));

    deployment.siteMarkers.clear();
    INITIAL_NODES.forEach(deployment::wipeNode);
    deployment.simulator.runFor(Duration.ofSeconds(60));

    assertThat(deployment.getStatus("a-1").unavailablePartitions()).hasSize(8);
    assertThat(deployment.awaitResult(deployment.submitWrite("a-1", "key"))).isNotNull();

    deployment.crashNode("a-4");
    INITIAL_NODES.forEach(deployment::wipeNode);
    deployment.createSource("a-1");
    deployment.waitUntilStreaming("a-1");
  }

  /** Bug 381: no node had stored a document, and the marker forbade a bootstrap. */
  @Test
  void newSiteRestartsAfterCrashDuringItsFirstNodeAddition() {
    deployment = new CoreDeployment(1, List.of("a"), 1, 8);
    deployment.wipeNode("a-1");
    String text = deployment.getConfigText("a-2") + deployment.configs.formatMember("a-2");
    var node = NodeConfig.parse(text, Path.of("/simulated/node.toml")).getLocalNode();
    var _ = getMembership("a-1").addNode(node, null);
    deployment.simulator.runUntil(
        deployment.siteMarkers.get("a-1")::isPresent, CoreDeployment.TIMEOUT);

    deployment.crashNode("a-1");
    deployment.startNode("a-1");

    deployment.simulator.runFor(Duration.ofSeconds(10));
    assertThat(listNodes("a-1")).extracting(NodeEntry::name).containsExactly("a-1", "a-2");
    deployment.createSource("a-1");
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void oneSiteMarkerPreventsSecondSiteWhileAddedNodeIsDown() {
    stopGrownSite();
    deployment.siteMarkers.keySet().retainAll(List.of("a-3"));

    INITIAL_NODES.forEach(deployment::wipeNode);
    deployment.simulator.runFor(Duration.ofSeconds(60));

    assertThat(deployment.getStatus("a-1").unavailablePartitions()).hasSize(8);

    deployment.siteMarkers.clear();
    deployment.wipeNode("a-3");
    deployment.createSource("a-1");
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void secondSiteRefusesClientsAndPeerWhileNodeOfFirstSiteRuns() {
    stopGrownSite();
    deployment.siteMarkers.clear();
    INITIAL_NODES.forEach(deployment::wipeNode);
    deployment.createSource("a-1");
    deployment.waitUntilStreaming("a-1");
    deployment.writeKey("a-1", "second");
    // The second site assigns the identifier that the node has in the first.
    deployment.addNode("a-1", "a-4", null);

    deployment.startNode("a-4");
    deployment.simulator.runFor(Duration.ofSeconds(30));

    assertThat(deployment.awaitResult(deployment.submitOperation("a-1", "first", false, _ -> {})))
        .isEqualTo(Failure.UNAVAILABLE);
    assertThat(deployment.awaitResult(deployment.submitWrite("a-1", "first")))
        .isEqualTo(Failure.UNAVAILABLE);
    assertThat(deployment.getCore("a-1").isReady()).isFalse();
    assertThat(listNodes("a-1").getLast().state()).isEqualTo(Member.State.JOINING);

    deployment.wipeNode("a-4");
    awaitSettled("a-1");
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-4", "second")).isTrue();
  }

  @Test
  void wipedNodeWithShiftedIndexNamesItsId() {
    startSite(7, 3, "");
    deployment.configTexts.put(
        "a-2", deployment.getConfigText("a-2").replace(deployment.configs.formatMember("a-1"), ""));
    deployment.crashNode("a-2");
    deployment.startNode("a-2");
    deployment.waitUntilReady();

    assertThatThrownBy(
            () -> {
              deployment.wipeNode("a-2");
              deployment.waitUntilReady();
            })
        .hasStackTraceContaining("set node.id = 1");
  }

  @Test
  void removedNodeLearnsOfItsRemovalAfterAllNodesThatItKnowsHaveLeft() {
    startSite(12, 3, "");
    deployment.crashNode("a-3");
    addNodes("a-1", "a-4", "a-5", "a-6");
    deployment.simulator.runFor(Duration.ofSeconds(30));
    removeNodes("a-4", "a-1", "a-2", "a-3");
    List.of("a-1", "a-2").forEach(deployment::crashNode);

    deployment.startNode("a-3");

    assertThat(deployment.awaitResult(deployment.getCore("a-3").getRemoval())).contains("removed");
  }

  @Test
  void movesToLostTargetAreUndone() {
    startSite(8, 3, "");
    var writes = new BackgroundWrites(deployment, "a");
    addNodes("a-1", "a-4");
    deployment.simulator.runUntil(
        () ->
            IntStream.range(0, 8)
                .anyMatch(partition -> deployment.getCore("a-4").findPartition(partition) != null),
        CoreDeployment.TIMEOUT);
    deployment.crashNode("a-4");

    assertThat(removeNodes("a-1", "a-4").nodes())
        .extracting(NodeEntry::replicaCount)
        .containsExactly(8, 8, 8);
    writes.assertAllKept("a-1");
  }

  @Test
  void addedSinkIsKnownToPromotedSiteAndRemovedSinkIsForgotten() {
    deployment = CoreDeployment.startThreeSites(9);
    deployment.writeKey("a-1", "old");
    var newSite = new TestConfigs(List.of("a", "d"), 3, 6, deployment.configs.addresses());
    for (String name : newSite.getNodeNames("d")) {
      deployment.configTexts.put(name, newSite.formatConfig("d", name));
      deployment.startNode(name);
    }

    deployment.awaitResult(
        getMembership("a-1")
            .addSink("d", List.of(Address.parse(newSite.addresses().apply("d-1/link")))));
    assertThat(deployment.awaitResult(getMembership("a-2").removeSink("c")).sinks())
        .containsExactly("b", "d");
    deployment.waitUntilStreaming("a-2");
    deployment.simulator.runFor(Duration.ofSeconds(6));
    deployment.cutSite("a");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
    deployment.awaitResult(getMembership("b-1").removeSink("a"));
    deployment.writeKey("b-1", "new");

    assertThat(deployment.waitUntilStreaming("b-1").sinks())
        .extracting(SiteStatus.Sink::name)
        .containsExactly("d");
    assertThat(List.of("old", "new")).allMatch(key -> deployment.hasKey("d-2", key));
    assertThat(deployment.hasKey("c-1", "new")).isFalse();

    deployment.awaitResult(
        getMembership("b-1")
            .addSink("c", List.of(Address.parse(newSite.addresses().apply("c-1/link")))));
    deployment.waitUntilStreaming("b-1");
    assertThat(deployment.hasKey("c-1", "new")).isTrue();
  }

  /** {@code -Dmembership.seeds=N} runs more seeds. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("membership.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changesFinishDespiteCrashesPausesAndPartitions(long seed) {
    startSite(seed, 3, "dead_node_timeout = \"6s\"");
    var writes = new BackgroundWrites(deployment, "a");

    addNodes("a-1", "a-4", "a-5", "a-6");
    injectFaults();
    deployment.awaitResult(getMembership("a-4").removeNodes(List.of("a-1", "a-5"), false));
    injectFaults();

    assertThat(awaitSettled("a-2").nodes())
        .extracting(NodeEntry::name)
        .containsExactly("a-2", "a-3", "a-4", "a-6");
    writes.assertAllKept("a-2");
    assertOnlyPlacedReplicasHaveData("a-2");
  }

  /** Only a-2 is ever wiped, so no group loses more than one disk. */
  private void injectFaults() {
    RandomGenerator random = deployment.simulator.getRandom();
    List<String> names = List.copyOf(deployment.hosts.keySet());
    for (int round = 0; round < 6; round++) {
      deployment.simulator.runFor(Duration.ofMillis(random.nextInt(900)));
      String name = names.get(random.nextInt(names.size()));
      List<String> crashed = new ArrayList<>();
      switch (random.nextInt(6)) {
        case 0, 1 -> crashed.add(name);
        case 2 -> crashed.addAll(names);
        case 3 -> deployment.hosts.get(name).process.pause();
        case 4 ->
            deployment.network.partition(
                List.of(name), names.stream().filter(other -> !other.equals(name)).toList());
        default -> deployment.wipeNode("a-2");
      }
      crashed.forEach(deployment::crashNode);
      deployment.simulator.runFor(
          Duration.ofMillis(random.nextInt(random.nextInt(5) == 0 ? 15_000 : 2000)));
      crashed.forEach(deployment::startNode);
      deployment.hosts.get(name).process.resume();
      deployment.network.healAll();
    }
    deployment.simulator.runFor(Duration.ofSeconds(15));
  }

  private void startSite(long seed, int nodeCount, String clusterKeys) {
    deployment = new CoreDeployment(seed, List.of("a"), nodeCount, 8);
    for (String name : deployment.configs.getNodeNames("a")) {
      deployment.configTexts.put(
          name, deployment.getConfigText(name).replace("[cluster]", "[cluster]\n" + clusterKeys));
      deployment.wipeNode(name);
    }
    deployment.createSource("a-1");
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
  }

  private void stopGrownSite() {
    startSite(11, 3, "");
    deployment.writeKey("a-1", "first");
    addNodes("a-1", "a-4");
    awaitSettled("a-1");
    deployment.hosts.keySet().forEach(deployment::crashNode);
  }

  private void addNodes(String entryNode, String... names) {
    List.of(names).forEach(name -> deployment.addNode(entryNode, name, null));
    List.of(names).forEach(deployment::startNode);
  }

  private NodeList removeNodes(String entryNode, String... names) {
    return deployment.awaitResult(getMembership(entryNode).removeNodes(List.of(names), true));
  }

  private NodeList awaitSettled(String entryNode) {
    return deployment.awaitResult(getMembership(entryNode).listNodes(true));
  }

  private List<NodeEntry> listNodes(String entryNode) {
    return deployment.awaitResult(getMembership(entryNode).listNodes(false)).nodes();
  }

  private MembershipOperations getMembership(String node) {
    return deployment.getOperations(node).getMembership();
  }

  private void assertOnlyPlacedReplicasHaveData(String entryNode) {
    List<NodeEntry> nodes = awaitSettled(entryNode).nodes();
    deployment.simulator.runFor(Duration.ofSeconds(5));
    for (String name : deployment.hosts.keySet()) {
      if (name.startsWith("a-")) {
        int expected =
            nodes.stream()
                .filter(node -> node.name().equals(name))
                .mapToInt(NodeEntry::replicaCount)
                .sum();
        assertThat(countStoredPartitions(name)).as(name).isEqualTo(expected);
      }
    }
  }

  private long countStoredPartitions(String name) {
    return IntStream.range(0, deployment.configs.partitionCount())
        .filter(
            partition ->
                deployment.hosts.get(name).store.openPartition(partition).getHeader() != null)
        .count();
  }
}

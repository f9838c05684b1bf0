package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Topology;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node {@code a-N} is in the zone {@code z(N mod 3)}. */
class ZoneTest {
  private static final Pattern MEMBER_NAME = Pattern.compile("\nname = \"a-(\\d+)\"");
  private static final List<String> KEYS =
      IntStream.range(0, 30).mapToObj(index -> "key:" + index).toList();

  private CoreDeployment deployment;

  @Test
  void evacuatedZoneIsReplacedAndReturnsToItsFormerReplicas() {
    startSite(12, 24);
    List<List<String>> formerReplicas = listReplicas();
    var writes = new BackgroundWrites(deployment, "a");
    assertThat(getTolerance().partitionFailureTolerances()).hasSize(24).containsOnly(2);
    List<String> lostNodes = List.of("a-2", "a-5", "a-8", "a-11");

    lostNodes.forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(getTolerance().partitionFailureTolerances())
        .isEqualTo(
            formerReplicas.stream()
                .map(names -> 2 - (int) names.stream().filter(lostNodes::contains).count())
                .toList())
        .contains(0);

    deployment.awaitResult(getMembership().evacuateNodes(List.of(), "z2", true));
    deployment.waitForStatus("a-1", status -> status.failureTolerance().failureTolerance() == 2);
    List.of("a-3", "a-4").forEach(deployment::crashNode);
    writes.assertAllKept("a-1");

    List.of("a-3", "a-4", "a-2").forEach(deployment::startNode);
    deployment.simulator.runFor(Duration.ofSeconds(15));
    deployment.awaitResult(getMembership().listNodes(true));
    assertThat(listPartitionsOf("a-2", listReplicas()))
        .isEqualTo(listPartitionsOf("a-2", formerReplicas));

    List.of("a-5", "a-8", "a-11").forEach(deployment::startNode);
    deployment.simulator.runFor(Duration.ofSeconds(15));
    deployment.awaitResult(getMembership().listNodes(true));
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(listReplicas()).isEqualTo(formerReplicas);
    writes.assertAllKept("a-2");

    // The metadata group must also be spread over the three zones again.
    for (int zone : List.of(0, 1)) {
      List<String> names =
          IntStream.rangeClosed(1, 12)
              .filter(number -> number % 3 == zone)
              .mapToObj(number -> "a-" + number)
              .toList();
      names.forEach(deployment::crashNode);
      deployment.awaitResult(deployment.getOperations("a-2").getMembership().listNodes(true));
      names.forEach(deployment::startNode);
      deployment.simulator.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void metadataGroupOfFourNodesSurvivesTheLossOfTheLargestZone() {
    startSite(4, 4);

    List.of("a-1", "a-4").forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    deployment.addNode("a-2", "a-7", "a-1");
    assertThat(deployment.getStatus("a-2").nodes()).hasSize(5);
  }

  @Test
  void partitionSurvivesTheLossOfAZoneDuringAMoveWithinIt() {
    startSite(6, 6, "replication_factor = 3");

    crashZoneDuringMove();

    assertThat(deployment.getStatus("a-2").unavailablePartitions()).isEmpty();
    assertThat(KEYS).allMatch(key -> deployment.hasKey("a-2", key));
    deployment.awaitResult(
        deployment.getOperations("a-2").getMembership().evacuateNodes(List.of(), "z1", true));
    deployment.waitForStatus("a-2", status -> status.failureTolerance().failureTolerance() == 1);
    assertThat(KEYS).allMatch(key -> deployment.hasKey("a-2", key));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyNodesRepairAZoneThatWasLostDuringAMove(boolean evacuated) {
    startSite(6, 6, "replication_factor = 3");
    reinstallWithClusterVersionOne();
    crashZoneDuringMove();
    assertThat(deployment.getStatus("a-2").unavailablePartitions()).isNotEmpty();
    if (evacuated) {
      deployment.awaitResult(
          deployment.getOperations("a-2").getMembership().evacuateNodes(List.of(), "z1", false));
      deployment.simulator.runFor(Duration.ofSeconds(30));
    }

    List.of("a-1", "a-7").forEach(deployment::wipeNode);

    deployment.waitForStatus("a-2", status -> status.unavailablePartitions().isEmpty());
    assertThat(KEYS).allMatch(key -> deployment.hasKey("a-2", key));
  }

  @Test
  void stoppedPartitionHasNegativeTolerance() {
    startSite(3, 3);

    List.of("a-2", "a-3").forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(getTolerance())
        .isEqualTo(new SiteStatus.FailureTolerance(-1, 1, List.of(-1, -1, -1)));
  }

  @Test
  void evacuationIsRefusedWithItsCause() {
    startSite(3, 3);
    deployment.crashNode("a-2");
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertRefused(List.of("a-3"), null, "\"a-3\" is reachable");
    assertRefused(List.of(), "z0", "select no unreachable node");
    assertRefused(List.of("a-9"), null, "has no node \"a-9\"");
    assertRefused(List.of(), "z2", "evacuating a-2 would leave 2 active nodes");
  }

  /** Such a site changes one voter at a time. */
  private void reinstallWithClusterVersionOne() {
    List<String> names = List.copyOf(deployment.hosts.keySet());
    names.forEach(deployment::crashNode);
    deployment.siteMarkers.clear();
    for (String name : names) {
      var host = new CoreDeployment.Host();
      host.supportedVersions = new ClusterVersionRange(1, 1);
      deployment.hosts.put(name, host);
      deployment.startNode(name);
    }
    deployment.createSource("a-1");
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(2));
  }

  /** Replaces a-1 by a-7, and crashes their zone while a partition has both as voters. */
  private void crashZoneDuringMove() {
    KEYS.forEach(key -> deployment.writeKey("a-2", key));
    String configText =
        deployment.getConfigText("a-7") + addZones(deployment.configs.formatMember("a-7"));
    deployment.addNode("a-2", "a-7", "a-1", configText);
    deployment.startNode("a-7");
    deployment.simulator.runUntil(this::leadsFourVoters, CoreDeployment.TIMEOUT);
    List.of("a-1", "a-4", "a-7").forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(10));
  }

  /** Returns whether a-1 leads a partition with a committed membership of four voters. */
  private boolean leadsFourVoters() {
    return IntStream.range(0, deployment.configs.partitionCount())
        .mapToObj(deployment.getCore("a-1")::findPartition)
        .filter(Objects::nonNull)
        .map(partition -> partition.getReplica().getRaftGroup().getStatus())
        .anyMatch(
            status ->
                status.leaderNodeId() == deployment.getCore("a-1").getPeerNetwork().getLocalNodeId()
                    && status.membershipCommitted()
                    && status.membership().voters().size() == 4);
  }

  private void assertRefused(List<String> names, String zone, String cause) {
    assertThatThrownBy(
            () -> deployment.awaitResult(getMembership().evacuateNodes(names, zone, false)))
        .hasMessageContaining(cause);
  }

  private void startSite(int nodeCount, int partitionCount) {
    startSite(nodeCount, partitionCount, "");
  }

  /** {@code clusterSettings} are further lines of the {@code [cluster]} table. */
  private void startSite(int nodeCount, int partitionCount, String clusterSettings) {
    deployment =
        new CoreDeployment(
            1,
            List.of("a"),
            nodeCount,
            partitionCount,
            text -> addZones(text).replace("[cluster]", "[cluster]\n" + clusterSettings),
            _ -> {});
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(2));
  }

  private static String addZones(String configText) {
    return MEMBER_NAME
        .matcher(configText)
        .replaceAll(name -> "$0\nzone = \"z" + Integer.parseInt(name.group(1)) % 3 + '"');
  }

  private MembershipOperations getMembership() {
    return deployment.getOperations("a-1").getMembership();
  }

  private SiteStatus.FailureTolerance getTolerance() {
    return deployment.getStatus("a-1").failureTolerance();
  }

  private List<List<String>> listReplicas() {
    return deployment.getCore("a-1").getTopology().partitions().stream()
        .map(partition -> partition.replicas().stream().map(Topology.Node::name).sorted().toList())
        .toList();
  }

  private static List<Integer> listPartitionsOf(String name, List<List<String>> replicas) {
    return IntStream.range(0, replicas.size())
        .filter(index -> replicas.get(index).contains(name))
        .boxed()
        .toList();
  }
}

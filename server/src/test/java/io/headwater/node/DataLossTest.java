package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Failure;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site that has lost its data, or has not received it, answers no client. */
class DataLossTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  private CoreDeployment deployment;

  @Test
  void emptiedSinkIsLoadingAndCannotBePromotedUntilItsFullsyncEnds() {
    startWithKey(3);
    deployment.cutSite("b");

    wipeNodes("b-1", "b-2", "b-3");

    assertThat(tryRead("b-1", "old")).isEqualTo(Failure.LOADING);
    assertOutage("b-1", "first fullsync");
    assertThatThrownBy(() -> promoteSite("b-1")).hasMessageContaining("has all of its data");
    assertThatThrownBy(() -> createSite("b-1", true)).hasMessageContaining("is a sink");
    deployment.network.healAll();
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("b-1", "old")).isTrue();
  }

  @Test
  void emptiedSourceIsLoadingAndRejoinsAfterAPromotion() {
    startWithKey(3);
    assertThat(createSite("a-1", false)).isZero();

    wipeNodes("a-1", "a-2", "a-3");

    assertThat(tryRead("a-1", "old")).isEqualTo(Failure.LOADING);
    assertThat(deployment.awaitResult(deployment.submitWrite("a-1", "new")))
        .isEqualTo(Failure.LOADING);
    assertOutage("a-2", "promote a sink");
    assertThatThrownBy(() -> createSite("a-1", false)).hasMessageContaining("b holds 1 keys");
    promoteSite("b-1");
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-1", "old")).isTrue();
  }

  @Test
  void partitionThatLostItsOnlyReplicaIsNotCreatedAgain() {
    startWithReplicationFactor(3, 1);
    String key = findKeyLedBy("a-3");
    deployment.writeKey("a-1", key);
    deployment.writeKey("a-1", findKeyLedBy("a-1"));
    deployment.cutSite("a");

    wipeNodes("a-3");

    assertThat(tryRead("a-1", key)).isEqualTo(Failure.LOADING);
    assertThat(deployment.hasKey("a-1", findKeyLedBy("a-1"))).isTrue();
    assertOutage("a-1", "the source has lost this data");
    assertThatThrownBy(() -> createSite("a-1", false)).hasMessageContaining("has lost data");
    assertThat(createSite("a-1", true)).isEqualTo(1);
    assertThat(deployment.hasKey("a-1", key)).isFalse();
  }

  @Test
  void movedPartitionThatLostItsOnlyReplicaCanBeCreatedAgain() {
    String settings = "[cluster]\nreplication_factor = 1";
    deployment =
        new CoreDeployment(
            1, List.of("a"), 2, 6, text -> text.replace("[cluster]", settings), _ -> {});
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    deployment.addNode("a-1", "a-3", null);
    deployment.startNode("a-3");
    deployment.simulator.runFor(Duration.ofMinutes(1));

    deployment.wipeNode("a-3");

    deployment.waitForStatus("a-1", status -> status.loadingPartitions().size() == 2);
    deployment.awaitResult(deployment.getOperations("a-1").getCreation().createSite(true));
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
  }

  @Test
  void sinkWithAnUnavailablePartitionDoesNotCountAsEmpty() {
    startWithReplicationFactor(3, 1);
    deployment.writeKey("a-1", findKeyLedBy("b-3"));
    deployment.waitUntilStreaming("a-1");
    deployment.crashNode("b-3");

    wipeNodes("a-1", "a-2", "a-3");

    assertThatThrownBy(() -> createSite("a-1", false))
        .hasMessageContaining("b cannot count all its keys");
  }

  @Test
  void interruptedCreationCanBeRepeatedAfterClientsHaveWritten() {
    deployment =
        new CoreDeployment(
            1,
            List.of("a"),
            3,
            3,
            text -> text.replace("[cluster]", "[cluster]\nreplication_factor = 1"),
            _ -> {});
    deployment.network.setLatency("a-1", "a-3", Duration.ofMillis(100), Duration.ofMillis(1));
    deployment.simulator.runUntil(
        () ->
            deployment.getCore("a-1").findPartition(0) != null
                && deployment.getCore("a-1").findPartition(0).getReplica().isServing(),
        CoreDeployment.TIMEOUT);
    List.of("a-1", "a-3").forEach(deployment::crashNode);
    List.of("a-1", "a-3").forEach(deployment::startNode);
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.writeKey("a-1", findKeyLedBy("a-1"));

    assertThat(createSite("a-1", false)).isPositive();

    deployment.waitUntilReady();
  }

  @Test
  void sinkThatIsInstalledAgainAtAFormerAddressIsRefilled() {
    startWithKey(1);
    deployment.addNode("b-1", "b-2", "b-1");
    deployment.startNode("b-2");
    deployment.awaitResult(deployment.getCore("b-1").getRemoval());
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.crashNode("b-2");
    deployment.siteMarkers.clear();

    wipeNodes("b-1");

    deployment.waitUntilReady();
    assertThat(deployment.hasKey("b-1", "old")).isTrue();
  }

  @Test
  void siteThatWasCutOffLearnsThatASinkHasReturnedToAFormerAddress() {
    deployment = new CoreDeployment(1, List.of("a", "b", "c"), 1, 1);
    deployment.waitUntilReady();
    deployment.addNode("b-1", "b-2", "b-1");
    deployment.startNode("b-2");
    deployment.awaitResult(deployment.getCore("b-1").getRemoval());
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.crashNode("b-2");
    deployment.siteMarkers.clear();
    deployment.cutSite("c");
    wipeNodes("b-1");
    deployment.waitForStatus("b-1", status -> status.keyCount() == 0 && status.waiting() != null);
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.network.healAll();
    deployment.waitUntilStreaming("a-1");

    promoteSite("b-1");
    deployment.writeKey("b-1", "new");

    deployment.waitUntilStreaming("b-1");
    deployment.simulator.runFor(SETTLING_TIME);
    assertThat(deployment.hasKey("c-1", "new")).isTrue();
  }

  @Test
  void resetOfAStreamingSinkDoesNotWaitForItsNextReconnection() {
    startWithKey(1);
    deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, true));
    deployment.simulator.runFor(SETTLING_TIME);
    String epochId = deployment.waitUntilStreaming("a-1").epochId();

    deployment.cutSite("b");
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.network.healAll();
    deployment.simulator.runFor(SETTLING_TIME);

    assertThat(deployment.waitUntilStreaming("a-1").epochId()).isEqualTo(epochId);
    assertThat(deployment.hasKey("b-1", "old")).isTrue();
  }

  @Test
  void formerSourceDoesNotFillALostPartitionOfItsSuccessor() {
    startWithReplicationFactor(3, 1);
    deployment.cutSite("a");
    promoteSite("b-1");
    String key = findKeyLedBy("b-3");
    deployment.writeKey("b-1", key);
    wipeNodes("b-3");

    deployment.network.healAll();
    deployment.simulator.runFor(SETTLING_TIME);

    assertThat(tryRead("b-1", key)).isEqualTo(Failure.LOADING);
  }

  @Test
  void sourceThatLostAMajorityServesAgainWhenTheDisksReturn() {
    writeWithoutThirdNode("a");
    var firstHost = deployment.hosts.get("a-1");

    loseMajority("a");

    assertThat(tryRead("a-3", "new")).isNotNull();
    for (String name : deployment.configs.getNodeNames("a")) {
      assertOutage(name, "most replicas have lost their data");
    }
    deployment.crashNode("a-1");
    deployment.hosts.put("a-1", firstHost);
    deployment.startNode("a-1");
    deployment.waitUntilReady();
    deployment.simulator.runFor(SETTLING_TIME);
    assertThat(deployment.hasKey("a-3", "new")).isTrue();
  }

  @Test
  void groupFormedOnEmptyDirectoriesDoesNotEraseTheDisksThatReturn() {
    startWithReplicationFactor(6, 3);
    String key = findKeyLedBy("a-5");
    deployment.writeKey("a-1", key);
    List<String> replicaNames = List.of("a-4", "a-5", "a-6");
    var formerHosts = Map.copyOf(deployment.hosts);
    wipeNodes(replicaNames.toArray(String[]::new));
    assertThat(tryRead("a-1", key)).isEqualTo(Failure.LOADING);

    for (String name : replicaNames) {
      deployment.crashNode(name);
      deployment.hosts.put(name, formerHosts.get(name));
      deployment.startNode(name);
      deployment.simulator.runFor(SETTLING_TIME);
    }

    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-1", key)).isTrue();
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void groupFormedOnEmptyDirectoriesDoesNotMove() {
    startWithReplicationFactor(6, 3);
    String key = findKeyLedBy("a-5");
    deployment.writeKey("a-1", key);
    List<String> replicaNames = List.of("a-4", "a-5", "a-6");
    var formerHosts = Map.copyOf(deployment.hosts);
    wipeNodes(replicaNames.toArray(String[]::new));
    var membership = deployment.getOperations("a-1").getMembership();
    deployment.awaitResult(membership.removeNodes(List.of("a-4", "a-5"), false));
    deployment.simulator.runFor(SETTLING_TIME);

    for (String name : replicaNames) {
      deployment.crashNode(name);
      deployment.hosts.put(name, formerHosts.get(name));
      deployment.startNode(name);
    }

    deployment.simulator.runFor(SETTLING_TIME);
    assertThat(tryRead("a-1", key)).isNull();
    assertThat(deployment.hasKey("a-1", key)).isTrue();
    deployment.awaitResult(deployment.getCore("a-5").getRemoval());
  }

  @Test
  void overrideContinuesFromTheSurvivorUntilASinkProvesItStale() {
    writeWithoutThirdNode("a");
    deployment.cutSite("a");
    loseMajority("a");

    assertThat(overrideRecovery("a-1") + overrideRecovery("a-2")).isZero();
    assertThat(overrideRecovery("a-3")).isPositive();
    assertThat(deployment.hasKey("a-1", "old")).isTrue();
    assertThat(deployment.hasKey("a-1", "new")).isFalse();

    deployment.network.healAll();
    deployment.simulator.runFor(SETTLING_TIME);
    assertThat(tryRead("a-1", "new")).isEqualTo(Failure.LOADING);
    assertOutage("a-1", "promote that sink");
    promoteSite("b-1");
    deployment.waitUntilStreaming("b-1");
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-1", "new")).isTrue();
  }

  @Test
  void survivorThatMissedThePromotionDoesNotServeAsASink() {
    writeWithoutThirdNode("b");
    deployment.cutSite("a");
    promoteSite("b-1");
    deployment.deleteKey("b-1", "old");

    loseMajority("b");
    deployment.network.healAll();
    deployment.simulator.runFor(SETTLING_TIME);

    assertThat(tryRead("b-3", "old")).isNotNull();
  }

  @Test
  void sinkThatLostAMajorityWaitsUntilItsSurvivorIsEmptied() {
    writeWithoutThirdNode("b");

    loseMajority("b");

    assertThat(tryRead("b-3", "new")).isNotNull();
    assertOutage("b-3", "most replicas have lost their data");
    deployment.configs.getNodeNames("b").forEach(deployment::crashNode);
    wipeNodes("b-1", "b-2", "b-3");
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("b-3", "new")).isTrue();
  }

  /** Bug 491: the running empty nodes pass the survivor's metadata back to it. */
  @Test
  void siteWhoseSurvivorIsEmptiedLastReportsThatAllNodesMustStop() {
    startWithKey(3);
    wipeNodes("a-1", "a-2");
    deployment.awaitResult(deployment.getOperations("b-1").forcePromotion(false, 0));

    wipeNodes("a-3");

    for (String name : deployment.configs.getNodeNames("a")) {
      assertOutage(name, "stop all its nodes");
      assertThat(deployment.getStatus(name).outages().getFirst().partitions()).hasSize(3);
    }
    deployment.configs.getNodeNames("a").forEach(deployment::crashNode);
    deployment.configs.getNodeNames("a").forEach(deployment::startNode);
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-3", "old")).isTrue();
  }

  /** Bug 490: an empty node cannot distinguish a removed node from a stopped one with data. */
  @Test
  void emptiedSiteReportsItsReplacedNodeAndFormsOnceTheFilesListTheCurrentNodes() {
    startWithKey(3);
    deployment.addNode("b-1", "b-4", "b-3");
    deployment.startNode("b-4");
    deployment.awaitResult(deployment.getCore("b-3").getRemoval());
    deployment.simulator.runFor(SETTLING_TIME);
    List.of("b-1", "b-2", "b-3", "b-4").forEach(deployment::crashNode);
    String[] currentNames = {"b-1", "b-2", "b-4"};

    wipeNodes(currentNames);
    assertOutage("b-1", "it has had nodes that cluster.nodes does not list");
    deployment.siteMarkers.clear();
    wipeNodes(currentNames);

    assertOutage("b-1", "waiting for the nodes [b-3 at ");
    assertOutage("b-4", "to list this node");
    TestConfigs configs = deployment.configs;
    for (String name : currentNames) {
      deployment.crashNode(name);
      deployment.configTexts.put(
          name,
          configs
              .formatConfig("b", name)
              .replace(configs.formatMember("b-3"), configs.formatMember("b-4")));
    }
    wipeNodes(currentNames);
    deployment.waitUntilReady();
    assertThat(deployment.hasKey("b-4", "old")).isTrue();
  }

  @Test
  void sourceWithdrawsTheCompletenessOfAnEmptiedSink() {
    startWithKey(1);
    deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(200), Duration.ofMillis(1));

    deployment.wipeNode("b-1");

    deployment.waitForStatus(
        "a-1",
        status -> status.sinks().getFirst().progress().completeThrough().equals(Instant.EPOCH));
    assertThat(deployment.getCore("b-1").isReady()).isFalse();
  }

  private void startWithKey(int nodeCount) {
    deployment = new CoreDeployment(1, List.of("a", "b"), nodeCount, 3);
    deployment.waitUntilReady();
    deployment.writeKey("a-1", "old");
    deployment.waitUntilStreaming("a-1");
  }

  private void startWithReplicationFactor(int nodeCount, int replicationFactor) {
    deployment =
        new CoreDeployment(
            1,
            List.of("a", "b"),
            nodeCount,
            3,
            text ->
                text.replace(
                    "partition_count = 3",
                    "partition_count = 3\nreplication_factor = " + replicationFactor),
            _ -> {});
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
  }

  private void writeWithoutThirdNode(String site) {
    startWithKey(3);
    deployment.crashNode(site + "-3");
    deployment.simulator.runFor(SETTLING_TIME);
    deployment.writeKey("a-1", "new");
    deployment.waitUntilStreaming("a-1");
  }

  private void loseMajority(String site) {
    deployment.startNode(site + "-3");
    wipeNodes(site + "-1", site + "-2");
  }

  private void wipeNodes(String... names) {
    List.of(names).forEach(deployment::wipeNode);
    deployment.simulator.runFor(SETTLING_TIME);
  }

  private String findKeyLedBy(String name) {
    var partitions = deployment.getCore(name).getTopology().partitions();
    return IntStream.range(0, 100)
        .mapToObj(index -> "key" + index)
        .filter(key -> partitions.get(deployment.getPartition(key)).leader().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns null if the read succeeds. */
  private Failure tryRead(String name, String key) {
    return deployment.awaitResult(deployment.submitOperation(name, key, false, _ -> {}));
  }

  private void assertOutage(String name, String expectedCause) {
    SiteStatus status = deployment.getStatus(name);
    assertThat(status.outages()).singleElement().asString().contains(expectedCause);
    assertThat(status.toString()).doesNotContain("sink reset");
    assertThat(deployment.getCore(name).isReady()).isFalse();
    assertThat(deployment.getCore(name).isLoading()).isTrue();
  }

  private int createSite(String name, boolean force) {
    return deployment
        .awaitResult(deployment.getOperations(name).getCreation().createSite(force))
        .createdPartitionCount();
  }

  private void promoteSite(String name) {
    deployment.awaitResult(deployment.getOperations(name).promoteSite(false, 0));
  }

  private int overrideRecovery(String name) {
    var report = deployment.awaitResult(deployment.getOperations(name).overrideRecovery(name));
    deployment.simulator.runFor(SETTLING_TIME);
    return report.replicaCount();
  }
}

package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteManagementTest {
  @Test
  void replicaWithIntactLogAndEmptyStoreIsReportedAsRecovering() {
    var deployment = new CoreDeployment(1, List.of("a"), 3, 1);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    // Exceeds the log's limit, so that the log cannot rebuild the store.
    for (int index = 0; index < 200; index++) {
      deployment.writeKey("a-1", index + "x".repeat(10_000));
    }
    deployment.simulator.runFor(Duration.ofSeconds(5));
    deployment.crashNode("a-3");
    deployment.hosts.get("a-3").engine = null;

    deployment.startNode("a-3");

    PartitionStore store = deployment.hosts.get("a-3").store.openPartition(0);
    deployment.simulator.runUntil(
        () -> {
          var partition = deployment.getCore("a-3").findPartition(0);
          return partition != null
              && !partition.getReplica().getRaftGroup().getStatus().recovering();
        },
        CoreDeployment.TIMEOUT);
    assertThat(store.getKeyCount()).isEqualTo(200);
  }

  @Test
  void sitesAgreeOnEpochOneAndCountRounds() {
    var deployment = CoreDeployment.startThreeSites(1);
    deployment.writeKey("a-2", "key");

    SiteStatus source = deployment.waitUntilStreaming("a-3");
    SiteStatus sink = deployment.waitForStatus("b-2", status -> status.epoch() == 1);

    assertThat(source.role()).isEqualTo(SiteStatus.Role.SOURCE);
    assertThat(source.sinks()).extracting(SiteStatus.Sink::fullsyncCount).containsExactly(1L, 1L);
    assertThat(source.nodes()).extracting(node -> node.report().leaderCount()).containsOnly(2);
    assertThat(sink.role()).isEqualTo(SiteStatus.Role.SINK);
    assertThat(sink.epochId()).isEqualTo(source.epochId());
    assertThat(deployment.hasKey("c-1", "key")).isTrue();
    assertThat(deployment.awaitResult(deployment.submitWrite("b-1", "key")))
        .isEqualTo(Failure.READ_ONLY);
  }

  @Test
  void seedReplaysExactly() {
    assertThat(CoreDeployment.startThreeSites(2).simulator.getTraceHash())
        .isEqualTo(CoreDeployment.startThreeSites(2).simulator.getTraceHash());
  }

  @Test
  void statusAnswersWithinOneSecondAndAgesLagWithoutLeaders() {
    var deployment = CoreDeployment.startThreeSites(3);
    deployment.crashNode("a-2");
    deployment.crashNode("a-3");
    deployment.simulator.runFor(Duration.ofSeconds(30));

    long startNanos = deployment.simulator.getNanoTime();
    SiteStatus status = deployment.getStatus("a-1");

    assertThat(deployment.simulator.getNanoTime() - startNanos).isLessThan(1_000_000_000L);
    assertThat(status.unavailablePartitions()).hasSize(6);
    assertThat(status.nodes())
        .extracting(SiteStatus.Node::reachable)
        .containsExactly(true, false, false);
    assertThat(status.sinks().getFirst().progress().state()).isEqualTo(State.DISCONNECTED);
    assertThat(status.sinks().getFirst().progress().lagSeconds()).isBetween(30.0, 40.0);
    assertThat(deployment.getCore("a-1").isReady()).isFalse();
  }

  @Test
  void leadershipIsHandedOverBeforeStopAndReturnsAfterRestart() {
    var deployment = new CoreDeployment(4, List.of("a"), 3, 12);
    deployment.waitUntilReady();

    assertThat(deployment.awaitResult(deployment.getCore("a-1").handOverLeadership())).isTrue();
    deployment.crashNode("a-1");
    deployment.simulator.runFor(Duration.ofMillis(10));
    assertThat(listLeaders(deployment, "a-2")).containsOnly("a-2", "a-3");

    deployment.startNode("a-1");
    deployment.waitUntilReady();
    assertThat(listLeaders(deployment, "a-1")).filteredOn("a-1"::equals).hasSize(4);
  }

  @Test
  void partitionsServeAndNodesRestartWithoutMetadataMajority() {
    var deployment = new CoreDeployment(5, List.of("a"), 10, 10);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-10", SiteStatus::acceptingWrites);
    deployment.simulator.runFor(Duration.ofSeconds(1));
    // The first five nodes are the metadata voters; the other five hold partitions 5 to 9.
    List.of("a-1", "a-2", "a-3", "a-4", "a-5").forEach(deployment::crashNode);
    for (String name : List.of("a-6", "a-7", "a-8", "a-9", "a-10")) {
      deployment.crashNode(name);
      deployment.startNode(name);
    }

    deployment.waitForStatus("a-6", status -> status.unavailablePartitions().size() == 5);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(deployment.getPartition("key")).isGreaterThanOrEqualTo(5);
    deployment.writeKey("a-6", "key");
    assertThat(deployment.hasKey("a-7", "key")).isTrue();
  }

  @Test
  void pausedSinkReceivesNothingUntilResumed() {
    var deployment = CoreDeployment.startThreeSites(6);
    deployment.awaitResult(deployment.getOperations("a-2").setSinkPaused("b", true));
    deployment.simulator.runFor(Duration.ofSeconds(1));
    deployment.writeKey("a-1", "key");
    deployment.simulator.runFor(Duration.ofSeconds(5));

    SiteStatus.Sink paused = deployment.getStatus("a-3").sinks().getFirst();
    assertThat(paused.progress().state()).isEqualTo(State.PAUSED);
    assertThat(paused.pendingWrites()).isEqualTo(1);
    assertThat(deployment.getStatus("b-3").upstream().diagnosis().lagCause())
        .isEqualTo(SiteStatus.LagCause.PAUSED);
    assertThat(deployment.hasKey("b-1", "key")).isFalse();

    deployment.awaitResult(deployment.getOperations("a-3").setSinkPaused("b", false));
    deployment.waitUntilStreaming("a-1");
    assertThat(deployment.hasKey("b-1", "key")).isTrue();
  }

  @Test
  void sinkReportsTheBandwidthThatAnOverloadRequires() {
    var deployment = new CoreDeployment(11, List.of("a", "b"), 1, 2);
    deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(deployment.simulator, 250_000));
    deployment.waitUntilStreaming("a-1");

    // 100 incompressible values of 5,000 bytes a second need 4 Mbit/s.
    byte[] value = new byte[5000];
    for (int index = 0; index < 2000; index++) {
      deployment.simulator.getRandom().nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      String key = "key:" + index;
      var _ =
          deployment.submitOperation(
              "a-1",
              key,
              true,
              keyspace -> keyspace.putRecord(new Key(key.getBytes(UTF_8)), record));
      deployment.simulator.runFor(Duration.ofMillis(10));
    }

    SiteStatus.Diagnosis overload = deployment.getStatus("b-1").upstream().diagnosis();
    assertThat(overload.lagCause()).isEqualTo(SiteStatus.LagCause.LINK_FULL);
    assertThat(overload.requiredLinkMbps()).isBetween(3.5, 4.5);
    deployment.waitUntilStreaming("a-1");
    deployment.waitForStatus("b-1", status -> status.upstream().diagnosis().lagCause() == null);
  }

  @Test
  void fullsyncAndVerifyFollowNewLeaders() {
    var deployment = CoreDeployment.startThreeSites(7);
    deployment.writeKey("a-1", "key");
    deployment.waitUntilStreaming("a-1");
    SiteOperations operations = deployment.getOperations("a-1");

    var fullsync = operations.runFullsync(null);
    deployment.crashNode("a-3");

    assertThat(deployment.awaitResult(fullsync).keysSent()).isZero();
    assertThat(deployment.awaitResult(operations.verifySinks("c")).differingPartitions()).isZero();
  }

  @Test
  void sourceOperationsNameTheirPrecondition() {
    var deployment = CoreDeployment.startThreeSites(8);

    assertThatThrownBy(
            () -> deployment.awaitResult(deployment.getOperations("b-1").runFullsync(null)))
        .hasMessageContaining("b is a sink");
    assertThatThrownBy(
            () -> deployment.awaitResult(deployment.getOperations("a-1").verifySinks("x")))
        .hasMessageContaining("unknown sink \"x\"");
  }

  @Test
  void treeRebuildReplacesDamagedReplica() {
    var deployment = CoreDeployment.startThreeSites(9);
    deployment.writeKey("a-1", "key");
    deployment.simulator.runFor(Duration.ofSeconds(1));
    var key = new Key("key".getBytes(UTF_8));
    assertThat(deployment.hosts.get("a-2").engine.damageRecord(deployment.getPartition("key"), key))
        .isTrue();

    var first = deployment.awaitResult(deployment.getOperations("a-1").rebuildTrees());
    deployment.simulator.runFor(Duration.ofSeconds(10));
    var second = deployment.awaitResult(deployment.getOperations("a-1").rebuildTrees());

    assertThat(first.replicaCount()).isEqualTo(18);
    assertThat(first.damagedReplicaCount()).isEqualTo(1);
    assertThat(second.damagedReplicaCount()).isZero();
    assertThat(second.keysRead()).isEqualTo(3);
  }

  @Test
  void overrideLetsRebootedMajorityServeWithoutLostNode() {
    var deployment = new CoreDeployment(10, List.of("a"), 3, 3);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    deployment.writeKey("a-1", "key");
    deployment.hosts.keySet().forEach(deployment::crashNode);
    for (String name : List.of("a-1", "a-2")) {
      deployment.hosts.get(name).mark.storeMark(null);
      deployment.startNode(name);
    }
    deployment.simulator.runFor(Duration.ofSeconds(10));
    assertThat(deployment.getCore("a-1").isReady()).isFalse();

    for (String name : List.of("a-1", "a-2")) {
      var override = deployment.getOperations("a-1").overrideRecovery(name);
      assertThat(deployment.awaitResult(override).replicaCount()).isPositive();
    }

    deployment.waitUntilReady();
    assertThat(deployment.hasKey("a-1", "key")).isTrue();
  }

  @Test
  void nodeThatMissedAnOverrideDropsTheDiscardedMetadata() {
    var deployment = CoreDeployment.startThreeSites(10);
    // A sink that saw a discarded entry of a partition would stop the source.
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    deployment.crashNode("a-1");
    CoreDeployment.Host olderCopy = deployment.hosts.get("a-2").createCopy();
    deployment.simulator.runFor(Duration.ofSeconds(5));
    for (boolean paused : List.of(true, false, true)) {
      deployment.awaitResult(deployment.getOperations("a-3").setSinkPaused("b", paused));
    }
    deployment.simulator.runFor(Duration.ofSeconds(5));
    List.of("a-2", "a-3").forEach(deployment::crashNode);
    deployment.hosts.put("a-2", olderCopy);
    deployment.network.healAll();
    List.of("a-1", "a-2").forEach(deployment::startNode);
    deployment.simulator.runFor(Duration.ofSeconds(10));
    deployment.awaitResult(deployment.getOperations("a-2").overrideRecovery("a-2"));
    deployment.simulator.runFor(Duration.ofSeconds(10));

    deployment.startNode("a-3");

    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(30));
    deployment.waitUntilStreaming("a-3");
  }

  private static List<String> listLeaders(CoreDeployment deployment, String observer) {
    return deployment.getCore(observer).getTopology().partitions().stream()
        .map(Topology.Partition::leader)
        .map(leader -> leader == null ? "none" : leader.name())
        .toList();
  }
}

package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.LostWriteOperations;
import io.headwater.keyspace.Failure;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoleChangeTest {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  @Test
  void promotionReportsLossWindowAndFormerSourceRecoversLostWrites() {
    var deployment = CoreDeployment.startThreeSites(1);
    // A sink learns the time through which it is complete only after its first fullsync.
    deployment.waitForStatus("b-1", status -> status.upstream().lagSeconds() < 2);
    deployment.cutSite("a");
    deployment.writeKey("a-1", "lost");
    var lossTime =
        Instant.ofEpochMilli(deployment.hosts.get("a-1").process.getClock().getWallTimeMillis());
    deployment.simulator.runFor(Duration.ofSeconds(5));

    PromotionReport forecast = promoteSite(deployment, "b-2", true, 0);
    assertThat(deployment.getStatus("b-1").role()).isEqualTo(SiteStatus.Role.SINK);
    PromotionReport report = promoteSite(deployment, "b-2", false, 0);

    assertThat(forecast.lossWindow().start()).isBetween(lossTime.minusSeconds(2), lossTime);
    assertThat(report.epoch()).isEqualTo(2);
    assertThat(report.partitions()).hasSize(6);
    assertThat(lossTime).isBetween(report.lossWindow().start(), report.lossWindow().end());
    assertThat(report.lossWindow().sourceFenced()).isFalse();
    assertThat(promoteSite(deployment, "b-3", false, 0).lossWindow())
        .isEqualTo(report.lossWindow());
    deployment.writeKey("b-1", "new");

    deployment.network.healAll();
    assertThat(deployment.waitUntilStreaming("b-1").promotion().lossWindow().sourceFenced())
        .isTrue();
    assertThat(deployment.getStatus("a-1").source()).isEqualTo("b");
    assertThat(listLostKeys(deployment, "a-2")).containsExactly("lost");
    var applied =
        deployment.awaitResult(
            deployment
                .getOperations("a-3")
                .getLostWrites()
                .applyWrites(WriteSelection.DEFAULT, false));
    assertThat(applied.appliedCount()).isEqualTo(1);
    assertThat(deployment.hasKey("b-1", "lost")).isTrue();
  }

  @Test
  void formerSourceExportsLostWritesThatExceedOneLogEntry() {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 1, 1);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("a");
    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, new byte[1 << 20], 0, 1 << 20);
    List<String> names = IntStream.range(0, 90).mapToObj(index -> "lost:" + index).toList();
    for (String name : names) {
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", name, record))).isNull();
    }
    promoteSite(deployment, "b-1", false, 0);

    deployment.network.healAll();
    deployment.waitUntilStreaming("b-1");

    assertThat(listLostKeys(deployment, "a-1")).containsExactlyInAnyOrderElementsOf(names);
    assertThat(deployment.getStatus("a-1").keyCount()).isZero();
  }

  @Test
  void newSourceCopiesPurgedDeletesThatExceedOneLogEntry() {
    var deployment =
        new CoreDeployment(1, List.of("a", "b", "c"), 1, 1, "tombstone_max_bytes = \"1MiB\"");
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    List<String> names =
        IntStream.range(0, 700).mapToObj(index -> index + "x".repeat(65_000)).toList();
    names.forEach(name -> deployment.writeKey("a-1", name));
    deployment.writeKey("a-1", "kept");
    deployment.waitUntilStreaming("a-1");
    deployment.waitForStatus("b-1", status -> status.keyCount() == names.size() + 1);
    deployment.cutSite("b");
    names.forEach(name -> deployment.deleteKey("a-1", name));
    deployment.waitForStatus(
        "c-1", status -> status.keyCount() == 1 && status.tombstoneBytes() <= 1 << 20);
    deployment.crashNode("a-1");
    deployment.network.healAll();

    promoteSite(deployment, "b-1", false, 0);

    deployment.waitForStatus("b-1", status -> status.keyCount() == 1);
    assertThat(deployment.hasKey("b-1", "kept")).isTrue();
  }

  @Test
  void promotionRefusesSourceAndUnseededSink() {
    var deployment = new CoreDeployment(2, List.of("a", "b"), 3, 6);
    deployment.cutSite("a");
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);

    assertThatThrownBy(() -> promoteSite(deployment, "a-1", false, 0))
        .hasMessageContaining("already the source");
    assertThatThrownBy(() -> promoteSite(deployment, "b-1", false, 0))
        .hasMessageContaining("neither b nor a site that may supply it has all of its data");
  }

  @Test
  void promotionFinishesWithoutItsCoordinator() {
    var deployment = CoreDeployment.startThreeSites(3);
    deployment.cutSite("a");
    var _ = deployment.getOperations("b-1").promoteSite(false, 0);
    deployment.simulator.runUntil(
        () -> !deployment.getCore("b-2").getTopology().sink(), CoreDeployment.TIMEOUT);
    deployment.crashNode("b-1");

    assertThat(promoteSite(deployment, "b-2", false, 0).epoch()).isEqualTo(2);
  }

  /** The seed decides which of the two epochs with number 2 is higher. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void forcedPromotionExceedsEpochOfRival(long seed) {
    var deployment = CoreDeployment.startThreeSites(seed);
    deployment.cutSite("a");
    deployment.cutSite("b");
    deployment.awaitResult(deployment.getOperations("b-1").forcePromotion(false, 0));
    deployment.awaitResult(deployment.getOperations("c-1").forcePromotion(false, 0));

    var promotion = deployment.getOperations("b-1").forcePromotion(false, 2);
    assertThat(deployment.awaitResult(promotion).epoch()).isEqualTo(3);
    deployment.network.healAll();

    assertThat(deployment.waitUntilStreaming("b-1").epoch()).isEqualTo(3);
    assertThat(deployment.getStatus("c-1").source()).isEqualTo("b");
  }

  /** With four sites, each of two forced promotions can have a sink. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void oneOfTwoFollowedSourcesWinsAndTheOtherHalfListsItsWrites(long seed) {
    var deployment = new CoreDeployment(seed, List.of("a", "b", "c", "d"), 1, 2);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    List<String> sources = List.of("b-1", "c-1");
    sources.forEach(source -> deployment.writeKey("a-1", "deleted:" + source));
    deployment.simulator.runFor(Duration.ofSeconds(1));
    deployment.network.partition(List.of("a-1", "b-1"), List.of("c-1", "d-1"));
    for (String source : sources) {
      deployment.awaitResult(deployment.getOperations(source).forcePromotion(false, 0));
      deployment.writeKey(source, "written:" + source);
      deployment.deleteKey(source, "deleted:" + source);
    }
    deployment.simulator.runFor(Duration.ofSeconds(5));

    deployment.network.healAll();
    deployment.simulator.runFor(Duration.ofSeconds(10));

    String winner = deployment.getStatus("a-1").source() + "-1";
    String loser = winner.equals("b-1") ? "c-1" : "b-1";
    String losersSink = winner.equals("b-1") ? "d-1" : "a-1";
    assertThat(deployment.waitUntilStreaming(winner).promotion().revocable()).isFalse();
    for (String node : deployment.hosts.keySet()) {
      assertThat(deployment.hasKey(node, "written:" + winner)).isTrue();
      assertThat(deployment.hasKey(node, "deleted:" + winner)).isFalse();
    }
    for (String node : List.of(loser, losersSink)) {
      assertThat(listLostKeys(deployment, node))
          .containsExactlyInAnyOrder("written:" + loser, "deleted:" + loser);
    }
    assertThat(deployment.getStatus(losersSink).unresolvedWrites().quarantinedKeyCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void switchoverThereAndBackLosesNoAcknowledgedWrite(long seed) {
    var deployment = CoreDeployment.startThreeSites(seed);
    Map<String, CompletableFuture<Failure>> writes = new LinkedHashMap<>();

    for (List<String> sites : List.of(List.of("a", "b"), List.of("b", "a"))) {
      String entryNode = sites.getFirst() + "-2";
      var switchover =
          deployment.getOperations(entryNode).switchSource(sites.getLast(), DRAIN_TIMEOUT);
      while (!switchover.isDone()) {
        String key = "key:" + writes.size();
        writes.put(key, deployment.submitWrite(entryNode, key));
        deployment.simulator.runFor(Duration.ofMillis(1));
      }
      assertThat(deployment.awaitResult(switchover).source()).isEqualTo(sites.getLast());
      deployment.waitUntilStreaming(sites.getLast() + "-1");
    }

    writes.values().removeIf(write -> deployment.awaitResult(write) != null);
    assertThat(writes.keySet()).isNotEmpty().allMatch(key -> deployment.hasKey("a-1", key));
    assertThat(deployment.getStatus("a-1").epoch()).isEqualTo(3);
    assertThat(listLostKeys(deployment, "b-1")).isEmpty();
  }

  @Test
  void drainEndsWhenItsCoordinatorCrashes() {
    var deployment = CoreDeployment.startThreeSites(5);
    var _ = startBlockedSwitchover(deployment);

    deployment.crashNode("a-1");

    assertThat(deployment.waitForStatus("a-2", SiteStatus::acceptingWrites).epoch()).isEqualTo(1);
  }

  @Test
  void coordinatorThatOutlivesItsDrainChangesNoEpoch() {
    var deployment = CoreDeployment.startThreeSites(6);
    var switchover = startBlockedSwitchover(deployment);
    deployment.hosts.get("a-1").process.pause();
    deployment.waitForStatus("a-2", SiteStatus::acceptingWrites);
    deployment.network.healAll();

    deployment.hosts.get("a-1").process.resume();

    assertThatThrownBy(() -> deployment.awaitResult(switchover)).hasMessageContaining("cancelled");
    assertThat(deployment.waitUntilStreaming("a-1").epoch()).isEqualTo(1);
  }

  @Test
  void switchoverRequiresStreamingTargetButNotAllNodes() {
    var deployment = CoreDeployment.startThreeSites(7);
    deployment.cutSite("b");
    deployment.crashNode("a-3");
    deployment.simulator.runFor(Duration.ofSeconds(15));
    var operations = deployment.getOperations("a-1");

    assertThatThrownBy(() -> deployment.awaitResult(operations.switchSource("b", DRAIN_TIMEOUT)))
        .hasMessageContaining("requires b to be streaming");
    deployment.writeKey("a-1", "key");
    assertThat(deployment.awaitResult(operations.switchSource("c", DRAIN_TIMEOUT)).epoch())
        .isEqualTo(2);
    assertThat(deployment.hasKey("c-1", "key")).isTrue();
  }

  @Test
  void leaderThatMissedTheDrainRefusesWrites() {
    var deployment = CoreDeployment.startThreeSites(8);
    int partition = deployment.getPartition("key");
    String leader =
        deployment.getCore("a-1").getTopology().partitions().get(partition).leader().name();
    // No node knows this revision, so each is in the state of a node that has missed the drain.
    deployment.awaitResult(deployment.getCore(leader).findPartition(partition).recordDrain(1000));
    deployment.crashNode(leader);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    String survivor = leader.equals("a-1") ? "a-2" : "a-1";
    assertThat(deployment.awaitResult(deployment.submitWrite(survivor, "key")))
        .isEqualTo(Failure.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void recreatedSourceOverwritesOnlyTheSinkThatIsReset(long seed) {
    var deployment = CoreDeployment.startThreeSites(seed);
    deployment.writeKey("a-1", "old");
    deployment.waitUntilStreaming("a-1");
    for (String name : deployment.configs.getNodeNames("a")) {
      deployment.crashNode(name);
      deployment.hosts.remove(name);
      deployment.startNode(name);
    }
    deployment.awaitResult(deployment.getOperations("a-1").getCreation().createSite(true));
    deployment.waitForStatus(
        "a-1",
        status -> status.sinks().getFirst().progress().cause().contains("another deployment"));
    assertThat(
            deployment
                .waitForStatus(
                    "b-2", status -> status.upstream().cause().contains("another deployment"))
                .toString())
        .doesNotContain("sink reset");

    assertThatThrownBy(
            () ->
                deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, false)))
        .hasMessageContaining("b holds 1 keys and this source holds 0");
    deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, true));

    deployment.waitForStatus(
        "a-1", status -> status.sinks().getFirst().progress().state() == State.STREAMING);
    assertThat(deployment.hasKey("b-1", "old")).isFalse();
    assertThat(deployment.hasKey("c-1", "old")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void resetOfARecreatedSourceListsItsWrites(long seed) {
    var deployment = CoreDeployment.startThreeSites(seed);
    deployment.writeKey("a-1", "old");
    deployment.writeKey("a-1", "both");
    deployment.waitUntilStreaming("a-1");
    for (String name : deployment.configs.getNodeNames("a")) {
      deployment.crashNode(name);
      deployment.hosts.remove(name);
      deployment.startNode(name);
    }
    deployment.awaitResult(deployment.getOperations("a-1").getCreation().createSite(true));
    deployment.writeKey("a-1", "new");
    deployment.writeKey("a-1", "both");
    promoteSite(deployment, "b-1", false, 0);

    deployment.awaitResult(deployment.getOperations("b-1").resetSink("a", true, true));

    deployment.waitUntilStreaming("b-1");
    assertThat(deployment.hasKey("a-1", "old")).isTrue();
    assertThat(deployment.hasKey("a-1", "new")).isFalse();
    assertThat(listLostKeys(deployment, "a-1")).containsExactlyInAnyOrder("new", "both");
  }

  /** Returns once a-1 is draining toward b, which cannot confirm the drain. */
  private static CompletableFuture<?> startBlockedSwitchover(CoreDeployment deployment) {
    var switchover = deployment.getOperations("a-1").switchSource("b", DRAIN_TIMEOUT);
    deployment.simulator.runUntil(
        () -> deployment.getStatus("a-1").draining(), CoreDeployment.TIMEOUT);
    deployment.cutSite("b");
    deployment.waitForStatus("a-2", status -> status.draining() && !status.acceptingWrites());
    return switchover;
  }

  private static PromotionReport promoteSite(
      CoreDeployment deployment, String node, boolean dryRun, int aboveEpoch) {
    return deployment.awaitResult(deployment.getOperations(node).promoteSite(dryRun, aboveEpoch));
  }

  private static List<String> listLostKeys(CoreDeployment deployment, String node) {
    List<String> keys = new ArrayList<>();
    String cursor = null;
    do {
      LostWriteOperations.Page page =
          deployment.awaitResult(
              deployment
                  .getOperations(node)
                  .getLostWrites()
                  .listWrites(UnresolvedWrite.Kind.LOST, WriteSelection.DEFAULT, cursor));
      page.writes().forEach(write -> keys.add(new String(write.key(), UTF_8)));
      cursor = page.nextCursor();
    } while (cursor != null);
    return keys;
  }
}

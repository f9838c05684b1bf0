package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors that affect every replica of a partition, and then end. */
class UnreadableStoreTest {
  private static final Key KEY = new Key("key".getBytes(UTF_8));

  private CoreDeployment deployment;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void servesAgainAfterReadErrorsOfRunningNodes(int nodeCount) {
    startSite(nodeCount);
    setUnreadable(List.of(0), true);
    for (int attempt = 0; attempt < 200; attempt++) {
      var read =
          deployment.submitOperation("a-1", "key", false, keyspace -> keyspace.getRecord(KEY));
      assertThat(deployment.awaitResult(read)).isNotNull();
      deployment.simulator.runFor(Duration.ofMillis(100));
    }

    setUnreadable(List.of(0), false);

    verifyData();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void servesAgainAfterReadErrorsAtAStart(int nodeCount) {
    startSite(nodeCount);
    List<Integer> groupIds = List.of(0, SiteLayout.METADATA_GROUP_ID, StoredMetadata.STORE_ID);
    deployment.hosts.keySet().forEach(deployment::crashNode);
    deployment.hosts.values().forEach(host -> host.unreadableGroupIds = groupIds);
    deployment.hosts.keySet().forEach(deployment::startNode);
    setUnreadable(groupIds.subList(1, 3), false);
    deployment.simulator.runFor(Duration.ofSeconds(20));

    setUnreadable(groupIds, false);

    verifyData();
  }

  @Test
  void onlyReplicaServesItsOtherKeysAfterAScrubHasFoundDamage() {
    startSite(1);
    deployment.writeKey("a-1", "damaged");
    deployment.simulator.runFor(Duration.ofSeconds(1));
    deployment.hosts.get("a-1").engine.damageRecord(0, new Key("damaged".getBytes(UTF_8)));

    var totals = deployment.awaitResult(deployment.getOperations("a-1").rebuildTrees());

    assertThat(totals.damagedReplicaCount()).isEqualTo(1);
    assertThat(deployment.hasKey("a-1", "key")).isTrue();
  }

  /** Writes more than the log holds, so that no replay can replace a store. */
  private void startSite(int nodeCount) {
    deployment = new CoreDeployment(1, List.of("a"), nodeCount, 1);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    deployment.writeKey("a-1", "key");
    var random = new Random(1);
    byte[] value = new byte[30_000];
    for (int index = 0; index < 100; index++) {
      random.nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "large", record))).isNull();
    }
    deployment.simulator.runFor(Duration.ofSeconds(2));
  }

  private void setUnreadable(List<Integer> groupIds, boolean unreadable) {
    for (CoreDeployment.Host host : deployment.hosts.values()) {
      groupIds.forEach(groupId -> host.engine.openEngine(groupId).setUnreadable(unreadable));
    }
  }

  private void verifyData() {
    deployment.simulator.runFor(Duration.ofSeconds(30));
    assertThat(deployment.hasKey("a-1", "key")).isTrue();
    deployment.writeKey("a-1", "later");
    assertThat(deployment.getStatus("a-1").failureTolerance().failureTolerance())
        .isEqualTo(deployment.hosts.size() / 2);
  }
}

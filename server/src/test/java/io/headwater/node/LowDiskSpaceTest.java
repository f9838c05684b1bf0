package io.headwater.node;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.collection.CollectionEdit;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.raft.RaftConfig;
import io.headwater.record.Records;
import io.headwater.replication.state.WriteSelection;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose free space is near or below {@code storage.min_free_bytes}. */
class LowDiskSpaceTest {
  private static final long MIN_FREE_BYTES = RaftConfig.DEFAULT.minFreeBytes();

  @Test
  void dropsABacklogBeforeItUsesUpTheSpareSpace() {
    var sites = new TakeoverScript("");
    sites.cutSites("b");
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(MIN_FREE_BYTES + (40 << 20));
    sites.runForSeconds(2);

    writeMegabytes(sites.deployment, 25);
    assertThat(getBacklogSink(sites).queueOverflowCount()).isZero();
    writeMegabytes(sites.deployment, 25);

    assertThat(getBacklogSink(sites).queueOverflowCount()).isEqualTo(1);
    assertThat(getBacklogSink(sites).queueBytes()).isLessThan(25 << 20);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming("a");
    assertThat(sites.deployment.hasKey("b-1", "key")).isTrue();
  }

  @Test
  void fullDiskKeepsTheTombstonesAndTheQueueOfOneBusyPartition() {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 1, 64);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("b");
    for (int index = 0; index < 1000; index++) {
      String key = "{tag}" + "%0500d".formatted(index);
      deployment.writeKey("a-1", key);
      deployment.deleteKey("a-1", key);
    }
    long tombstoneBytes = deployment.getStatus("a-1").tombstoneBytes();
    assertThat(tombstoneBytes).isGreaterThan(1_000_000);

    deployment.hosts.get("a-1").disk.setFreeBytes(MIN_FREE_BYTES - 1);
    deployment.simulator.runFor(Duration.ofSeconds(10));

    SiteStatus status = deployment.getStatus("a-1");
    assertThat(status.tombstoneBytes()).isEqualTo(tombstoneBytes);
    assertThat(status.sinks().getFirst().queueOverflowCount()).isZero();
  }

  @Test
  void refusesGrowthUnlessMostReplicasHaveSpace() {
    var deployment = new CoreDeployment(1, List.of("a"), 3, 1);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    deployment.hosts.get("a-2").disk.setFreeBytes(MIN_FREE_BYTES - 1);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    deployment.writeKey("a-1", "key");

    deployment.hosts.get("a-3").disk.setFreeBytes(MIN_FREE_BYTES - 1);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(deployment.awaitResult(deployment.submitWrite("a-1", "other")))
        .isEqualTo(Failure.DISK_FULL);
    deployment.deleteKey("a-1", "key");

    deployment.hosts.get("a-3").disk.setFreeBytes(2 * MIN_FREE_BYTES);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    deployment.writeKey("a-1", "other");

    deployment.crashNode("a-3");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(deployment.awaitResult(deployment.submitWrite("a-1", "key")))
        .isEqualTo(Failure.DISK_FULL);
  }

  @Test
  void fullMinorityDoesNotGrowButAppliesLaterDeletes() {
    CoreDeployment deployment = startSiteWithExhaustedNode();
    long keyCount = growBeyondExhaustedNode(deployment);

    // The remaining 4 MB fit into a quarter of the free space.
    for (int index = 0; index < 160; index++) {
      deployment.deleteKey("a-1", "key" + index);
      assertThat(countKeys(deployment, "a-2")).isLessThanOrEqualTo(keyCount);
    }
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(countKeys(deployment, "a-2")).isEqualTo(40);
  }

  @Test
  void fullMinorityCatchesUpOnceItHasSpace() {
    CoreDeployment deployment = startSiteWithExhaustedNode();
    growBeyondExhaustedNode(deployment);

    deployment.hosts.get("a-2").disk.setFreeBytes(MIN_FREE_BYTES / 2);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(countKeys(deployment, "a-2")).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullMinorityCommitsDeletesAfterAnotherNodeFails(boolean crashes) {
    CoreDeployment deployment = startSiteWithExhaustedNode();
    growBeyondExhaustedNode(deployment);

    if (crashes) {
      deployment.crashNode("a-3");
    } else {
      deployment.hosts.get("a-3").disk.setFull(true);
    }

    for (int index = 0; index < 100; index++) {
      deployment.deleteKey("a-1", "key" + index);
    }
    assertThat(deployment.hasKey("a-1", "key0")).isFalse();
  }

  /** Returns a site with 100 keys, whose node a-2 has a sixteenth of its reserve left. */
  private static CoreDeployment startSiteWithExhaustedNode() {
    var deployment = new CoreDeployment(1, List.of("a"), 3, 1);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    IntStream.range(0, 100).forEach(index -> writeRecord(deployment, "key" + index, 100_000));
    deployment.hosts.get("a-2").disk.setFreeBytes(MIN_FREE_BYTES / 16);
    deployment.simulator.runFor(Duration.ofSeconds(5));
    return deployment;
  }

  /** Adds 100 keys, and returns the key count of a-2. The first one reveals the growth. */
  private static long growBeyondExhaustedNode(CoreDeployment deployment) {
    for (int index = 100; index < 200; index++) {
      writeRecord(deployment, "key" + index, 100_000);
      deployment.simulator.runFor(Duration.ofMillis(250));
    }
    long keyCount = countKeys(deployment, "a-2");
    assertThat(keyCount).as("keys at the full node").isLessThanOrEqualTo(101);
    return keyCount;
  }

  private static long countKeys(CoreDeployment deployment, String node) {
    return deployment.getCore(node).findPartition(0).getReplica().getStore().getKeyCount();
  }

  private static void writeRecord(CoreDeployment deployment, String key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    deployment.simulator.getRandom().nextBytes(value);
    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
    assertThat(deployment.awaitResult(deployment.submitRecord("a-1", key, record))).isNull();
  }

  @Test
  void fullSinkDoesNotGrowButAppliesLaterDeletes() {
    var sites = new TakeoverScript("");
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key" + index).toList();
    sites.writeRandomValues("a", keys.subList(0, 100), 1000);
    sites.waitUntilStreaming("a");
    sites.deployment.hosts.get("b-1").disk.setFreeBytes(MIN_FREE_BYTES / 2 - 1);
    sites.runForSeconds(5);
    sites.deployment.deleteKey("a-1", "key0");
    sites.runForSeconds(1);
    assertThat(sites.deployment.hasKey("b-1", "key0")).isFalse();

    sites.writeRandomValues("a", keys.subList(100, 110), 1000);
    sites.runForSeconds(1);
    long keyCount = sites.getReplica("b").getStore().getKeyCount();
    sites.writeRandomValues("a", keys.subList(110, 200), 1000);
    sites.runForSeconds(10);
    assertThat(sites.getReplica("b").getStore().getKeyCount()).isEqualTo(keyCount);

    keys.subList(0, 190).forEach(key -> sites.deployment.deleteKey("a-1", key));
    sites.waitUntilStreaming("a");
    assertThat(sites.listPublishedKeys("b", keys)).isEqualTo(keys.subList(190, 200));

    sites.writeRandomValues("a", keys, 1000);
    sites.runForSeconds(5);
    sites.deployment.hosts.get("b-1").disk.setFreeBytes(2 * MIN_FREE_BYTES);
    sites.waitUntilStreaming("a");
    assertThat(sites.listPublishedKeys("b", keys)).isEqualTo(keys);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 0.1})
  void fullFormerSourceRejoinsAndAppliesItsLostWrites(double freeReserveShare) {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "lost=1");
    sites.deployment.hosts.get("a-1").disk.setFreeBytes((long) (freeReserveShare * MIN_FREE_BYTES));
    sites.promoteIsolatedSite("b");
    sites.writeRandomValues("b", List.of("new"), 1000);

    sites.healLinks("b");

    assertThat(sites.listLostKeys("a")).containsExactly("lost");
    assertThat(sites.applyWrites(WriteSelection.DEFAULT, false).appliedCount()).isEqualTo(1);
    assertThat(sites.readKeys("b", "lost")).containsExactly("1");
  }

  @Test
  void formerSourceWithAlmostNoSpaceRejoins() {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "lost=1");
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(MIN_FREE_BYTES / 20);
    sites.promoteIsolatedSite("b");
    sites.writeRandomValues("b", List.of("new"), 1000);

    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    assertStillFails(
        723,
        "ready",
        () -> assertThat(sites.deployment.getCore("a-1").isReady()).as("ready").isTrue());
  }

  @Test
  void acceptsWritesThatShrinkAPagedCollection() {
    var sites = new TakeoverScript("");
    String members =
        IntStream.range(0, 3000).mapToObj("%0100d"::formatted).collect(Collectors.joining(" "));
    for (String command : List.of("RPUSH history ", "RPUSH queue ", "SADD items ")) {
      sites.runTransaction("a", command + members);
    }
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1 << 20);
    sites.runForSeconds(5);

    assertThat(sites.tryTransaction("a", new ReplyWriter(false), "RPUSH queue x"))
        .isEqualTo(Failure.DISK_FULL);
    assertThat(sites.runTransaction("a", "LTRIM history 0 9")).isEqualTo("+OK");
    sites.runTransaction("a", "SPOP items 2990");
    for (int step = 0; step < 300; step++) {
      sites.runTransaction("a", "LPOP queue 10");
    }
    assertThat(sites.runTransaction("a", "LLEN queue")).isEqualTo(":0");
  }

  private static SiteStatus.Sink getBacklogSink(TakeoverScript sites) {
    return sites.deployment.getStatus("a-1").sinks().getFirst();
  }

  /** Overwrites one key with random values. */
  private static void writeMegabytes(CoreDeployment deployment, int megabyteCount) {
    for (int index = 0; index < 4 * megabyteCount; index++) {
      writeRecord(deployment, "key", 250_000);
    }
  }

  @Test
  void acceptsOnlyWritesThatShrinkAValueWithoutALargeRewrite() {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "HSET hash a 1 b 2");
    sites.runTransaction("a", "RPUSH list a b");
    // A list of an earlier release, which its next write rewrites whole.
    var large =
        new CollectionEdit(new PackedCollection(ValueType.LIST, null, null))
            .insertElements(0, Collections.nCopies(5, new byte[40_000]))
            .createCollection();
    sites.deployment.awaitResult(sites.deployment.submitRecord("a-1", "large", large.getRecord()));
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1 << 20);
    sites.runForSeconds(5);

    for (String command : List.of("HSET hash c 3", "SET string v", "LPOP large")) {
      assertThat(sites.tryTransaction("a", new ReplyWriter(false), command))
          .isEqualTo(Failure.DISK_FULL);
    }
    assertThat(sites.runTransaction("a", "HDEL hash a")).isEqualTo(":1");
    assertThat(sites.runTransaction("a", "LPOP list")).isEqualTo("a");
    assertThat(sites.runTransaction("a", "LTRIM large 0 1")).isEqualTo("+OK");
  }
}

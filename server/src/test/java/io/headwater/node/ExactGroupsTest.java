package io.headwater.node;

import static io.headwater.partition.PartitionHarness.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.Replica;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.replication.KeyVersion;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.stream.StatementApplier;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sink serves of single-key writes while fullsync repairs its slot groups in turn. */
class ExactGroupsTest {
  private static final String SMALL_QUEUE = "queue_max_bytes = \"64KiB\"";
  private static final int LARGE_VALUE_BYTES = 1 << 20;

  /** The delete of such a key is written at once, with an undo row. */
  private static final int UNDEFERRED_KEY_BYTES = 300;

  private final SitePair sites = new SitePair(1, SMALL_QUEUE);
  private final CoreDeployment deployment = sites.deployment;
  private final Replica sink = deployment.getCore("b-1").findPartition(0).getReplica();

  @Test
  void liveWritesAreServedInRepairedGroupsOnly() {
    sites.runCut(() -> writeRandomValues(SitePair.createKeys("", 20_000, 8)));
    limitLink();
    deployment.simulator.runUntil(() -> !hasGap(0) && hasGap(63), CoreDeployment.TIMEOUT);
    String repairedKey = findKey(0);
    String unrepairedKey = findKey(63);

    deployment.writeKey("a-1", unrepairedKey);
    deployment.writeKey("a-1", repairedKey);
    deployment.simulator.runFor(Duration.ofSeconds(2));

    assertThat(deployment.hasKey("b-1", repairedKey)).isTrue();
    assertThat(sink.getStore().getRecord(createKey(unrepairedKey))).isNotNull();
    assertThat(deployment.hasKey("b-1", unrepairedKey)).isFalse();
    sites.assertConvergence();
    assertThat(deployment.hasKey("b-1", unrepairedKey)).isTrue();
  }

  @Test
  void groupThatDeletesHaveEmptiedIsNotFilledInPlace() {
    deployment.writeKey("a-1", "{a}");
    deployment.deleteKey("a-1", "{a}");
    List<String> keys = SitePair.createKeys("{a}", 5000, 12);
    sites.runCut(() -> writeRandomValues(keys));
    limitLink();

    deployment.simulator.runUntil(() -> sink.getStore().getKeyCount() > 0, CoreDeployment.TIMEOUT);

    String firstKey =
        keys.stream()
            .filter(key -> sink.getStore().getRecord(createKey(key)) != null)
            .findFirst()
            .orElseThrow();
    assertThat(deployment.hasKey("b-1", firstKey)).isFalse();
    assertThat(
            deployment
                .awaitResult(
                    deployment
                        .getCore("b-1")
                        .findPartition(0)
                        .getKeyVersion(createKey(firstKey).getBytes()))
                .state())
        .isEqualTo(KeyVersion.State.ABSENT);
    assertThat(deployment.getStatus("b-1").keyCount()).isZero();
    assertThat(deployment.getCore("b-1").getKeyCount(0)).isZero();
    sites.assertConvergence();
    assertThat(deployment.hasKey("b-1", firstKey)).isTrue();
  }

  @Test
  void firstFullsyncWritesNoUndoRows() {
    writeRandomValues(SitePair.createKeys("{a}", 5000, 12));
    deployment.wipeNode("b-1");
    limitLink();
    var store = sites.getStore("b-1", 0);

    deployment.simulator.runUntil(() -> store.getKeyCount() > 1000, CoreDeployment.TIMEOUT);

    assertThat(store.getKeyCount()).isLessThan(5000);
    assertThat(measureUndoBytes()).isZero();
  }

  @Test
  void repairThatDeletesLargeRecordsTakesSeveralEntries() {
    List<String> keys = writeLargeRecords(UNDEFERRED_KEY_BYTES);
    sites.runCut(
        () -> {
          sites.writeKeys(keys, null);
          writeRandomValues(SitePair.createKeys("", 2000, 8));
        });

    assertDeletesAreBounded(keys);
  }

  @Test
  void streamedDeletesOfLargeRecordsAreLeftToTheRepair() {
    List<String> keys = writeLargeRecords(UNDEFERRED_KEY_BYTES);
    sites.runCut(() -> writeRandomValues(SitePair.createKeys("", 20_000, 8)));
    limitLink();
    deployment.simulator.runUntil(() -> !hasGap(0) && hasGap(63), CoreDeployment.TIMEOUT);

    deployment.awaitResult(
        deployment.submitOperation(
            "a-1",
            keys,
            true,
            keyspace -> keys.forEach(key -> keyspace.deleteRecord(createKey(key)))));

    assertDeletesAreBounded(keys);
  }

  @Test
  void deletesOfAnUnrepairedGroupCopyNoRecord() {
    List<String> keys = writeLargeRecords(20);
    sites.runCut(
        () -> {
          sites.writeKeys(keys.subList(0, 12), null);
          writeRandomValues(SitePair.createKeys("", 20_000, 8));
        });
    limitLink();
    deployment.simulator.runUntil(() -> !hasGap(0) && hasGap(63), CoreDeployment.TIMEOUT);
    sites.writeKeys(keys.subList(12, 24), null);

    while (hasGap(63)) {
      assertThat(measureUndoBytes()).isLessThan(LARGE_VALUE_BYTES);
      assertThat(keys)
          .allMatch(key -> sink.getStore().getMetadata(createKey(key)).recordBytes() > 0);
      deployment.simulator.runFor(Duration.ofMillis(50));
    }

    assertThat(keys).noneMatch(key -> deployment.hasKey("b-1", key));
    sites.assertConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void keyThatIsCreatedAgainSurvivesItsDeferredDelete(int delayMillis) {
    String key = findKey(63);
    sites.writeKeys(List.of(key), SitePair.createRecord(100));
    sites.runCut(() -> writeRandomValues(SitePair.createKeys("", 20_000, 8)));
    limitLink();
    deployment.simulator.runUntil(() -> !hasGap(0) && hasGap(63), CoreDeployment.TIMEOUT);

    deployment.deleteKey("a-1", key);
    deployment.simulator.runFor(Duration.ofMillis(delayMillis));
    deployment.writeKey("a-1", key);
    assertThat(hasGap(63)).isTrue();

    sites.assertConvergence();
    assertThat(deployment.hasKey("b-1", key)).isTrue();
    assertThat(deployment.getStatus("a-1").sinks().getFirst().fullsyncKeysSent()).isEqualTo(20_000);
  }

  private List<String> writeLargeRecords(int keyBytes) {
    List<String> keys = SitePair.createKeys("{" + findKey(63) + "}", 24, keyBytes);
    for (String key : keys) {
      sites.writeKeys(List.of(key), SitePair.createRecord(LARGE_VALUE_BYTES));
    }
    return keys;
  }

  /** Each entry may keep {@link StatementApplier#MAX_KEPT_BYTES}, and one more record. */
  private void assertDeletesAreBounded(List<String> keys) {
    long[] previousCount = {keys.size()};
    deployment.simulator.runUntil(
        () -> {
          long count =
              keys.stream()
                  .map(key -> sink.getStore().getMetadata(createKey(key)))
                  .filter(metadata -> metadata != null && !metadata.isTombstone())
                  .count();
          assertThat(previousCount[0] - count)
              .isLessThanOrEqualTo(StatementApplier.MAX_KEPT_BYTES / LARGE_VALUE_BYTES + 1);
          previousCount[0] = count;
          return count == 0;
        },
        CoreDeployment.TIMEOUT);
    sites.assertConvergence();
  }

  private void writeRandomValues(List<String> keys) {
    var random = new SplittableRandom(1);
    keys.stream()
        .map(
            key -> {
              byte[] value = new byte[100];
              random.nextBytes(value);
              return deployment.submitRecord(
                  "a-1", key, Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
            })
        .gather(Gatherers.windowFixed(1000))
        .forEach(
            writes -> writes.forEach(write -> assertThat(deployment.awaitResult(write)).isNull()));
  }

  private void limitLink() {
    deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(deployment.simulator, 200_000));
  }

  private boolean hasGap(int group) {
    return ReplicationState.decodeState(sink.getAppliedReplicationState())
        .coverage
        .hasGap(LeafRange.getSlotGroupLeaves(group).start());
  }

  private long measureUndoBytes() {
    long[] byteCount = {0};
    sites
        .getStore("b-1", 0)
        .scanTable(Table.UNDO_ROWS, new byte[0], (_, value) -> (byteCount[0] += value.length) > 0);
    return byteCount[0];
  }

  private static String findKey(int group) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "live" + index)
        .filter(name -> createKey(name).getSlotGroup() == group)
        .findFirst()
        .orElseThrow();
  }
}

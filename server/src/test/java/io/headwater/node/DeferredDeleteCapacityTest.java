package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.Replica;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.SlotGroups;
import io.headwater.replication.state.ReplicationState;
import io.headwater.simulation.SimulatedBottleneck;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sink with 1 MiB of heap per partition repairs deletes without copying their records. */
class DeferredDeleteCapacityTest {
  private static final int REPAIRED_GROUP = 32;
  private static final int STREAMED_GROUP = 63;

  private final SitePair sites = new SitePair(32, "queue_max_bytes = \"512KiB\"");
  private final CoreDeployment deployment = sites.deployment;
  private final Replica sink = deployment.getCore("b-1").findPartition(0).getReplica();

  @Test
  void defersMoreDeletesThanOneEntryWithinTheShareCanWrite() {
    List<String> keys = writeKeys(REPAIRED_GROUP, 3_000);

    sites.runCut(() -> sites.writeKeys(keys, null));

    assertRepairWithoutUndoRows(keys);
  }

  @Test
  void streamedDeletesOfLaterGroupsLeaveCapacityForTheRepair() {
    List<String> repairedKeys = writeKeys(REPAIRED_GROUP, 800);
    List<String> streamedKeys = writeKeys(STREAMED_GROUP, 5_000);
    sites.runCut(
        () -> {
          sites.writeKeys(repairedKeys, null);
          writeIncompressibleKeys(createKeys(0, 2_000));
        });
    deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(deployment.simulator, 200_000));
    deployment.simulator.runUntil(() -> hasGap(0), CoreDeployment.TIMEOUT);

    sites.writeKeys(streamedKeys, null);
    deployment.simulator.runUntil(() -> hasUndoRows(STREAMED_GROUP), CoreDeployment.TIMEOUT);

    assertThat(hasGap(0)).isTrue();
    assertRepairWithoutUndoRows(repairedKeys);
  }

  private void assertRepairWithoutUndoRows(List<String> keys) {
    var lastKey = new Key(keys.getLast().getBytes(UTF_8));
    deployment.simulator.runUntil(() -> hasGap(REPAIRED_GROUP), CoreDeployment.TIMEOUT);
    assertThat(sink.getStore().getRecord(lastKey)).isNotNull();
    deployment.simulator.runUntil(
        () -> {
          assertThat(hasUndoRows(REPAIRED_GROUP)).isFalse();
          return !hasGap(REPAIRED_GROUP);
        },
        CoreDeployment.TIMEOUT);
    assertThat(sink.getStore().getRecord(lastKey)).isNull();
    sites.assertConvergence();
  }

  private boolean hasUndoRows(int group) {
    return SlotGroups.containsGroup(sink.getAppliedState().getUnpublishedGroups(), group);
  }

  private boolean hasGap(int group) {
    return ReplicationState.decodeState(sink.getAppliedReplicationState())
        .coverage
        .hasGap(LeafRange.getSlotGroupLeaves(group).start());
  }

  private List<String> writeKeys(int group, int keyCount) {
    List<String> keys = createKeys(group, keyCount);
    sites.writeKeys(keys, SitePair.createRecord(100));
    return keys;
  }

  private void writeIncompressibleKeys(List<String> keys) {
    var random = new SplittableRandom(1);
    byte[] value = new byte[1000];
    for (String key : keys) {
      random.nextBytes(value);
      sites.writeKeys(
          List.of(key), Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
    }
  }

  /** Returns keys of slot group {@code group} in partition 0. */
  private List<String> createKeys(int group, int keyCount) {
    String hashTag =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "{" + index + "}")
            .filter(tag -> new Key(tag.getBytes(UTF_8)).getSlotGroup() == group)
            .filter(tag -> deployment.getPartition(tag) == 0)
            .findFirst()
            .orElseThrow();
    return SitePair.createKeys(hashTag, keyCount, 16);
  }
}

package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeSlotFullsyncTest {
  private static final int BATCH_COUNT = 200;
  private static final int KEYS_PER_BATCH = 500;

  /** Each batch is a checkpoint, and so one row of the index of recent changes. */
  @Test
  void listsASlotOfManyPagesWithoutReadingItsIndexForEach() {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 1, 1, "queue_max_bytes = \"64KiB\"");
    deployment.waitUntilStreaming("a-1");
    deployment.writeKey("a-1", "key");
    deployment.simulator.runFor(Duration.ofSeconds(3));
    deployment.cutSite("a");
    IntStream.range(0, BATCH_COUNT).forEach(batch -> writeBatch(deployment, batch, KEYS_PER_BATCH));
    deployment.simulator.runFor(Duration.ofSeconds(4));
    var engine = deployment.hosts.get("a-1").engine.openEngine(0);
    long initialCount = engine.getSnapshotStateReadCount();

    deployment.network.healAll();
    deployment.waitUntilStreaming("a-1");

    assertThat(engine.getSnapshotStateReadCount() - initialCount)
        .isBetween((long) BATCH_COUNT, 2L * BATCH_COUNT);
    assertThat(deployment.hosts.get("b-1").store.openPartition(0).getKeyCount())
        .isEqualTo(1 + BATCH_COUNT * KEYS_PER_BATCH);
  }

  /** The rejoin also reads two rows for each lost key, so ten passes of the index fail this. */
  @Test
  void listsTheLostWritesOfASlotWithoutReadingItsIndexForEachPage() {
    int keyCount = 20_000;
    var deployment = new CoreDeployment(1, List.of("a", "b", "c"), 1, 1, "");
    var sites = new TakeoverScript(deployment);
    sites.writeKeys("a", "key=value");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    IntStream.range(0, keyCount / 10).forEach(batch -> writeBatch(deployment, batch, 10));
    sites.promoteIsolatedSite("b");
    var engine = deployment.hosts.get("a-1").engine.openEngine(0);
    long initialCount = engine.getSnapshotStateReadCount();

    sites.healLinks("b");

    assertThat(engine.getSnapshotStateReadCount() - initialCount).isLessThan(3L * keyCount);
    assertThat(deployment.hosts.get("a-1").store.openPartition(0).getKeyCount()).isOne();
  }

  private static void writeBatch(CoreDeployment deployment, int batch, int keyCount) {
    List<String> names =
        IntStream.range(0, keyCount)
            .mapToObj(index -> "{slot}" + (batch * keyCount + index))
            .toList();
    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, new byte[1], 0, 1);
    var result =
        deployment.submitOperation(
            "a-1",
            names,
            true,
            keyspace ->
                names.forEach(name -> keyspace.putRecord(new Key(name.getBytes(UTF_8)), record)));
    assertThat(deployment.awaitResult(result)).isNull();
  }
}

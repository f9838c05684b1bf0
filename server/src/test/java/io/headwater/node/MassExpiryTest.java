package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The deletion of many keys that expire together, on one node. */
class MassExpiryTest {
  private static final int PARTITION_COUNT = 8;
  private static final int BATCH_SIZE = 64;
  private static final int KEYS_PER_PARTITION = 10 * BATCH_SIZE;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 1, PARTITION_COUNT);

  @Test
  void deletesOneBacklogAtATimeAndPurgesAllTombstones() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    long[] expiryMillis = new long[1];
    deployment.awaitResult(
        deployment.submitOperation(
            "a-1", "clock", false, keyspace -> expiryMillis[0] = keyspace.getTimeMillis() + 5000));
    byte[] record = Records.createRecord(0, expiryMillis[0], new byte[1], 0, 1);
    IntStream.range(0, PARTITION_COUNT).forEach(partition -> writeKeys(partition, record));
    List<PartitionStore> stores =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(deployment.hosts.get("a-1").store::openPartition)
            .toList();
    deployment.simulator.runUntil(
        () -> stores.stream().allMatch(store -> store.getKeyCount() == KEYS_PER_PARTITION),
        Duration.ofSeconds(1));

    deployment.simulator.runUntil(
        () -> {
          assertThat(stores)
              .filteredOn(store -> store.getKeyCount() % KEYS_PER_PARTITION != 0)
              .hasSizeLessThanOrEqualTo(1);
          return stores.stream()
              .allMatch(store -> store.getKeyCount() == 0 && store.getTombstoneBytes() == 0);
        },
        Duration.ofSeconds(10));
  }

  private void writeKeys(int partition, byte[] record) {
    List<String> names =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "key-" + index)
            .filter(name -> deployment.getPartition(name) == partition)
            .limit(KEYS_PER_PARTITION)
            .toList();
    deployment.awaitResult(
        deployment.submitOperation(
            "a-1",
            names,
            true,
            keyspace ->
                names.forEach(name -> keyspace.putRecord(new Key(name.getBytes(UTF_8)), record))));
  }
}

package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A source node a-1 and a streaming sink node b-1, 150 ms apart, each with the smallest heap. */
final class SitePair {
  static final byte[] SMALL_RECORD = createRecord(1);

  final CoreDeployment deployment;

  SitePair(int partitionCount, String replicationSettings) {
    this(partitionCount, replicationSettings, _ -> {});
  }

  SitePair(
      int partitionCount,
      String replicationSettings,
      Consumer<SimulatedProcess> processConfigurer) {
    deployment =
        new CoreDeployment(
            1,
            List.of("a", "b"),
            1,
            partitionCount,
            text -> text.replace("[replication]", "[replication]\n" + replicationSettings),
            processConfigurer);
    deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(75), Duration.ZERO);
    deployment.waitUntilStreaming("a-1");
  }

  static byte[] createRecord(int valueBytes) {
    return Records.createRecord(0, Records.NO_EXPIRY, new byte[valueBytes], 0, valueBytes);
  }

  /** Returns distinct keys of {@code keyBytes} that start with {@code prefix}. */
  static List<String> createKeys(String prefix, int keyCount, int keyBytes) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> prefix + index)
        .map(key -> key + "x".repeat(keyBytes - key.length()))
        .toList();
  }

  /** Writes {@code record} to {@code keys} at the source; null deletes them. */
  void writeKeys(List<String> keys, byte[] record) {
    writeKeys("a-1", keys, record);
  }

  void writeKeys(String node, List<String> keys, byte[] record) {
    for (int start = 0; start < keys.size(); start += 1000) {
      keys.subList(start, Math.min(keys.size(), start + 1000)).stream()
          .map(key -> deployment.submitRecord(node, key, record))
          .toList()
          .forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    }
  }

  void runCut(Runnable writes) {
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(3));
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(4));
    writes.run();
    deployment.simulator.runFor(Duration.ofSeconds(20));
    deployment.network.healAll();
  }

  PartitionStore getStore(String node, int partition) {
    return deployment.hosts.get(node).store.openPartition(partition);
  }

  void assertConvergence() {
    assertConvergence("a-1");
  }

  void assertConvergence(String sourceNode) {
    deployment.waitUntilStreaming(sourceNode);
    for (int partition = 0; partition < deployment.configs.partitionCount(); partition++) {
      assertThat(getStore("b-1", partition).summarizeLeaves(LeafRange.ALL).hash())
          .isEqualTo(getStore("a-1", partition).summarizeLeaves(LeafRange.ALL).hash());
    }
  }
}

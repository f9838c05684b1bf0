package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a sink's leader sends to a follower for each record that it writes whole. */
class SinkLogBytesTest {
  private static final int KEY_COUNT = 300;
  private static final int VALUE_BYTES = 4000;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a", "b"), 3, 1);
  private final List<String> sinkNodes = deployment.configs.getNodeNames("b");
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, byte[]> records = new HashMap<>();

  @Test
  void logsCompressedRecordsThatFollowersStoreAndReplay() {
    deployment.waitUntilStreaming("a-1");

    assertThat(measureBytesPerWrite(VALUE_BYTES, /* alphabetSize= */ 4))
        .isLessThan(VALUE_BYTES / 2);
    // A patch of a compressed base.
    var _ = measureBytesPerWrite(10, /* alphabetSize= */ 4);

    assertSinkRecords();
    sinkNodes.forEach(deployment::crashNode);
    sinkNodes.forEach(deployment::startNode);
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertSinkRecords();
  }

  @Test
  void logsNoDeltaBesideANewBase() {
    deployment.waitUntilStreaming("a-1");
    var _ = measureBytesPerWrite(VALUE_BYTES, /* alphabetSize= */ 256);

    assertThat(measureBytesPerWrite(VALUE_BYTES / 2, /* alphabetSize= */ 256))
        .isBetween((long) VALUE_BYTES, VALUE_BYTES * 5L / 4);
    assertSinkRecords();
  }

  @Test
  void logsPlainRecordsWhileANodeMayReturnToTheFormerRelease() {
    for (String node : List.copyOf(deployment.hosts.keySet())) {
      deployment.crashNode(node);
      var host = new CoreDeployment.Host();
      host.supportedVersions = new ClusterVersionRange(1, ClusterVersionRange.RELEASE_0_5 - 1);
      deployment.hosts.put(node, host);
      deployment.startNode(node);
    }
    deployment.createSource("a-1");
    deployment.waitUntilStreaming("a-1");

    assertThat(measureBytesPerWrite(VALUE_BYTES, /* alphabetSize= */ 4)).isGreaterThan(VALUE_BYTES);
    assertSinkRecords();
  }

  /** Replaces the last {@code changedBytes} of each key's value. */
  private long measureBytesPerWrite(int changedBytes, int alphabetSize) {
    String leader = deployment.getCore("b-1").getTopology().partitions().getFirst().leader().name();
    String follower = sinkNodes.get((sinkNodes.indexOf(leader) + 1) % sinkNodes.size());
    var connection = new SimulatedBottleneck(deployment.simulator, 1_000_000_000);
    deployment.network.setBottleneck(leader, follower, connection);
    IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> "key:" + index)
        .map(
            key -> deployment.submitRecord("a-1", key, editRecord(key, changedBytes, alphabetSize)))
        .toList()
        .forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    deployment.simulator.runFor(Duration.ofSeconds(3));
    return connection.getTransferredBytes() / KEY_COUNT;
  }

  private byte[] editRecord(String key, int changedBytes, int alphabetSize) {
    byte[] record =
        records.containsKey(key)
            ? records.get(key).clone()
            : Records.createRecord(0, Records.NO_EXPIRY, new byte[VALUE_BYTES], 0, VALUE_BYTES);
    for (int index = record.length - changedBytes; index < record.length; index++) {
      record[index] = (byte) random.nextInt(alphabetSize);
    }
    records.put(key, record);
    return record;
  }

  private void assertSinkRecords() {
    for (String node : sinkNodes) {
      var store = deployment.hosts.get(node).store.openPartition(0);
      records.forEach(
          (key, record) ->
              assertThat(store.getRecord(new Key(key.getBytes(UTF_8)))).isEqualTo(record));
    }
  }
}

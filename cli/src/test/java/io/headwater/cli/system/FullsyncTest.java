package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import io.headwater.local.DeploymentStatus;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullsyncTest {
  private static final List<String> SINKS = List.of("site-b", "site-c");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void sendsOnlyDifferencesAfterQueueOverflow() throws IOException {
    int keyCount = 30_000;
    int valueBytes = 1000;
    deployment.start(3, 1, "--set=replication.queue_max_bytes=64KiB");
    assertThat(getOverflowCount()).isZero();
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", keyCount);
    data.writeKeys(keys, valueBytes);
    deployment.assertConvergence(data);
    long overflowCount = getOverflowCount();

    deployment.runLocal("link", "cut");
    data.writeKeys(keys.subList(0, 240), valueBytes);
    data.deleteKeys(keys.subList(240, 270));
    data.writeKeys(createKeys("new", 30), valueBytes);
    awaitCondition().until(() -> getOverflowCount() > overflowCount);
    deployment.awaitSinkState("site-b", "disconnected");
    deployment.awaitSinkState("site-c", "disconnected");
    assertThat(deployment.runAdmin(SOURCE, "verify").exitCode()).isEqualTo(1);
    DeploymentStatus before = deployment.getLocalDeployment().getStatus();
    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);

    for (String sink : SINKS) {
      assertThat(
              deployment.getLinkBytesSentTo(sink)
                  - before.getSite(SOURCE).linkBytesSentTo().get(sink))
          .as("link bytes to " + sink)
          .isBetween(270L * valueBytes, 3L * keyCount * valueBytes / 100);
    }
    JsonNode second = deployment.runAdmin(SOURCE, "fullsync", "--wait", "--json").parseJson();
    assertThat(second.required("keys_sent").asLong()).isZero();
    assertThat(second.required("bytes_sent").isNumber()).isTrue();
    assertThat(second.required("duration_seconds").asDouble()).isPositive();

    var load =
        deployment.registerResource(new WriteLoad(data, keys, 50, 200, Mix.SETS_AND_DELETES));
    load.awaitWrites(100);
    JsonNode verification = deployment.runAdmin(SOURCE, "verify", "--json").parseJson();
    assertThat(verification.required("differing_partitions").asInt(-1)).isZero();
  }

  /** Known from Redis: a value larger than the replica buffer broke every synchronization. */
  @Test
  void replicatesValueThatIsLargerThanTheQueue() throws IOException {
    deployment.start(2, 1, "--set=replication.queue_max_bytes=1KiB");
    var data = new ExpectedData(deployment.getClient(SOURCE));

    data.writeKeys(List.of("{slot}large"), 3_000_000);
    data.writeKeys(createKeys("{slot}small", 50), 20);
    deployment.assertConvergence(data);

    data.writeKeys(createKeys("{slot}later", 5), 20);
    deployment.assertConvergence(data);
  }

  /** Known from Redis: writes during the transfer overflowed the buffer and restarted it. */
  @Test
  void seedsEmptySinkWhileWritesUseHalfOfTheLink() throws IOException {
    // 4 MB take 16 s on half of the link; the 4 MB written meanwhile are ten times the queue.
    deployment.start(2, 1, "--cut", "--link-mbps=4", "--set=replication.queue_max_bytes=400KB");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("key", 4000);
    data.writeKeys(keys, 1000);

    deployment.runLocal("link", "heal");
    var load = deployment.registerResource(new WriteLoad(data, keys, 1000, 250, Mix.SETS));
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode status = deployment.getSinkStatus("site-b");
              assertThat(status.required("state").asText()).as("%s", status).isEqualTo("streaming");
              assertThat(status.required("lag_seconds").asDouble(Double.NaN)).isLessThan(2);
            });
    load.stop();

    load.assertNoFailedWrites();
    deployment.assertConvergence(data);
    assertThat(deployment.getLinkBytesSentTo("site-b"))
        .as("link bytes, against 1.2 times the data and the writes")
        .isLessThan((keys.size() + load.getAcknowledgedCount()) * 1200);
  }

  /** Known from ScyllaDB: a tombstone was purged before the older value arrived. */
  @Test
  void doesNotReviveKeysThatAreDeletedDuringSlowFullsync() throws IOException {
    List<String> keys = createKeys("key", 4000);
    ExpectedData data =
        startWithOverflow(keys, List.of(), "--set=replication.tombstone_max_bytes=0B");
    List<String> deletedKeys = keys.subList(0, 400);
    SiteClient sink = deployment.getClient("site-b");
    var monitor =
        deployment.registerResource(new MonotonicReadMonitor(sink, deletedKeys, deletedKeys));

    deployment.runLocal("link", "set", "--link-mbps=2");
    deployment.runLocal("link", "heal");
    deployment.awaitSinkState("site-b", "fullsync");
    long linkBytes = deployment.getLinkBytesSentTo("site-b");
    // The deletes are spread over the first half of the transfer.
    for (int batch = 0; batch < 20; batch++) {
      long threshold = linkBytes + batch * 100_000L;
      awaitCondition().until(() -> deployment.getLinkBytesSentTo("site-b") >= threshold);
      data.deleteKeys(deletedKeys.subList(batch * 20, batch * 20 + 20));
    }

    deployment.assertConvergence(data);
    monitor.stopAndCheck();
  }

  /** Known from Morphium: a follower served empty results while it resynchronized. */
  @Test
  void servesMonotonicReadsWhileSinkNodesRestartDuringFullsync() throws IOException {
    List<String> counters = createKeys("counter", 48);
    List<String> unchangedKeys = createKeys("unchanged", 100);
    List<String> monitoredKeys = Stream.concat(counters.stream(), unchangedKeys.stream()).toList();
    ExpectedData data = startWithOverflow(createKeys("key", 12_000), monitoredKeys);
    var monitor =
        deployment.registerResource(
            new MonotonicReadMonitor(deployment.getClient("site-b"), monitoredKeys, List.of()));
    var load = deployment.registerResource(new WriteLoad(data, counters, 20, 100, Mix.SETS));

    // The 12 MB take over three minutes at this rate, so every restart interrupts the fullsync.
    deployment.runLocal("link", "set", "--link-mbps=0.5");
    deployment.runLocal("link", "heal");
    for (LocalNode node : deployment.getLocalDeployment().getNodes("site-b")) {
      deployment.awaitSinkState("site-b", "fullsync");
      load.awaitWrites(100);
      deployment.restartNode(node);
    }
    deployment.awaitSinkState("site-b", "fullsync");
    CommandResult verification = deployment.runAdmin(SOURCE, "verify", "--json");
    assertThat(verification.exitCode()).as("%s", verification).isEqualTo(1);
    assertThat(verification.output()).as("%s", verification).isNotEmpty();
    assertThat(verification.parseOutput().required("differing_partitions").asInt()).isPositive();
    JsonNode verifiedSink = verification.parseOutput().required("sinks").required(0);
    assertThat(verifiedSink.required("gap_partitions"))
        .containsAll(verifiedSink.required("partitions"));
    deployment.runLocal("link", "set", "--link-mbps=100");
    deployment.awaitSinkState("site-b", "streaming");

    load.stop();
    deployment.assertConvergence(data);
    monitor.stopAndCheck();
  }

  /** Replicates all keys, cuts the link, and overflows the queue by writing {@code changedKeys}. */
  private ExpectedData startWithOverflow(
      List<String> changedKeys, List<String> otherKeys, String... options) throws IOException {
    var defaults =
        Stream.of("--set=cluster.partition_count=6", "--set=replication.queue_max_bytes=256KiB");
    deployment.start(2, 3, Stream.concat(defaults, Stream.of(options)).toArray(String[]::new));
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(changedKeys, 20);
    data.writeKeys(otherKeys, 20);
    deployment.assertConvergence(data);
    long overflowCount = getOverflowCount();
    deployment.runLocal("link", "cut");
    data.writeKeys(changedKeys, 1000);
    awaitCondition().until(() -> getOverflowCount() > overflowCount);
    return data;
  }

  private long getOverflowCount() throws IOException {
    return deployment.getSinkStatus("site-b").required("queue_overflow_count").asLong();
  }
}

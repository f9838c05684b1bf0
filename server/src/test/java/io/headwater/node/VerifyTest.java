package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.operations.SiteOperations.VerifiedSink;
import io.headwater.cluster.operations.SiteOperations.VerifyReport;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How {@code verify} classifies a difference. All keys are in one of two partitions. */
class VerifyTest {
  private static final String KEY = "{tag}";

  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b"), 1, 2, "queue_max_bytes = \"16KiB\"\n");
  private final SimulatedBottleneck link = new SimulatedBottleneck(deployment.simulator, 200_000);
  private final int partition = deployment.getPartition(KEY);

  @BeforeEach
  void replicateKey() {
    deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(75), Duration.ZERO);
    deployment.network.setBottleneck("a-1", "b-1", link);
    deployment.waitUntilStreaming("a-1");
    deployment.writeKey("a-1", KEY);
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void divergenceHasNoKnownGapAndIsNotRepaired() {
    removeKeyAtSink();

    assertReport(startVerify(), List.of(partition), List.of());
    assertReport(startVerify(), List.of(partition), List.of());
  }

  @Test
  void overflowIsAKnownGapUntilFullsyncEnds() {
    overflowQueue();
    waitUntilFullsync();

    assertReport(startVerify(), List.of(partition), List.of(partition));
    deployment.waitUntilStreaming("a-1");
    assertReport(startVerify(), List.of(), List.of());
  }

  @Test
  void skipBetweenTheRequestAndTheComparedPositionIsAKnownGap() {
    deployment.network.block("b-1", "a-1");
    overflowQueue();

    var report = startVerify();
    deployment.simulator.runFor(Duration.ofMillis(200));
    assertThat(getSinkState()).isEqualTo(State.STREAMING);
    deployment.network.unblock("b-1", "a-1");

    assertReport(report, List.of(partition), List.of(partition));
  }

  @Test
  void skipBetweenTheComparedPositionAndTheReplyIsNoKnownGap() {
    removeKeyAtSink();
    deployment.network.block("b-1", "a-1");
    var report = startVerify();
    deployment.simulator.runFor(Duration.ofMillis(200));

    // The first value fills the send buffer and leaves in one packet, so the skip needs no ack.
    writeValues(4, 600_000);
    waitUntilFullsync();
    assertThat(report).isNotDone();
    deployment.network.unblock("b-1", "a-1");

    assertReport(report, List.of(partition), List.of());
  }

  @Test
  void gapThatAnEarlierComparisonInFlightClosesIsNoKnownGap() {
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(10));
    writeValues(5, 10_000);
    deployment.simulator.runFor(Duration.ofSeconds(2));
    link.setBytesPerSecond(100_000_000);
    deployment.network.healAll();
    waitUntilFullsync();

    // Consecutive requests put one between the last comparison of the fullsync and its reply.
    VerifyReport report = deployment.awaitResult(startVerify());
    for (int count = 0; count < 100 && report.differingPartitions() > 0; count++) {
      report = deployment.awaitResult(startVerify());
    }

    assertThat(report.sinks()).containsExactly(new VerifiedSink("b", 0, List.of(), List.of()));
  }

  @Test
  void divergenceThatFullsyncIsRepairingIsNoKnownGap() {
    removeKeyAtSink();
    var fullsync = deployment.getOperations("a-1").runFullsync("b");
    waitUntilFullsync();

    assertReport(startVerify(), List.of(partition), List.of());

    deployment.awaitResult(fullsync);
    overflowQueue();
    assertReport(startVerify(), List.of(partition), List.of(partition));
  }

  private CompletableFuture<VerifyReport> startVerify() {
    return deployment.getOperations("a-1").verifySinks(null);
  }

  private void assertReport(
      CompletableFuture<VerifyReport> result,
      List<Integer> expectedPartitions,
      List<Integer> expectedGapPartitions) {
    int differingCount = expectedPartitions.size();
    var expectedSink =
        new VerifiedSink("b", differingCount, expectedPartitions, expectedGapPartitions);
    assertThat(deployment.awaitResult(result))
        .isEqualTo(new VerifyReport(differingCount, 2, List.of(expectedSink)));
  }

  private State getSinkState() {
    return deployment.getStatus("a-1").sinks().getFirst().progress().state();
  }

  private void waitUntilFullsync() {
    deployment.waitForStatus(
        "a-1", status -> status.sinks().getFirst().progress().state() == State.FULLSYNC);
  }

  /** Changes the sink's store without the knowledge of either site's replication. */
  private void removeKeyAtSink() {
    PartitionStore store = deployment.hosts.get("b-1").store.openPartition(partition);
    var key = new Key(KEY.getBytes(UTF_8));
    StoreBatch batch = store.beginBatch();
    batch.changeKey(KeyWrite.createWhole(key, store.getState(key).metadata(), null));
    batch.commit(store.getHeader());
  }

  private void overflowQueue() {
    writeValues(3_000, 400);
  }

  private void writeValues(int keyCount, int valueBytes) {
    List<CompletableFuture<Failure>> results = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      byte[] value = new byte[valueBytes];
      new SplittableRandom(index).nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      results.add(deployment.submitRecord("a-1", KEY + index, record));
    }
    results.forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
  }
}

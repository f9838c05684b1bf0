package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A repair costs about its difference, whether or not the retained snapshot has its base. */
class RepairBaseTest {
  private static final int KEY_COUNT = 2_500;
  private static final int VALUE_BYTES = 4_000;
  private static final int EDIT_BYTES = 8;

  /** Such repairs exceed the send window, so that a catch-up can be interrupted. */
  private static final int LARGE_EDIT_BYTES = 150;

  /** With this many edits per key, the source skips the backlog instead of replaying it. */
  private static final int EDIT_COUNT = 3;

  /** A fiftieth of a value. The catch-up exceeds it if one key in 70 is sent whole. */
  private static final int MAX_BYTES_PER_KEY = 80;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a", "b", "c"), 1, 1);
  private final SimulatedBottleneck link =
      new SimulatedBottleneck(deployment.simulator, 10_000_000);
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[][] values = new byte[KEY_COUNT][VALUE_BYTES];

  RepairBaseTest() {
    deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(75), Duration.ZERO);
    deployment.network.setBottleneck("a-1", "b-1", link);
    deployment.waitUntilStreaming("a-1");
    editValues(KEY_COUNT, 0, VALUE_BYTES);
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(3));
  }

  @Test
  void sendsDeltasWhileTheOtherSinkIsFurtherBehind() {
    deployment.crashNode("c-1");
    editValues(KEY_COUNT, 0, EDIT_BYTES);
    waitUntilCurrent();

    editDuringCut(EDIT_BYTES);

    assertThat(measureBytesPerKey()).isLessThan(MAX_BYTES_PER_KEY);
  }

  @Test
  void sendsDeltasForTheFewKeysThatChangedBetweenTheCutsOfTwoSinks() {
    deployment.crashNode("c-1");
    editValues(KEY_COUNT / 15, 0, EDIT_BYTES);
    waitUntilCurrent();

    editDuringCut(EDIT_BYTES);

    assertThat(measureBytesPerKey()).isLessThan(MAX_BYTES_PER_KEY);
  }

  @Test
  void sendsDeltasAfterACutDuringACatchUp() {
    editDuringCut(LARGE_EDIT_BYTES);
    runSlowCatchUp(KEY_COUNT * 2 / 3);

    editDuringCut(EDIT_BYTES);
    link.setBytesPerSecond(10_000_000);

    assertThat(measureBytesPerKey()).isLessThan(LARGE_EDIT_BYTES + MAX_BYTES_PER_KEY);
  }

  @Test
  void sendsDeltasIfTheSnapshotIsDiscardedDuringTheCatchUp() {
    // The repairs of site c would fill the cache of deltas.
    deployment.crashNode("c-1");
    editDuringCut(LARGE_EDIT_BYTES);
    runSlowCatchUp(0);

    deployment.getCore("a-1").findPartition(0).getReplica().getRetainedSnapshot().discardSnapshot();
    link.setBytesPerSecond(10_000_000);

    assertThat(measureBytesPerKey()).isLessThan(LARGE_EDIT_BYTES + MAX_BYTES_PER_KEY);
  }

  /** Heals the cut, and returns once more than {@code keyCount} repairs are sent. */
  private void runSlowCatchUp(int keyCount) {
    long initialCount = waitForSink(_ -> true).fullsyncKeysSent();
    link.setBytesPerSecond(20_000);
    deployment.network.healAll();
    SiteStatus.Sink sink =
        waitForSink(status -> status.fullsyncKeysSent() > initialCount + keyCount);
    assertThat(sink.fullsyncKeysSent()).isLessThan(initialCount + KEY_COUNT);
  }

  private void editDuringCut(int byteCount) {
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(4));
    IntStream.range(0, EDIT_COUNT).forEach(_ -> editValues(KEY_COUNT, 100, byteCount));
    deployment.simulator.runFor(Duration.ofSeconds(2));
  }

  /** Writes {@code byteCount} random bytes at {@code offset} of the first {@code keyCount} keys. */
  private void editValues(int keyCount, int offset, int byteCount) {
    List<CompletableFuture<Failure>> results =
        IntStream.range(0, keyCount)
            .mapToObj(
                index -> {
                  byte[] edit = new byte[byteCount];
                  random.nextBytes(edit);
                  System.arraycopy(edit, 0, values[index], offset, byteCount);
                  return deployment.submitRecord("a-1", "key:" + index, createRecord(index));
                })
            .toList();
    results.forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
  }

  private byte[] createRecord(int index) {
    return Records.createRecord(0, Records.NO_EXPIRY, values[index], 0, VALUE_BYTES);
  }

  /** Heals the cut, and returns the link bytes per key until site b has every value. */
  private long measureBytesPerKey() {
    long initialCount = waitForSink(_ -> true).fullsyncKeysSent();
    long initialBytes = link.getTransferredBytes();
    deployment.network.healAll();
    SiteStatus.Sink sink = waitUntilCurrent();
    assertThat(sink.fullsyncKeysSent()).isGreaterThan(initialCount);
    var store = deployment.hosts.get("b-1").store.openPartition(0);
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] record = store.getRecord(new Key(("key:" + index).getBytes(UTF_8)));
      assertThat(Arrays.equals(record, createRecord(index))).as("key:%d", index).isTrue();
    }
    return (link.getTransferredBytes() - initialBytes) / KEY_COUNT;
  }

  private SiteStatus.Sink waitUntilCurrent() {
    deployment.simulator.runFor(Duration.ofSeconds(2));
    return waitForSink(
        sink ->
            sink.progress().state() == State.STREAMING
                && Long.valueOf(0).equals(sink.pendingWrites()));
  }

  private SiteStatus.Sink waitForSink(Predicate<SiteStatus.Sink> condition) {
    return deployment
        .waitForStatus("a-1", status -> condition.test(status.sinks().getFirst()))
        .sinks()
        .getFirst();
  }
}

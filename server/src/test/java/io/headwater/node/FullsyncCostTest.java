package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Link bytes and delays of catch-up, in virtual time, between a source node and a sink node. */
class FullsyncCostTest {
  private static final String SMALL_QUEUE = "queue_max_bytes = \"16KiB\"\n";
  private static final int VALUE_BYTES = 400;

  @ParameterizedTest
  @ValueSource(strings = {"1GiB", "1KiB"})
  void costFollowsTheDifferencesAndNotTheData(String tombstoneBound) {
    long smallBytes = measureRepair(3_000, tombstoneBound);
    long largeBytes = measureRepair(30_000, tombstoneBound);

    assertThat((double) largeBytes).isLessThan(1.2 * smallBytes);
  }

  @Test
  void streamKeepsUpDuringSlowFullsync() {
    Sites sites = new Sites(SMALL_QUEUE, 4_000);
    sites.runCut(() -> sites.writeKeys(0, 3_000, index -> createValue(-1 - index)));
    sites.link.setBytesPerSecond(50_000);
    sites.deployment.waitForStatus(
        "a-1", status -> status.sinks().getFirst().progress().state() == State.FULLSYNC);

    for (int index = 3_000; index < 3_010; index++) {
      sites.writeKeys(index, index + 1, written -> editValue(written, 1));
      sites.deployment.simulator.runFor(Duration.ofSeconds(1));
      var sinkStore =
          sites
              .deployment
              .hosts
              .get("b-1")
              .store
              .openPartition(sites.deployment.getPartition("key:" + index));
      // Reads see the change once its slot group is repaired (ExactGroupsTest).
      assertThat(sinkStore.getRecord(new Key(("key:" + index).getBytes(UTF_8))))
          .isEqualTo(editValue(index, 1));
    }

    assertThat(sites.getSink().progress().state()).isEqualTo(State.FULLSYNC);
    sites.deployment.waitUntilStreaming("a-1");
    assertThat(sites.readAtSink(3_009)).isEqualTo(editValue(3_009, 1));
  }

  @Test
  void sessionStartsAsSoonAsTheSinkHasReconnected() {
    Sites sites = new Sites("", 0);
    String sourceAddress = sites.deployment.configs.addresses().apply("a-1/link");
    sites.deployment.network.setRefusing(sourceAddress, true);
    sites.runCut(() -> sites.writeKeys(0, 1, FullsyncCostTest::createValue));
    sites.deployment.simulator.runFor(Duration.ofSeconds(4));
    assertThat(sites.readAtSink(0)).isNull();

    sites.deployment.network.setRefusing(sourceAddress, false);
    sites.deployment.simulator.runFor(Duration.ofMillis(1500));

    assertThat(sites.readAtSink(0)).isEqualTo(createValue(0));
  }

  @Test
  void interruptedFullsyncResumes() {
    int keyCount = 6_000;
    Sites sites = new Sites(SMALL_QUEUE, 0);
    sites.runCut(() -> sites.writeKeys(0, keyCount, FullsyncCostTest::createValue));
    sites.link.setBytesPerSecond(100_000);
    long initialBytes = sites.link.getTransferredBytes();

    for (String node : List.of("a-1", "b-1", "a-1")) {
      sites.deployment.simulator.runFor(Duration.ofSeconds(6));
      assertThat(sites.getSink().progress().state()).isEqualTo(State.FULLSYNC);
      sites.deployment.crashNode(node);
      sites.deployment.startNode(node);
    }
    sites.deployment.waitUntilStreaming("a-1");

    assertThat((double) sites.link.getTransferredBytes() - initialBytes)
        .isLessThan(1.2 * keyCount * VALUE_BYTES);
    assertThat(sites.readAtSink(keyCount - 1)).isEqualTo(createValue(keyCount - 1));
  }

  @Test
  void backlogOfRewritesIsSentOncePerKey() {
    long replayBytes = measureRewrites("catch_up = \"replay\"\n");
    long automaticBytes = measureRewrites("");

    assertThat(automaticBytes).isLessThan(replayBytes / 2);
  }

  @Test
  void repairsRecordsThatAreFarLargerThanWhenTheyWereListed() {
    Sites sites = new Sites(SMALL_QUEUE, 0);
    sites.runCut(() -> sites.writeKeys(0, 200, FullsyncCostTest::createValue));
    sites.deployment.waitForStatus(
        "a-1", status -> status.sinks().getFirst().progress().state() == State.FULLSYNC);
    byte[] largeRecord = new byte[1 << 20];

    sites.writeKeys(0, 200, _ -> largeRecord);
    sites.deployment.waitUntilStreaming("a-1");

    for (int index = 0; index < 200; index++) {
      assertThat(Arrays.equals(sites.readAtSink(index), largeRecord)).isTrue();
    }
  }

  @Test
  void retainedSnapshotGivesWayToAQueueThatWillBeReplayed() {
    // Per partition, the snapshot keeps 40% of the bound, and the queue then grows to 70%.
    Sites sites = new Sites("queue_max_bytes = \"1000KiB\"\n", 1_000);
    sites.runCut(
        () -> {
          sites.writeKeys(0, 1_000, index -> editValue(index, 1));
          sites.writeKeys(1_000, 2_500, FullsyncCostTest::createValue);
        });

    sites.measureCatchUp();

    assertThat(sites.getSink().queueOverflowCount()).isZero();
    assertThat(sites.readAtSink(2_499)).isEqualTo(createValue(2_499));
  }

  @Test
  void retainedSnapshotMayUseWhatTheQueueLeavesOfTheBound() {
    // Per partition, the snapshot keeps 55% of the smaller bound.
    assertThat((double) measureFourEditsPerKey("3MiB"))
        .isLessThan(1.1 * measureFourEditsPerKey("1GiB"));
  }

  @Test
  void queueThatWillNotBeReplayedGivesWayToARetainedSnapshotAboveHalfOfTheBound() {
    // The snapshot keeps two thirds of the bound, and each round of edits queues 4% of it.
    Sites sites = new Sites("queue_max_bytes = \"128MiB\"\n", 0);
    editLargeRecords(sites, 0);
    sites.deployment.waitUntilStreaming("a-1");

    sites.runCut(
        () -> IntStream.rangeClosed(1, 9).forEach(round -> editLargeRecords(sites, round)));

    assertThat(sites.findSnapshotPosition()).isNotNull();
  }

  private static void editLargeRecords(Sites sites, int round) {
    byte[] edit = new byte[4 << 10];
    new SplittableRandom(round).nextBytes(edit);
    byte[] record =
        Records.createRecord(0, Records.NO_EXPIRY, Arrays.copyOf(edit, 64 << 10), 0, 64 << 10);
    for (int start = 0; start < 1_360; start += 20) {
      sites.writeKeys(start, start + 20, _ -> record);
    }
  }

  @Test
  void retainedSnapshotOutlivesAConfirmationThatTheCutHasDelayed() {
    int keyCount = 4_300;
    Sites sites = new Sites("", keyCount);
    sites.deployment.simulator.runFor(Duration.ofSeconds(3));
    sites.writeKeys(-10, 0, FullsyncCostTest::createValue);
    // The sink receives these writes, but the cut drops its acknowledgements.
    sites.deployment.simulator.runFor(Duration.ofMillis(200));
    sites.deployment.cutSite("a");
    sites.runCut(() -> editKeys(sites, keyCount, 4));
    Version position = sites.findSnapshotPosition();
    sites.link.setBytesPerSecond(10_000);

    sites.deployment.waitForStatus(
        "a-1", status -> status.sinks().getFirst().progress().state() == State.FULLSYNC);
    sites.deployment.simulator.runFor(Duration.ofSeconds(3));

    assertThat(sites.getSink().progress().state()).isEqualTo(State.FULLSYNC);
    assertThat(sites.findSnapshotPosition()).isNotNull().isEqualTo(position);
  }

  private static void editKeys(Sites sites, int keyCount, int editCount) {
    IntStream.rangeClosed(1, editCount)
        .forEach(number -> sites.writeKeys(0, keyCount, index -> editValue(index, number)));
  }

  private static long measureFourEditsPerKey(String queueBound) {
    int keyCount = 4_300;
    Sites sites = new Sites("queue_max_bytes = \"" + queueBound + "\"\n", keyCount);
    sites.runCut(() -> editKeys(sites, keyCount, 4));
    long byteCount = sites.measureCatchUp();
    assertThat(sites.readAtSink(0)).isEqualTo(editValue(0, 4));
    return byteCount;
  }

  /** Returns the bytes, in both directions, that repair 500 edits, 500 deletes and 500 new keys. */
  private static long measureRepair(int keyCount, String tombstoneBound) {
    Sites sites =
        new Sites(SMALL_QUEUE + "tombstone_max_bytes = \"" + tombstoneBound + "\"\n", keyCount);
    sites.runCut(
        () -> {
          sites.writeKeys(0, 500, index -> editValue(index, 1));
          sites.writeKeys(500, 1_000, _ -> null);
          sites.writeKeys(-500, 0, FullsyncCostTest::createValue);
        });
    long byteCount = sites.measureCatchUp();
    assertThat(sites.getSink().queueOverflowCount()).isPositive();
    assertThat(sites.readAtSink(0)).isEqualTo(editValue(0, 1));
    assertThat(sites.readAtSink(500)).isNull();
    return byteCount;
  }

  private static long measureRewrites(String settings) {
    Sites sites = new Sites(settings, 500);
    sites.runCut(
        () -> {
          for (int round = 1; round <= 40; round++) {
            int editNumber = round;
            sites.writeKeys(0, 500, index -> editValue(index, editNumber));
          }
        });
    long byteCount = sites.measureCatchUp();
    assertThat(sites.getSink().queueOverflowCount()).isZero();
    assertThat(sites.readAtSink(7)).isEqualTo(editValue(7, 40));
    return byteCount;
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(index).nextBytes(value);
    return Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  private static byte[] editValue(int index, int editNumber) {
    byte[] record = createValue(index);
    System.arraycopy(createValue(1_000_000 * editNumber + index), 1, record, 100, 8);
    return record;
  }

  private static final class Sites {
    final CoreDeployment deployment;
    final SimulatedBottleneck link;
    final SimulatedBottleneck reverseLink;

    Sites(String settings, int keyCount) {
      deployment = new CoreDeployment(1, List.of("a", "b"), 1, 2, settings);
      link = new SimulatedBottleneck(deployment.simulator, 10_000_000);
      reverseLink = new SimulatedBottleneck(deployment.simulator, 10_000_000);
      deployment.network.setLatency("a-1", "b-1", Duration.ofMillis(75), Duration.ZERO);
      deployment.network.setBottleneck("a-1", "b-1", link);
      deployment.network.setBottleneck("b-1", "a-1", reverseLink);
      deployment.waitUntilStreaming("a-1");
      writeKeys(0, keyCount, FullsyncCostTest::createValue);
      deployment.waitUntilStreaming("a-1");
    }

    /** Writes the keys from {@code start} to {@code end}; a null record deletes. */
    void writeKeys(int start, int end, IntFunction<byte[]> records) {
      List<CompletableFuture<Failure>> results = new ArrayList<>();
      for (int index = start; index < end; index++) {
        results.add(deployment.submitRecord("a-1", "key:" + index, records.apply(index)));
      }
      results.forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    }

    byte[] readAtSink(int index) {
      byte[][] record = new byte[1][];
      var read =
          deployment.submitOperation(
              "b-1",
              "key:" + index,
              false,
              keyspace ->
                  record[0] = keyspace.getRecord(new Key(("key:" + index).getBytes(UTF_8))));
      assertThat(deployment.awaitResult(read)).isNull();
      return record[0];
    }

    void runCut(Runnable writes) {
      deployment.simulator.runFor(Duration.ofSeconds(3));
      deployment.cutSite("a");
      deployment.simulator.runFor(Duration.ofSeconds(4));
      writes.run();
      deployment.simulator.runFor(Duration.ofSeconds(2));
      deployment.network.healAll();
    }

    long measureCatchUp() {
      long initialBytes = link.getTransferredBytes() + reverseLink.getTransferredBytes();
      deployment.waitUntilStreaming("a-1");
      return link.getTransferredBytes() + reverseLink.getTransferredBytes() - initialBytes;
    }

    /** Returns the position of the retained snapshot of partition 0, or null if there is none. */
    Version findSnapshotPosition() {
      var snapshot = deployment.getCore("a-1").findPartition(0).getReplica().getRetainedSnapshot();
      try (var lease = snapshot.acquireLease()) {
        return lease == null ? null : lease.getPosition();
      }
    }

    SiteStatus.Sink getSink() {
      return deployment.getStatus("a-1").sinks().getFirst();
    }
  }
}

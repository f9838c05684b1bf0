package io.headwater.node;

import static io.headwater.node.SitePair.SMALL_RECORD;
import static io.headwater.node.SitePair.createKeys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Keyspace;
import io.headwater.partition.log.EntryCosts;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.Clock;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What replication keeps on the heap is bounded per node, whatever the number of partitions. */
class ReplicationMemoryTest {
  /** A twentieth of the smallest heap. */
  private static final long POOL_BYTES = RequestBudget.MIN_HEAP_BYTES / 20;

  private static final ReachableBytes SESSIONS =
      new ReachableBytes("io.headwater.(record.Key$|replication.(?!state|forward))");

  @Test
  void sinkBoundsTheKeysOfRecentVersions() {
    var sites = new SitePair(64, "");

    sites.writeKeys(createKeys("{slot}", 10_000, 128), SMALL_RECORD);
    sites.assertConvergence();

    assertThat(measureSessions(sites, "b-1")).isBetween(POOL_BYTES / 256, POOL_BYTES / 64);
  }

  @Test
  void sourceBoundsTheListedKeysOfAllPartitions() {
    var sites = new SitePair(64, "queue_max_bytes = \"1MiB\"");
    sites.runCut(() -> sites.writeKeys(createKeys("", 8_000, 8_000), SMALL_RECORD));

    long peakBytes = 0;
    for (int sample = 0; sample < 60; sample++) {
      sites.deployment.simulator.runFor(Duration.ofMillis(100));
      peakBytes = Math.max(peakBytes, measureSessions(sites, "a-1"));
    }

    assertThat(peakBytes).isBetween(POOL_BYTES / 4, POOL_BYTES * 3 / 2);
    sites.assertConvergence();
  }

  @Test
  void retainedSnapshotReleasesALargeRecordAndKeepsItsBases() {
    var sites = new SitePair(1, "");
    sites.writeKeys(List.of("key"), SMALL_RECORD);

    sites.runCut(() -> sites.writeKeys(List.of("key"), SitePair.createRecord(4 << 20)));

    var replica = sites.deployment.getCore("a-1").findPartition(0).getReplica();
    try (var lease = replica.getRetainedSnapshot().acquireLease()) {
      var snapshots =
          new ReachableBytes(
              "io.headwater.storage.(.*Snapshot$|Buffered|KeyChangeLog|ByteArena|RowChanges|PersistentMap)");
      assertThat(snapshots.countArrayBytes(lease.getView())).isLessThan(1 << 20);
      assertThat(lease.getView().getRecord(new Key("key".getBytes(UTF_8)))).isEqualTo(SMALL_RECORD);
    }
    sites.assertConvergence();
  }

  /** A backlog of 1,000 changes is read on the partition's scheduler, and a longer one is not. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 2000})
  void replayAfterARestartDoesNotWaitForTheWholePool(int keyCount) {
    assertThat(measureReplayNanos(keyCount, /* restarted= */ true))
        .isLessThan(2 * measureReplayNanos(keyCount, /* restarted= */ false));
  }

  /** Returns the simulated time from the first to the last key of 40 MB, with one large row. */
  private static long measureReplayNanos(int keyCount, boolean restarted) {
    var sites = new SitePair(128, "");
    CoreDeployment deployment = sites.deployment;
    int partition = deployment.getPartition("{slot}");
    var random = new Random(1);
    sites.runCut(
        () -> {
          for (String key : createKeys("{slot}", keyCount, 16)) {
            byte[] value = new byte[key.startsWith("{slot}50x") ? 1 << 20 : 40_000_000 / keyCount];
            random.nextBytes(value);
            sites.writeKeys(
                List.of(key), Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
          }
          if (restarted) {
            sites.getStore("a-1", partition).flush(() -> {});
            deployment.simulator.runFor(Duration.ofSeconds(1));
            deployment.crashNode("a-1");
            deployment.startNode("a-1");
          }
        });
    PartitionStore sink = sites.getStore("b-1", partition);
    deployment.simulator.runUntil(() -> sink.getKeyCount() > 0, CoreDeployment.TIMEOUT);
    Clock clock = deployment.hosts.get("b-1").process.getClock();
    long startNanos = clock.getNanoTime();
    deployment.simulator.runUntil(() -> sink.getKeyCount() == keyCount, CoreDeployment.TIMEOUT);
    long replayNanos = clock.getNanoTime() - startNanos;
    sites.assertConvergence();
    return replayNanos;
  }

  @Test
  void repairOfLargeRecordsWaitsForMemory() {
    var sites = new SitePair(16, "queue_max_bytes = \"1MiB\"");
    CoreDeployment deployment = sites.deployment;
    List<String> keys = createKeys("{slot}", 3, 16);
    Consumer<Keyspace> transaction =
        keyspace ->
            keys.forEach(
                key ->
                    keyspace.putRecord(
                        new Key(key.getBytes(UTF_8)), SitePair.createRecord(2 << 20)));
    sites.runCut(
        () -> deployment.awaitResult(deployment.submitOperation("a-1", keys, true, transaction)));
    var replica =
        deployment.getCore("b-1").findPartition(deployment.getPartition("{slot}")).getReplica();
    deployment.simulator.runUntil(
        () -> replica.getAppliedState().getUnpublishedGroups() != 0, CoreDeployment.TIMEOUT);

    var otherPartitions = replica.getContext().proposalBudget().openPoolAccount();
    otherPartitions.chargeBytes(2 * POOL_BYTES);
    deployment.simulator.runFor(Duration.ofSeconds(1));

    assertThat(replica.getAppliedState().getUnpublishedGroups()).isNotZero();
    otherPartitions.closeAccount();
    sites.assertConvergence();
  }

  @Test
  void sinkBoundsTheSnapshotsOfThrottledReads() {
    var sites =
        new SitePair(
            16,
            "queue_max_bytes = \"64KiB\"",
            process -> process.setBackgroundBytesPerSecond(2 << 20));
    sites.runCut(() -> sites.writeKeys(createKeys("", 10_000, 16), SMALL_RECORD));

    int peakCount = 0;
    for (int sample = 0; sample < 100; sample++) {
      sites.deployment.simulator.runFor(Duration.ofMillis(50));
      peakCount =
          Math.max(peakCount, sites.deployment.hosts.get("b-1").engine.getOpenSnapshotCount());
    }

    assertThat(peakCount).isBetween(1, 16);
    sites.assertConvergence();
  }

  @Test
  void formerSourceReplacesItsLostDeletesInEntriesWithinItsShare() {
    var sites = new SitePair(64, "");
    CoreDeployment deployment = sites.deployment;
    List<String> keys = createKeys("{slot}", 5000, 16);
    sites.writeKeys(keys, SMALL_RECORD);
    Consumer<Keyspace> transaction =
        keyspace -> keys.forEach(key -> keyspace.deleteRecord(new Key(key.getBytes(UTF_8))));
    sites.runCut(
        () -> {
          deployment.awaitResult(deployment.submitOperation("a-1", keys, true, transaction));
          deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
        });

    var store = sites.getStore("a-1", deployment.getPartition("{slot}"));
    List<byte[]> undoRows = new ArrayList<>();
    deployment.simulator.runUntil(
        () -> {
          store.scanTable(Table.UNDO_ROWS, new byte[0], (rowKey, _) -> undoRows.add(rowKey));
          return !undoRows.isEmpty();
        },
        CoreDeployment.TIMEOUT);

    assertThat(EntryCosts.estimateHeapBytes(undoRows.size(), 0)).isLessThan(POOL_BYTES / 64);
    deployment.waitUntilStreaming("b-1");
    assertThat(store.getKeyCount()).isEqualTo(keys.size());
  }

  private static long measureSessions(SitePair sites, String node) {
    return SESSIONS.countArrayBytes(
        IntStream.range(0, sites.deployment.configs.partitionCount())
            .mapToObj(sites.deployment.getCore(node)::findPartition)
            .toList());
  }
}

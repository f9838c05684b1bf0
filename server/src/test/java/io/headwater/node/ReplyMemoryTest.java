package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The records that a sink sends to its source are bounded per node, not per partition. */
class ReplyMemoryTest {
  private static final int PARTITION_COUNT = 64;
  private static final int RECORD_BYTES = 1 << 20;
  private static final ReachableBytes SENT_RECORDS =
      new ReachableBytes("io.headwater.(link.(?!compression)|replication.(?!state|forward))");

  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b", "c"), 1, PARTITION_COUNT, "");

  @Test
  void boundsTheOffersOfAllPartitions() {
    writeRecordsWithout("b");
    deployment.waitForStatus("c-1", status -> status.keyCount() == PARTITION_COUNT);
    deployment.crashNode("a-1");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));

    deployment.network.setBottleneck(
        "c-1", "b-1", new SimulatedBottleneck(deployment.simulator, 10 << 20));
    deployment.network.healAll();

    assertBoundedUntil(
        "c-1", 32 << 20, () -> deployment.getStatus("b-1").keyCount() == PARTITION_COUNT);
  }

  @Test
  void offersOfOneSinkDoNotWaitForTheOtherSink() {
    var sites = new TakeoverScript(deployment);
    TakeoverScript.Backup backup = sites.createBackup("a");
    writeRecordsWithout("c");
    deployment.waitForStatus("b-1", status -> status.keyCount() == PARTITION_COUNT);
    // Adoption begins once every sink has answered, so site c fails after its answer.
    deployment.crashNode("b-1");
    sites.restoreSource("a", backup, 0);
    sites.runForSeconds(10);
    deployment.crashNode("c-1");

    deployment.startNode("b-1");

    deployment.waitForStatus("a-1", status -> status.keyCount() == PARTITION_COUNT);
  }

  /** The source does not take a rejoining site's history, which would end the session. */
  @Test
  void offersOfARejoiningSiteDoNotWaitForTheOtherSink() {
    var sites = new TakeoverScript(deployment);
    TakeoverScript.Backup backup = sites.createBackup("a");
    writeRecordsWithout("c");
    deployment.waitForStatus("b-1", status -> status.keyCount() == PARTITION_COUNT);
    sites.cutSites("a");
    // A low hash leaves the partition's large record in the last page of its offer.
    Set<Integer> partitions = new HashSet<>();
    IntStream.range(0, 100 * PARTITION_COUNT)
        .mapToObj(index -> "lost" + index)
        .sorted(Comparator.comparingInt(name -> new Key(name.getBytes(UTF_8)).getLeaf()))
        .filter(name -> partitions.add(deployment.getPartition(name)))
        .forEach(name -> deployment.writeKey("a-1", name));
    sites.promoteIsolatedSite("b");
    deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.healLinksExcept("c");
    deployment.crashNode("a-1");
    sites.healLinksExcept("b");
    sites.restoreSource("b", backup, 2);
    sites.runForSeconds(10);
    deployment.crashNode("c-1");

    deployment.startNode("a-1");
    sites.runForSeconds(60);

    assertThat(deployment.getStatus("b-1").keyCount()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void boundsTheLostWritesOfAllPartitions() {
    writeRecordsWithout("a");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
    deployment.network.healAll();
    deployment.waitUntilStreaming("b-1");

    var result =
        deployment.getOperations("a-1").getLostWrites().applyWrites(WriteSelection.DEFAULT, false);

    assertBoundedUntil("a-1", 48 << 20, result::isDone);
    assertThat(deployment.awaitResult(result).appliedCount()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void boundsTheExportedRecordsOfAllPartitions() {
    writeRecordsWithout("a");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));

    assertEntriesBoundedUntilEmpty("a-1");
  }

  @Test
  void boundsTheRecordsThatTheAdoptionsOfAllPartitionsListAsConflicts() {
    var sites = new TakeoverScript(deployment);
    writeRecordsWithout("a");
    TakeoverScript.Backup backup = sites.createBackup("a");
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
    sites.healLinks("b");
    sites.discardWrites("a", WriteSelection.DEFAULT);
    // After a purged delete, a sink offers the absence of every key that it lacks.
    for (byte[] record : Arrays.asList(SitePair.SMALL_RECORD, null)) {
      SitePair.createKeys("", 500, 8).stream()
          .map(key -> deployment.submitRecord("b-1", key, record))
          .toList()
          .forEach(deployment::awaitResult);
    }
    sites.runForSeconds(10);
    deployment.crashNode("a-1");
    deployment.crashNode("c-1");
    sites.restoreSource("b", backup, 2);
    deployment.awaitResult(deployment.getOperations("b-1").setSinkPaused("a", true));
    sites.runForSeconds(5);
    deployment.startNode("c-1");

    assertEntriesBoundedUntilEmpty("b-1");
  }

  private void assertEntriesBoundedUntilEmpty(String node) {
    var partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(deployment.getCore(node)::findPartition)
            .toList();
    var entries =
        new ReachableBytes(
            "io.headwater.(replication.(ReplicatedPartition|PartitionReplicator|state.LeaderContext)|partition.(Leader|LogEntry))");
    long[] peakBytes = {0};
    deployment.hosts.get(node).process.setSyncDelay(Duration.ofMillis(200));

    deployment.network.healAll();
    deployment.simulator.runUntil(
        () -> {
          peakBytes[0] = Math.max(peakBytes[0], entries.countArrayBytes(partitions));
          return partitions.stream()
              .allMatch(partition -> partition.getReplica().getStore().getKeyCount() == 0);
        },
        CoreDeployment.TIMEOUT);

    assertThat(peakBytes[0])
        .isBetween((long) RECORD_BYTES, (long) RECORD_BYTES * PARTITION_COUNT / 4);
  }

  /**
   * Writes one incompressible record to each partition of site a while {@code cutSite} is cut off.
   */
  private void writeRecordsWithout(String cutSite) {
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite(cutSite);
    deployment.simulator.runFor(Duration.ofSeconds(10));
    for (int index = 0, partition = 0; partition < PARTITION_COUNT; index++) {
      if (deployment.getPartition("key" + index) == partition) {
        byte[] value = new byte[RECORD_BYTES];
        new SplittableRandom(index).nextBytes(value);
        byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, RECORD_BYTES);
        assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key" + index, record)))
            .isNull();
        partition++;
      }
    }
  }

  private void assertBoundedUntil(String node, long maxBytes, BooleanSupplier finished) {
    var partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(deployment.getCore(node)::findPartition)
            .toList();
    long peakBytes = 0;
    for (int step = 0; step < 3000 && !finished.getAsBoolean(); step++) {
      deployment.simulator.runFor(Duration.ofMillis(20));
      peakBytes = Math.max(peakBytes, SENT_RECORDS.countArrayBytes(partitions));
    }
    assertThat(finished.getAsBoolean()).isTrue();
    assertThat(peakBytes).isBetween((long) RECORD_BYTES, maxBytes);
  }
}

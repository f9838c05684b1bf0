package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Records;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.List;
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
  void boundsTheCopiesThatADonorSendsForAllPartitions() {
    writeRecordsWithout("b");
    deployment.waitForStatus("c-1", status -> status.keyCount() == PARTITION_COUNT);
    deployment.crashNode("a-1");
    deployment.network.setBottleneck(
        "c-1", "b-1", new SimulatedBottleneck(deployment.simulator, 10 << 20));
    deployment.network.healAll();
    deployment.simulator.runFor(Duration.ofSeconds(5));
    var promotion = deployment.getOperations("b-1").promoteSite(false, 0);

    assertBoundedUntil("c-1", 32 << 20, promotion::isDone);
    deployment.awaitResult(promotion);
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

  private void assertEntriesBoundedUntilEmpty(String node) {
    var partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(deployment.getCore(node)::findPartition)
            .toList();
    var entries =
        new ReachableBytes(
            "io.headwater.(replication.(ReplicatedPartition|PartitionReplicator|state.LeaderContext)|partition.(leader.(PartitionLeader|EntryBuilder)|log.PartitionEntry))");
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

package io.headwater.partition.repair;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.repair.RepairedPartition.ABSENT;
import static io.headwater.partition.repair.RepairedPartition.countRows;
import static io.headwater.partition.repair.RepairedPartition.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Keyspace;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.SlotGroups;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads see a repair only from its publication on, at every replica. */
class UndoLogTest {
  /** Long enough for undo rows to be deltas. */
  private static final String OLD = "x".repeat(300) + "old";

  private static final String NEW = "x".repeat(300) + "new";
  private static final Key CHANGED = createKey("{a}changed");
  private static final Key DELETED = createKey("{a}deleted");
  private static final Key CREATED = createKey("{a}created");
  private static final Key OTHER_GROUP = createKey("{b}changed");
  private static final Duration STALL = Duration.ofSeconds(1);

  private final RepairedPartition partition = new RepairedPartition();
  private final PartitionHarness harness = partition.harness;

  @Test
  void publicationChangesOneGroupAtOnce() {
    repairKeys();
    assertReads(OLD, OLD, ABSENT, OLD);

    partition.publishGroup(CHANGED);

    assertReads(NEW, ABSENT, NEW, OLD);
    assertThat(countRows(harness.waitForLeader(), Table.UNDO_ROWS)).isEqualTo(1);
  }

  @Test
  void repairWithALowerVersionStaysUnpublished() {
    partition.writeKeys(List.of(DELETED, OTHER_GROUP, CHANGED), OLD);
    partition.repairKeys(List.of(DELETED), NEW);

    partition.commitEntry(leader -> partition.repairKey(leader, CHANGED, 1, NEW));

    assertReads(OLD, OLD, ABSENT, OLD);
  }

  @Test
  void purgeOfAnUnpublishedTombstoneKeepsThePublishedRecord() {
    repairKeys();

    partition.purgeTombstone(DELETED);
    assertReads(OLD, OLD, ABSENT, OLD);
    partition.repairKeys(List.of(DELETED), NEW);

    assertReads(OLD, OLD, ABSENT, OLD);
  }

  @Test
  void repeatedChangesOfALargeRecordDoNotRewriteItsRow() {
    String value = "x".repeat(100_000);
    partition.writeKeys(List.of(CHANGED), value);
    partition.repairKeys(List.of(CHANGED), value + 1);
    partition.repairKeys(List.of(CHANGED), value + 2);

    long[] entryBytes = {0};
    partition.commitEntry(
        leader -> {
          partition.repairKey(leader, CHANGED, 99, value + 3);
          entryBytes[0] = leader.getEntryBuilder().getEntryBytes();
        });

    assertThat(entryBytes[0])
        .isEqualTo(CHANGED.getBytes().length + PartitionHarness.createRecord(value + 3).length);
    assertThat(partition.readValue(harness.waitForLeader(), CHANGED)).isEqualTo(value);
  }

  @Test
  void leaderIgnoresACommittedUnpublishedChange() {
    repairKeys();

    Node leader = commitWithoutApplying(entry -> partition.repairKey(entry, CHANGED, 99, "later"));

    assertReadsWithoutWaiting(leader, OLD);
  }

  @Test
  void leaderIgnoresTheCommittedChangeThatBeginsARepair() {
    partition.writeKeys(List.of(CHANGED), OLD);

    Node leader = commitWithoutApplying(entry -> partition.repairKey(entry, CHANGED, 99, NEW));

    assertThat(partition.readValue(leader, CHANGED)).isEqualTo(OLD);
  }

  @Test
  void leaderReadsACommittedPublicationWithoutWaitingForItsThread() {
    repairKeys();

    Node leader = commitWithoutApplying(entry -> UndoLog.publishGroups(entry, SlotGroups.ALL));

    assertThat(partition.readValue(harness.listFollowers().getFirst(), CHANGED)).isEqualTo(NEW);
    assertReadsWithoutWaiting(leader, NEW);
  }

  @ParameterizedTest
  @EnumSource
  void unpublishedRepairSurvives(Fault fault) {
    repairKeys();

    fault.injectInto(partition);

    assertReads(OLD, OLD, ABSENT, OLD);
    partition.repairKeys(List.of(CHANGED), NEW + "er");
    assertReads(OLD, OLD, ABSENT, OLD);
    partition.publishGroup(CHANGED);
    assertReads(NEW + "er", ABSENT, NEW, OLD);
  }

  @ParameterizedTest
  @EnumSource
  void rollbackContinuesAfter(Fault fault) {
    List<Key> keys = IntStream.range(0, 3000).mapToObj(index -> createKey("{a}" + index)).toList();
    partition.writeKeys(keys.subList(0, 2000), OLD);
    RecordHash publishedHash = readHash(harness.waitForLeader());
    partition.repairKeys(keys.subList(0, 500), ABSENT);
    partition.repairKeys(keys.subList(500, 3000), NEW);
    partition.discardChanges();
    partition.runFinisherStep();
    assertThat(countRows(harness.waitForLeader(), Table.UNDO_ROWS)).isBetween(1, 2999);

    fault.injectInto(partition);

    for (Node node : harness.nodes) {
      assertThat(partition.scanKeys(node, 500))
          .containsExactlyInAnyOrderElementsOf(keys.subList(0, 2000));
      assertThat(partition.runRead(node, List.of(), Keyspace::getKeyCount)).isEqualTo("2000");
    }
    partition.waitUntilSettled();
    for (Node node : harness.nodes) {
      assertThat(partition.readValue(node, keys.getFirst())).isEqualTo(OLD);
      assertThat(readHash(node)).isEqualTo(publishedHash);
      assertThat(countRows(node, Table.UNDO_ROWS)).isZero();
      assertThat(node.replica.getAppliedState().getUnpublishedGroups()).isZero();
    }
  }

  /** A follower derives a key's last transaction from its previous one. */
  @Test
  void rollbackLeavesEqualMetadataAtAllReplicas() {
    byte[] record = PartitionHarness.createRecord(OLD);
    partition.commitEntry(
        leader -> {
          leader.getEntryBuilder().writeRecord(CHANGED, record, /* transactional= */ true);
          leader.getEntryBuilder().writeRecord(CHANGED, record, /* transactional= */ false);
        });
    partition.repairKeys(List.of(CHANGED), ABSENT);
    partition.purgeTombstone(CHANGED);

    partition.discardChanges();
    partition.waitUntilSettled();

    KeyMetadata expected = harness.waitForLeader().replica.getStore().getMetadata(CHANGED);
    for (Node node : harness.listFollowers()) {
      assertThat(partition.readValue(node, CHANGED)).isEqualTo(OLD);
      assertThat(node.replica.getStore().getMetadata(CHANGED)).isEqualTo(expected);
    }
  }

  private void repairKeys() {
    partition.writeKeys(List.of(CHANGED, DELETED, OTHER_GROUP), OLD);
    // Fills the record caches, which must not serve the unpublished records either.
    assertReads(OLD, OLD, ABSENT, OLD);
    partition.repairKeys(List.of(CHANGED, CREATED, OTHER_GROUP), NEW);
    partition.repairKeys(List.of(DELETED), ABSENT);
  }

  private Node commitWithoutApplying(Consumer<PartitionLeader> builder) {
    Node leader = harness.waitForLeader();
    partition.proposeEntry(
        builder.andThen(_ -> leader.scheduler.execute(() -> leader.stallPartitionThread(STALL))),
        () -> {});
    harness.simulator.runFor(STALL.dividedBy(4));
    return leader;
  }

  private void assertReadsWithoutWaiting(Node leader, String expected) {
    long startNanos = harness.simulator.getNanoTime();
    assertThat(partition.readValue(leader, CHANGED)).isEqualTo(expected);
    assertThat(
            partition.runRead(
                leader,
                List.of(CHANGED, CREATED),
                keyspace -> formatRecord(keyspace.getRecord(CHANGED))))
        .isEqualTo(expected);
    assertThat(Duration.ofNanos(harness.simulator.getNanoTime() - startNanos))
        .isLessThan(STALL.dividedBy(4));
  }

  /** The values are those of the changed, the deleted, the created and the other group's key. */
  private void assertReads(String... values) {
    List<Key> keys = List.of(CHANGED, DELETED, CREATED, OTHER_GROUP);
    List<Key> presentKeys =
        keys.stream().filter(key -> !values[keys.indexOf(key)].equals(ABSENT)).sorted().toList();
    for (Node node : harness.nodes) {
      assertThat(keys.stream().map(key -> partition.readValue(node, key))).containsExactly(values);
      assertThat(
              partition.runRead(
                  node,
                  keys,
                  keyspace ->
                      keys.stream()
                          .map(keyspace::getRecord)
                          .map(RepairedPartition::formatRecord)
                          .toList()))
          .isEqualTo(List.of(values).toString());
      assertThat(partition.scanKeys(node, 1)).isEqualTo(presentKeys);
      assertThat(partition.runRead(node, List.of(), Keyspace::getKeyCount))
          .isEqualTo(String.valueOf(presentKeys.size()));
    }
  }

  private static RecordHash readHash(Node node) {
    return node.replica.getStore().summarizeLeaves(LeafRange.ALL).hash();
  }
}

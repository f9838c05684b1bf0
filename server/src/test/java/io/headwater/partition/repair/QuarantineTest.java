package io.headwater.partition.repair;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.repair.RepairedPartition.ABSENT;
import static io.headwater.partition.repair.RepairedPartition.DIVERGED;
import static io.headwater.partition.repair.RepairedPartition.countRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.Arguments;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.PartitionScan;
import io.headwater.command.ReplyWriter;
import io.headwater.partition.PartitionHarness;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Slots;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A diverged key is listed once, and refused from its publication until its release. */
class QuarantineTest {
  private static final Key QUARANTINED = createKey("{a}quarantined");
  private static final Key LISTED = createKey("{a}listed");

  private final RepairedPartition partition = new RepairedPartition();
  private final PartitionHarness harness = partition.harness;

  @BeforeEach
  void repairKeys() {
    partition.verdicts.putAll(Map.of(QUARANTINED, Verdict.QUARANTINE, LISTED, Verdict.LIST));
    partition.writeKeys(List.of(QUARANTINED, LISTED), "8");
    assertReads("8", "8");
    partition.repairKeys(List.of(QUARANTINED, LISTED), "5");
  }

  @Test
  void keyIsRefusedFromItsPublicationUntilItsRelease() {
    assertReads("8", "8");

    partition.publishGroup(QUARANTINED);
    assertReads(DIVERGED, "5");
    partition.writeKeys(List.of(QUARANTINED, LISTED), "6");
    partition.waitUntilSettled();
    assertReads(DIVERGED, "6");
    Node leader = harness.waitForLeader();
    assertThat(partition.readListing(leader)).isEqualTo(Map.of(QUARANTINED, "8", LISTED, "8"));
    assertThat(leader.replica.getAppliedState().getQuarantinedKeyCount()).isEqualTo(1);
    partition.commitEntry(entry -> Quarantine.releaseKey(entry, QUARANTINED));

    assertReads("6", "6");
    assertThat(leader.replica.getAppliedState().getQuarantinedKeyCount()).isZero();
  }

  @Test
  void leaderRefusesAKeyWhosePublicationItHasNotApplied() {
    Node leader = harness.waitForLeader();
    partition.proposeEntry(
        entry -> {
          UndoLog.publishGroups(entry, SlotGroups.ALL);
          leader.scheduler.execute(() -> leader.stallPartitionThread(Duration.ofSeconds(1)));
        },
        () -> {});
    harness.simulator.runFor(Duration.ofMillis(250));

    assertThat(partition.readValue(leader, QUARANTINED)).isEqualTo(DIVERGED);
  }

  @Test
  void discardedRepairListsNothing() {
    partition.discardChanges();
    partition.waitUntilSettled();
    partition.verdicts.clear();
    partition.repairKeys(List.of(LISTED), "9");
    partition.publishGroup(LISTED);
    partition.waitUntilSettled();

    assertReads("8", "9");
    assertThat(partition.readListing(harness.waitForLeader())).isEmpty();
    assertThat(countRows(harness.waitForLeader(), Table.DIVERGED_KEYS)).isZero();
  }

  @Test
  void lastVerdictOfAKeyCounts() {
    partition.verdicts.remove(QUARANTINED);
    partition.repairKeys(List.of(QUARANTINED), "8");

    partition.publishGroup(QUARANTINED);
    assertReads("8", "5");
    partition.waitUntilSettled();

    assertThat(partition.readListing(harness.waitForLeader())).containsOnlyKeys(LISTED);
  }

  @Test
  void nextRepairOfAGroupMayBeginDuringItsListing() {
    partition.publishGroup(QUARANTINED);

    partition.repairKeys(List.of(QUARANTINED, LISTED), ABSENT);
    assertReads(DIVERGED, "5");
    partition.discardChanges();
    partition.waitUntilSettled();

    assertReads(DIVERGED, "5");
    assertThat(partition.readListing(harness.waitForLeader()))
        .isEqualTo(Map.of(QUARANTINED, "8", LISTED, "8"));
  }

  @Test
  void commandsOfOneBatchAreRefusedSeparately() {
    partition.publishGroup(QUARANTINED);

    String replies =
        partition.runRead(
            harness.waitForLeader(),
            List.of(QUARANTINED, LISTED),
            keyspace ->
                Stream.of(
                        "EXISTS {a}quarantined",
                        "GET {a}listed",
                        "MGET {a}listed {a}quarantined",
                        "TTL {a}quarantined")
                    .map(
                        command -> {
                          var reply = new ReplyWriter(false);
                          parseCommand(command).evaluateTask(keyspace, reply);
                          return new String(reply.toByteArray(), UTF_8).split("\\s", 2)[0];
                        })
                    .toList());

    assertThat(replies).isEqualTo("[-DIVERGED, $1, -DIVERGED, -DIVERGED]");
  }

  @Test
  void scriptsAreRefusedOnlyInTheSlotOfAQuarantinedKey() {
    Key otherSlot =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> createKey("key" + index))
            .filter(key -> key.getSlotGroup() == LISTED.getSlotGroup())
            .filter(key -> Slots.computeSlot(key.getBytes()) < Slots.computeSlot(LISTED.getBytes()))
            .findFirst()
            .orElseThrow();
    assertThat(checkSlotAccess(LISTED)).isEqualTo("allowed");

    partition.publishGroup(QUARANTINED);
    assertThat(checkSlotAccess(LISTED)).isEqualTo(DIVERGED);
    partition.waitUntilSettled();

    assertThat(checkSlotAccess(LISTED)).isEqualTo(DIVERGED);
    assertThat(checkSlotAccess(otherSlot)).isEqualTo("allowed");
    partition.commitEntry(Quarantine::releaseAllKeys);
    assertThat(checkSlotAccess(LISTED)).isEqualTo("allowed");
    assertThat(countRows(harness.waitForLeader(), Table.QUARANTINED_KEYS)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void listingContinuesAfter(Fault fault) {
    List<Key> keys = IntStream.range(0, 2000).mapToObj(index -> createKey("{a}" + index)).toList();
    keys.forEach(key -> partition.verdicts.put(key, Verdict.QUARANTINE));
    partition.repairKeys(keys, "5");
    partition.publishGroup(QUARANTINED);
    partition.runFinisherStep();
    assertThat(countRows(harness.waitForLeader(), Table.DIVERGED_KEYS)).isBetween(1, 1999);

    fault.injectInto(partition);

    assertReads(DIVERGED, "5");
    partition.waitUntilSettled();
    assertReads(DIVERGED, "5");
    for (Node node : harness.nodes) {
      assertThat(partition.readListing(node)).hasSize(2002).containsValues(ABSENT, "8");
      assertThat(partition.readListing(node).values()).containsOnly(ABSENT, "8");
      assertThat(node.replica.getAppliedState().getQuarantinedKeyCount()).isEqualTo(2001);
    }
  }

  @Test
  void scanPassesThousandsOfKeysPerPage() {
    List<Key> keys = IntStream.range(0, 5000).mapToObj(index -> createKey("{b}" + index)).toList();
    keys.forEach(key -> partition.verdicts.put(key, Verdict.QUARANTINE));
    partition.repairKeys(keys, "5");
    partition.publishGroup(keys.getFirst());
    long cursor = Collections.min(keys).getHash() >>> Integer.SIZE;

    String omittedKeyCount =
        partition.runRead(
            harness.waitForLeader(),
            List.of(),
            keyspace ->
                new PartitionScan(cursor, 32, null, null).readPage(keyspace).omittedKeyCount());

    assertThat(omittedKeyCount).isEqualTo("4096");
  }

  private String checkSlotAccess(Key key) {
    return partition.runRead(
        harness.waitForLeader(),
        List.of(key, key),
        keyspace -> {
          keyspace.checkSlotAccess(key);
          return "allowed";
        });
  }

  private void assertReads(String quarantinedValue, String listedValue) {
    boolean refused = quarantinedValue.equals(DIVERGED);
    for (Node node : harness.nodes) {
      assertThat(partition.readValue(node, QUARANTINED)).isEqualTo(quarantinedValue);
      assertThat(partition.readValue(node, LISTED)).isEqualTo(listedValue);
      assertThat(
              partition.runRead(
                  node,
                  List.of(QUARANTINED),
                  keyspace -> keyspace.getChangeToken(QUARANTINED) != null))
          .isEqualTo(refused ? DIVERGED : "true");
      assertThat(partition.scanKeys(node, 500))
          .containsExactlyInAnyOrderElementsOf(
              refused ? List.of(LISTED) : List.of(LISTED, QUARANTINED));
    }
  }

  private static Invocation parseCommand(String command) {
    var arguments =
        new Arguments(
            Stream.of(command.split(" ")).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new));
    return new Invocation(new CommandTable(List.of()).resolveCommand(arguments), arguments);
  }
}

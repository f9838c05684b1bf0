package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Topology;
import io.headwater.partition.log.AppliedHeader;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink shows a transaction whole, also when its repair takes many packets and log entries. */
class AtomicRepairTest {
  private static final List<String> NAMES =
      IntStream.range(0, 3_000).mapToObj(index -> "{guild}:" + index).toList();
  private static final int LAST_ROUND = 8;

  private CoreDeployment deployment;
  private boolean repairSeen;

  @ParameterizedTest
  @ValueSource(strings = {"1GiB", "16KiB"})
  void readsSeeWholeTransactionsDuringTheRepair(String queueBound) {
    healAfterTransactions(queueBound);

    Set<Integer> rounds;
    do {

      rounds = readRounds();
      assertThat(rounds).hasSize(1);
      long endNanos = deployment.simulator.getNanoTime() + Duration.ofMillis(5).toNanos();
      deployment.simulator.runUntil(
          () -> deployment.simulator.getNanoTime() >= endNanos, CoreDeployment.TIMEOUT);
    } while (!rounds.contains(LAST_ROUND));

    assertThat(repairSeen).isTrue();
    assertThat(deployment.waitUntilStreaming("a-1").sinks().getFirst().fullsyncKeysSent())
        .isEqualTo(NAMES.size());
  }

  @Test
  void promotionDiscardsAnUnfinishedRepair() {
    healAfterTransactions("16KiB");
    deployment.simulator.runUntil(() -> countUndoRows() > NAMES.size() / 3, CoreDeployment.TIMEOUT);
    deployment.configs.getNodeNames("a").forEach(deployment::crashNode);
    deployment.cutSite("a");

    promoteSink();

    assertThat(readRounds()).containsExactly(0);
    assertThat(countUndoRows()).isZero();
  }

  @Test
  void publicationSurvivesACrashOfTheSiteAndAPromotion() {
    healAfterTransactions("16KiB");
    deployment.simulator.runUntil(this::isRepairing, CoreDeployment.TIMEOUT);
    deployment.simulator.runUntil(() -> !isRepairing(), CoreDeployment.TIMEOUT);
    deployment.cutSite("a");
    deployment.configs.getNodeNames("b").forEach(deployment::crashNode);
    deployment.configs.getNodeNames("b").forEach(deployment::startNode);

    promoteSink();

    assertThat(readRounds()).containsExactly(LAST_ROUND);
    assertThat(countUndoRows()).isZero();
  }

  @Test
  void rollbackRestoresKeysWhoseTombstonesWerePurged() {
    healAfterWrites(
        "16KiB",
        "tombstone_max_bytes = \"1B\"",
        () -> {
          IntStream.rangeClosed(1, LAST_ROUND).forEach(this::writeRound);
          var write =
              deployment.submitOperation(
                  "a-1",
                  NAMES,
                  true,
                  keyspace ->
                      NAMES
                          .subList(0, NAMES.size() / 2)
                          .forEach(name -> keyspace.deleteRecord(createKey(name))));
          assertThat(deployment.awaitResult(write)).isNull();
        });
    deployment.simulator.runUntil(
        () ->
            isRepairing()
                && AppliedHeader.loadHeader(getSinkStore())
                    .state()
                    .purgedThrough()
                    .isAfter(Version.ZERO),
        CoreDeployment.TIMEOUT);

    deployment.cutSite("a");
    deployment.configs.getNodeNames("b").forEach(deployment::crashNode);
    deployment.configs.getNodeNames("b").forEach(deployment::startNode);
    promoteSink();

    assertThat(NAMES)
        .filteredOn(
            name -> Arrays.equals(getSinkStore().getRecord(createKey(name)), createRecord(0)))
        .isEqualTo(NAMES);
    assertThat(getSinkStore().getKeyCount()).isEqualTo(NAMES.size());
  }

  @Test
  void keyCountChangesOnlyWithThePublication() {
    int deletedKeyCount = NAMES.size() / 2;
    int createdKeyCount = NAMES.size() / 6;
    healAfterWrites(
        "16KiB",
        () -> {
          IntStream.rangeClosed(1, LAST_ROUND).forEach(this::writeRound);
          List<String> names = new ArrayList<>(NAMES.subList(0, deletedKeyCount));
          IntStream.range(0, createdKeyCount).forEach(index -> names.add("{guild}:new:" + index));
          var write =
              deployment.submitOperation(
                  "a-1",
                  names,
                  true,
                  keyspace -> {
                    names
                        .subList(0, deletedKeyCount)
                        .forEach(name -> keyspace.deleteRecord(createKey(name)));
                    names
                        .subList(deletedKeyCount, names.size())
                        .forEach(name -> keyspace.putRecord(createKey(name), createRecord(0)));
                  });
          assertThat(deployment.awaitResult(write)).isNull();
        });
    deployment.simulator.runUntil(this::isRepairing, CoreDeployment.TIMEOUT);

    List<Long> keyCounts = new ArrayList<>();
    for (boolean repairing = true; repairing; ) {
      repairing = isRepairing();
      var read =
          deployment.submitOperation(
              "b-1", NAMES.getFirst(), false, keyspace -> keyCounts.add(keyspace.getKeyCount()));
      assertThat(deployment.awaitResult(read)).isNull();
    }

    assertThat(keyCounts)
        .isSortedAccordingTo(Comparator.reverseOrder())
        .containsOnly((long) NAMES.size(), (long) NAMES.size() - deletedKeyCount + createdKeyCount);
  }

  private void healAfterTransactions(String queueBound) {
    healAfterWrites(
        queueBound, () -> IntStream.rangeClosed(1, LAST_ROUND).forEach(this::writeRound));
  }

  private void healAfterWrites(String queueBound, Runnable writer) {
    healAfterWrites(queueBound, "", writer);
  }

  private void healAfterWrites(String queueBound, String settings, Runnable writer) {
    deployment =
        new CoreDeployment(
            1, List.of("a", "b"), 3, 1, "queue_max_bytes = \"" + queueBound + "\"\n" + settings);
    deployment.waitUntilStreaming("a-1");
    deployment.waitUntilReady();
    for (String name : NAMES) {
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", name, createRecord(0))))
          .isNull();
    }
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("a");
    // The session must have ended, or it would resume its stream after the cut.
    deployment.simulator.runFor(Duration.ofSeconds(10));
    writer.run();
    var link = new SimulatedBottleneck(deployment.simulator, 50_000);
    for (String source : deployment.configs.getNodeNames("a")) {
      deployment
          .configs
          .getNodeNames("b")
          .forEach(sink -> deployment.network.setBottleneck(source, sink, link));
    }
    deployment.network.healAll();
  }

  private void writeRound(int round) {
    var write =
        deployment.submitOperation(
            "a-1",
            NAMES,
            true,
            keyspace ->
                NAMES.forEach(name -> keyspace.putRecord(createKey(name), createRecord(round))));
    assertThat(deployment.awaitResult(write)).isNull();
  }

  /**
   * Returns the rounds that wrote the records that one read of every tenth key gets at the sink.
   */
  private Set<Integer> readRounds() {
    List<String> names = NAMES.stream().filter(name -> name.endsWith("0")).toList();
    Set<Integer> rounds = new TreeSet<>();
    var read =
        deployment.submitOperation(
            "b-1",
            names,
            false,
            keyspace ->
                names.stream()
                    .map(name -> keyspace.getRecord(createKey(name)))
                    .forEach(record -> rounds.add((int) record[record.length - 1])));
    deployment.simulator.runUntil(
        () -> {
          repairSeen |= isRepairing();
          return read.isDone();
        },
        CoreDeployment.TIMEOUT);
    assertThat(deployment.awaitResult(read)).isNull();
    return rounds;
  }

  private void promoteSink() {
    deployment.waitForStatus("b-1", status -> status.unavailablePartitions().isEmpty());
    deployment.awaitResult(deployment.getOperations("b-1").promoteSite(false, 0));
  }

  private boolean isRepairing() {
    return AppliedHeader.loadHeader(getSinkStore()).state().getUnpublishedGroups() != 0;
  }

  private int countUndoRows() {
    List<byte[]> rowKeys = new ArrayList<>();
    getSinkStore().scanTable(Table.UNDO_ROWS, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));
    return rowKeys.size();
  }

  private PartitionStore getSinkStore() {
    Topology.Node leader = deployment.getCore("b-1").getTopology().partitions().getFirst().leader();
    return deployment
        .getCore(leader == null ? "b-1" : leader.name())
        .findPartition(0)
        .getReplica()
        .getStore();
  }

  private static Key createKey(String name) {
    return new Key(name.getBytes(UTF_8));
  }

  private static byte[] createRecord(int round) {
    return Records.createRecord(0, Records.NO_EXPIRY, new byte[] {(byte) round}, 0, 1);
  }
}

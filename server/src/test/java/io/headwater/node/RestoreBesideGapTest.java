package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.node.TakeoverScript.Backup;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationState;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.testing.ExpectedFailure;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source loses its disks during another site's fullsync, and is restored from a backup. */
class RestoreBesideGapTest {
  private static final String SMALL_QUEUE = "queue_max_bytes = \"16KiB\"\n";
  private static final String NO_TOMBSTONES = "tombstone_max_bytes = \"1B\"\n";
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "key" + index).toList();

  private TakeoverScript sites;

  @Test
  void keepsTheKeysThatTheSinkHasNotReceived() {
    startTwoSites(SMALL_QUEUE + NO_TOMBSTONES);
    sites.writeKeys("a", "deleted=1");
    sites.runForSeconds(5);
    sites.cutSites("b");
    writeLargeRecords("a");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(5);
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> getState("b").getInheritedHorizon().isAfter(Version.ZERO));
    assertThat(sites.getReplica("b").getStore().getKeyCount()).isLessThan(KEYS.size());

    sites.restoreSource("a", backup, 0);
    sites.waitUntilStreaming("a");

    assertThat(KEYS.stream().filter(key -> sites.readKeys("b", key).contains(ABSENT)).count())
        .as("missing keys")
        .isZero();
  }

  /** The record of the backup is in the gap, and the streamed delete leaves no tombstone. */
  @Test
  void revivesNoKeyWhoseDeleteTheSinkHasPurgedInItsGap() {
    startTwoSites(SMALL_QUEUE + NO_TOMBSTONES);
    sites.cutSites("b");
    writeLargeRecords("a");
    Backup backup = sites.createBackup("a");
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("b").getStore().getKeyCount() > 0, CoreDeployment.TIMEOUT);
    String deletedKey =
        KEYS.stream()
            .filter(key -> !sites.readKeys("b", key).contains(ABSENT))
            .findFirst()
            .orElseThrow();
    sites.writeKeys("a", deletedKey);
    BooleanSupplier absent = () -> sites.readKeys("b", deletedKey).contains(ABSENT);
    crashSourceWhen("a", absent);

    sites.restoreSource("a", backup, 0);
    sites.waitUntilStreaming("a");

    ExpectedFailure.assertStillFails(
        350,
        "the deleted key is absent",
        () -> assertThat(absent.getAsBoolean()).as("the deleted key is absent").isTrue());
  }

  @Test
  void adoptsWhatASeededSinkHasReceived() {
    startTwoSites(SMALL_QUEUE);
    sites.writeKeys("a", "old=1");
    Backup backup = sites.createBackup("a");
    sites.setSinkPaused("a", "b", true);
    sites.deployment.wipeNode("b-1");
    writeLargeRecords("a");
    sites.runForSeconds(10);
    sites.restoreEmptySite("b", backup, /* asSource= */ false, 0);
    sites.setSinkPaused("a", "b", false);
    crashSourceWhen("a", () -> sites.getReplica("b").getStore().getKeyCount() > 1);
    long receivedCount = sites.getReplica("b").getStore().getKeyCount();
    assertThat(sites.readKeys("b", "old")).as("the sink is loading").isEmpty();

    sites.restoreSource("a", backup, 0);
    sites.waitUntilStreaming("a");

    assertThat(sites.getReplica("b").getStore().getKeyCount()).isEqualTo(receivedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "paused", "lost write"})
  void adoptsWhatAPausedOrDivergentSeededSinkHasReceived(String condition) {
    startTwoSites(SMALL_QUEUE);
    sites.writeKeys("a", "old=1");
    sites.runForSeconds(5);
    sites.cutSites("a");
    if (condition.equals("lost write")) {
      sites.writeKeys("a", "old=lost");
    }
    Backup seed = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.setSinkPaused("b", "a", true);
    Backup backup = sites.createBackup("b");
    sites.deployment.wipeNode("a-1");
    writeLargeRecords("b");
    sites.runForSeconds(10);
    sites.restoreEmptySite("a", seed, /* asSource= */ false, 0);
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> sites.getReplica("a").getStore().getKeyCount() > 1);
    long receivedCount = sites.getReplica("a").getStore().getKeyCount();
    assertThat(receivedCount).isGreaterThan(1);
    assertThat(sites.readKeys("a", "old")).as("the sink is loading").isEmpty();
    sites.runForSeconds(5);
    sites.deployment.crashNode("a-1");

    sites.restoreSource("b", backup, 0);
    if (condition.equals("paused")) {
      sites.setSinkPaused("b", "a", true);
      sites.waitForStatus("b", status -> status.acceptingWrites());
      sites.setSinkPaused("b", "a", false);
    }
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    long keptCount = sites.getReplica("b").getStore().getKeyCount();
    long listedCount =
        Stream.concat(
                sites.listWrites("a", LOST).stream(), sites.listWrites("b", CONFLICT).stream())
            .filter(write -> KEYS.contains(new String(write.key(), UTF_8)))
            .count();
    assertThat(keptCount + listedCount)
        .as("kept or listed keys")
        .isGreaterThanOrEqualTo(receivedCount);
    assertThat(keptCount).as("kept keys").isEqualTo(receivedCount);
    assertThat(sites.readKeys("b", "old")).containsExactly("1");
  }

  /** The fullsync has passed the source's tombstone horizon to the seeded sink. */
  @Test
  void refusesNoResumedSeededSinkForTheKeysOfItsGap() {
    startTwoSites(SMALL_QUEUE);
    sites.writeKeys("a", "deleted=1");
    Backup seed = sites.createBackup("a");
    writeLargeRecords("a");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(30);
    sites.setSinkPaused("a", "b", true);
    sites.deployment.wipeNode("b-1");
    sites.runForSeconds(10);
    sites.restoreEmptySite("b", seed, /* asSource= */ false, 0);
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.cutSites("b");
    sites.setSinkPaused("a", "b", false);
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> getState("b").getInheritedHorizon().isAfter(Version.ZERO));
    sites.runForSeconds(5);
    assertThat(getState("b").learner).isTrue();
    sites.deployment.crashNode("b-1");

    sites.restoreSource("a", backup, 0);
    sites.setSinkPaused("a", "b", true);
    sites.waitForStatus("a", status -> status.acceptingWrites());
    sites.setSinkPaused("a", "b", false);
    sites.deployment.startNode("b-1");
    sites.waitUntilStreaming("a");

    assertThat(KEYS).noneMatch(key -> sites.readKeys("b", key).contains(ABSENT));
  }

  @Test
  void seedChangesNoSourceThatServesClients() {
    startTwoSites("");
    sites.writeKeys("a", "key=restored");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=undone");
    Backup seed = sites.createBackup("a");
    sites.setSinkPaused("a", "b", true);
    sites.deployment.wipeNode("b-1");
    sites.deployment.crashNode("b-1");
    sites.restoreSource("a", backup, 0);
    sites.setSinkPaused("a", "b", true);
    sites.deployment.startNode("b-1");
    sites.runForSeconds(10);

    sites.restoreEmptySite("b", seed, /* asSource= */ false, 0);
    sites.setSinkPaused("a", "b", false);
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("a", "key")).containsExactly("restored");
  }

  @Test
  void adoptsNoLostWriteOfASeed() {
    startTwoSites(SMALL_QUEUE);
    sites.writeKeys("a", "key=kept");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    Backup seed = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.setSinkPaused("b", "a", true);
    Backup backup = sites.createBackup("b");
    sites.deployment.wipeNode("a-1");
    sites.runForSeconds(10);
    sites.restoreEmptySite("a", seed, /* asSource= */ false, 0);
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> getState("a").history.equals(getState("b").history));

    sites.restoreSource("b", backup, 0);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "key")).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", NO_TOMBSTONES})
  void adoptsTheReplicatedWritesOfASeedThatIsNewerThanTheBackup(String settings) {
    startTwoSites(SMALL_QUEUE + settings);
    List.of("{t}updated=old", "{t}kept=1", "{t}unchanged=old")
        .forEach(write -> sites.writeKeys("a", write));
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "{t}updated=new");
    sites.runForSeconds(5);
    sites.cutSites("a");
    List.of("{t}kept", "{t}unchanged=lost").forEach(write -> sites.writeKeys("a", write));
    sites.runForSeconds(5);
    Backup seed = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.setSinkPaused("b", "a", true);
    sites.deployment.wipeNode("a-1");
    sites.runForSeconds(10);
    sites.restoreEmptySite("a", seed, /* asSource= */ false, 0);
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> getState("a").history.equals(getState("b").history));

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("a", "{t}updated", "{t}kept", "{t}unchanged"))
        .containsExactly("new", "1", "old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "raise", "raise and restart"})
  void laterEpochOfASinkWithAGapKeepsLostWritesLost(String events) {
    sites = new TakeoverScript(SMALL_QUEUE);
    sites.runTransaction("a", "SET item 1 EX 100");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", "PERSIST item")).isEqualTo(":1");
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    crashSourceWhen("b", () -> sites.runTransaction("c", "TTL item").equals(":-1"));
    assertThat(getState("c").coverage.hasGap()).isTrue();
    sites.runForSeconds(100);
    sites.deployment.crashNode("a-1");

    sites.restoreSource("b", backup, 2);
    if (!events.equals("none")) {
      sites.setSinkPaused("b", "a", true);
      sites.runForSeconds(30);
      if (events.contains("raise")) {
        sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 9));
        sites.runForSeconds(20);
      }
      if (events.contains("restart")) {
        sites.restartSite("b");
      }
      sites.runForSeconds(10);
      sites.setSinkPaused("b", "a", false);
    }
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "TTL item")).isEqualTo(":-1");
    assertThat(sites.listGroups("a", LOST)).contains("item");
  }

  @Test
  void lostWritesInABackupReplaceNothingAtASinkWithAGap() {
    sites = new TakeoverScript(SMALL_QUEUE);
    sites.writeKeys("a", "{t}from=item");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("a", "{t}from", "{t}to=item");
    Backup backup = sites.createBackup("a");
    sites.deployment.crashNode("a-1");
    sites.writeKeys("b", "other=1");
    sites.deployment.network.healAll();
    crashSourceWhen("b", () -> sites.getReplica("c").getStore().getKeyCount() > 1);

    sites.restoreSource("b", backup, 2);
    sites.removeSink("b", "a");
    sites.waitUntilStreaming("b");

    List<String> values = sites.readKeys("c", "{t}from", "{t}to");
    assertThat(values).containsExactlyInAnyOrder("item", ABSENT);
    ExpectedFailure.assertStillFails(
        363,
        "values at the sink",
        () -> assertThat(values).as("values at the sink").containsExactly("item", ABSENT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", NO_TOMBSTONES})
  void adoptsNoLostFlushOfARejoiningSite(String settings) {
    startTwoSites(settings);
    List.of("kept=1", "{t}kept=1", "deleted=1").forEach(write -> sites.writeKeys("a", write));
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    sites.cutSites("a");
    UnchangedWriteTest.flushSite(sites, "a");
    sites.promoteIsolatedSite("b");
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.deployment.network.healAll();
    crashSourceWhen("b", () -> getState("a").incidents.export != null);

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(List.of("kept", "{t}kept"))
        .flatMap(key -> sites.readKeys("b", key))
        .containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivesNoKeyWhoseReplicatedDeleteOnlyTheFormerSourceKnows(boolean purgesLostDelete) {
    sites = new TakeoverScript(SMALL_QUEUE + NO_TOMBSTONES);
    sites.writeKeys("a", "deleted=1");
    sites.writeKeys("a", "kept=1");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.cutSites("c");
    sites.writeKeys("a", "deleted");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("a", "unreplicated=1");
    if (purgesLostDelete) {
      sites.writeKeys("a", "kept");
      sites.runForSeconds(5);
    }
    sites.deployment.crashNode("a-1");
    crashSourceBeforeRepairs();

    sites.restoreSource("b", backup, 2);
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "kept")).containsExactly("1");
    assertThat(sites.readKeys("b", "unreplicated")).containsExactly(ABSENT);
    List<String> values = sites.readKeys("b", "deleted");
    ExpectedFailure.assertStillFailsIf(
        purgesLostDelete,
        305,
        "deleted key",
        () -> assertThat(values).as("deleted key").containsExactly(ABSENT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "purged tombstone", "paused"})
  void adoptsTheReplicatedWritesOfAFormerSourceButNotItsLostWrites(String condition) {
    sites =
        new TakeoverScript(
            SMALL_QUEUE
                + (condition.equals("purged tombstone") ? "tombstone_max_bytes = \"4KiB\"" : ""));
    List.of("{t}deleted=1", "{t}updated=old", "{t}kept=1", "{t}unchanged=old")
        .forEach(write -> sites.writeKeys("a", write));
    sites.writeKeys("a", "{t}from=item", "{t}to=none");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.cutSites("c");
    sites.writeKeys("a", "{t}deleted");
    for (String key : KEYS) {
      sites.writeKeys("a", key + "=1");
      sites.writeKeys("a", key);
    }
    sites.writeKeys("a", "{t}updated=new");
    sites.writeKeys("a", "{t}from", "{t}to=item");
    sites.promoteIsolatedSite("b");
    List.of("{t}kept", "{t}unchanged=lost", "{t}created=lost")
        .forEach(write -> sites.writeKeys("a", write));
    assertThat(sites.getReplica("a").getAppliedState().purgedThrough().isAfter(Version.ZERO))
        .isEqualTo(condition.equals("purged tombstone"));
    sites.deployment.crashNode("a-1");
    crashSourceBeforeRepairs();

    sites.restoreSource("b", backup, 2);
    if (condition.equals("paused")) {
      sites.setSinkPaused("b", "a", true);
      sites.runForSeconds(30);
      sites.restartSite("b");
      sites.runForSeconds(10);
      sites.setSinkPaused("b", "a", false);
    }
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "{t}deleted", "{t}updated", "{t}from", "{t}to"))
        .containsExactly(ABSENT, "new", ABSENT, "item");
    assertThat(sites.readKeys("c", "{t}kept", "{t}unchanged", "{t}created"))
        .containsExactly("1", "old", ABSENT);
    assertThat(sites.listWrites("a", LOST))
        .map(write -> new String(write.key(), UTF_8))
        .containsExactlyInAnyOrder("{t}created", "{t}kept", "{t}unchanged");
  }

  /** The lost delete of a transactional key is offered with the replicated writes of its slot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostExpiryOfATransactionalKeyDeletesNoRenewedKey(boolean hasLostTransaction) {
    sites = new TakeoverScript(SMALL_QUEUE);
    Backup backup = sites.createBackup("a");
    sites.runTransaction("a", "SET {t}item 1 EX 100", "SET {t}owner 1");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.writeKeys("a", "{t}first=1", "{t}second=1");
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", "PERSIST {t}item")).isEqualTo(":1");
    if (hasLostTransaction) {
      sites.runTransaction("a", "SET {t}item 2 KEEPTTL", "SET {t}owner 2");
    }
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    crashSourceWhen("b", () -> sites.runTransaction("c", "TTL {t}item").equals(":-1"));
    assertThat(sites.readKeys("c", "{t}first")).containsExactly(ABSENT);
    sites.runForSeconds(100);
    sites.deployment.crashNode("a-1");

    sites.restoreSource("b", backup, 2);
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "TTL {t}item")).isEqualTo(":-1");
    assertThat(sites.readKeys("c", "{t}owner")).containsExactly("1");
    List<String> values = sites.readKeys("c", "{t}first", "{t}second");
    assertThat(values.getFirst()).isEqualTo(values.getLast());
    ExpectedFailure.assertStillFailsIf(
        hasLostTransaction,
        305,
        "replicated transaction",
        () -> assertThat(values).as("replicated transaction").containsExactly("1", "1"));
    if (hasLostTransaction) {
      assertThat(sites.listWrites("a", LOST))
          .map(write -> new String(write.key(), UTF_8))
          .contains("{t}first", "{t}second", "{t}owner");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flush", "delete", "write"})
  void adoptsNoLostWriteWithAReplicatedTransaction(String lostCommand) {
    sites = new TakeoverScript(SMALL_QUEUE);
    sites.writeKeys("a", "{t}session=1");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "{t}gold=1", "{t}items=1");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.writeKeys("a", "{t}gold=2", "{t}items=2");
    sites.writeKeys("a", "{t}session", "{t}token=1");
    sites.promoteIsolatedSite("b");
    switch (lostCommand) {
      case "flush" -> UnchangedWriteTest.flushSite(sites, "a");
      case "delete" -> sites.writeKeys("a", "{t}gold");
      default -> sites.writeKeys("a", "{t}gold=lost");
    }
    sites.deployment.crashNode("a-1");
    crashSourceBeforeRepairs();

    sites.restoreSource("b", backup, 2);
    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "{t}gold", "{t}items"))
        .isIn(List.of("1", "1"), List.of("2", "2"));
    List<String> values = sites.readKeys("c", "{t}session", "{t}token");
    assertThat(values).containsExactlyInAnyOrder("1", ABSENT);
    ExpectedFailure.assertStillFails(
        305,
        "replicated transaction",
        () -> assertThat(values).as("replicated transaction").containsExactly(ABSENT, "1"));
    assertThat(sites.listWrites("a", LOST))
        .map(write -> new String(write.key(), UTF_8))
        .contains("{t}gold", "{t}items", "{t}session");
  }

  @Test
  void adoptsATransactionThatAFormerSourceHasShownAsASink() {
    sites = new TakeoverScript(SMALL_QUEUE);
    sites.writeKeys("a", "{t}gold=1", "{t}item=1");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.writeKeys("a", "{t}gold=2", "{t}item");
    sites.runForSeconds(5);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("b", "{t}x=lost", "{t}y=lost");
    sites.deployment.crashNode("b-1");
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
    sites.deployment.hosts.get("a-1").process.stopBackgroundTasks();
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> getState("c").history.equals(getState("a").history));

    sites.restoreSource("a", backup, 3);
    sites.deployment.startNode("b-1");
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("b", "{t}gold", "{t}item")).containsExactly("2", ABSENT);
  }

  /** With {@code keysInBackup}, the sink repeats its offer after some of them are replaced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNoSiteIfTheSinkHasPurgedTombstonesInItsGap(boolean keysInBackup) {
    Backup backup = crashSuccessorAfterAPurgeInTheGap(keysInBackup, /* hasLostWrite= */ true);

    sites.restoreSource("b", backup, 2);
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.deployment.startNode("a-1");
    if (keysInBackup) {
      sites.runForSeconds(8);
      assertThat(getState("b").learner).isTrue();
      sites.deployment.network.resetConnections("b-1", "c-1");
    }
    sites.waitUntilStreaming("b");

    List<String> lostKeys =
        sites.listWrites("a", LOST).stream().map(write -> new String(write.key(), UTF_8)).toList();
    assertThat(KEYS)
        .as("keys whose replicated write is neither kept nor listed")
        .noneMatch(
            key ->
                !lostKeys.contains(key)
                    && List.of("old", ABSENT).containsAll(sites.readKeys("c", key)));
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
  }

  /** A former source without a lost write offers like an ordinary sink. */
  @Test
  void refusesNoSinkWithAGapBesideALosslessFormerSource() {
    Backup backup =
        crashSuccessorAfterAPurgeInTheGap(/* keysInBackup= */ false, /* hasLostWrite= */ false);

    sites.restoreSource("b", backup, 2);
    sites.deployment.startNode("a-1");

    ExpectedFailure.assertStillFails(
        424, "c cannot be replicated to", () -> sites.waitUntilStreaming("b"));
  }

  /** Gives site c a tombstone horizon in site b's epoch, and returns a backup of site a. */
  private Backup crashSuccessorAfterAPurgeInTheGap(boolean keysInBackup, boolean hasLostWrite) {
    sites = new TakeoverScript(SMALL_QUEUE + NO_TOMBSTONES);
    sites.writeKeys("a", "deleted=1");
    sites.runForSeconds(5);
    sites.cutSites("c");
    if (keysInBackup) {
      KEYS.forEach(key -> sites.writeKeys("a", key + "=old"));
    }
    Backup backup = sites.createBackup("a");
    writeLargeRecords("a");
    sites.promoteIsolatedSite("b");
    if (hasLostWrite) {
      sites.writeKeys("a", "unreplicated=1");
    }
    sites.deployment.crashNode("a-1");
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> getState("c").history.equals(getState("b").history), CoreDeployment.TIMEOUT);
    sites.writeKeys("b", "deleted");
    crashSourceWhen(
        "b", () -> sites.getReplica("c").getAppliedState().purgedThrough().isAfter(Version.ZERO));
    assertThat(getState("c").coverage.hasGap()).isTrue();
    return backup;
  }

  /** Crashes site b once site c has taken its history. */
  private void crashSourceBeforeRepairs() {
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.deployment.network.healAll();
    crashSourceWhen("b", () -> getState("c").history.equals(getState("b").history));
  }

  private void startTwoSites(String settings) {
    sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b"), 1, 1, settings));
  }

  private void writeLargeRecords(String source) {
    var random = new Random(1);
    for (String key : KEYS) {
      sites.writeKeys(source, key + "=" + new BigInteger(160_000, random).toString(16));
    }
  }

  private void crashSourceWhen(String source, BooleanSupplier condition) {
    sites.deployment.simulator.runUntil(condition, CoreDeployment.TIMEOUT);
    String node = TakeoverScript.getNode(source);
    // The reset drops the repairs that are in flight.
    sites
        .deployment
        .hosts
        .keySet()
        .forEach(other -> sites.deployment.network.resetConnections(node, other));
    sites.deployment.crashNode(node);
    sites.cutSites(source);
  }

  private ReplicationState getState(String site) {
    return ReplicationState.decodeState(sites.getReplica(site).getAppliedReplicationState());
  }
}

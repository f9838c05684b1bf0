package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.ReplicationState;
import io.headwater.simulation.SimulatedBottleneck;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The source loses its disks during another site's fullsync, and is restored from a backup. Each
 * slot group continues its most advanced surviving state. If no state of the lost source's epoch
 * has survived, that includes the writes that its failover had lost.
 */
class RestoreBesideGapTest {
  private static final String SMALL_QUEUE = "queue_max_bytes = \"16KiB\"\n";
  private static final String NO_TOMBSTONES = "tombstone_max_bytes = \"1B\"\n";

  /** Enough for a fullsync of several ranges, which the sink publishes in turn. */
  private static final List<String> KEYS =
      IntStream.range(0, 7000).mapToObj(index -> "key" + index).toList();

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
    crashSourceWhen("a", () -> sites.isPartlyRepaired("b"));
    assertThat(listPublishedKeys("b")).hasSizeLessThan(KEYS.size());

    sites.restoreSource("a", backup);
    sites.waitUntilStreaming("a");

    assertThat(listPublishedKeys("b")).isEqualTo(KEYS);
  }

  /**
   * Bug 350. The record of the backup is in the gap, and the streamed delete leaves no tombstone.
   */
  @Test
  void revivesNoKeyWhoseDeleteTheSinkHasPurgedInItsGap() {
    startTwoSites(SMALL_QUEUE + NO_TOMBSTONES);
    sites.cutSites("b");
    writeLargeRecords("a");
    Backup backup = sites.createBackup("a");
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(() -> sites.isPartlyRepaired("b"), CoreDeployment.TIMEOUT);
    String deletedKey = listPublishedKeys("b").getFirst();
    sites.writeKeys("a", deletedKey);
    BooleanSupplier absent = () -> sites.readKeys("b", deletedKey).contains(ABSENT);
    crashSourceWhen("a", absent);
    assertThat(getState("b").coverage.hasGap()).isTrue();

    sites.restoreSource("a", backup);
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("a", deletedKey)).containsExactly(ABSENT);
    assertThat(sites.readKeys("b", deletedKey)).containsExactly(ABSENT);
  }

  @Test
  void partlyRepairedSinkGivesNoBackup() {
    startTwoSites(SMALL_QUEUE);
    sites.cutSites("b");
    writeLargeRecords("a");
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> sites.isPartlyRepaired("b"));

    assertThatThrownBy(() -> sites.createBackup("b")).hasMessageContaining("until a fullsync");
  }

  @Test
  void keepsWhatASeededSinkHasReceived() {
    startTwoSites(SMALL_QUEUE);
    sites.writeKeys("a", "old=1");
    Backup backup = sites.createBackup("a");
    sites.setSinkPaused("a", "b", true);
    sites.deployment.wipeNode("b-1");
    writeLargeRecords("a");
    sites.runForSeconds(10);
    sites.loadBackup("b", backup, /* asSource= */ false);
    sites.setSinkPaused("a", "b", false);
    crashSourceWhen("a", () -> sites.isPartlyRepaired("b"));
    List<String> receivedKeys = listPublishedKeys("b");
    assertThat(sites.readKeys("b", "old")).as("the sink is loading").isEmpty();

    sites.restoreSource("a", backup);
    sites.admitLearner("a", "b");
    sites.waitUntilStreaming("a");

    assertThat(listPublishedKeys("b")).isEqualTo(receivedKeys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "ignored", "lost write"})
  void keepsOrListsWhatAnIgnoredOrDivergentSeededSinkHasReceived(String condition) {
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
    sites.loadBackup("a", seed, /* asSource= */ false);
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> sites.isPartlyRepaired("a"));
    List<String> receivedKeys = listPublishedKeys("a");
    assertThat(sites.readKeys("a", "old")).as("the sink is loading").isEmpty();
    sites.runForSeconds(5);
    sites.deployment.crashNode("a-1");

    sites.loadSource("b", backup);
    if (condition.equals("ignored")) {
      sites.promoteRestoredSite("b", "a");
    }
    sites.deployment.startNode("a-1");
    sites.promoteRestoredSite("b");
    sites.admitLearner("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(condition.equals("ignored") ? sites.listLostKeys("a") : listPublishedKeys("b"))
        .containsExactlyInAnyOrderElementsOf(receivedKeys);
    assertThat(sites.readKeys("b", "old")).containsExactly("1");
  }

  @Test
  void fillsTheGapOfAnIgnoredSeededSink() {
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
    sites.loadBackup("b", seed, /* asSource= */ false);
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));
    sites.cutSites("b");
    sites.setSinkPaused("a", "b", false);
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> sites.isPartlyRepaired("b"));
    sites.runForSeconds(5);
    assertThat(getState("b").learner).isTrue();
    sites.deployment.crashNode("b-1");

    sites.restoreSource("a", backup, "b");
    sites.deployment.startNode("b-1");
    sites.admitLearner("a", "b");
    sites.waitUntilStreaming("a");

    assertThat(listPublishedKeys("b")).isEqualTo(KEYS);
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
    sites.restoreSource("a", backup, "b");
    sites.setSinkPaused("a", "b", true);
    sites.deployment.startNode("b-1");
    sites.runForSeconds(10);

    sites.loadBackup("b", seed, /* asSource= */ false);
    sites.setSinkPaused("a", "b", false);
    sites.admitLearner("a", "b");
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("a", "key")).containsExactly("restored");
  }

  @Test
  void copiesNoLostWriteOfASeed() {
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
    sites.loadBackup("a", seed, /* asSource= */ false);
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> hasStream("a", "b"));

    sites.restoreSource("b", backup);
    sites.admitLearner("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "key")).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", NO_TOMBSTONES})
  void continuesASeedThatIsNewerThanTheBackupIfNoLaterStateSurvives(String settings) {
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
    sites.loadBackup("a", seed, /* asSource= */ false);
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.setSinkPaused("b", "a", false);
    crashSourceWhen("b", () -> hasStream("a", "b"));

    sites.restoreSource("b", backup);
    sites.admitLearner("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("a", "{t}updated", "{t}kept", "{t}unchanged"))
        .containsExactly("new", ABSENT, "lost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "raise", "raise and restart"})
  void laterEpochOfASinkWithAGapKeepsLostWritesLost(String events) {
    sites = new TakeoverScript(SMALL_QUEUE);
    sites.runTransaction("a", "SET {t}item 1 EX 100");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.cutSites("c");
    writeLargeRecords("a");
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", "PERSIST {t}item")).isEqualTo(":1");
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.network.heal(List.of("b-1"), List.of("c-1"));
    crashSourceWhen("b", () -> sites.runTransaction("c", "TTL {t}item").equals(":-1"));
    assertThat(getState("c").coverage.hasGap()).isTrue();
    assertThat(sites.runTransaction("a", "EXPIRE {t}item 1")).isEqualTo(":1");
    sites.runForSeconds(100);
    sites.deployment.crashNode("a-1");

    if (events.equals("none")) {
      sites.deployment.startNode("a-1");
    }
    sites.restoreSource("b", backup, "a");
    if (!events.equals("none")) {
      sites.runForSeconds(30);
      if (events.contains("raise")) {
        sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 9));
        sites.runForSeconds(20);
      }
      if (events.contains("restart")) {
        sites.restartSite("b");
      }
      sites.runForSeconds(10);
      sites.deployment.startNode("a-1");
    }
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "TTL {t}item")).isEqualTo(":-1");
    assertThat(sites.listGroups("a", LOST)).contains("{t}item");
  }

  /** Bug 363. The sink has repaired the group of the lost transaction, and not all others. */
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
    sites.deployment.network.setBottleneck(
        "b-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.network.healAll();
    crashSourceWhen("b", () -> hasRepairedGroup("c", "{t}from", "b"));
    assertThat(getState("c").coverage.hasGap()).isTrue();

    sites.restoreSource("b", backup, "a");
    sites.removeSink("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "{t}from", "{t}to")).containsExactly("item", ABSENT);
    assertThat(sites.listLostKeys("b")).containsExactly("{t}from", "{t}to");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", NO_TOMBSTONES})
  void continuesARejoiningSiteWholeIfNoLaterStateSurvives(String settings) {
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

    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(List.of("kept", "{t}kept", "deleted"))
        .flatMap(key -> sites.readKeys("b", key))
        .containsExactly(ABSENT, ABSENT, ABSENT);
  }

  /** Bug 305. */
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

    sites.deployment.startNode("a-1");
    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "deleted")).containsExactly(ABSENT);
    assertThat(sites.readKeys("b", "kept")).containsExactly(purgesLostDelete ? ABSENT : "1");
    assertThat(sites.readKeys("b", "unreplicated")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "purged tombstone", "ignored"})
  void keepsOrListsEveryWriteOfAFormerSource(String condition) {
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
    List<String> shortLivedKeys = KEYS.subList(0, 200);
    for (String key : shortLivedKeys) {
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

    boolean ignored = condition.equals("ignored");
    if (ignored) {
      sites.restoreSource("b", backup, "a");
      sites.restartSite("b");
      sites.deployment.startNode("a-1");
    } else {
      sites.deployment.startNode("a-1");
      sites.restoreSource("b", backup);
    }
    sites.waitUntilStreaming("b");

    List<String> keys =
        List.of(
            "{t}created",
            "{t}deleted",
            "{t}from",
            "{t}kept",
            "{t}to",
            "{t}unchanged",
            "{t}updated");
    assertThat(sites.readKeys("c", keys.toArray(String[]::new)))
        .isEqualTo(
            ignored
                ? List.of(ABSENT, "1", "item", "1", "none", "old", "old")
                : List.of("lost", ABSENT, ABSENT, ABSENT, "item", "lost", "new"));
    assertThat(sites.listLostKeys("a"))
        .filteredOn(key -> !shortLivedKeys.contains(key))
        .isEqualTo(ignored ? keys : List.of());
  }

  /** Bug 305. */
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
    assertThat(getState("c").coverage.hasGap()).isTrue();
    sites.runForSeconds(100);
    sites.deployment.crashNode("a-1");

    sites.deployment.startNode("a-1");
    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "TTL {t}item")).isEqualTo(":-1");
    assertThat(sites.readKeys("c", "{t}owner")).containsExactly("1");
    assertThat(sites.readKeys("c", "{t}first", "{t}second")).containsExactly("1", "1");
    assertThat(sites.listLostKeys("a"))
        .isEqualTo(hasLostTransaction ? List.of("{t}item", "{t}owner") : List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "write"})
  void splitsNoReplicatedTransactionOfAFormerSource(String lostCommand) {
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
    sites.writeKeys("a", lostCommand.equals("delete") ? "{t}gold" : "{t}gold=lost");
    sites.deployment.crashNode("a-1");
    crashSourceBeforeRepairs();

    sites.deployment.startNode("a-1");
    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "{t}gold", "{t}items", "{t}session", "{t}token"))
        .containsExactly(lostCommand.equals("delete") ? ABSENT : "lost", "2", ABSENT, "1");
    assertThat(sites.listLostKeys("a")).isEmpty();
  }

  @Test
  void keepsATransactionThatAFormerSourceHasShownAsASink() {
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
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").forcePromotion(false, 0));
    sites.deployment.hosts.get("a-1").process.stopBackgroundTasks();
    sites.deployment.network.healAll();
    crashSourceWhen("a", () -> hasStream("c", "a"));

    sites.deployment.startNode("b-1");
    sites.restoreSource("a", backup);
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("b", "{t}gold", "{t}item")).containsExactly("2", ABSENT);
  }

  /** Bug 424. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,true"})
  void combinesAFormerSourceWithASinkThatHasPurgedTombstonesInItsGap(
      boolean keysInBackup, boolean hasLostWrite) {
    Backup backup = crashSuccessorAfterAPurgeInTheGap(keysInBackup, hasLostWrite);
    sites.deployment.startNode("a-1");
    sites.loadSource("b", backup);
    sites.deployment.network.setBottleneck(
        "a-1", "b-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 18));

    var promotion =
        sites
            .deployment
            .getOperations("b-1")
            .runPromotion(PromotionOptions.createRestore(0, false, List.of()));
    sites.runForSeconds(8);
    assertThat(getState("b").learner).isTrue();
    sites.deployment.network.resetConnections("b-1", "c-1");
    sites.deployment.network.resetConnections("b-1", "a-1");
    sites.deployment.awaitResult(promotion);
    sites.waitUntilStreaming("b");

    assertThat(KEYS).allMatch(key -> sites.runTransaction("c", "STRLEN " + key).equals(":600"));
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
  }

  /** Gives site c a tombstone horizon in site b's epoch, and returns a backup of site a. */
  private Backup crashSuccessorAfterAPurgeInTheGap(boolean keysInBackup, boolean hasLostWrite) {
    sites = new TakeoverScript(SMALL_QUEUE + NO_TOMBSTONES);
    sites.writeKeys("a", "deleted=1");
    sites.runForSeconds(5);
    sites.cutSites("c");
    if (keysInBackup) {
      sites.writeRandomValues("a", KEYS, 3);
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
        () -> hasRepairedGroup("c", "deleted", "b"), CoreDeployment.TIMEOUT);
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
    crashSourceWhen("b", () -> hasStream("c", "b"));
  }

  private void startTwoSites(String settings) {
    sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b"), 1, 1, settings));
  }

  private void writeLargeRecords(String source) {
    sites.writeRandomValues(source, KEYS, 600);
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

  private List<String> listPublishedKeys(String site) {
    return sites.listPublishedKeys(site, KEYS);
  }

  private boolean hasStream(String sink, String source) {
    return sites.getReplica(sink).getAppliedState().position().epoch() == getState(source).epoch;
  }

  private boolean hasRepairedGroup(String sink, String key, String source) {
    return new GroupPositions(getState(sink), sites.getReplica(sink).getAppliedState())
            .getPosition(new Key(key.getBytes(UTF_8)).getSlotGroup())
            .getEpoch()
        == getState(source).epoch;
  }

  private ReplicationState getState(String site) {
    return ReplicationState.decodeState(sites.getReplica(site).getAppliedReplicationState());
  }
}

package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.config.Address;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.record.Key;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore beside sites that were the source, or that hold an incomplete copy. */
class RestoreBesideFormerSourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrListsTheWritesOfAFormerSourceWithAnUnreplicatedWrite(boolean ignored) {
    TakeoverScript sites = startTwoSites();
    sites.writeKeys("a", "updated=old");
    sites.writeKeys("a", "deleted=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "updated=new");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    sites.cutSites("a");
    sites.writeKeys("a", "unreplicated=new");
    sites.deployment.crashNode("a-1");
    sites.promoteIsolatedSite("b");

    sites.loadSource("b", backup);
    if (ignored) {
      sites.promoteRestoredSite("b", "a");
      sites.deployment.startNode("a-1");
      sites.waitUntilStreaming("b");
      assertThat(sites.listLostKeys("a")).containsExactly("deleted", "unreplicated", "updated");
      // The source had purged the tombstone, so it cannot rule out further deletes.
      sites.applyWrites(WriteSelection.DEFAULT, /* overwrite= */ true);
    } else {
      sites.deployment.startNode("a-1");
      sites.runForSeconds(5);
      // No surviving site has heard of the epoch that replaced site a.
      sites.runPromotion("b", PromotionOptions.createRestore(0, /* force= */ true, List.of()));
    }
    sites.waitUntilStreaming("b");

    for (String site : List.of("a", "b")) {
      assertThat(sites.readKeys(site, "updated")).containsExactly("new");
      assertThat(sites.readKeys(site, "deleted")).containsExactly(ABSENT);
      assertThat(sites.readKeys(site, "unreplicated")).containsExactly("new");
    }
    assertThat(sites.listWrites("a", LOST)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void writesThatALaterEpochHasLostStayLostWrites(String firstSite) {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "updated=old");
    sites.writeKeys("a", "deleted=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "replicated=1");
    sites.runForSeconds(10);
    sites.cutSites("a");
    List.of("updated=lost", "deleted=lost", "created=lost").forEach(w -> sites.writeKeys("a", w));
    sites.deployment.crashNode("a-1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("a");
    List.of("updated=new", "deleted", "replicated").forEach(w -> sites.writeKeys("b", w));
    sites.runForSeconds(10);
    sites.deployment.crashNode("c-1");

    sites.loadSource("b", backup);
    sites.deployment.startNode(firstSite + "-1");
    assertThatThrownBy(() -> sites.promoteRestoredSite("b"))
        .hasMessageContaining("does not answer");
    sites.deployment.startNode(firstSite.equals("a") ? "c-1" : "a-1");
    sites.promoteRestoredSite("b");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "updated")).containsExactly("new");
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
    assertThat(sites.readKeys("c", "replicated")).containsExactly(ABSENT);
    assertThat(sites.readKeys("c", "created")).containsExactly(ABSENT);
    assertThat(sites.listGroups("a", LOST)).containsExactly("created", "deleted", "updated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PERSIST item", "EXPIRE item 9000"})
  void expiryAtAnIgnoredFormerSourceDeletesNoRenewedKey(String renewal) {
    TakeoverScript sites = startTwoSites();
    sites.runTransaction("a", "SET item 1 EX 100");
    Backup backup = sites.createBackup("a");
    sites.runForSeconds(5);
    sites.deployment.crashNode("a-1");
    sites.restoreSource("b", backup, "a");
    assertThat(sites.runTransaction("b", renewal)).isEqualTo(":1");
    sites.cutSites("a");
    sites.deployment.startNode("a-1");
    sites.runForSeconds(100);

    sites.deployment.network.healAll();
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("b", "GET item")).isEqualTo("1");
    assertThat(sites.listLostKeys("a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "purged tombstone", "later source"})
  void purgedExpiryOrExpiryAtALaterSourceDeletesNoRenewedKey(String condition) {
    String settings = condition.equals("purged tombstone") ? "tombstone_max_bytes = \"1B\"" : "";
    var sites = new TakeoverScript(new CoreDeployment(1, List.of("a", "b"), 1, 1, settings));
    boolean promotesSink = condition.equals("later source");
    String formerSource = promotesSink ? "b" : "a";
    String restoredSite = promotesSink ? "a" : "b";
    sites.runTransaction("a", "SET item 1 EX 100");
    Backup backup = sites.createBackup("a");
    if (promotesSink) {
      sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    }
    sites.runForSeconds(5);
    sites.deployment.crashNode(TakeoverScript.getNode(formerSource));
    sites.loadSource(restoredSite, backup);
    sites.runPromotion(
        restoredSite,
        PromotionOptions.createRestore(
            promotesSink ? 2 : 0, /* force= */ false, List.of(formerSource)));
    assertThat(sites.runTransaction(restoredSite, "PERSIST item")).isEqualTo(":1");
    sites.cutSites(formerSource);
    sites.deployment.startNode(TakeoverScript.getNode(formerSource));
    sites.runForSeconds(100);

    sites.deployment.network.healAll();

    sites.waitUntilStreaming(restoredSite);

    assertThat(sites.readKeys(restoredSite, "item")).containsExactly("1");
    // Without its tombstone, the expiry cannot be told from the delete of a client.
    assertThat(sites.listWrites(formerSource, LOST))
        .extracting(UnresolvedWrite::uncertain)
        .isEqualTo(settings.isEmpty() ? List.of() : List.of(true));
  }

  @Test
  void ignoredSourceOfTheBackupRefusesAKeyThatItHasShownDeleted() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "deleted=1");
    Backup backup = sites.createBackup("a");
    sites.cutSites("c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.runForSeconds(10);
    sites.writeKeys("b", "deleted");
    sites.runForSeconds(5);
    List.of("a-1", "c-1").forEach(sites.deployment::crashNode);
    sites.loadSource("b", backup);
    sites.runPromotion(
        "b", PromotionOptions.createRestore(2, /* force= */ false, List.of("a", "c")));
    assertThat(sites.runTransaction("b", "EXPIRE deleted 9000")).isEqualTo(":1");

    sites.deployment.startNode("a-1");
    sites.runForSeconds(20);

    assertThat(sites.runTransaction("a", "EXISTS deleted")).startsWith("-DIVERGED");
    assertThat(sites.listLostKeys("a")).containsExactly("deleted");
  }

  @Test
  void laterEpochWithoutWritesKeepsLostWritesLost() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=kept");
    Backup backup = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("a");
    sites.writeKeys("a", "key=lost");
    sites.deployment.crashNode("a-1");

    sites.deployment.startNode("a-1");
    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "GET key")).isEqualTo("kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "raise"})
  void laterEpochKeepsLostWritesOfAnIgnoredSiteLost(String event) {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=kept");
    Backup backup = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("a");
    sites.writeKeys("a", "key=lost");
    sites.deployment.crashNode("a-1");
    sites.restoreSource("b", backup, "a");
    sites.runForSeconds(30);

    if (event.equals("restart")) {
      sites.restartSite("b");
    } else if (event.equals("raise")) {
      sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 9));
    }
    sites.runForSeconds(20);

    sites.deployment.startNode("a-1");
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("c", "key")).containsExactly("kept");
  }

  @Test
  void copiesFromAFormerSourceThatHasBegunToRejoin() {
    TakeoverScript sites = startTwoSites();
    sites.writeKeys("a", "deleted=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "replicated=new");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    sites.cutSites("a");
    sites.writeKeys("a", "unreplicated=new");
    sites.promoteIsolatedSite("b");
    sites.deployment.hosts.get("b-1").process.stopBackgroundTasks();
    sites.runForSeconds(1);
    long epoch = sites.getReplica("b").getAppliedState().position().epoch();
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("a").getAppliedState().position().epoch() >= epoch,
        CoreDeployment.TIMEOUT);

    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "deleted")).containsExactly(ABSENT);
    assertThat(sites.readKeys("b", "replicated")).containsExactly("new");
    assertThat(sites.readKeys("b", "unreplicated")).containsExactly("new");
    assertThat(sites.listLostKeys("a")).isEmpty();
  }

  @Test
  void writesOfAnIgnoredRivalThatNoSinkFollowedStayLostWrites() {
    var sites = new TakeoverScript("");
    Backup backup = sites.createBackup("a");
    sites.promoteIsolatedSite("c");
    sites.healLinksExcept("c");
    sites.writeKeys("c", "key=rival");
    sites.writeKeys("a", "key=followed");
    sites.runForSeconds(5);
    sites.deployment.crashNode("c-1");

    sites.loadSource("a", backup);
    sites.runPromotion("a", PromotionOptions.createRestore(2, /* force= */ false, List.of("c")));
    sites.deployment.startNode("c-1");
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("b", "key")).containsExactly("followed");
    assertThat(sites.listWrites("c", LOST)).hasSize(1);
  }

  @Test
  void copiesWholeTransactionsFromASinkInItsFirstFullsync() {
    TakeoverScript sites = startTwoSites();
    List<String> keys = IntStream.range(0, 3500).mapToObj(index -> "{key" + index + "}").toList();
    sites.writeRandomValues("a", keys, 3);
    Backup backup = sites.createBackup("a");
    var random = new Random(1);
    for (String key : keys) {
      byte[] value = new byte[500];
      random.nextBytes(value);
      sites.writeKeys("a", key + "=" + HexFormat.of().formatHex(value), key + "partner=new");
    }
    sites.deployment.wipeNode("b-1");
    sites.deployment.simulator.runUntil(
        () ->
            sites.deployment.getCore("b-1").findPartition(0) != null && sites.isPartlyRepaired("b"),
        CoreDeployment.TIMEOUT);
    sites.deployment.crashNode("a-1");
    sites.cutSites("a");
    List<String> receivedKeys = listCompleteKeys(sites, keys);
    assertThat(receivedKeys).hasSizeLessThan(keys.size());
    assertThat(sites.readKeys("b", keys.getFirst())).as("the sink is loading").isEmpty();

    sites.restoreSource("a", backup);
    sites.admitLearner("a", "b");
    sites.waitUntilStreaming("a");

    for (String key : keys) {
      List<String> values = sites.readKeys("b", key, key + "partner");
      assertThat(values.getFirst().length() == 1000).as(key).isEqualTo(receivedKeys.contains(key));
      assertThat(values.getLast()).isEqualTo(receivedKeys.contains(key) ? "new" : ABSENT);
    }
  }

  @Test
  void copiesFromASinkThatWasRebuiltAfterTheBackup() {
    var sites = new TakeoverScript("tombstone_max_bytes = \"16KiB\"");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");

    sites.runForSeconds(5);
    Backup backup = sites.createBackup("b");
    sites.deployment.wipeNode("c-1");
    var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").getMembership().addSink("c", List.of(address)));
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").resetSink("c", true, false));
    sites.waitUntilStreaming("b");
    sites.cutSites("a");
    sites.writeKeys("b", "key=new");
    sites.runForSeconds(5);

    sites.restoreSource("b", backup);
    sites.runForSeconds(30);

    assertThat(sites.readKeys("b", "key")).containsExactly("new");
  }

  /** Returns those of {@code keys} whose slot groups site b has filled. */
  private static List<String> listCompleteKeys(TakeoverScript sites, List<String> keys) {
    var state = ReplicationState.decodeState(sites.getReplica("b").getAppliedReplicationState());
    return keys.stream()
        .filter(key -> state.hasPosition(new Key(key.getBytes(UTF_8)).getSlotGroup()))
        .toList();
  }

  private static TakeoverScript startTwoSites() {
    return new TakeoverScript(new CoreDeployment(1, List.of("a", "b"), 1, 1));
  }
}

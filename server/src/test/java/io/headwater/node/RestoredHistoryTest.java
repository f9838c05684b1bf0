package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore beside newer sinks has the result of a promotion of the newest one. */
class RestoredHistoryTest {
  /** Enough for a fullsync of several ranges, which the sink publishes in turn. */
  private static final List<String> KEYS =
      IntStream.range(0, 7000).mapToObj(index -> "key" + index).toList();

  private TakeoverScript sites = new TakeoverScript("");

  @ParameterizedTest
  @CsvSource({"b,false", "c,false", "b,true", "c,true"})
  void failoverDuringTheFullsyncAfterARestoreLosesNothing(String target, boolean switchesSource) {
    sites = new TakeoverScript("queue_max_bytes = \"16KiB\"");
    sites.writeKeys("a", "deleted=1");
    Backup backup = sites.createBackup("a");
    sites.cutSites("c");
    sites.writeRandomValues("a", KEYS, 600);
    if (switchesSource) {
      promoteSite("b");
      promoteSite("a");
    }
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);

    sites.restoreSource("a", backup);
    crashSourceDuringFullsync();

    sites.deployment.awaitResult(
        sites.deployment.getOperations(target + "-1").promoteSite(false, 0));
    sites.removeSink(target, "a");
    sites.waitUntilStreaming(target);

    assertThat(sites.listPublishedKeys(target, KEYS)).isEqualTo(KEYS);
    assertThat(sites.readKeys(target, "deleted")).containsExactly(ABSENT);
    assertThat(List.of("b", "c")).flatMap(sites::listLostKeys).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tombstone_max_bytes = \"1B\""})
  void lostWritesInABackupReplaceNothingAtTheSinks(String settings) {
    sites = new TakeoverScript(settings);
    writeOldKeys();
    sites.cutSites("a");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.discardWrites("a", WriteSelection.DEFAULT);

    sites.restoreSource("b", backup);
    sites.waitUntilStreaming("b");

    assertThat(readAllKeys("c")).containsExactly("old", "old", "item", ABSENT);
    assertThat(listLostRecords("b"))
        .contains("changed=new", "{t}to=item")
        .contains("deleted=" + ABSENT, "{t}from=" + ABSENT)
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sinkThatHasShownTheLostWritesOfABackupRefusesTheirKeys(boolean ignored) {
    writeOldKeys();
    sites.cutSites("b");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("c-1");
    sites.healLinksExcept("c");

    sites.loadSource("b", backup);
    if (ignored) {
      sites.promoteRestoredSite("b", "c");
    }
    sites.deployment.startNode("c-1");
    sites.promoteRestoredSite("b");
    sites.waitUntilStreaming("b");

    assertThat(List.of("changed", "deleted", "{t}from", "{t}to"))
        .allMatch(key -> sites.runTransaction("c", "GET " + key).startsWith("-DIVERGED"));
    sites.deployment.awaitResult(
        sites.getLostWrites("c").applyWrites(WriteSelection.DEFAULT, /* overwrite= */ true));
    sites.runForSeconds(5);

    assertThat(readAllKeys("c")).containsExactly("new", ABSENT, ABSENT, "item");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void removedSinkSuppliesNothingInEitherOrder(String lateSink) {
    Backup backup = sites.createBackup("a");
    writeOldKeys();
    sites.cutSites("b");
    sites.writeKeys("a", "undecidable=1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");
    sites.discardWrites("a", WriteSelection.DEFAULT);
    sites.writeKeys("b", "deleted");
    sites.runForSeconds(10);

    sites.deployment.crashNode(lateSink + "-1");
    sites.loadSource("b", backup);
    assertThatThrownBy(() -> sites.promoteRestoredSite("b"))
        .hasMessageContaining(lateSink + " does not answer");
    sites.deployment.startNode(lateSink + "-1");
    sites.promoteRestoredSite("b");

    sites.waitUntilStreaming("b");
    assertThat(readAllKeys("b")).containsExactly("old", ABSENT, "item", ABSENT);
    assertThat(sites.readKeys("b", "undecidable")).containsExactly(ABSENT);
    assertThat(sites.readKeys("c", "undecidable")).containsExactly("1");
  }

  /** Bug 216. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverAfterARestoreKeepsWhatAPausedSinkHolds(boolean switchesSource) {
    sites = new TakeoverScript("queue_max_bytes = \"16KiB\"");
    sites.writeKeys("a", "deleted=1");
    Backup backup = sites.createBackup("a");
    sites.cutSites("c");
    sites.writeRandomValues("a", KEYS, 600);
    if (switchesSource) {
      promoteSite("b");
      promoteSite("a");
    }
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    sites.setSinkPaused("a", "b", true);
    sites.restoreSource("a", backup);
    crashSourceDuringFullsync();

    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 0));

    assertThat(sites.listPublishedKeys("c", KEYS)).isEqualTo(KEYS);
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
    sites.removeSink("c", "a");
    sites.waitUntilStreaming("c");
  }

  /** Bug 273. */
  @Test
  void lostWritesInABackupReplaceNoLaterWriteAtIgnoredSinks() {
    writeOldKeys();
    sites.cutSites("a");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.writeKeys("b", "changed=newest");
    sites.runForSeconds(2);
    List<String> sinks = List.of("a", "c");
    sinks.forEach(sink -> sites.deployment.crashNode(sink + "-1"));
    sites.loadSource("b", backup);
    assertThatThrownBy(() -> sites.promoteRestoredSite("b"))
        .hasMessageContaining("--ignore-site a --ignore-site c");
    sites.runPromotion("b", PromotionOptions.createRestore(2, /* force= */ false, sinks));

    sinks.forEach(sink -> sites.deployment.startNode(sink + "-1"));
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("c", "GET changed")).startsWith("-DIVERGED");
    sites.deployment.awaitResult(
        sites.getLostWrites("c").applyWrites(WriteSelection.DEFAULT, /* overwrite= */ true));
    sites.runForSeconds(5);
    assertThat(readAllKeys("c")).containsExactly("newest", ABSENT, ABSENT, "item");
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "0,1", "1,1"})
  void restoreRepeatsNoLostIncrementOrExpiry(int incrementBeforeCut, int incrementAfterFailover) {
    List.of("expiring=old", "counter=10").forEach(key -> sites.writeKeys("a", key));
    sites.runForSeconds(5);

    sites.deployment.crashNode("c-1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    if (incrementBeforeCut > 0) {
      sites.runTransaction("b", "INCRBY counter " + incrementBeforeCut);
      sites.runForSeconds(5);
    }
    sites.cutSites("b");
    List.of("EXPIRE expiring 10000", "INCRBY counter 100", "INCR created")
        .forEach(command -> sites.runTransaction("b", command));
    Backup backup = sites.createBackup("b");
    sites.promoteIsolatedSite("a");
    if (incrementAfterFailover > 0) {
      sites.runTransaction("a", "INCRBY counter " + incrementAfterFailover);
    }
    sites.deployment.startNode("c-1");
    sites.healLinksExcept("b");
    sites.deployment.network.healAll();
    sites.waitUntilStreaming("a");
    sites.discardWrites("b", WriteSelection.DEFAULT);

    sites.restoreSource("a", backup);
    sites.waitUntilStreaming("a");

    for (String site : List.of("a", "b", "c")) {
      assertThat(sites.runTransaction(site, "TTL expiring")).isEqualTo(":-1");
      assertThat(sites.readKeys(site, "created")).containsExactly(ABSENT);
      assertThat(sites.runTransaction(site, "GET counter"))
          .isEqualTo(String.valueOf(10 + incrementBeforeCut + incrementAfterFailover));
    }
    assertThat(sites.listLostKeys("a")).containsExactlyInAnyOrder("expiring", "counter", "created");
  }

  @Test
  void restoreRepeatsNoExpiryOnTheLostWritesOfItsBackup() {
    writeOldKeys();
    sites.cutSites("a");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("a-1");
    sites.healLinksExcept("a");
    List<String> keys = List.of("changed", "deleted", "{t}from");
    keys.forEach(key -> sites.runTransaction("b", "EXPIREAT " + key + " 4000000000"));
    sites.runForSeconds(5);

    sites.restoreSource("b", backup, "a");
    sites.runForSeconds(5);
    sites.removeSink("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(keys)
        .map(key -> sites.runTransaction("c", "EXPIRETIME " + key))
        .containsOnly(":4000000000");
    assertThat(sites.runTransaction("c", "GET changed")).isEqualTo("old");
    assertThat(sites.listLostKeys("b")).containsExactly("changed", "deleted", "{t}from", "{t}to");
  }

  /** Crashes site a once site c has published a slot group of its epoch. */
  private void crashSourceDuringFullsync() {
    sites.deployment.network.setBottleneck(
        "a-1", "c-1", new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    sites.deployment.simulator.runUntil(() -> sites.isPartlyRepaired("c"), CoreDeployment.TIMEOUT);
    // The reset drops the repairs that are still in the bottleneck.
    sites.deployment.network.resetConnections("a-1", "c-1");
    sites.deployment.crashNode("a-1");
    sites.cutSites("a");
  }

  private void writeOldKeys() {
    List.of("changed=old", "deleted=old", "{t}from=item").forEach(key -> sites.writeKeys("a", key));
    sites.runForSeconds(5);
  }

  private Backup createBackupWithNewKeys() {
    sites.writeKeys("a", "changed=new");
    sites.writeKeys("a", "deleted");
    sites.writeKeys("a", "{t}from", "{t}to=item");
    sites.runForSeconds(5);
    return sites.createBackup("a");
  }

  private List<String> readAllKeys(String site) {
    return List.of("changed", "deleted", "{t}from", "{t}to").stream()
        .map(key -> sites.readKeys(site, key).getFirst())
        .toList();
  }

  private void promoteSite(String site) {
    sites.deployment.awaitResult(sites.deployment.getOperations(site + "-1").promoteSite(false, 0));
    sites.runForSeconds(10);
  }

  private List<String> listLostRecords(String site) {
    return sites.listWrites(site, LOST).stream()
        .map(
            write ->
                new String(write.key(), UTF_8) + "=" + TakeoverScript.decodeValue(write.record()))
        .toList();
  }
}

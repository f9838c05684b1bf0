package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.testing.ExpectedFailure;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore beside newer sinks has the result of a promotion of the newest one. */
class RestoredHistoryTest {
  private TakeoverScript sites = new TakeoverScript("");

  @ParameterizedTest
  @CsvSource({"b,false,3", "c,false,3", "b,true,3", "c,true,3", "c,false,0"})
  void failoverDuringTheFullsyncAfterARestoreRefusesNoSink(
      String target, boolean switchesSource, int aboveEpoch) {
    sites.writeKeys("a", "deleted=1");
    Backup backup = sites.createBackup("a");
    if (aboveEpoch == 0) {
      promoteSite("b");
      promoteSite("a");
    }
    sites.removeSink("a", "c");
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> sites.writeKeys("a", key + "=" + createValue(key)));
    if (switchesSource) {
      promoteSite("b");
      promoteSite("a");
    }
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    if (aboveEpoch == 0) {
      // The restore starts below the epoch of the removal, and has to raise its epoch.
      sites.cutSites("c");
      var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
      sites.deployment.awaitResult(
          sites.deployment.getOperations("a-1").getMembership().addSink("c", List.of(address)));
      sites.runForSeconds(5);
    }
    sites.restoreSource("a", backup, aboveEpoch);
    crashSourceDuringFullsync();
    assertThat(sites.getReplica("c").getStore().getKeyCount()).isLessThan(keys.size());

    sites.promoteIsolatedSite(target);
    sites.healLinksExcept("a");
    sites.removeSink(target, "a");
    sites.waitUntilStreaming(target);

    assertThat(keys).allMatch(key -> sites.readKeys(target, key).equals(List.of(createValue(key))));
    assertThat(sites.readKeys(target, "deleted")).containsExactly(ABSENT);
    assertThat(listConflicts(target)).isEmpty();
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

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(readAllKeys("c")).containsExactly("old", "old", "item", ABSENT);
    assertThat(listConflicts("b"))
        .contains("changed=new", "{t}to=item")
        .hasSize(settings.isEmpty() ? 4 : 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sinkThatHasShownTheLostWritesOfABackupKeepsThem(boolean paused) {
    writeOldKeys();
    sites.cutSites("b");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("c-1");
    sites.healLinksExcept("c");

    sites.restoreSource("b", backup, 2);
    sites.setSinkPaused("b", "c", paused);
    sites.runForSeconds(20);
    sites.deployment.startNode("c-1");
    sites.setSinkPaused("b", "c", false);
    sites.waitUntilStreaming("b");

    assertThat(readAllKeys("c")).containsExactly("new", ABSENT, ABSENT, "item");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void undecidableKeyRefusesTheStaleSinkInEitherOrder(String lateSink) {
    Backup backup = sites.createBackup("a");
    writeOldKeys();
    sites.cutSites("b");
    sites.writeKeys("a", "undecidable=1");
    sites.promoteIsolatedSite("b");
    sites.removeSink("b", "c");
    sites.healLinksExcept("c");
    sites.discardWrites("a", WriteSelection.DEFAULT);
    sites.writeKeys("b", "deleted");
    sites.runForSeconds(10);

    sites.deployment.crashNode(lateSink + "-1");
    sites.restoreSource("b", backup, 2);
    sites.runForSeconds(20);
    sites.deployment.startNode(lateSink + "-1");

    sites.waitForStatus(
        "b", status -> status.sinks().getLast().progress().cause().contains("key undecidable;"));
    sites.removeSink("b", "c");
    sites.waitUntilStreaming("b");
    assertThat(readAllKeys("b")).containsExactly("old", ABSENT, "item", ABSENT);
    assertThat(listConflicts("b")).containsExactly("undecidable=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverDuringTheFullsyncAfterARestoreRefusesNoResumedSink(boolean switchesSource) {
    sites = new TakeoverScript("queue_max_bytes = \"16KiB\"");
    sites.writeKeys("a", "deleted=1");
    Backup backup = sites.createBackup("a");
    sites.removeSink("a", "c");
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> sites.writeKeys("a", key + "=" + createValue(key)));
    if (switchesSource) {
      promoteSite("b");
      promoteSite("a");
    }
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);
    sites.deployment.crashNode("b-1");
    sites.restoreSource("a", backup, 3);
    sites.setSinkPaused("a", "b", true);
    sites.runForSeconds(20);
    sites.deployment.startNode("b-1");
    sites.setSinkPaused("a", "b", false);
    crashSourceDuringFullsync();

    sites.promoteIsolatedSite("c");
    sites.healLinksExcept("a");

    long keyCount = sites.getReplica("c").getStore().getKeyCount();
    assertThat(keyCount + sites.listWrites("c", CONFLICT).size())
        .as("adopted or listed keys")
        .isEqualTo(keys.size());
    ExpectedFailure.assertStillFailsIf(
        switchesSource,
        216,
        "adopted keys",
        () -> {
          assertThat(keyCount).as("adopted keys").isEqualTo(keys.size());
          assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
          sites.removeSink("c", "a");
          sites.waitUntilStreaming("c");
        });
  }

  @Test
  void lostWritesInABackupReplaceNothingAtSinksThatWerePaused() {
    writeOldKeys();
    sites.cutSites("a");
    Backup backup = createBackupWithNewKeys();
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    List<String> sinks = List.of("a", "c");
    sinks.forEach(sink -> sites.deployment.crashNode(sink + "-1"));
    sites.restoreSource("b", backup, 2);
    sinks.forEach(sink -> sites.setSinkPaused("b", sink, true));
    sites.waitForStatus("b", status -> status.acceptingWrites());

    sinks.forEach(sink -> sites.deployment.startNode(sink + "-1"));
    sinks.forEach(sink -> sites.setSinkPaused("b", sink, false));
    sites.waitUntilStreaming("b");

    ExpectedFailure.assertStillFails(
        273,
        "values at the sink",
        () ->
            assertThat(readAllKeys("c"))
                .as("values at the sink")
                .containsExactly("old", "old", "item", ABSENT));
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "0,1", "1,1"})
  void restoreRepeatsNoLostReplayableWrite(int incrementBeforeCut, int incrementAfterFailover) {
    List.of("expiring=old", "counter=10").forEach(key -> sites.writeKeys("a", key));
    sites.runForSeconds(5);
    // Sources record replayable writes while they await the offer of site c.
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

    sites.restoreSource("a", backup, 3);
    sites.waitUntilStreaming("a");

    for (String site : List.of("a", "b", "c")) {
      assertThat(sites.runTransaction(site, "TTL expiring")).isEqualTo(":-1");
      assertThat(sites.readKeys(site, "created")).containsExactly(ABSENT);
      assertThat(sites.runTransaction(site, "GET counter"))
          .isEqualTo(String.valueOf(10 + incrementBeforeCut + incrementAfterFailover));
    }
    assertThat(sites.listWrites("a", CONFLICT))
        .map(write -> new String(write.key(), UTF_8))
        .containsExactlyInAnyOrder("expiring", "counter", "created");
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

    sites.restoreSource("b", backup, 2);
    sites.removeSink("b", "a");
    sites.waitUntilStreaming("b");

    assertThat(keys)
        .map(key -> sites.runTransaction("c", "EXPIRETIME " + key))
        .containsOnly(":4000000000");
    assertThat(sites.runTransaction("c", "GET changed")).isEqualTo("old");
    assertThat(sites.listGroups("b", CONFLICT))
        .containsExactly("changed", "deleted", "{t}from", "{t}to");
  }

  @Test
  void statusNamesTheSinkThatDelaysAnAdoption() {
    Backup backup = sites.createBackup("a");
    writeOldKeys();
    sites.deployment.crashNode("c-1");

    sites.restoreSource("a", backup, 0);

    sites.waitForStatus(
        "a",
        status -> status.sinks().getFirst().progress().cause().contains("wait for those of c"));
  }

  /** Crashes site a once it streams to site b, and site c has inherited a tombstone horizon. */
  private void crashSourceDuringFullsync() {
    for (String sink : List.of("b-1", "c-1")) {
      sites.deployment.network.setBottleneck(
          "a-1", sink, new SimulatedBottleneck(sites.deployment.simulator, 1 << 20));
    }
    sites.deployment.simulator.runUntil(
        () ->
            sites.getReplica("b").getAppliedState().position().epoch()
                    == sites.getReplica("a").getAppliedState().position().epoch()
                && ReplicationState.decodeState(sites.getReplica("c").getAppliedReplicationState())
                    .getInheritedHorizon()
                    .isAfter(Version.ZERO),
        CoreDeployment.TIMEOUT);
    // The reset drops the repairs that are still in the bottleneck.
    sites.deployment.network.resetConnections("a-1", "b-1");
    sites.deployment.network.resetConnections("a-1", "c-1");
    sites.deployment.crashNode("a-1");
    sites.cutSites("a");
  }

  private static String createValue(String key) {
    byte[] bytes = new byte[20 << 10];
    new Random(key.hashCode()).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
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
    sites.waitUntilStreaming(site);
  }

  private List<String> listConflicts(String site) {
    return sites.listWrites(site, CONFLICT).stream()
        .map(
            write ->
                new String(write.key(), UTF_8) + "=" + TakeoverScript.decodeValue(write.record()))
        .toList();
  }
}

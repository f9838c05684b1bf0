package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.record.Version;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.PartitionBackup;
import io.headwater.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adoption despite purged tombstones. A change is dropped silently only if the winner had it. */
class AdoptionHorizonTest {
  private static final String NO_TOMBSTONES = "tombstone_max_bytes = \"1B\"";

  private TakeoverScript sites;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredSourceAdoptsFromTwoSinks(boolean switchesSource) {
    sites = new TakeoverScript("");
    sites.writeKeys("a", "deleted=old");
    Backup backup = sites.createBackup("a");
    // Each offer needs several parts, so site c can overtake the adoption from site b.
    String value = "x".repeat(50 << 10);
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "created" + index).toList();
    keys.forEach(key -> sites.writeKeys("a", key + "=" + value));
    if (switchesSource) {
      promoteSite("b", 0);
      promoteSite("a", 0);
    }
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(10);

    sites.deployment.crashNode("c-1");
    sites.restoreSource("a", backup, 3);
    sites.setSinkPaused("a", "c", true);
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("a").getStore().getKeyCount() > 1, CoreDeployment.TIMEOUT);
    sites.deployment.crashNode("b-1");
    assertThat(sites.getReplica("a").getStore().getKeyCount()).isLessThan(keys.size());
    sites.setSinkPaused("a", "c", false);
    sites.setSinkPaused("a", "b", true);
    sites.deployment.startNode("c-1");
    sites.waitForStatus("a", status -> status.keyCount() == keys.size());
    sites.deployment.startNode("b-1");
    sites.setSinkPaused("a", "b", false);
    sites.waitUntilStreaming("a");

    assertThat(keys).allMatch(key -> sites.readKeys("a", key).equals(List.of(value)));
    assertThat(sites.readKeys("a", "deleted")).containsExactly(ABSENT);
    assertThat(sites.listWrites("a", CONFLICT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void laggingSinkRevivesNoKeyThatTheOtherSinkHasDeleted(String firstSink) {
    sites = new TakeoverScript(NO_TOMBSTONES);
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "kept=1");
    sites.writeKeys("a", "deleted=1");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "deleted");
    sites.runForSeconds(5);
    String lateSink = firstSink.equals("b") ? "c" : "b";
    sites.deployment.crashNode(lateSink + "-1");

    sites.restoreSource("a", backup, 0);
    sites.runForSeconds(10);
    sites.deployment.startNode(lateSink + "-1");
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("a", "kept")).containsExactly("1");
    assertThat(sites.readKeys("a", "deleted")).containsExactly(ABSENT);
  }

  @Test
  void restoredSourceAdoptsThePurgedDeleteOfAnAdoptedKey() {
    sites = new TakeoverScript("");
    adoptKeyAtSiteB("adopted");
    Backup backup = sites.createBackup("b");
    sites.writeKeys("b", "adopted");
    sites.runForSeconds(10);

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "adopted")).containsExactly(ABSENT);
    assertThat(sites.listWrites("b", CONFLICT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void staleSinkRevivesNoAdoptedKeyThatTheCurrentSinkHasDeleted(String lateSink) {
    sites = new TakeoverScript("");
    Backup backup = sites.createBackup("a");
    adoptKeyAtSiteB("adopted");
    sites.removeSink("b", "c");
    sites.writeKeys("b", "adopted");
    sites.runForSeconds(10);

    restoreBesideLateSink("b", backup, lateSink);

    assertThat(sites.readKeys("b", "adopted")).containsExactly(ABSENT);
    assertThat(listConflicts("b")).isEmpty();
  }

  @Test
  void restoredSourceListsARecordThatOnlyItsBackupHas() {
    sites = new TakeoverScript("");
    sites.writeKeys("a", "deleted=1");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.writeKeys("a", "unreplicated=1");
    Backup backup = sites.createBackup("a");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.writeKeys("b", "deleted");
    sites.discardWrites("a", WriteSelection.DEFAULT);
    sites.runForSeconds(10);

    sites.restoreSource("b", backup, 2);
    sites.waitUntilStreaming("b");

    assertThat(sites.readKeys("b", "deleted")).containsExactly(ABSENT);
    assertThat(sites.readKeys("b", "unreplicated")).containsExactly(ABSENT);
    assertThat(listConflicts("b")).containsExactly("unreplicated=1");
  }

  @Test
  void restoreIsRepeatableUntilTheSourceHasAdopted() {
    sites = new TakeoverScript("");
    Backup backup = sites.createBackup("a");
    sites.deployment.crashNode("c-1");
    sites.restoreSource("a", backup, 0);
    DataOperations operations = sites.deployment.getOperations("a-1").getDataOperations();
    long backupEpoch = backup.partitions().getFirst().descriptor().position().epoch();
    var request = new DataOperations.BeginRequest(1, 1, true, backupEpoch, 0);
    long epoch = sites.getReplica("a").getAppliedState().position().epoch();

    assertThat(sites.deployment.awaitResult(operations.beginRestore(request)))
        .isEqualTo(new DataOperations.RestorePlan(epoch, List.of()));

    sites.deployment.startNode("c-1");
    sites.waitUntilStreaming("a");
    assertThatThrownBy(() -> sites.deployment.awaitResult(operations.beginRestore(request)))
        .hasMessageContaining("already been restored");
  }

  @Test
  void listsTheWinnersWriteThatAdoptionReplaces() {
    sites = new TakeoverScript("");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("a");
    sites.writeKeys("b", "key=rival");
    sites.writeKeys("a", "key=winner");
    sites.runForSeconds(5);
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").forcePromotion(false, 2));

    sites.deployment.network.healAll();
    sites.waitUntilStreaming("a");

    assertThat(sites.readKeys("a", "key")).containsExactly("rival");
    assertThat(listConflicts("a")).containsExactly("key=winner");
  }

  @Test
  void appliesTheLostWriteOfAKeyThatWasOnceAdopted() {
    sites = new TakeoverScript("");
    adoptKeyAtSiteB("key");
    sites.cutSites("b");
    sites.writeKeys("b", "key=lost");
    sites.promoteIsolatedSite("c");
    sites.healLinks("c");

    assertThat(sites.listWrites("b", LOST))
        .extracting(UnresolvedWrite::superseded)
        .containsExactly(false);
    sites.deployment.awaitResult(
        sites.getLostWrites("b").applyWrites(WriteSelection.DEFAULT, false));
    assertThat(sites.readKeys("c", "key")).containsExactly("lost");
  }

  @Test
  void adoptsAfterTheSourceHasPurgedItsOwnTombstones() {
    sites = new TakeoverScript(NO_TOMBSTONES);
    sites.cutSites("b");
    sites.writeKeys("a", "kept=1");
    sites.writeKeys("a", "deleted=1");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "deleted=2");
    sites.writeKeys("b", "deleted");
    sites.runForSeconds(5);

    sites.healLinks("b");

    assertThat(sites.readKeys("c", "kept")).containsExactly("1");
    assertThat(sites.readKeys("c", "deleted")).containsExactly(ABSENT);
    assertThat(listConflicts("b")).containsExactly("deleted=1");
  }

  @Test
  void undecidableKeyIsListedAndBlocksNoOtherSlot() {
    sites = new TakeoverScript(NO_TOMBSTONES);
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> sites.writeKeys("a", key + "=old"));
    sites.writeKeys("a", "deleted=old");
    sites.runForSeconds(5);
    sites.cutSites("b");
    String value = "x".repeat(50 << 10);
    keys.forEach(key -> sites.writeKeys("a", key + "=" + value));
    sites.writeKeys("a", "undecidable=1");
    // A backup from before 0.3.0 does not tell which keys were purged.
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "deleted");
    sites.runForSeconds(5);
    sites.deployment.crashNode("a-1");
    sites.restoreSource("b", removeEvidence(sites.createBackup("b")), 2);
    sites.setSinkPaused("b", "a", true);
    sites.waitForStatus(
        "b", status -> status.sinks().getLast().progress().cause().contains("key undecidable;"));

    assertThat(listConflicts("b")).containsExactly("undecidable=1");
    assertThat(sites.readKeys("c", "undecidable")).containsExactly("1");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").resetSink("c", true, true));
    sites.deployment.wipeNode("a-1");
    sites.setSinkPaused("b", "a", false);
    sites.waitUntilStreaming("b");
    assertThat(keys).allMatch(key -> sites.readKeys("c", key).equals(List.of(value)));
    ExpectedFailure.assertStillFails(
        10, ABSENT, () -> assertThat(sites.readKeys("c", "undecidable")).containsExactly("1"));
  }

  @Test
  void refusesAnUnforcedResetDuringAnAdoption() {
    sites = new TakeoverScript("");
    IntStream.range(0, 20).forEach(index -> sites.writeKeys("a", "key" + index + "=old"));
    sites.runForSeconds(5);
    sites.cutSites("b");
    // Each record is one part of the offer, and takes one round trip.
    String value = "x".repeat(600 << 10);
    IntStream.range(0, 20).forEach(index -> sites.writeKeys("a", "key" + index + "=" + value));
    sites.promoteIsolatedSite("b");
    sites.deployment.crashNode("a-1");
    sites.deployment.network.setLatency("b-1", "c-1", Duration.ofMillis(200), Duration.ZERO);
    sites.deployment.network.healAll();
    Version promoted = sites.getReplica("b").getAppliedState().position();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("b").getAppliedState().position().isAfter(promoted),
        CoreDeployment.TIMEOUT);

    assertThatThrownBy(
            () ->
                sites.deployment.awaitResult(
                    sites.deployment.getOperations("b-1").resetSink("c", true, false)))
        .hasMessageContaining("is still adopting");
  }

  /** Leaves site b as the source of all sites, with {@code key} adopted from site c. */
  private void adoptKeyAtSiteB(String key) {
    sites.cutSites("b");
    sites.writeKeys("a", key + "=1");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
  }

  /** The restore ends without {@code lateSink}, which is then adopted from. */
  private void restoreBesideLateSink(String site, Backup backup, String lateSink) {
    sites.deployment.crashNode(lateSink + "-1");
    sites.restoreSource(site, backup, 2);
    sites.setSinkPaused(site, lateSink, true);
    sites.waitForStatus(site, status -> status.acceptingWrites());
    sites.deployment.startNode(lateSink + "-1");
    sites.setSinkPaused(site, lateSink, false);
    sites.waitUntilStreaming(site);
  }

  private void promoteSite(String site, int aboveEpoch) {
    sites.deployment.awaitResult(
        sites.deployment.getOperations(site + "-1").promoteSite(false, aboveEpoch));
    sites.waitUntilStreaming(site);
  }

  private static TakeoverScript.Backup removeEvidence(TakeoverScript.Backup backup) {
    PartitionBackup partition = backup.partitions().getFirst();
    ObjectNode fields = Json.MAPPER.valueToTree(partition.descriptor());
    fields.remove("evidence");
    var descriptor = Json.MAPPER.convertValue(fields, BackupDescriptor.class);
    return new TakeoverScript.Backup(List.of(new PartitionBackup(descriptor, partition.chunks())));
  }

  private List<String> listConflicts(String site) {
    return sites.listWrites(site, CONFLICT).stream()
        .map(
            write ->
                new String(write.key(), UTF_8) + "=" + TakeoverScript.decodeValue(write.record()))
        .toList();
  }
}

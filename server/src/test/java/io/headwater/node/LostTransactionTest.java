package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.KeyValueService;
import io.headwater.record.SlotGroups;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.OverwritePreview;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a loses transactions when site b takes over. */
class LostTransactionTest {
  private TakeoverScript sites;

  @Test
  void appliesOverlappingTransactionsTogetherAndUnrelatedOnesApart() {
    loseTransactionsWithOneConflict("");

    assertThat(sites.listGroups("a", LOST))
        .containsExactly("{t}1 {t}2 {t}3", "{t}4 {t}5", "{t}single");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(3, 3, 0, 0));
    assertThat(readAccounts()).containsExactly("new", "0", ABSENT, "4", "5");
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(3, 0, 0, 0));
    assertThat(readAccounts()).containsExactly("0", "0", "later", "4", "5");
  }

  @Test
  void groupsTheMarkedKeysOfASlotAfterAQueueOverflow() {
    loseTransactionsWithOneConflict("queue_max_bytes = \"64KiB\"");

    assertThat(sites.listGroups("a", LOST))
        .containsExactly("{t}1 {t}2 {t}3 {t}4 {t}5", "{t}single");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(1, 5, 0, 0));
    assertThat(readAccounts()).containsExactly("new", "0", ABSENT, ABSENT, ABSENT);
  }

  /** Bug 606. The change of epoch rolls back the repair that has replaced the deleted key. */
  @Test
  void keepsATransactionInOneGroupAfterARollbackOfItsRepair() {
    startAndCutSource("");
    sites.writeKeys("a", "{t}1=0", "{t}2=100");
    sites.writeKeys("a", "{t}4=4", "{t}5=5");
    sites.writeKeys("a", "{t}1");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "{t}1=99");
    sites.healLinksExcept("a");
    sites.deployment.network.healAll();
    sites.deployment.simulator.runUntil(
        () -> sites.getReplica("a").getAppliedState().getUnpublishedGroups() != SlotGroups.NONE,
        CoreDeployment.TIMEOUT);
    sites.cutSites("a");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 0));
    sites.healLinks("c");

    assertThat(sites.listGroups("a", LOST)).containsExactly("{t}1 {t}2", "{t}4 {t}5");
  }

  /** Bug 608. */
  @Test
  void reportsAConflictWhenBothEpochsAddedTheSameAmount() {
    startAndCutSource("");
    sites.runTransaction("a", "INCRBY {t}1 100");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "INCRBY {t}1 100");
    sites.healLinks("b");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.listLostKeys("a")).containsExactly("{t}1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{t}1=0", "{t}1"})
  void reportsAConflictWhenBothEpochsSpentTheSameBalance(String withdrawal) {
    startAndCutSource("");
    sites.writeKeys("a", withdrawal, "{t}2=100");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", withdrawal, "{t}3=100");
    sites.healLinks("b");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 2, 0, 0));
    assertThat(sites.readKeys("b", "{t}2", "{t}3")).containsExactly("0", "100");
  }

  @Test
  void refusesATransactionWhoseDeleteWasPurged() {
    startAndCutSource("tombstone_max_bytes = \"1B\"");
    sites.writeKeys("a", "{t}1", "{t}2=100");
    sites.writeKeys("a", "other=lost");
    failOver();

    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 2, 0));
    assertThat(sites.readKeys("b", "{t}1", "{t}2")).containsExactly("100", "0");
  }

  @Test
  void refusesAGroupAboveTheLimitOfOneWrite() {
    startAndCutSource("");
    String value = "x".repeat(KeyValueService.MAX_OPERATION_BYTES / 8);
    IntStream.range(0, 8)
        .forEach(index -> sites.writeKeys("a", "{t}1=0", "{t}large" + index + "=" + value));
    failOver();

    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(0, 0, 9, 0));
    assertThat(sites.readKeys("b", "{t}1", "{t}large0")).containsExactly("100", ABSENT);
  }

  @Test
  void includesTheDeleteOfAKeyThatOnlyAnUnreachableSinkHas() {
    sites = new TakeoverScript("");
    sites.cutSites("b");
    sites.writeKeys("a", "{t}1=sword");
    sites.runForSeconds(2);
    sites.cutSites("a");
    sites.writeKeys("a", "{t}1", "{t}2=sword");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(2, 0, 0, 0));
    sites.healLinks("b");

    assertThat(sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, false)))
        .isEqualTo(new ApplyResult(0, 1, 0, 0));
    sites.discardWrites("c", DEFAULT);
    assertThat(sites.readKeys("c", "{t}1", "{t}2")).containsExactly(ABSENT, "sword");
    assertThat(sites.listGroups("a", LOST)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void appliesAGroupOnceWhenASiteCrashesBeforeTheReply(String crashedSite) {
    startAndCutSource("");
    sites.writeKeys("a", "{t}1=0", "{t}3=100");
    failOver();
    PartitionStore store = sites.deployment.getCore("b-1").findPartition(0).getReplica().getStore();

    var _ = sites.getLostWrites("a").applyWrites(DEFAULT, true);
    sites.deployment.simulator.runUntil(() -> store.getKeyCount() == 3, CoreDeployment.TIMEOUT);
    sites.restartSite(crashedSite);
    // With a new session, the first command would repeat the group before the write below.
    sites.deployment.cutSite("a");
    sites.runForSeconds(20);
    sites.healLinks("b");
    sites.writeKeys("b", "{t}3=0", "{t}2=100");

    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(2, 0, 0, 0));
    assertThat(readAccounts()).startsWith("0", "100", "0");
  }

  @Test
  void previewCountsAKeyWhoseChangeOnlyTheSourceKnows() {
    startAndCutSource("");
    sites.writeKeys("a", "session=token");
    failOver();
    sites.writeKeys("b", "session");

    assertThat(sites.deployment.awaitResult(sites.getLostWrites("a").previewOverwrite(DEFAULT)))
        .isEqualTo(new OverwritePreview(0, 1, 0, List.of()));
    assertThat(sites.applyWrites(DEFAULT, false).conflictCount()).isOne();
    assertThat(
            sites
                .deployment
                .awaitResult(sites.getLostWrites("a").previewOverwrite(DEFAULT))
                .largestKeys())
        .extracting(OverwritePreview.Replacement::key)
        .containsExactly("session");
  }

  @Test
  void keepsTheDeleteOfAnAbsentKeyAcrossARestart() {
    startAndCutSource("");
    sites.writeKeys("a", "deleted=lost");
    sites.writeKeys("a", "untouched=lost");
    failOver();
    sites.runForSeconds(5);
    sites.writeKeys("b", "deleted");
    sites.restartSite("b");
    sites.runForSeconds(20);

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(1, 1, 0, 0));
    assertThat(sites.readKeys("b", "deleted", "untouched")).containsExactly(ABSENT, "lost");
  }

  @Test
  void appliesAnEarlierIncidentOnlyIfItsEpochIsSelected() {
    startAndCutSource("");
    sites.writeKeys("a", "{t}1=declined");
    failOver();
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").switchSource("a", Duration.ofSeconds(10)));
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
    sites.writeKeys("a", "{t}2=lost");
    failOver();

    assertThat(sites.listWrites("a", LOST))
        .extracting(UnresolvedWrite::epoch)
        .containsExactly(1, 3);
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 1));
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(0, 0, 0, 1));
    assertThat(readAccounts()).startsWith("100", "lost");
    // This source has no record of the writes that changed no byte in epochs 2 and 3.
    assertThat(sites.applyWrites(new WriteSelection(1, List.of()), false))
        .isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.applyWrites(new WriteSelection(1, List.of()), true))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(readAccounts()).startsWith("declined", "lost");
  }

  @Test
  void selectsWholeGroupsByKeyAndReleasesTombstonesAfterTheLastDiscard() {
    loseTransactionsWithOneConflict("");
    sites.writeKeys("b", "temporary=1");
    sites.writeKeys("b", "temporary");

    assertThat(sites.applyWrites(selectKey("{t}4"), false)).isEqualTo(new ApplyResult(2, 0, 0, 4));
    assertThat(sites.discardWrites("a", selectKey("{t}2")).lostWriteCount()).isEqualTo(3);
    sites.restartSite("a");
    sites.runForSeconds(20);
    assertThat(sites.listGroups("a", LOST)).containsExactly("{t}single");
    sites.waitForStatus(
        "b",
        status -> status.unresolvedWrites().lostWriteCount() == 1 && status.tombstoneBytes() > 0);

    assertThat(sites.discardWrites("a", DEFAULT).lostWriteCount()).isOne();
    sites.waitForStatus(
        "b",
        status -> status.unresolvedWrites().lostWriteCount() == 0 && status.tombstoneBytes() == 0);
    assertThat(readAccounts()).containsExactly("new", "0", ABSENT, "4", "5");
  }

  private void loseTransactionsWithOneConflict(String replicationSettings) {
    startAndCutSource(replicationSettings);
    sites.writeKeys("a", "{t}1=0", "{t}2=100");
    sites.writeKeys("a", "{t}4=4", "{t}5=5");
    sites.writeKeys("a", "{t}2=0", "{t}3=100");
    sites.writeKeys("a", "{t}3=later");
    sites.writeKeys("a", "{t}single=" + "x".repeat(100 << 10));
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "{t}1=new");
    sites.healLinks("b");
  }

  private void startAndCutSource(String replicationSettings) {
    sites = new TakeoverScript(replicationSettings);
    sites.writeKeys("a", "{t}1=100", "{t}2=0");
    sites.waitUntilStreaming("a");
    sites.cutSites("a");
  }

  private void failOver() {
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
  }

  private List<String> readAccounts() {
    return sites.readKeys("b", "{t}1", "{t}2", "{t}3", "{t}4", "{t}5");
  }

  private static WriteSelection selectKey(String key) {
    return new WriteSelection(WriteSelection.NO_EPOCH, List.of(key.getBytes(UTF_8)));
  }
}

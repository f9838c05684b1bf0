package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import io.headwater.storage.PartitionStore;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions stay whole when the source of epoch 3 lacks changes of epochs 1 and 2. */
final class ConsecutiveTakeoverTest {
  private static final int ABSENT = -1;

  private ScriptedSites sites;

  @Test
  void rolledBackTransactionLeavesNoDelete() {
    sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    int transfer = transferBalance();
    promoteIsolatedSite(sites.siteC, 1);
    mergeAccounts(sites.siteA, 2, 0);
    rejoinSite(sites.siteA, sites.siteC);

    promoteIsolatedSite(sites.siteB, 2);
    rejoinSite(sites.siteA, sites.siteB);

    assertThat(sites.readKey(sites.siteB, sites.getAccount(0))).isEqualTo(transfer);
    assertThat(sites.isDiverged(sites.siteA, sites.getAccount(0))).isTrue();
    sites.checkConvergence();
  }

  @Test
  void unfinishedRejoinLeavesNothingOfItsSource() {
    sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    int transfer = transferBalance();
    promoteIsolatedSite(sites.siteB, 1);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.writeKey(sites.siteB, sites.getAccount(0));
    dropMessages(SourceMessage.Check.class);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    sites.runForSeconds(2);

    promoteIsolatedSite(sites.siteC, 2);
    rejoinSite(sites.siteA, sites.siteC);

    assertThat(sites.readKey(sites.siteC, sites.getAccount(0))).isEqualTo(ABSENT);
    assertThat(sites.listLostWrites(sites.siteA)).contains(transfer);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, RunParameters.LARGE_BOUND})
  void showsNoCreationThatFollowsTheDeleteOfASkippedTransaction(long tombstoneMaxBytes) {
    sites =
        ScriptedSites.startSites(
            RunParameters.createDefault(1, 1, 12).withBounds(1024, tombstoneMaxBytes));
    sites.isolateSite(sites.siteB);
    int transfer = transferBalance();
    sites.runForSeconds(1);
    sites.isolateAllSites();
    mergeAccounts(sites.siteA, 1, 0);
    overflowQueue();
    // The latency lets the stream deliver the creation before the first repair.
    sites.deployment.setLatency(sites.siteA, sites.siteB, 200);
    dropMessages(SourceMessage.Repair.class);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(() -> !sites.getLog(sites.siteB).isStreaming());
    sites.writeKey(sites.siteA, sites.getAccount(0));

    promoteIsolatedSite(sites.siteC, 1);
    rejoinSite(sites.siteB, sites.siteC);

    assertThat(sites.readKey(sites.siteC, sites.getAccount(0))).isEqualTo(transfer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAKeyWithAPurgedDeleteAndAnOlderTombstone(boolean indexTrimmed) {
    startSitesWithFewTombstones(
        indexTrimmed ? ObservedStores::trimRecentChanges : UnaryOperator.identity());
    transferBalance();
    // Site B keeps this tombstone, because site C never confirms it.
    sites.deployment.packets.filter =
        (fromSite, _, _, message) ->
            fromSite.equals(sites.siteC.name) && message instanceof SinkMessage.Ack;
    int firstMerge = mergeAccounts(sites.siteA, 1, 0);
    waitUntilStored(sites.siteB, sites.getAccount(1), firstMerge);
    sites.isolateSite(sites.siteB);
    waitUntilStored(sites.siteC, sites.getAccount(0), transferBalance());
    sites.isolateAllSites();
    mergeAccounts(sites.siteA, 1, 0);
    overflowTombstones();
    // Without the index of recent changes, fullsync does not mention the deleted key.
    promoteIsolatedSite(sites.siteA, 1);
    rejoinSite(sites.siteB, sites.siteA);

    promoteIsolatedSite(sites.siteC, 2);
    rejoinSite(sites.siteB, sites.siteC);

    assertThat(sites.isDiverged(sites.siteB, sites.getAccount(0))).isTrue();
    assertThat(sites.isDiverged(sites.siteB, sites.getAccount(1))).isTrue();
  }

  @Test
  void rivalTransactionsSpendNoAccountTwice() {
    sites = ScriptedSites.startSites(1);
    waitUntilStored(sites.siteB, sites.getAccount(0), transferBalance());
    sites.isolateSite(sites.siteB);
    mergeAccounts(sites.siteA, 2, 0);
    promoteIsolatedSite(sites.siteB, 1);
    mergeAccounts(sites.siteB, 3, 0);
    rejoinSite(sites.siteA, sites.siteB);
    promoteIsolatedSite(sites.siteA, 2);
    sites.writeKey(sites.siteA, sites.getAccount(3));

    promoteIsolatedSite(sites.siteC, 3);
    rejoinSite(sites.siteA, sites.siteC);

    assertThat(sites.readKey(sites.siteC, sites.getAccount(3))).isEqualTo(ABSENT);
    assertThat(sites.isDiverged(sites.siteA, sites.getAccount(3))).isTrue();
    sites.checkConvergence();
  }

  @Test
  void keepsALostWriteThatIsBasedOnALostTransaction() {
    sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    transferBalance();
    promoteIsolatedSite(sites.siteB, 1);
    sites.transferBalance(sites.siteB, sites.getAccount(2), sites.getAccount(3));
    promoteIsolatedSite(sites.siteC, 2);
    sites.writeKey(sites.siteC, sites.getAccount(0));
    sites.writeKey(sites.siteC, sites.getAccount(1));
    rejoinSite(sites.siteB, sites.siteC);

    assertThat(applyLostWrites(sites.siteB).conflictCount()).isEqualTo(4);

    assertThat(sites.readKey(sites.siteC, sites.getAccount(2))).isEqualTo(ABSENT);
  }

  @Test
  void refusesAllKeysOfAShownTransactionOfWhichALostWriteHasReplacedOne() {
    sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    transferBalance();
    promoteIsolatedSite(sites.siteB, 1);
    sites.writeKey(sites.siteB, sites.getAccount(0));
    promoteIsolatedSite(sites.siteC, 2);
    sites.writeKey(sites.siteC, sites.getAccount(1));

    rejoinSite(sites.siteB, sites.siteC);

    assertThat(sites.isDiverged(sites.siteB, sites.getAccount(0))).isTrue();
    assertThat(sites.isDiverged(sites.siteB, sites.getAccount(1))).isTrue();
  }

  @Test
  void keepsALostWriteWhoseBaseALaterTakeoverHasLost() {
    sites = ScriptedSites.startSites(1);
    int firstTransfer = transferBalance();
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteC);
    transferBalance();
    promoteIsolatedSite(sites.siteB, 1);
    sites.writeKey(sites.siteA, sites.getAccount(0));
    rejoinSite(sites.siteA, sites.siteB);
    promoteIsolatedSite(sites.siteC, 2);

    rejoinSite(sites.siteA, sites.siteC);

    assertThat(applyLostWrites(sites.siteA).appliedCount()).isZero();

    assertThat(sites.readKey(sites.siteC, sites.getAccount(0))).isEqualTo(firstTransfer);
  }

  @Test
  void keepsALostDeleteIfTheSourceMayHavePurgedAConcurrentOne() {
    startSitesWithFewTombstones();
    transferBalance();
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    mergeAccounts(sites.siteA, 2, 0);
    overflowTombstones();
    promoteIsolatedSite(sites.siteB, 1);
    mergeAccounts(sites.siteB, 3, 0);
    promoteIsolatedSite(sites.siteC, 2);
    rejoinSite(sites.siteB, sites.siteC);

    assertThat(applyLostWrites(sites.siteB).conflictCount()).isEqualTo(2);

    assertThat(sites.readKey(sites.siteC, sites.getAccount(3))).isEqualTo(ABSENT);
  }

  /** Writes a transaction of the accounts 0 and 1 at site A. */
  private int transferBalance() {
    return sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(1));
  }

  /** Makes site A drop the backlog of a cut-off sink from a queue of 1 KiB. */
  private void overflowQueue() {
    for (int index = 0; index < 50; index++) {
      sites.writeKey(sites.siteA, sites.getKey(1));
    }
  }

  private void startSitesWithFewTombstones() {
    startSitesWithFewTombstones(UnaryOperator.identity());
  }

  private void startSitesWithFewTombstones(UnaryOperator<PartitionStore> storeDecorator) {
    sites =
        new ScriptedSites(
            1,
            RunParameters.createDefault(1, 1, KeyLayout.PERIOD)
                .withBounds(RunParameters.LARGE_BOUND, 256));
    sites.deployment.storeDecorator = storeDecorator;
    sites.startNodes();
  }

  /** Makes site A and its connected sinks purge their earlier tombstones, and leaves no new one. */
  private void overflowTombstones() {
    for (int index = 0; index < KeyLayout.PERIOD - KeyLayout.BANK_SIZE; index++) {
      sites.writeKey(sites.siteA, sites.getKey(index));
      sites.deleteKey(sites.siteA, sites.getKey(index));
    }
    sites.runForSeconds(1);
    for (int index = 0; index < KeyLayout.PERIOD - KeyLayout.BANK_SIZE; index++) {
      sites.writeKey(sites.siteA, sites.getKey(index));
    }
  }

  private int mergeAccounts(Site site, int targetIndex, int deletedIndex) {
    return sites.runOperation(
            site, Kind.MERGE, sites.getAccount(targetIndex), sites.getAccount(deletedIndex))
        .writeId;
  }

  /** Lets the connected sinks catch up, cuts all links and promotes {@code site}. */
  private void promoteIsolatedSite(Site site, int aboveEpoch) {
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(site, aboveEpoch);
  }

  private void rejoinSite(Site sink, Site source) {
    dropMessages(Void.class);
    sites.connectOnly(sink, source);
    sites.waitUntil(
        () ->
            sites.getLog(sink).isStreaming()
                && sites.getLog(sink).position.equals(sites.getLog(source).position));
    sites.runForSeconds(1);
  }

  private void dropMessages(Class<?> messageType) {
    sites.deployment.packets.filter = (_, _, _, message) -> messageType.isInstance(message);
  }

  private void waitUntilStored(Site site, KeyHistory key, int writeId) {
    sites.waitUntil(() -> Values.getWriteId(key.getRecord(site)) == writeId);
  }

  private ApplyResult applyLostWrites(Site site) {
    Operator operator = sites.deployment.operator;
    return operator.awaitResult(operator.applyLostWrites(site, false)).orElseThrow();
  }
}

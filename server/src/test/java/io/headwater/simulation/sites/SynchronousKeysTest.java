package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.keyspace.Failure;
import io.headwater.record.LeafRange;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips are 80 ms to site B and 150 ms to site C. */
final class SynchronousKeysTest {
  private ScriptedSites sites;
  private Deployment deployment;
  private KeyHistory purchase;
  private KeyHistory otherPurchase;
  private KeyHistory ordinaryKey;

  @ParameterizedTest
  @CsvSource({"1, 80", "2, 150"})
  void writeTakesOneRoundTripAndDelaysNoOther(int sinkCount, int roundTripMillis) {
    startSites(3, sinkCount);
    // Other writes keep the batches of the stream, the link and the acknowledgements busy.
    for (int millis = 0; millis < 6000; millis += 10) {
      deployment.simulator.schedule(
          Duration.ofMillis(millis), () -> submitAtSource(Kind.UPDATE, sites.getKey(3)));
    }
    for (int count = 0; count < 20; count++) {
      ClientOperation synchronous = submitAtSource(Kind.UPDATE, purchase);
      ClientOperation ordinary = submitAtSource(Kind.UPDATE, ordinaryKey);
      ClientOperation read = submitAtSource(Kind.READ, otherPurchase);
      sites.waitUntil(synchronous::isCompleted);

      assertThat(List.of(synchronous, ordinary, read)).allMatch(operation -> operation.succeeded);
      assertThat(getMillis(synchronous))
          .isBetween((double) roundTripMillis, roundTripMillis + 20.0);
      assertThat(getMillis(ordinary)).isLessThan(40);
      assertThat(getMillis(read)).isLessThan(40);
    }
  }

  @Test
  void cutRefusesOnlyWritesOfSynchronousKeys() {
    startSites(3, 1);
    int writeId = sites.writeKey(sites.siteA, purchase);
    sites.runForSeconds(0.1);
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(1);

    assertThat(runAtSource(Kind.UPDATE, purchase).failure).isEqualTo(Failure.NO_REPLICAS);
    assertThat(runAtSource(Kind.DELETE, purchase).failure).isEqualTo(Failure.NO_REPLICAS);
    assertThat(runAtSource(Kind.UPDATE, ordinaryKey).succeeded).isTrue();
    sites.findLeader(sites.siteA).killProcess();
    assertThat(sites.readKey(sites.siteA, purchase)).isEqualTo(writeId);
    sites.checkConvergence();
  }

  @Test
  void writesContinueWhileOneSinkIsCutOff() {
    startSites(1, 1);
    deployment.isolateSite(sites.siteB);
    for (int count = 0; count < 30; count++) {
      assertThat(runAtSource(Kind.UPDATE, purchase).succeeded).isTrue();
    }
  }

  @Test
  void noReplicaShowsAnUnconfirmedWriteEvenAfterARestart() {
    startSites(3, 1);
    int confirmedId = sites.writeKey(sites.siteA, purchase);
    int otherId = sites.writeKey(sites.siteA, otherPurchase);
    deployment.isolateSite(sites.siteA);
    assertThat(runAtSource(Kind.UPDATE, purchase).failure).isEqualTo(Failure.UNCONFIRMED_WRITE);

    assertUnreadableAtAllReplicas();
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    assertThat(sites.readKey(sites.siteA, otherPurchase)).isEqualTo(otherId);
    assertUnreadableAtAllReplicas();

    sites.promoteSite(sites.siteB, 0);
    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(confirmedId);
    deployment.network.healAll();
    sites.waitUntilFollowing(sites.siteA, sites.siteB);
    assertThat(sites.readKey(sites.siteA, purchase)).isEqualTo(confirmedId);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedWriteBecomesReadableAfterTheHealOrWithoutSinks(boolean removesSinks) {
    startSites(1, 1);
    sites.writeKey(sites.siteA, purchase);
    deployment.isolateSite(sites.siteA);
    runAtSource(Kind.DELETE, purchase);
    assertUnreadableAtAllReplicas();

    if (removesSinks) {
      sites.removeSink(sites.siteA, sites.siteB, true);
      sites.removeSink(sites.siteA, sites.siteC, true);
    } else {
      deployment.network.healAll();
    }

    assertThat(sites.readKey(sites.siteA, purchase)).isEqualTo(-1);
  }

  @Test
  void appliedLostWriteIsUnreadableUntilASinkConfirmsIt() {
    startSites(1, 1);
    sites.writeKey(sites.siteA, purchase);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.isolateSite(sites.siteC);
    int lostId = runAtSource(Kind.UPDATE, purchase).writeId;
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.deliverAllMessages();
    sites.promoteSite(sites.siteB, 0);
    deployment.network.healAll();
    sites.waitUntilFollowing(sites.siteA, sites.siteB);
    sites.waitUntilStreaming();

    var _ = deployment.operator.applyLostWrites(sites.siteA, false);
    sites.waitUntil(() -> Values.getWriteId(purchase.getRecord(sites.siteB)) == lostId);
    sites.isolateSite(sites.siteB);

    assertThat(sites.tryRead(sites.siteB, purchase)).isFalse();
    deployment.network.healAll();
    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(lostId);
  }

  @Test
  void hotKeyStaysReadableAtEveryReplica() {
    startSites(3, 1);
    List<ClientOperation> operations = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      operations.add(submitAtSource(Kind.UPDATE, purchase));
      sites.siteA.nodes.forEach(
          node ->
              operations.add(
                  deployment.clients.submitOperation(node, Kind.READ, List.of(purchase))));
      sites.runForSeconds(0.02);
    }
    sites.runForSeconds(1);

    assertThat(operations).allMatch(operation -> operation.succeeded && getMillis(operation) < 250);
  }

  @Test
  void promotionOfTheOtherSinkKeepsTheWrite() {
    startSites(1, 1);
    sites.isolateSite(sites.siteB);
    int writeId = sites.writeKey(sites.siteA, purchase);
    sites.connectOnly(sites.siteB, sites.siteC);

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(writeId);
  }

  /** A promotion takes back the changes of a group with a gap. */
  @Test
  void sinkCountsOnlyForItsRepairedGroups() {
    startSites(
        RunParameters.createDefault(1, 1, 400)
            .withSiteCount(2)
            .withBounds(1024, RunParameters.LARGE_BOUND),
        1);
    sites.isolateSite(sites.siteB);
    sites.writeAllKeys(sites.siteA);
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    deployment.network.healAll();

    for (int count = 0; count < 40; count++) {
      sites.runForSeconds(0.1);
      assertThat(runAtSource(Kind.UPDATE, purchase).failure)
          .isIn(Failure.NO_REPLICAS, Failure.REPLICAS_CATCHING_UP);
    }

    sites.deliverAllMessages();
    sites.writeKey(sites.siteA, purchase);
  }

  @Test
  void fullsyncStartsWithTheGroupOfASynchronousKey() {
    startSites(
        RunParameters.createDefault(1, 1, 400)
            .withSiteCount(2)
            .withBounds(1024, RunParameters.LARGE_BOUND),
        1);
    sites.writeKey(sites.siteA, otherPurchase);
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(1);
    writeOrdinaryKeys(sites.siteA);
    List<LeafRange> checkedRanges = new ArrayList<>();
    deployment.packets.filter =
        (_, _, _, message) -> {
          if (message instanceof SourceMessage.Check check) {
            checkedRanges.add(check.range());
          }
          return false;
        };

    deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(checkedRanges.getFirst().getFirstSlotGroup())
        .isEqualTo(otherPurchase.key.getSlotGroup())
        .isPositive();
  }

  @Test
  void removalWaitsForAnotherCopy() {
    startSites(1, 1);
    sites.dropMessages(sites.siteB, SourceMessage.Stream.class);
    int writeId = sites.writeKey(sites.siteA, purchase);

    assertThat(
            sites.requireRefusal(deployment.operator.removeSink(sites.siteA, sites.siteC, false)))
        .contains("site-c may be the only sink");
    sites.writeKey(sites.siteA, otherPurchase);

    sites.deliverAllMessages();
    sites.removeSink(sites.siteA, sites.siteC, false);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(writeId);
  }

  @Test
  void transferOfTheLeadershipLeavesNoOutcomeUnknown() {
    startSites(3, 1);
    SiteNode leader = sites.findLeader(sites.siteA);
    ClientOperation write = submitAtSource(Kind.UPDATE, purchase);
    sites.runForSeconds(0.02);

    leader.core.findPartition(0).transferLeadership((leader.nodeId + 1) % 3);
    sites.waitUntil(() -> !leader.equals(sites.findLeader(sites.siteA)));

    assertThat(write.succeeded).isTrue();
  }

  /** Its site may return as the source within the timeout, from a fork without the write. */
  @Test
  void endOfTheEpochMakesTheOutcomeUnknown() {
    startSites(1, 1);
    sites.dropMessages(sites.siteA, SinkMessage.Ack.class);
    ClientOperation write = submitAtSource(Kind.UPDATE, purchase);
    sites.runForSeconds(0.02);
    var _ = deployment.operator.forcePromotion(sites.siteB, 5);
    sites.waitUntil(write::isCompleted);

    assertThat(write.failure).isEqualTo(Failure.UNCONFIRMED_WRITE);
    assertThat(getMillis(write))
        .as("time until the end of the epoch, or else the timeout")
        .isLessThan(3500);
  }

  @Test
  void lostAcknowledgementsMakeTheOutcomeUnknown() {
    startSites(1, 1);
    sites.dropMessages(sites.siteA, SinkMessage.Ack.class);

    assertThat(runAtSource(Kind.UPDATE, purchase).failure).isEqualTo(Failure.UNCONFIRMED_WRITE);
    assertThat(runAtSource(Kind.UPDATE, purchase).failure).isEqualTo(Failure.REPLICAS_CATCHING_UP);
  }

  @Test
  void sourceContinuesWithASinkThatWasPromotedAloneAndThenEmptied() {
    promoteOnlySinkAfterUnconfirmedWrite();

    sites.wipeSite(sites.siteB);
    deployment.network.healAll();

    sites.writeKey(sites.siteA, purchase);
  }

  @Test
  void checkerRejectsAnAcknowledgementBeforeThePromotedSinkIsEmptied() {
    ClientOperation write = promoteOnlySinkAfterUnconfirmedWrite();

    purchase.writes.getLast().acknowledgedNanos = deployment.simulator.getNanoTime();
    deployment.history.synchronousWrites.recordResult(write);

    assertThatThrownBy(deployment.log::throwIfViolated)
        .hasMessageContaining("SynchronousWritesSurvive");
  }

  @Test
  void unconfirmedWriteMayTakeEffectInAnEpochThatSupersedesAForkWithoutIt() {
    startSites(1, 1);
    deployment.isolateSite(sites.siteA);
    ClientOperation write = runAtSource(Kind.UPDATE, purchase);
    assertThat(write.failure).isEqualTo(Failure.UNCONFIRMED_WRITE);
    sites.dropMessages(sites.siteC, SourceMessage.class);
    sites.promoteSite(sites.siteB, 0);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deliverAllMessages();

    sites.promoteSite(sites.siteC, 0);

    assertThat(sites.readKey(sites.siteC, purchase)).isEqualTo(write.writeId);
    sites.waitUntilFollowing(sites.siteA, sites.siteC);
    assertThat(sites.readKey(sites.siteA, purchase)).isEqualTo(write.writeId);
  }

  @Test
  void checkerRejectsAReadOfAnUnconfirmedWriteInItsOwnEpoch() {
    var _ = promoteOnlySinkAfterUnconfirmedWrite();
    ClientOperation read = runAtSource(Kind.READ, purchase);
    assertThat(read.failure).isEqualTo(Failure.UNCONFIRMED_READ);

    deployment.history.synchronousWrites.recordResult(read);

    assertThatThrownBy(deployment.log::throwIfViolated)
        .hasMessageContaining("SynchronousWritesSurvive");
  }

  /** The key is absent at site B, which has no tombstone either. */
  @Test
  void newSourceShowsAKeyOnlyOnceASinkHasItsFork() {
    startSites(3, 1);
    deployment.isolateSite(sites.siteA);
    ClientOperation write = runAtSource(Kind.UPDATE, purchase);
    sites.dropMessages(sites.siteC, SourceMessage.class);
    sites.promoteSite(sites.siteB, 0);
    List<ClientOperation> reads = new ArrayList<>();
    sites.siteB.nodes.forEach(node -> reads.add(sites.tryOperation(node, Kind.READ, purchase)));
    sites.findLeader(sites.siteB).killProcess();
    sites.runForSeconds(3);
    reads.add(sites.tryOperation(sites.findLeader(sites.siteB), Kind.READ, purchase));
    assertThat(sites.tryRead(sites.siteB, ordinaryKey)).isTrue();

    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deliverAllMessages();
    sites.promoteSite(sites.siteC, 0);

    assertThat(reads).allMatch(read -> read.failure == Failure.UNCONFIRMED_READ);
    assertThat(sites.readKey(sites.siteC, purchase)).isEqualTo(write.writeId);
  }

  @Test
  void switchoverRefusesNoReadAtItsTarget() {
    startSites(1, 1);
    sites.writeKey(sites.siteA, purchase);

    List<ClientOperation> reads = new ArrayList<>();
    var switchover = deployment.operator.switchSource(sites.siteA, sites.siteB);

    while (!switchover.isDone()) {
      sites.siteB.nodes.forEach(
          node ->
              reads.add(deployment.clients.submitOperation(node, Kind.READ, List.of(purchase))));
      deployment.simulator.runFor(Duration.ofNanos(50_000));
    }
    sites.runForSeconds(5);

    assertThat(switchover).isCompleted();
    assertThat(reads).noneMatch(read -> read.failure == Failure.UNCONFIRMED_READ);
  }

  @Test
  void oneSinkConfirmsTheForkIfWritesNeedTwo() {
    startSites(1, 2);
    int writeId = sites.writeKey(sites.siteA, purchase);
    sites.isolateSite(sites.siteA);

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(writeId);
  }

  /** Both sinks have the write's group before either has the whole fork. */
  @Test
  void newLeaderDoesNotConfirmAWriteWithTheOneSinkOfAFork() {
    startSites(
        RunParameters.createDefault(3, 1, 400).withBounds(1024, RunParameters.LARGE_BOUND), 2);
    int confirmedId = sites.writeKey(sites.siteA, purchase);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteA);
    sites.dropMessages(sites.siteC, SourceMessage.Start.class);
    sites.promoteSite(sites.siteB, 0);
    writeOrdinaryKeys(sites.siteB);
    int firstGroup = sites.getFirstGroupKey().key.getSlotGroup();
    deployment.packets.filter =
        (_, _, _, message) ->
            message instanceof SourceMessage.Check check
                && check.range().getFirstSlotGroup() <= firstGroup
                && check.range().getEndSlotGroup() <= purchase.key.getSlotGroup();
    deployment.network.healAll();
    SiteNode leader = sites.findLeader(sites.siteB);
    for (int count = 0;
        count < 1000 && Values.getWriteId(purchase.getRecord(sites.siteB)) == confirmedId;
        count++) {
      deployment.clients.submitOperation(leader, Kind.UPDATE, List.of(purchase));
      sites.runForSeconds(0.015);
    }
    sites.isolateSite(sites.siteA);
    leader.killProcess();
    sites.deliverAllMessages();
    sites.runForSeconds(15);

    assertThat(Values.getWriteId(purchase.getRecord(sites.siteA))).isEqualTo(confirmedId);
    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(confirmedId);
    deployment.network.healAll();
    sites.writeKey(sites.siteB, purchase);
  }

  @ParameterizedTest
  @CsvSource({"1, 80", "2, 150"})
  void unchangedWriteNeedsALaterAcknowledgement(int sinkCount, int roundTripMillis) {
    startSites(1, sinkCount);
    sites.writeKey(sites.siteA, purchase);
    sites.runForSeconds(1);
    ClientOperation write = runAtSource(Kind.NO_OP, purchase);
    assertThat(write.succeeded).isTrue();

    deployment.isolateSite(sites.siteA);

    assertThat(runAtSource(Kind.NO_OP, purchase).failure).isEqualTo(Failure.UNCONFIRMED_WRITE);
    assertThat(getMillis(write)).isBetween((double) roundTripMillis, roundTripMillis + 20.0);
  }

  @Test
  void formerSourceOfTwoSitesNeedsForceToContinueAWriteThatItsSuccessorHasDropped() {
    ClientOperation write = promoteOnlySinkAfterUnconfirmedWrite();
    assertThat(sites.readKey(sites.siteB, purchase)).isEqualTo(-1);
    sites.dropMessages(sites.siteA, SourceMessage.class);
    deployment.network.healAll();
    sites.waitUntil(() -> !sites.getLog(sites.siteA).isSource());
    sites.isolateAllSites();

    assertThat(sites.requireRefusedPromotion(sites.siteA))
        .contains("unconfirmed writes of synchronous keys", "promote --force");

    sites.forcePromotion(sites.siteA, 0);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    assertThat(sites.readKey(sites.siteA, purchase)).isEqualTo(write.writeId);
  }

  private ClientOperation promoteOnlySinkAfterUnconfirmedWrite() {
    startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2), 1);
    deployment.isolateSite(sites.siteA);
    ClientOperation write = runAtSource(Kind.UPDATE, purchase);
    assertThat(write.failure).isEqualTo(Failure.UNCONFIRMED_WRITE);
    sites.promoteSite(sites.siteB, 0);
    return write;
  }

  private void startSites(int nodeCount, int sinkCount) {
    startSites(RunParameters.createDefault(nodeCount, 1, 12), sinkCount);
  }

  private void startSites(RunParameters parameters, int sinkCount) {
    sites = new ScriptedSites(1, parameters);
    deployment = sites.deployment;
    deployment.history.synchronousWrites.selectKeys(sinkCount);
    deployment
        .getOtherSites(sites.siteA)
        .forEach(
            sink -> deployment.setLatency(sites.siteA, sink, sink.equals(sites.siteB) ? 40 : 75));
    sites.startNodes();
    sites.runForSeconds(4);
    ordinaryKey = sites.getKey(0);
    purchase = sites.getKey(1);
    otherPurchase = sites.getKey(2);
  }

  private void writeOrdinaryKeys(Site source) {
    deployment.history.partitions.getFirst().keys.stream()
        .filter(
            key -> key.bank == null && !deployment.history.synchronousWrites.mayRefuseWrite(key))
        .forEach(key -> sites.writeKey(source, key));
  }

  private void assertUnreadableAtAllReplicas() {
    for (SiteNode node : sites.siteA.nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, purchase).failure)
          .as("read at %s", node)
          .isEqualTo(Failure.UNCONFIRMED_READ);
    }
  }

  private ClientOperation submitAtSource(Kind kind, KeyHistory key) {
    return deployment.clients.submitOperation(sites.findLeader(sites.siteA), kind, List.of(key));
  }

  private ClientOperation runAtSource(Kind kind, KeyHistory key) {
    return sites.tryOperation(sites.findLeader(sites.siteA), kind, key);
  }

  private static double getMillis(ClientOperation operation) {
    return Duration.ofNanos(operation.completedNanos - operation.submittedNanos).toNanos() / 1e6;
  }
}

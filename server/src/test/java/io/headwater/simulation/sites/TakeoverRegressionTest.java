package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One script for each bug that the simulation has found; journal/decisions/simulation.md explains
 * them.
 */
final class TakeoverRegressionTest {
  @Test
  void datesAnUnreachableSinkOnThePromotedSitesClock() {
    var sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    sites.deployment.startNodes();
    // The first source's clock is ahead of all others.
    sites.siteA.nodes.getFirst().jumpClock(Duration.ofHours(3).toMillis());
    sites.siteA.minClockOffsetMillis = sites.siteA.maxClockOffsetMillis;
    sites.waitUntilStreaming();
    sites.isolateSite(sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(10);

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.getSinkProgress(sites.siteB, sites.siteC).lagSeconds()).isBetween(10.0, 20.0);
  }

  @Test
  void includesTheWritesOfAnUnseenEpochInTheLagAndTheLossWindow() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    sites.writeKey(sites.siteB, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteB);
    sites.runForSeconds(10);
    sites.dropMessages(sites.siteC, SourceMessage.Start.class);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteC, 2);
    sites.isolateAllSites();

    assertThat(sites.getStatus(sites.siteC).upstream().lagSeconds()).isGreaterThan(10);
    assertThat(sites.forcePromotion(sites.siteC, 0).windows())
        .filteredOn(window -> window.source().equals(sites.siteB.name))
        .anyMatch(window -> window.start().isBefore(writeTime));
  }

  /** The seed decides which of the two epochs with the number 2 is higher. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsTheLastLossWindowWhenASwitchoverAndAPromotionOverlap(long seed) {
    var sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12)).startNodes();
    var _ = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntilEpochEntered(sites.siteA, 2);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(3);
    sites.checkConvergence();
    sites.runForSeconds(5);
    PromotionReport expected = sites.getStatus(sites.siteB).promotion();

    sites.promoteSite(sites.siteC, 0);
    sites.checkConvergence();

    assertThat(sites.getStatus(sites.siteB).promotion()).isNotNull().isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sinkRefusesWhatItHasShownOfAnEpochBetweenTwoOfItsSource(boolean deleted) {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runOperation(
        sites.siteB,
        deleted ? ClientOperation.Kind.DELETE : ClientOperation.Kind.UPDATE,
        sites.getKey(0));
    sites.runForSeconds(3);
    sites.forcePromotion(sites.siteA, 2);

    sites.connectOnly(sites.siteA, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteA);

    assertThat(sites.isDiverged(sites.siteC, sites.getKey(0))).isTrue();
    sites.checkConvergence();
  }

  @Test
  void exportsWritesOfASitePromotedAgainBeforeItRejoined() {
    var sites = ScriptedSites.startSites(1);
    int lostWrite = fenceSourceWithUnreplicatedWrite(sites);
    sites.isolateSite(sites.siteA);
    sites.forcePromotion(sites.siteA, 0);
    sites.promoteSite(sites.siteC, 3);
    sites.writeKey(sites.siteC, sites.getKey(0));

    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilStreaming();

    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
  }

  @Test
  void copiesNothingFromASinkWhoseResetIsInterruptedByANewEpoch() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.requireResult(sites.deployment.operator.resetSink(sites.siteB, sites.siteC));
    sites.dropMessages(sites.siteC, SourceMessage.Sketch.class);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    sites.forcePromotion(sites.siteB, 2);
    sites.deliverAllMessages();
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.getKey(0).getRecord(sites.siteC)).isNull();
  }

  @Test
  void showsNoPartialTransactionWhenAPromotionInterruptsAReset() {
    var sites = ScriptedSites.startSites(1);
    sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(1));
    sites.waitUntilStreaming();
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    sites.runCommand(sites.siteA, site -> site.resetSink(sites.siteB.name, true, true));
    sites.waitUntilPositionInEpoch(sites.siteB, 2);
    // The stream withholds the first account, which awaits repair, and carries the new one.
    sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(2));
    sites.runForSeconds(1);
    sites.isolateAllSites();

    assertThat(sites.requireRefusal(sites.deployment.operator.forcePromotion(sites.siteB, 0)))
        .contains("data");

    assertThat(sites.tryRead(sites.siteB, sites.getAccount(2))).isFalse();
    sites.checkConvergence();
  }

  @Test
  void rejoiningCandidateCopiesTheDeleteOfAKeyThatItStillHolds() {
    var sites = ScriptedSites.startSites(1);
    int lostWrite = fenceSourceWithUnreplicatedWrite(sites);
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.deleteKey(sites.siteB, sites.getKey(0));
    sites.runForSeconds(3);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deliverAllMessages();

    sites.promoteSite(sites.siteA, 0);

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedSourceNeverTakesBackWhatItHasServedAfterItsPromise(boolean answersNextPromotion) {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    int write = sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB);
    sites.dropMessages(sites.siteA, SourceMessage.Start.class);
    var _ = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(
        () ->
            sites.getLog(sites.siteA).role == PartitionRole.SINK
                && sites.getLog(sites.siteB).isSource());
    sites.isolateAllSites();
    sites.deliverAllMessages();
    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);

    if (answersNextPromotion) {
      sites.connectOnly(sites.siteA, sites.siteC);
      sites.promoteSite(sites.siteC, 0);
      assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(write);
    } else {
      sites.forcePromotion(sites.siteC, 2);
      sites.connectOnly(sites.siteA, sites.siteC);
      sites.waitUntilFollowing(sites.siteA, sites.siteC);
      assertThat(sites.isDiverged(sites.siteA, sites.getKey(0))).isTrue();
    }
    sites.checkConvergence();
  }

  @Test
  void formerSourceRefusesAKeyWhoseDeleteItPurgedAsASink() {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteC);
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.forcePromotion(sites.siteC, 2);

    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteB, sites.siteC);

    assertThat(sites.isDiverged(sites.siteB, sites.getKey(0))).isTrue();
  }

  @Test
  void exportsADeleteOfAKeyThatTheCandidateHasCopied() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    int write = sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);

    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(-1);
  }

  @Test
  void listsALostDeleteBeyondTheTombstoneBound() {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    int writeId = sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    sites.promoteSite(sites.siteB, 0);

    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(writeId);
    assertThat(sites.listLostWrites(sites.siteA)).contains(-1);
  }

  @Test
  void endsASwitchoverThatAPromotionSupersedes() {
    var sites = ScriptedSites.startSites(1);
    var switchover = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getLog(sites.siteA).role == PartitionRole.SINK);
    sites.isolateSite(sites.siteB);

    sites.promoteSite(sites.siteA, 0);
    sites.waitUntil(switchover::isDone);

    assertThat(switchover.exceptionNow()).hasMessageContaining("superseded");
  }

  @Test
  void keepsTheLossWindowOpenWhileAnEarlierSourceAcceptsWrites() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(2);
    sites.promoteSite(sites.siteC, 0);
    sites.runForSeconds(2);
    assertThat(sites.getStatus(sites.siteC).promotion().lossWindow().sourceFenced()).isFalse();

    sites.checkConvergence();

    assertThat(sites.getStatus(sites.siteC).promotion().lossWindow().sourceFenced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void includesAPassedEpochInTheLossWindowOnceItsSiteReturns(int promotedIndex) {
    var sites = ScriptedSites.startSites(1);
    Site promoted = sites.deployment.sites.get(promotedIndex);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    int lostWrite = sites.writeKey(sites.siteB, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteB);
    sites.runForSeconds(10);
    assertThat(sites.promoteSite(promoted, 2).unansweredSites()).containsExactly(sites.siteB.name);

    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.listLostWrites(sites.siteB)).containsExactly(lostWrite);
    PromotionReport.LossWindow window = sites.getStatus(promoted).promotion().lossWindow();
    assertThat(writeTime).isBetween(window.start(), window.end());
    assertThat(window.sourceFenced()).isTrue();
  }

  @Test
  void keepsTombstonesForASinkThatConfirmedAnEarlierEpoch() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    sites.deleteKey(sites.siteB, sites.getKey(1));
    sites.runForSeconds(2);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteA, 2);
    sites.waitUntil(() -> sites.getKey(0).getRecord(sites.siteC) != null);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.forcePromotion(sites.siteB, 3);
    sites.runForSeconds(10);

    sites.checkConvergence();

    assertThat(sites.deployment.log.getCount("sink resets")).isZero();
  }

  /** Each stall is too short for the link's timeout, which counts silence in both directions. */
  @Test
  void recoversTheLinksRateAfterAStall() {
    for (int seed = 0; seed < 8; seed++) {
      var sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12));
      sites.deployment.routing = Deployment.NO_ROUTING;
      sites.startNodes();
      sites.deployment.clients.startLoad(100);
      sites.runForSeconds(1);
      sites.deployment.forEachHostPair(sites.siteA, sites.siteB, sites.deployment.network::block);
      sites.runForSeconds(3 + seed * 0.2);
      sites.deployment.network.healAll();
      sites.runForSeconds(20);

      assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).lagSeconds()).isLessThan(2);
    }
  }

  /** Leaves site A rejoining site B, and returns its unrepaired write of key 0. */
  private static int fenceSourceWithUnreplicatedWrite(ScriptedSites sites) {
    sites.isolateSite(sites.siteA);
    int lostWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.packets.filter =
        (_, toSite, _, message) ->
            toSite.equals(sites.siteA) && message instanceof SourceMessage.DivergenceRequest;
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    return lostWrite;
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.partition.Role;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One script for each bug that the simulation has found; journal/simulation.md explains them. */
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
  void includesTheWritesOfAnUnseenEpochInTheLossWindow() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    sites.promoteSite(sites.siteB, 0);
    sites.writeKey(sites.siteB, sites.getKey(0));
    sites.runForSeconds(10);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Start;
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteC, 2);
    sites.isolateAllSites();

    assertThat(sites.getStatus(sites.siteC).upstream().lagSeconds()).isBetween(10.0, 30.0);
    PromotionReport.LossWindow window = sites.promoteSite(sites.siteC, 0).lossWindow();
    assertThat(Duration.between(window.start(), window.end()))
        .isGreaterThan(Duration.ofSeconds(10));
  }

  /** The seed decides which of the two epochs with the number 2 is higher. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsTheLastLossWindowWhenASwitchoverAndAPromotionOverlap(long seed) {
    var sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12)).startNodes();
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SinkMessage.Announce;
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

  @Test
  void adoptsFromAnEpochBetweenTwoOwnEpochs() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    int adoptedWrite = sites.writeKey(sites.siteB, sites.getKey(0));
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.runForSeconds(3);
    sites.forcePromotion(sites.siteA, 2);
    sites.deleteKey(sites.siteA, sites.getKey(1));

    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(adoptedWrite);
    assertThat(sites.readKey(sites.siteA, sites.getKey(1))).isEqualTo(-1);
  }

  @Test
  void adoptsAPurgedDeleteOfARecordFromAnOwnEpoch() {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.deleteKey(sites.siteB, sites.getKey(0));
    sites.runForSeconds(3);
    sites.forcePromotion(sites.siteA, 2);

    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(-1);
  }

  @Test
  void exportsWritesOfASitePromotedAgainBeforeItRejoined() {
    var sites = ScriptedSites.startSites(1);
    int lostWrite = fenceSourceWithUnreplicatedWrite(sites);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteA, 0);
    sites.promoteSite(sites.siteC, 3);
    sites.writeKey(sites.siteC, sites.getKey(0));

    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilStreaming();

    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
  }

  @Test
  void exportsWritesOfAFormerSourceThatIsReset() {
    var sites = ScriptedSites.startSites(1);
    int lostWrite = fenceSourceWithUnreplicatedWrite(sites);
    sites.isolateSite(sites.siteA);
    sites.deployment.operator.awaitResult(
        sites.deployment.operator.resetSink(sites.siteB, sites.siteA));

    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilStreaming();

    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
  }

  @Test
  void adoptsNothingFromASinkWhoseResetIsInterruptedByANewEpoch() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    int discardedWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(discardedWrite);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.operator.awaitResult(
        sites.deployment.operator.resetSink(sites.siteB, sites.siteC));
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Sketch;
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    sites.promoteSite(sites.siteB, 2);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(-1);
  }

  @Test
  void showsNoPartialTransactionWhenAPromotionInterruptsAReset() {
    var sites = ScriptedSites.startSites(1);
    Operator operator = sites.deployment.operator;
    sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(1));
    sites.waitUntilStreaming();
    var helloReceived = new AtomicBoolean();
    sites.deployment.packets.filter =
        (_, _, _, message) -> {
          if (message instanceof SinkMessage.Hello hello && hello.position().equals(Version.ZERO)) {
            helloReceived.set(true);
          }
          return false;
        };
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(10);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteB))).isPresent();
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.deployment.simulator.runUntil(helloReceived::get, Duration.ofSeconds(30));

    // The promotion finds the data complete, and the reset starts before the drain times out.
    sites.deployment.forEachHostPair(sites.siteB, sites.siteA, sites.deployment.network::block);
    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteB, 2);
    // The stream withholds the first account, which awaits repair, and carries the new one.
    sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(2));

    assertThat(operator.awaitResult(promotion)).isPresent();
    assertThat(sites.readKey(sites.siteB, sites.getAccount(2)))
        .isIn(-1, sites.readKey(sites.siteB, sites.getAccount(0)));
    sites.checkConvergence();
  }

  @Test
  void keepsADeleteOfAKeyThatARejoiningSiteStillHolds() {
    var sites = ScriptedSites.startSites(1);
    fenceSourceWithUnreplicatedWrite(sites);
    sites.runForSeconds(3);
    sites.deleteKey(sites.siteB, sites.getKey(0));
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(1);

    sites.promoteSite(sites.siteA, 0);
    sites.deployment.network.healAll();
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.runForSeconds(10);
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(-1);
    // This may apply the lost write with `overwrite`, so it follows the assertion.
    sites.checkConvergence();
  }

  @Test
  void offersWritesAfterALosslessHandover() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Start;
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntil(() -> sites.getLog(sites.siteA).role == Role.SINK);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deployment.packets.filter = (_, _, _, _) -> false;

    sites.forcePromotion(sites.siteC, 2);
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void offersDeletesThatAFormerSourcePurgedAsASink() {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteC);
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    sites.promoteSite(sites.siteC, 2);

    sites.connectOnly(sites.siteB, sites.siteC);
    sites.runForSeconds(10);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(-1);
  }

  @Test
  void exportsADeleteWhenALateAdoptionRevivesItsKey() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getLog(sites.siteA).isStreaming());

    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(-1);
  }

  @Test
  void endsASwitchoverThatAPromotionSupersedes() {
    var sites = ScriptedSites.startSites(1);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SinkMessage.Announce;
    var switchover = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getLog(sites.siteA).role == Role.SINK);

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

  @Test
  void includesAPassedEpochInTheLossWindowOfASource() {
    var sites = ScriptedSites.startSites(1);
    checkWindowOfPassedEpoch(sites, sites.siteA);
  }

  @Test
  void includesAPassedEpochInTheLossWindowOfASink() {
    var sites = ScriptedSites.startSites(1);
    checkWindowOfPassedEpoch(sites, sites.siteC);
  }

  @Test
  void includesALateAdoptionInTheLagOfASinkThatLacksIt() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    int adoptedWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(60);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getLog(sites.siteA).isStreaming());
    sites.runForSeconds(2);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntil(() -> sites.getKey(0).getRecord(sites.siteB) != null);
    sites.runForSeconds(3);

    sites.promoteSite(sites.siteC, 0);

    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(adoptedWrite);
    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.getSinkProgress(sites.siteC, sites.siteA).lagSeconds()).isGreaterThan(60);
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
      var sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12)).startNodes();
      sites.deployment.clients.startLoad(100);
      sites.runForSeconds(1);
      sites.deployment.forEachHostPair(sites.siteA, sites.siteB, sites.deployment.network::block);
      sites.runForSeconds(3 + seed * 0.2);
      sites.deployment.network.healAll();
      sites.runForSeconds(20);

      assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).lagSeconds()).isLessThan(2);
    }
  }

  /** Promotes {@code site} above an epoch of site B that it has not heard of. */
  private static void checkWindowOfPassedEpoch(ScriptedSites sites, Site site) {
    sites.isolateSite(sites.siteB);
    sites.promoteSite(sites.siteB, 0);
    int lostWrite = sites.writeKey(sites.siteB, sites.getKey(0));
    sites.runForSeconds(10);

    PromotionReport.LossWindow window = sites.promoteSite(site, 2).lossWindow();
    sites.runForSeconds(3);

    assertThat(Duration.between(window.start(), window.end()))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(20));
    assertThat(sites.getStatus(site).promotion().lossWindow().sourceFenced()).isFalse();
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();
    // checkConvergence applies the lost writes in half of its runs, which empties the list.
    assertThat(sites.listLostWrites(sites.siteB)).containsExactly(lostWrite);
    sites.checkConvergence();
    assertThat(sites.getStatus(site).promotion().lossWindow().sourceFenced()).isTrue();
  }

  /** Leaves site A rejoining site B, and returns its unrepaired write of key 0. */
  private static int fenceSourceWithUnreplicatedWrite(ScriptedSites sites) {
    sites.isolateSite(sites.siteA);
    int lostWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.packets.filter =
        (_, toSite, _, message) ->
            toSite.equals(sites.siteA) && message instanceof SourceMessage.Sketch;
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    return lostWrite;
  }
}

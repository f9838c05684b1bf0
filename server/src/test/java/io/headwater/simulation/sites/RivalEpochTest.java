package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Site B was promoted by force while it was cut off, and wrote two keys. Another source has since
 * changed both, and a sink has shown that.
 */
@ParameterizedClass
@MethodSource("listSeeds")
final class RivalEpochTest {
  private final ScriptedSites sites;
  private final KeyHistory overwrittenKey;
  private final KeyHistory deletedKey;
  private final Instant rivalWriteTime;
  private final int overwrittenWrite;
  private final int deletedWrite;
  private int currentWrite;

  RivalEpochTest(long seed) {
    int nodeCount = seed % 2 == 0 ? 1 : 3;
    sites = new ScriptedSites(seed, RunParameters.createDefault(nodeCount, 2, 12)).startNodes();
    overwrittenKey = sites.getKey(0, 0);
    deletedKey = sites.getKey(1, 0);
    sites.writeKey(sites.siteA, deletedKey);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    overwrittenWrite = sites.writeKey(sites.siteB, overwrittenKey);
    deletedWrite = sites.writeKey(sites.siteB, deletedKey);
    rivalWriteTime = sites.getWallTime(sites.siteB);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @Test
  void keepsTheFollowedSourceWhenAllLinksReturn() {
    promoteSecondSite();

    assertRivalLoses(sites.siteC);
  }

  @Test
  void keepsTheSourceOfAMajorityThatHasNeededNoForce() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(5);
    assertThat(sites.promoteSite(sites.siteC, 0).revocable()).isFalse();
    changeKeys(sites.siteC, sites.siteA);

    assertRivalLoses(sites.siteC);
  }

  @Test
  void keepsTheFollowedSourceThatTheRivalTriesToReset() {
    Operator operator = sites.deployment.operator;
    assertThat(operator.awaitResult(operator.resetSink(sites.siteB, sites.siteC))).isPresent();
    promoteSecondSite();

    assertRivalLoses(sites.siteC);
  }

  @Test
  void forcedPromotionReplacesTheFirstSourceAndItsSinkRefusesWhatItHasServed() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(5);
    changeKeys(sites.siteA, sites.siteC);

    sites.deployment.network.healAll();
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    assertRivalWins(sites.siteC);
  }

  @Test
  void demotesARivalThatReachesOnlyTheSink() {
    promoteSecondSite();

    sites.deployment.healLink(sites.siteA, sites.siteB);
    waitUntilRivalIsDemoted();

    assertRivalLoses(sites.siteC);
  }

  @Test
  void demotesARivalWhileTheSinkIsCutOff() {
    promoteSecondSite();
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.siteC.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();

    waitUntilRivalIsDemoted();

    assertRivalLoses(sites.siteC);
  }

  @Test
  void sinkDemotesTheRivalWhileItsSourceIsDown() {
    connectRivalToSinkWithoutSource();

    assertThat(sites.getStatus(sites.siteB).source()).isEqualTo(sites.siteC.name);
    assertCurrentKeys(sites.siteA);
    assertRivalLoses(sites.siteC);
  }

  @Test
  void forcedPromotionAboveTheEpochIgnoresTheOtherSource() {
    connectRivalToSinkWithoutSource();

    int epochNumber = sites.forcePromotion(sites.siteB, 2).epoch();
    sites.waitUntilPositionInEpoch(sites.siteA, epochNumber);

    assertRivalWins(sites.siteA);
  }

  @Test
  void keepsTheFollowedSourceIfTheRivalReceivesNothing() {
    promoteSecondSite();
    exchangePacketsWith((_, toSite, _, _) -> toSite.equals(sites.siteB));

    assertRivalLoses(sites.siteC);
  }

  @Test
  void keepsTheFollowedSourceInAPartitionThatNoSinkReceives() {
    PacketFaults.Filter secondPartitionOfSource =
        (fromSite, _, partition, _) -> partition == 1 && fromSite.equals(sites.siteC.name);
    sites.deployment.packets.filter = secondPartitionOfSource;
    followSecondSite();
    exchangePacketsWith(secondPartitionOfSource);
    changeKeys(sites.siteC, sites.siteA);

    assertRivalLoses(sites.siteC);
  }

  @Test
  void keepsTheFollowedSourceThroughCrashesDuringTheDecision() {
    sites.forcePromotion(sites.siteB, 0);
    promoteSecondSite();
    sites.deployment.network.healAll();

    for (int step = 1; step <= 20; step++) {
      sites.runForSeconds(0.1 * step);
      sites.deployment.sites.get(step % 3).nodes.forEach(SiteNode::losePower);
      sites.deployment.startNodes();
    }

    assertRivalLoses(sites.siteC);
  }

  @Test
  void rivalThatIsPromotedAgainBeforeItsRepairCopiesTheLaterEpoch() {
    promoteSecondSite();
    sites.deployment.packets.filter =
        (fromSite, toSite, _, message) ->
            fromSite.equals(sites.siteC.name)
                && toSite.equals(sites.siteB)
                && message instanceof SourceMessage.Start;
    sites.deployment.network.healAll();
    waitUntilRivalIsDemoted();
    sites.runForSeconds(2);
    sites.connectOnly(sites.siteA, sites.siteB);

    sites.promoteSite(sites.siteB, 0);

    assertRivalLoses(sites.siteB);
  }

  @Test
  void formerSourceThatReachesTheSinkFirstDoesNotUndoThePromotion() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(2);

    sites.checkConvergence();

    assertThat(sites.readKey(sites.siteC, overwrittenKey)).isEqualTo(overwrittenWrite);
  }

  @Test
  void lossWindowCoversTheWritesOfTheRival() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(20);
    sites.isolateAllSites();
    promoteSecondSite();

    // Site A stays listed until it has reported that it is an exact copy.
    sites.waitUntil(() -> sites.getStatus(sites.siteC).promotion().unansweredSites().size() < 2);
    PromotionReport provisional = sites.getStatus(sites.siteC).promotion();
    assertThat(provisional.unansweredSites()).containsExactly(sites.siteB.name);
    Instant healTime = sites.getWallTime(sites.siteB);
    assertRivalLoses(sites.siteC);
    PromotionReport.EpochWindow window =
        sites.getStatus(sites.siteC).promotion().windows().stream()
            .filter(candidate -> candidate.source().equals(sites.siteB.name))
            .findAny()
            .orElseThrow();
    assertThat(window.start()).isBefore(rivalWriteTime);
    assertThat(window.end()).isAfter(healTime);
    assertThat(window.closed()).isTrue();
  }

  /** Promotes site C, which site A then follows. */
  private void promoteSecondSite() {
    followSecondSite();
    changeKeys(sites.siteC, sites.siteA);
  }

  /** Site A gives site C a majority. */
  private void followSecondSite() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
  }

  /** {@code sink} has served the other source's changes. */
  private void assertRivalWins(Site sink) {
    sites.waitUntil(() -> sites.getStatus(sink).unresolvedWrites().quarantinedKeyCount() == 2);

    assertThat(sites.readKey(sites.siteB, overwrittenKey)).isEqualTo(overwrittenWrite);
    assertThat(
            sites.tryOperation(sites.findLeader(sink), ClientOperation.Kind.READ, overwrittenKey)
                .succeeded)
        .isFalse();
    assertThat(sites.listLostWrites(sink)).containsExactly(currentWrite, -1);
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteB).role()).isEqualTo(SiteStatus.Role.SOURCE);
  }

  private void connectRivalToSinkWithoutSource() {
    sites.forcePromotion(sites.siteB, 0);
    promoteSecondSite();
    sites.siteC.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.runForSeconds(10);
  }

  private void changeKeys(Site source, Site sink) {
    currentWrite = sites.writeKey(source, overwrittenKey);
    sites.deleteKey(source, deletedKey);
    sites.waitUntil(
        () ->
            Values.getWriteId(overwrittenKey.getRecord(sink)) == currentWrite
                && deletedKey.getRecord(sink) == null);
    assertCurrentKeys(sink);
  }

  /** Connects all sites, and drops the packets that {@code filter} selects for 10 s. */
  private void exchangePacketsWith(PacketFaults.Filter filter) {
    sites.deployment.packets.filter = filter;
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
  }

  private void waitUntilRivalIsDemoted() {
    sites.waitUntil(() -> sites.getLog(sites.siteB).role != PartitionRole.SOURCE);
  }

  private void assertRivalLoses(Site expectedSource) {
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.deployment.network.healAll();
    sites.startNodes();

    assertThat(sites.getStatus(sites.siteB).source()).isEqualTo(expectedSource.name);
    sites.deployment.sites.forEach(this::assertCurrentKeys);
    assertThat(sites.listLostWrites(sites.siteB)).containsExactly(overwrittenWrite, deletedWrite);
    Operator operator = sites.deployment.operator;
    if (!expectedSource.equals(sites.siteB)) {
      assertThat(
              operator.awaitResult(operator.applyLostWrites(sites.siteB, /* overwrite= */ false)))
          .isPresent();
    }
    assertCurrentKeys(expectedSource);
    sites.checkConvergence();
  }

  private void assertCurrentKeys(Site site) {
    assertThat(sites.readKey(site, overwrittenKey)).isEqualTo(currentWrite);
    assertThat(sites.readKey(site, deletedKey)).isEqualTo(-1);
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.LossWindow;
import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The drain that {@code promote} and {@code switchover} share, and the reports of both. */
final class SourceDrainTest {
  private final ScriptedSites sites =
      ScriptedSites.startSitesWithoutRouting(RunParameters.createDefault(3, 2, 12));
  private final Operator operator = sites.deployment.operator;

  @Test
  void promotionUnderLoadLosesNoWriteOfAReachableSource() {
    sites.deployment.clients.startLoad(500);
    sites.runForSeconds(1);

    PromotionReport report = sites.promoteSite(sites.siteB, 0);
    sites.waitUntilStreaming();

    assertThat(report.drain()).isEqualTo(DrainResult.DRAINED);
    assertThat(report.lossless()).isTrue();

    assertThat(sites.listLostWrites(sites.siteA)).isEmpty();
    assertEmptyLossWindow(sites.siteB);
  }

  @Test
  void promotionDrainsASourceThatIsElectingALeader() {
    sites.findLeader(sites.siteA).process.pause();

    assertThat(sites.promoteSite(sites.siteB, 0).drain()).isEqualTo(DrainResult.DRAINED);
  }

  @Test
  void promotionSucceedsIfTwoSourceNodesServeItsRequest() {
    SiteNode leader = sites.findLeader(sites.siteA);
    dropAcknowledgements();
    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(0.5);

    // Leader balancing undoes a transfer, often before the next request arrives.
    for (int count = 0; count < 50; count++) {
      leader.core.findPartition(0).transferLeadership((leader.nodeId + 1) % 3);
      sites.runForSeconds(0.02);
    }
    sites.deployment.packets.filter = (_, _, _, _) -> false;

    assertThat(awaitCommand(promotion, 8).resultNow().drain()).isEqualTo(DrainResult.DRAINED);
  }

  @Test
  void switchoverLeavesNoLossWindow() {
    assertThat(operator.awaitResult(operator.switchSource(sites.siteA, sites.siteB))).isPresent();
    sites.waitUntilStreaming();

    assertEmptyLossWindow(sites.siteB);
  }

  @Test
  void promotionAfterASilentCutReportsAnUnreachableSource() {
    sites.deployment.isolateSite(sites.siteA);

    PromotionReport report = awaitCommand(operator.promoteSite(sites.siteB, 0), 4).resultNow();

    assertThat(report.drain()).isEqualTo(DrainResult.UNREACHABLE);
    assertThat(report.lossless()).isFalse();
    assertThat(report.lossWindow().start()).isEqualTo(report.completeThrough());
    sites.checkConvergence();
  }

  @Test
  void forcedPromotionIsRevocableUntilAMajorityHasPromised() {
    sites.isolateAllSites();
    assertThat(sites.forcePromotion(sites.siteB, 0).revocable()).isTrue();
    assertThat(sites.getStatus(sites.siteB).promotion().revocable()).isTrue();

    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    sites.waitUntil(() -> !sites.getStatus(sites.siteB).promotion().revocable());
  }

  @Test
  void promotionContinuesIfTheSourceCrashesDuringTheDrain() {
    dropAcknowledgements();
    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(1);
    assertThat(sites.getStatus(sites.siteA).draining()).isTrue();

    sites.siteA.nodes.forEach(SiteNode::losePower);

    assertThat(awaitCommand(promotion, 5).resultNow().drain()).isEqualTo(DrainResult.INTERRUPTED);
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteB.name);
  }

  @Test
  void promotionIsRefusedIfTheDrainTimesOut() {
    dropAcknowledgements();

    assertThat(awaitCommand(operator.promoteSite(sites.siteB, 0), 7).exceptionNow())
        .hasMessageContainingAll("cancelled", "--force");

    sites.writeKey(sites.siteA, sites.getKey(0));
  }

  @Test
  void resetDuringADrainRaisesNoEpochAndDoesNotCancelTheSwitchover() {
    dropAcknowledgements();
    var switchover =
        operator.submitCommand(
            sites.siteA,
            operations -> operations.switchSource(sites.siteB.name, Duration.ofSeconds(20)));
    sites.waitUntil(() -> sites.getStatus(sites.siteA).draining());
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.runForSeconds(1);

    sites.deployment.packets.filter = (_, _, _, _) -> false;

    assertThat(awaitCommand(switchover, 4).resultNow().epoch()).isEqualTo(2);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.2, 0.4})
  void promotionDrainsASourceThatHasJustRaisedItsEpoch(double delaySeconds) {
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.runForSeconds(delaySeconds);

    var promotion = operator.promoteSite(sites.siteB, 0);

    assertThat(awaitCommand(promotion, 8).resultNow().drain()).isEqualTo(DrainResult.DRAINED);
    sites.checkConvergence();
  }

  @Test
  void concurrentPromotionsShareOneDrainAndItsFailure() {
    dropAcknowledgements();
    var first = operator.promoteSite(sites.siteB, 0);
    var second = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(0.5);
    var third = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(6);

    assertThat(sites.getStatus(sites.siteA).draining()).isFalse();
    for (var promotion : List.of(first, second, third)) {
      assertThat(awaitCommand(promotion, 1).exceptionNow()).hasMessageContaining("cancelled");
    }
  }

  /** The request arrives only after the other sink has refused the promotion. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 600})
  void lateRequestOfAnEndedPromotionCausesNoHandover(int delayMillis) {
    sites.runForSeconds(4);
    sites.deployment.cutLink(sites.siteB, sites.siteA);
    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(promotion::isDone);
    sites.runForSeconds(delayMillis / 1000.0);
    sites.deployment.network.healAll();
    sites.runForSeconds(8);

    assertThat(promotion).isDone();
    assertThat(sites.getStatus(sites.siteB).source()).isEqualTo(sites.siteA.name);
  }

  @Test
  void sinkThatIsFarBehindAReachableSourceNeedsForce() {
    sites.deployment.packets.filter =
        (fromSite, toSite, _, message) ->
            fromSite.equals(sites.siteA.name)
                && toSite.equals(sites.siteB)
                && sites.getLog(sites.siteA).role == PartitionRole.SOURCE
                && message instanceof SourceMessage.Stream;
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(30);

    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(1);
    for (int step = 0; step < 160 && !promotion.isDone(); step++) {
      assertThat(sites.getStatus(sites.siteA).acceptingWrites()).as("step=%d", step).isTrue();
      sites.runForSeconds(0.1);
    }
    assertThat(promotion.exceptionNow())
        .hasMessageContainingAll("is reachable but was not drained", "--force");

    assertThat(sites.forcePromotion(sites.siteB, 0).drain()).isEqualTo(DrainResult.SKIPPED);
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteC).source()).isEqualTo(sites.siteB.name);
    assertThat(sites.getStatus(sites.siteB).promotion().lossless()).isTrue();
  }

  @Test
  void promotionDoesNotDrainASourceWhoseDisksWereRolledBack() {
    var olderData = sites.siteA.nodes.stream().map(SiteNode::copyData).toList();
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(node -> node.restoreData(olderData.get(node.nodeId)));
    sites.deployment.startNodes();
    sites.runForSeconds(15);

    assertThat(sites.promoteSite(sites.siteB, 0).drain()).isEqualTo(DrainResult.SOURCE_LOST_DATA);

    sites.runForSeconds(5);
    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600, 750})
  void dryRunStartsNoLaterThanThePromotionsWindow(int idleMillis) {
    sites.runForSeconds(2 + idleMillis / 1000.0);
    sites.isolateAllSites();

    PromotionReport forecast = forecastPromotion();
    PromotionReport report = sites.forcePromotion(sites.siteB, 0);

    assertThat(forecast.completeThrough()).isBeforeOrEqualTo(report.completeThrough());
    assertThat(forecast.lossWindow().start()).isBeforeOrEqualTo(report.lossWindow().start());
  }

  @Test
  void sinkThatDoesNotAnswerIsListedAndDoesNotWidenTheLossWindow() {
    sites.isolateSite(sites.siteC);
    Instant cutTime = sites.getWallTime(sites.siteA);
    sites.runForSeconds(30);
    sites.isolateAllSites();
    sites.writeKey(sites.siteA, sites.getKey(0));

    assertThat(sites.forcePromotion(sites.siteB, 0).unansweredSites()).contains(sites.siteC.name);
    sites.checkConvergence();

    PromotionReport report = sites.getStatus(sites.siteB).promotion();
    assertThat(report.unansweredSites()).isEmpty();
    assertThat(report.windows().getFirst().start()).isAfter(cutTime.plusSeconds(28));
  }

  @Test
  void backwardStepOfTheCandidatesClockDoesNotMoveTheWindowPastALostWrite() {
    sites.isolateSite(sites.siteA);
    Instant lossTime = sites.getWallTime(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(3);
    sites.siteB.nodes.forEach(node -> node.jumpClock(-Duration.ofHours(1).toMillis()));
    sites.runForSeconds(3);

    LossWindow forecast = forecastPromotion().lossWindow();
    LossWindow window = sites.promoteSite(sites.siteB, 0).lossWindow();
    sites.checkConvergence();

    assertThat(forecast.start()).isBeforeOrEqualTo(window.start());
    assertThat(window.start()).isBefore(lossTime);
    assertThat(window.sourceFenced()).isFalse();
    assertThat(sites.getStatus(sites.siteB).promotion().lossWindow().end()).isAfter(lossTime);
  }

  @Test
  void switchoverAfterASilentCutIsCancelled() {
    sites.deployment.isolateSite(sites.siteA);
    sites.runForSeconds(1);

    var switchover = operator.switchSource(sites.siteA, sites.siteB);
    sites.runForSeconds(1);

    assertThat(sites.tryWrite(sites.siteA, sites.getKey(0))).as("write during the probe").isTrue();
    assertThat(awaitCommand(switchover, 3).exceptionNow()).hasMessageContaining("cancelled");
    sites.writeKey(sites.siteA, sites.getKey(0));
    assertThat(sites.getStatus(sites.siteA).epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void promotionAtEitherSiteEndsASwitchoverThatIsCutAfterItsCommit(int promotedSiteIndex) {
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites
        .deployment
        .getOtherSites(sites.siteA)
        .forEach(other -> sites.deployment.setLatency(sites.siteA, other, 200));
    var switchover = operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntilEpochEntered(sites.siteA, 2);
    sites.isolateAllSites();

    assertThat(awaitCommand(switchover, 3).exceptionNow())
        .hasMessageContainingAll("committed", "`promote`");

    Site promoted = sites.deployment.sites.get(promotedSiteIndex);
    sites.connectOnly(promoted, sites.siteC);
    sites.promoteSite(promoted, 0);
    int laterWrite = sites.writeKey(promoted, sites.getKey(1));
    sites.checkConvergence();
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(write);
    assertThat(sites.readKey(sites.siteC, sites.getKey(1))).isEqualTo(laterWrite);
  }

  @Test
  void pauseEndsWithTheSourceThatOrderedIt() {
    var pause =
        operator.submitCommand(
            sites.siteA, operations -> operations.setSinkPaused(sites.siteC.name, true));
    assertThat(operator.awaitResult(pause)).isPresent();
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilStreaming();

    assertThat(operator.awaitResult(operator.switchSource(sites.siteB, sites.siteA))).isPresent();
  }

  private void dropAcknowledgements() {
    sites.deployment.packets.filter =
        (fromSite, _, _, message) ->
            fromSite.equals(sites.siteB.name) && message instanceof SinkMessage.Ack;
  }

  private PromotionReport forecastPromotion() {
    return operator
        .awaitResult(
            operator.submitCommand(sites.siteB, operations -> operations.promoteSite(true, 0)))
        .orElseThrow();
  }

  /** Returns {@code command}, which must complete within {@code timeoutSeconds} of virtual time. */
  private <T> CompletableFuture<T> awaitCommand(CompletableFuture<T> command, int timeoutSeconds) {
    assertThat(sites.deployment.tryRunUntil(command::isDone, Duration.ofSeconds(timeoutSeconds)))
        .as("the command has completed after %d s", timeoutSeconds)
        .isTrue();
    return command;
  }

  private void assertEmptyLossWindow(Site source) {
    PromotionReport report = sites.getStatus(source).promotion();
    assertThat(report.lossless()).isTrue();
    Instant end = report.lossWindow().end();
    assertThat(report.lossWindow()).isEqualTo(new LossWindow(end, end, true));
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.EpochWindow;
import io.headwater.cluster.model.PromotionReport.LossWindow;
import io.headwater.cluster.model.PromotionReport.RemovedSite;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A loss window belongs to an epoch, is on the clock of its source, and closes only on that site's
 * promise.
 */
final class LossWindowTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);

  @Test
  void windowThatOnlyOnePartitionKnowsStartsBeforeTheForksOfAllPartitions() {
    // With five sites, no ratification adds the known epochs to all partitions.
    var five = ScriptedSites.startSites(RunParameters.createDefault(1, 2, 12).withSiteCount(5));
    five.isolateSite(five.siteC);
    five.deployment.packets.filter = (_, _, partition, _) -> partition == 1;
    five.writeKey(five.siteA, five.getKey(1, 0));
    var promotion = five.deployment.operator.forcePromotion(five.siteB, 0);
    five.waitUntil(() -> five.getLog(five.siteB).isSource());
    Instant writeTime = five.getWallTime(five.siteB);
    five.writeKey(five.siteB, five.getKey(0, 0));
    five.runForSeconds(1);
    five.deliverAllMessages();
    five.requireResult(promotion);
    five.runForSeconds(2);
    five.forcePromotion(five.siteC, 2);

    five.deployment.packets.filter = (_, _, partition, _) -> partition == 0;
    five.connectOnly(five.siteA, five.siteC);
    five.runForSeconds(5);

    assertThat(five.getStatus(five.siteC).promotion().windows())
        .filteredOn(window -> window.source().equals(five.siteB.name))
        .singleElement()
        .satisfies(window -> assertThat(window.start()).isBeforeOrEqualTo(writeTime));
  }

  @Test
  void windowOfAResetSourceEndsOnItsOwnClock() {
    sites.siteA.nodes.forEach(node -> node.jumpClock(Duration.ofHours(2).toMillis()));
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.requireResult(sites.deployment.operator.resetSink(sites.siteB, sites.siteA));
    sites.runForSeconds(5);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));

    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilFollowing(sites.siteA, sites.siteB);

    assertThat(sites.getStatus(sites.siteB).promotion().windows().getFirst().end())
        .isAfterOrEqualTo(writeTime);
  }

  @Test
  void windowEndsAfterTheWritesThatAreInFlightAtTheFence() {
    var slow = ScriptedSites.startSites(3);
    Site siteA = slow.siteA;
    // The new source's clock would otherwise extend the window.
    siteA.nodes.forEach(node -> node.jumpClock(Duration.ofHours(2).toMillis()));
    slow.deployment.forEachHostPair(
        siteA,
        siteA,
        (from, to) ->
            slow.deployment.network.setLatency(from, to, Duration.ofMillis(50), Duration.ZERO));
    slow.isolateSite(siteA);
    slow.promoteSite(slow.siteB, 0);
    // A packet of the new epoch would stop its writes before the fence.
    slow.dropMessages(siteA, SourceMessage.class);
    List<ClientOperation> writes = new ArrayList<>();
    Instant lastReplyTime = Instant.MIN;

    for (int step = 0; step < 350; step++) {
      if (step == 50) {
        slow.deployment.reconnectSite(siteA);
      }
      writes.add(
          slow.deployment.clients.submitOperation(
              slow.findLeader(siteA), ClientOperation.Kind.UPDATE, List.of(slow.getKey(0))));
      Instant time = slow.getWallTime(siteA);
      slow.runForSeconds(0.01);
      if (writes.removeIf(write -> write.succeeded)) {
        lastReplyTime = time;
      }
    }
    slow.deliverAllMessages();
    slow.waitUntilFollowing(siteA, slow.siteB);

    LossWindow window = slow.getStatus(slow.siteB).promotion().lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(lastReplyTime).isBetween(window.start(), window.end());
  }

  @Test
  void takeoverFromALostTargetOfASwitchoverIsNotLossless() {
    sites.deployment.packets.filter =
        (_, toSite, _, message) ->
            !toSite.equals(sites.siteB) && message instanceof SourceMessage.Open;
    var _ = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getLog(sites.siteB).isSource());
    Instant writeTime = sites.getWallTime(sites.siteB).plusSeconds(1);
    sites.writeKey(sites.siteB, sites.getKey(0));
    sites.isolateSite(sites.siteB);
    sites.deliverAllMessages();
    sites.runForSeconds(10);

    PromotionReport report = sites.promoteSite(sites.siteA, 0);

    assertThat(report.lossless()).isFalse();
    assertThat(report.completeThrough()).isBefore(writeTime);
  }

  @Test
  void switchoverInheritsAProvisionalWindow() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(5);
    Instant firstWriteTime = writeKey(sites.siteA);
    sites.runForSeconds(5);
    sites.switchSource(sites.siteB, sites.siteC);
    assertThat(getReport(sites.siteC).lossWindow().sourceFenced()).isFalse();
    sites.runForSeconds(5);
    Instant lastWriteTime = writeKey(sites.siteA);

    sites.checkConvergence();

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(window.start()).isBefore(firstWriteTime);
    assertThat(window.end()).isAfter(lastWriteTime);
  }

  @Test
  void laterSwitchoverInheritsAClosedWindowWithoutReportingALoss() {
    sites.isolateSite(sites.siteA);
    writeKey(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.checkConvergence();
    sites.runForSeconds(2);

    // Site C has learned of the closed window only from marks.
    sites.isolateSite(sites.siteA);
    PromotionReport report = sites.promoteSite(sites.siteC, 0);

    assertThat(report.lossless()).isTrue();
    assertThat(report.windows())
        .singleElement()
        .returns(true, EpochWindow::inherited)
        .returns(true, EpochWindow::closed);
    assertThat(report.lossWindow().sourceFenced()).as("while site A is silent").isFalse();
    sites.checkConvergence();
    assertThat(getReport(sites.siteC).lossWindow().sourceFenced()).isTrue();
  }

  @Test
  void marksBringAClosedWindowToASinkThatIsPromotedAlone() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.waitUntilFollowing(sites.siteA, sites.siteB);
    sites.runForSeconds(2);
    sites.isolateAllSites();

    PromotionReport report = sites.forcePromotion(sites.siteC, 0);

    assertThat(report.windows())
        .filteredOn(window -> !window.closed())
        .extracting(EpochWindow::source)
        .containsExactly(sites.siteB.name);
  }

  @Test
  void windowCoversAnUnfencedSourceThatRejoinsTheReplacedOne() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(5);
    Instant writeTime = writeKey(sites.siteA);
    sites.runForSeconds(5);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteC, 0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    sites.runForSeconds(3);

    sites.checkConvergence();

    assertThat(getReport(sites.siteC).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void windowStaysOpenFromTheLastContactOfASilentMemberAlsoAfterItsRemoval() {
    sites.runForSeconds(5);
    Instant contactTime = sites.getWallTime(sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant writeTime = sites.getWallTime(sites.siteC);
    writeKey(sites.siteB);
    sites.runForSeconds(5);

    PromotionReport report = sites.promoteSite(sites.siteC, 0);

    for (PromotionReport.LossWindow window :
        List.of(report.lossWindow(), getReport(sites.siteC).lossWindow())) {
      assertThat(window.sourceFenced()).isFalse();
      assertThat(window.start()).isBetween(contactTime.minusSeconds(3), writeTime);
    }
    sites.removeSink(sites.siteC, sites.siteB, /* force= */ false);
    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.sourceFenced()).as("sourceFenced after the removal").isFalse();
    // Only the time of its last report is left, which precedes its last confirmation.
    assertThat(window.start()).isBetween(contactTime.minusSeconds(6), writeTime);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void laterReportsNameARemovedSilentMemberUntilItIsAddedAgain(
      boolean promotedBeforeRemoval, boolean wiped) {
    Site source = promotedBeforeRemoval ? sites.siteC : sites.siteA;
    Site target = promotedBeforeRemoval ? sites.siteA : sites.siteC;
    sites.runForSeconds(30);
    Instant contactTime = sites.getWallTime(source);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant writeTime = sites.getWallTime(source);
    Instant remoteWriteTime = writeKey(sites.siteB);
    sites.runForSeconds(5);
    if (promotedBeforeRemoval) {
      sites.promoteSite(source, 0);
    }
    sites.removeSink(source, sites.siteB, /* force= */ false);
    sites.runForSeconds(5);

    sites.switchSource(source, target);
    PromotionReport switchover = getReport(target);
    sites.runForSeconds(5);
    PromotionReport forecast = sites.runCommand(source, site -> site.promoteSite(true, 0));
    PromotionReport promotion = sites.promoteSite(source, 0);

    for (PromotionReport report : List.of(switchover, forecast, promotion)) {
      assertThat(report.lossWindow().sourceFenced()).as("sourceFenced").isFalse();
      assertThat(report.unfencedRemovedSites())
          .singleElement()
          .returns(sites.siteB.name, RemovedSite::site)
          .satisfies(
              site -> assertThat(site.start()).isBetween(contactTime.minusSeconds(6), writeTime));
    }

    assertThat(promotion.lossWindow().start()).isAfter(writeTime);

    if (wiped) {
      sites.wipeSite(sites.siteB);
    }
    sites.deployment.network.healAll();
    sites.addSink(source, sites.siteB, /* force= */ true);
    sites.checkConvergence();
    sites.runForSeconds(10);

    PromotionReport report = getReport(source);
    assertThat(report.unfencedRemovedSites()).isEmpty();
    assertThat(report.lossWindow().sourceFenced()).isTrue();
    assertThat(wiped ? writeTime : remoteWriteTime)
        .isBetween(report.lossWindow().start(), report.lossWindow().end());
    sites.switchSource(source, target);
    sites.runForSeconds(10);
    assertThat(getReport(target).lossWindow().sourceFenced()).isTrue();
  }

  @Test
  void removalOfAnAnsweringSinkLeavesLaterWindowsFinal() {
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(5);

    sites.switchSource(sites.siteA, sites.siteC);

    assertThat(getReport(sites.siteC).lossWindow().sourceFenced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalWindowCoversASilentMemberThatIsAdmittedWithNewDisks(boolean wipedBeforePromotion) {
    sites.runForSeconds(30);
    Instant contactTime = sites.getWallTime(sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant firstWriteTime = sites.getWallTime(sites.siteC);
    writeKey(sites.siteB);
    Instant lastWriteTime = firstWriteTime;
    sites.runForSeconds(10);
    if (wipedBeforePromotion) {
      // The new disks send reports, but site A cannot admit them.
      sites.wipeSite(sites.siteB);
      sites.connectOnly(sites.siteB, sites.siteC);
      sites.runForSeconds(10);
      sites.forcePromotion(sites.siteC, 0);
    } else {
      sites.promoteSite(sites.siteC, 0);
      sites.runForSeconds(10);
      lastWriteTime = sites.getWallTime(sites.siteC);
      writeKey(sites.siteB);
      sites.wipeSite(sites.siteB);
    }
    sites.checkConvergence();
    sites.runForSeconds(2);

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(window.start()).isBetween(contactTime.minusSeconds(6), firstWriteTime);
    assertThat(window.end()).isAfter(lastWriteTime);
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(10);
    assertThat(getReport(sites.siteC).lossWindow()).isEqualTo(window);
  }

  @Test
  void finalWindowCoversASilentMemberThatIsReset() {
    sites.runForSeconds(30);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant writeTime = writeKey(sites.siteB);
    sites.runForSeconds(10);
    sites.promoteSite(sites.siteC, 0);
    sites.requireResult(sites.deployment.operator.resetSink(sites.siteC, sites.siteB));

    sites.checkConvergence();

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(writeTime).isBetween(window.start(), window.end());
  }

  @Test
  void windowAndForecastCoverASilentMemberIfTheSourceIsLostToo() {
    sites.runForSeconds(30);
    Instant contactTime = sites.getWallTime(sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant writeTime = sites.getWallTime(sites.siteC);
    writeKey(sites.siteB);
    sites.runForSeconds(10);
    sites.isolateAllSites();

    PromotionReport forecast =
        sites.runCommand(
            sites.siteC, operations -> operations.forcePromotion(/* dryRun= */ true, 0));
    PromotionReport report = sites.forcePromotion(sites.siteC, 0);

    assertThat(List.of(forecast, report, getReport(sites.siteC)))
        .allSatisfy(checked -> assertThat(checked.lossWindow().start()).isBefore(writeTime));
    assertThat(report.lossWindow().start())
        .isAfter(Collections.min(List.of(contactTime, report.completeThrough())).minusSeconds(6));
  }

  @Test
  void windowStartsWithTheEpochIfTheLastContactOfASilentMemberIsUnknown() {
    // The window starts on the slower clock.
    sites.siteC.nodes.forEach(node -> node.jumpClock(Duration.ofHours(3).toMillis()));
    sites.runForSeconds(30);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    writeKey(sites.siteB);
    sites.runForSeconds(10);
    sites.isolateAllSites();
    sites.siteC.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    sites.runForSeconds(5);

    assertThat(sites.forcePromotion(sites.siteC, 0).lossWindow().start().toEpochMilli())
        .isLessThanOrEqualTo(sites.siteA.document.epochs().knownEpochs().getFirst().startMillis());
  }

  @Test
  void windowCoversAnUnseenRivalOnceItReturns() {
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    Instant writeTime = writeKey(sites.siteB);
    sites.runForSeconds(5);
    assertThat(sites.promoteSite(sites.siteC, 0).unansweredSites())
        .containsExactly(sites.siteB.name);

    sites.checkConvergence();

    PromotionReport report = getReport(sites.siteC);
    assertThat(report.lossless()).isFalse();
    assertThat(report.lossWindow().start()).isBefore(writeTime);
    assertThat(report.lossWindow().end()).isAfter(writeTime);
  }

  @Test
  void windowCoversASourceThatWasWipedAndRefilled() {
    sites.isolateSite(sites.siteA);
    Instant writeTime = writeKey(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.wipeSite(sites.siteA);

    sites.checkConvergence();

    PromotionReport report = getReport(sites.siteB);
    assertThat(report.lossless()).isFalse();
    assertThat(report.lossWindow().sourceFenced()).isTrue();
    assertThat(report.lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void windowStartsAtTheLastMarkAlthoughAnotherSinkWasCutOffEarlier() {
    sites.wipeSite(sites.siteB);
    sites.waitUntilStreaming();
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(5);
    Instant completeTime = sites.getEarliestTime(sites.siteA, sites.siteC);
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteC, 0);

    sites.checkConvergence();

    assertThat(getReport(sites.siteC).lossWindow().start()).isAfter(completeTime);
  }

  @Test
  void windowOfALaggingCandidateStartsAtTheLastMarkOfItsDonor() {
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(20);
    Instant completeTime = sites.getEarliestTime(sites.siteA, sites.siteB);
    sites.runForSeconds(2);
    sites.connectOnly(sites.siteB, sites.siteC);
    Instant cutTime = sites.getEarliestTime(sites.siteA, sites.siteB);

    assertThat(sites.promoteSite(sites.siteB, 0).lossWindow().start())
        .isBetween(completeTime, cutTime);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3, 3})
  void windowStartsBeforeTheLossOnTheClocksOfBothSites(long sourceLeadHours) {
    sites.findLeader(sites.siteA).jumpClock(Duration.ofHours(sourceLeadHours).toMillis());
    sites.runForSeconds(10);
    sites.isolateSite(sites.siteA);
    Instant cutTime = sites.getEarliestTime(sites.siteA, sites.siteB);

    assertThat(sites.promoteSite(sites.siteB, 0).lossWindow().start())
        .isBetween(cutTime.minusSeconds(2), cutTime);
  }

  @Test
  void removalOfASiteIsNoAnswerFromIt() {
    sites.isolateSite(sites.siteA);
    Instant writeTime = writeKey(sites.siteA);
    sites.promoteSite(sites.siteC, 0);
    sites.runForSeconds(3);

    sites.removeSink(sites.siteC, sites.siteA, /* force= */ false);
    sites.runForSeconds(5);

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.start()).isBefore(writeTime);
    assertThat(window.sourceFenced()).isFalse();
  }

  @Test
  void windowOfAnEpochWhoseSourceLostWritesWithItsDisksStartsWithTheEpoch() {
    sites.isolateSite(sites.siteC);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.rollBackWrite(sites.siteA, sites.getKey(0));
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
    sites.writeKey(sites.siteA, sites.getKey(1));
    sites.runForSeconds(10);
    sites.connectOnly(sites.siteB, sites.siteC);

    assertThat(sites.forcePromotion(sites.siteC, 0).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void dryRunIsNotNarrowerThanThePromotionAfterALatencyIncrease() {
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(2);
    LossWindow forecast =
        sites.runCommand(sites.siteB, site -> site.promoteSite(true, 0)).lossWindow();

    sites.deployment.setLatency(sites.siteA, sites.siteB, 300);
    sites.runForSeconds(3);
    sites.isolateAllSites();

    // The sink rounds its times to milliseconds.
    assertThat(sites.forcePromotion(sites.siteB, 0).lossWindow().start())
        .isAfterOrEqualTo(forecast.start().minusMillis(1));
  }

  private Instant writeKey(Site source) {
    sites.writeKey(source, sites.getKey(0));
    return sites.getWallTime(source);
  }

  private PromotionReport getReport(Site source) {
    SiteStatus status = sites.getStatus(source);
    assertThat(status.role()).isEqualTo(SiteStatus.Role.SOURCE);
    return status.promotion();
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.config.Address;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code sink remove} and {@code sink add} of sites that keep their data. */
final class SinkMembershipTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);

  @Test
  void formerSourceCannotRemoveASinkOfItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    forceRemoval(sites.siteA, sites.siteC);

    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);

    assertThat(listSinks(sites.siteB)).containsExactly(sites.siteA.name, sites.siteC.name);
    sites.checkConvergence();
  }

  @Test
  void formerSourceCannotRemoveItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    forceRemoval(sites.siteA, sites.siteB);

    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);
    assertThat(sites.getStatus(sites.siteA).source()).isEqualTo(sites.siteB.name);
    sites.promoteSite(sites.siteC, 0);

    assertThat(listSinks(sites.siteC)).containsExactly(sites.siteA.name, sites.siteB.name);
    sites.checkConvergence();
  }

  @Test
  void formerSourceCannotUndoARemovalByItsSuccessor() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    forceRemoval(sites.siteB, sites.siteC);

    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(15);

    assertThat(listSinks(sites.siteB)).containsExactly(sites.siteA.name);
  }

  @Test
  void sinkThatIsAddedAgainConvergesWhileTheSourceServes() {
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    removeSink(sites.siteA, sites.siteC);
    sites.deleteKey(sites.siteA, sites.getKey(0));
    sites.writeKey(sites.siteA, sites.getKey(1));
    SiteNode leader = sites.findLeader(sites.siteA);
    leader.killProcess();
    leader.startProcess();
    sites.runForSeconds(3);

    addSink(sites.siteA, sites.siteC);

    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isTrue();
    sites.checkConvergence();
  }

  @Test
  void sinkThatIsAddedAgainStillRevealsARollbackOfTheSource() {
    SiteNode source = sites.findLeader(sites.siteA);
    removeSink(sites.siteA, sites.siteB);
    removeSink(sites.siteA, sites.siteC);
    sites.deployment.history.recording = false;
    source.killProcess();
    SiteNode.DataDirectory earlierData = source.copyData();
    source.startProcess();
    sites.runForSeconds(3);
    addSink(sites.siteA, sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    source.killProcess();
    source.restoreData(earlierData);
    source.startProcess();
    sites.runForSeconds(3);

    addSink(sites.siteA, sites.siteC);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteC).cause())
        .contains("that this source has lost");
    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isFalse();
  }

  @Test
  void sinkThatIsAddedAgainRevivesNoDeletedKey() {
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.runForSeconds(8);
    removeSink(sites.siteB, sites.siteC);
    sites.deleteKey(sites.siteB, key);

    sites.deployment.healLink(sites.siteB, sites.siteC);
    addSink(sites.siteB, sites.siteC);

    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(-1);
    assertThat(sites.getStatus(sites.siteC).unresolvedWrites().quarantinedKeyCount()).isOne();
    sites.checkConvergence();
  }

  @Test
  void addedSinkListsAndRefusesItsLead() {
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    forceRemoval(sites.siteB, sites.siteC);
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.deployment.network.healAll();

    addSink(sites.siteB, sites.siteC);

    assertThat(sites.listLostWrites(sites.siteC)).containsExactly(write);
    assertThat(sites.getStatus(sites.siteC).unresolvedWrites().quarantinedKeyCount()).isOne();
    sites.checkConvergence();
  }

  @Test
  void windowCoversARemovedSourceThatReturnsAfterASwitchover() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(3);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Instant firstWriteTime = sites.getWallTime(sites.siteA);
    removeSink(sites.siteB, sites.siteA);
    sites.runForSeconds(8);
    sites.switchSource(sites.siteB, sites.siteC);
    sites.runForSeconds(3);
    sites.writeKey(sites.siteA, sites.getKey(1));
    Instant lastWriteTime = sites.getWallTime(sites.siteA);

    sites.deployment.reconnectSite(sites.siteA);
    addSink(sites.siteC, sites.siteA);

    var report = sites.getStatus(sites.siteC).promotion();
    assertThat(report.lossless()).isFalse();
    assertThat(report.lossWindow().start()).isBefore(firstWriteTime);
    assertThat(report.lossWindow().end()).isAfter(lastWriteTime);
  }

  @Test
  void progressCoversASinkThatWasAddedAfterTheLastMark() {
    sites.isolateSite(sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    removeSink(sites.siteA, sites.siteC);
    sites.runForSeconds(2);
    sites.deployment.packets.filter = (_, _, _, _) -> true;
    addSink(sites.siteA, sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);

    SiteStatus.Sink report = sites.getSinkStatus(sites.siteB, sites.siteC);

    assertThat(report.pendingWrites()).isEqualTo(1);
    assertThat(report.progress().completeThrough()).isEqualTo(Instant.EPOCH);
    assertThat(sites.getSinkStatus(sites.siteB, sites.siteA).pendingWrites()).isZero();
  }

  @Test
  void newSourceInheritsTheUnknownProgressOfAWipedSink() {
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    sites.runCommand(sites.siteA, operations -> operations.setSinkPaused(sites.siteC.name, true));
    sites.wipeSite(sites.siteC);
    sites.runForSeconds(10);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);

    SiteStatus.Progress progress = sites.getSinkProgress(sites.siteB, sites.siteC);

    assertThat(progress.completeThrough()).isEqualTo(Instant.EPOCH);
  }

  @Test
  void newSourceReportsTheLagOfASeededSinkWhileAnotherIsEmpty() {
    var fourSites =
        ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site emptySite = fourSites.deployment.sites.getLast();
    fourSites.writeKey(fourSites.siteA, fourSites.getKey(0));
    Backups.Backup backup = fourSites.createBackup(fourSites.siteA);
    fourSites.writeKey(fourSites.siteA, fourSites.getKey(1));
    Instant writeTime = fourSites.getWallTime(fourSites.siteB);
    fourSites.runForSeconds(3);
    fourSites.deployment.packets.filter =
        (_, _, _, message) -> message instanceof SourceMessage.Start;
    fourSites.wipeSite(emptySite);
    fourSites.runForSeconds(10);
    fourSites.wipeSite(fourSites.siteC);
    fourSites.isolateAllSites();
    fourSites.startRestore(fourSites.siteC, backup, /* asSource= */ false);
    fourSites.forcePromotion(fourSites.siteB, 0);
    fourSites.runForSeconds(10);

    fourSites.deployment.healLink(fourSites.siteB, fourSites.siteC);
    fourSites.runForSeconds(5);

    assertThat(fourSites.getSinkProgress(fourSites.siteB, fourSites.siteC).completeThrough())
        .as("completeThrough")
        .isBefore(writeTime);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterReportCoversARemovedSourceUntilItHasRejoined(boolean targetJoinsLater) {
    Instant cutTime = getEarliestWallTime();
    Instant writeTime = removeUnfencedSource();
    Instant removalTime = getEarliestWallTime();
    if (targetJoinsLater) {
      sites.wipeSite(sites.siteC);
      sites.isolateSite(sites.siteA);
    }
    sites.runForSeconds(20);
    assertThat(sites.getStatus(sites.siteB).promotion().lossWindow().sourceFenced()).isFalse();
    var forecast = sites.runCommand(sites.siteC, site -> site.promoteSite(true, 0));

    var window = switchSource(sites.siteB, sites.siteC);

    assertThat(window.sourceFenced()).as("sourceFenced").isFalse();
    assertThat(window.start()).isEqualTo(window.end());
    assertThat(forecast.lossWindow().sourceFenced()).isFalse();
    assertThat(forecast.lossWindow().start()).isAfter(removalTime);
    assertCoversSiteA(forecast, writeTime);
    assertCoversSiteA(sites.getStatus(sites.siteC).promotion(), writeTime);

    sites.deployment.reconnectSite(sites.siteA);
    addSink(sites.siteC, sites.siteA);
    sites.runForSeconds(20);
    window = sites.getStatus(sites.siteC).promotion().lossWindow();
    assertThat(writeTime).isBetween(window.start(), window.end());
    if (!targetJoinsLater) {
      assertThat(window.start()).isAfter(cutTime.minusSeconds(5));
    }
    window = switchSource(sites.siteC, sites.siteB);
    assertThat(window.sourceFenced()).isTrue();
    assertThat(window.start()).isAfter(removalTime);
    assertThat(sites.getStatus(sites.siteB).promotion().unfencedRemovedSites()).isEmpty();
  }

  @Test
  void laterFailoverReportsTheWindowOfARemovedSourceSeparately() {
    Instant writeTime = removeUnfencedSource();
    sites.runForSeconds(30);
    Instant cutTime = getEarliestWallTime();
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.promoteSite(sites.siteC, 0);

    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.runForSeconds(8);

    var window = sites.getStatus(sites.siteC).promotion().lossWindow();
    assertThat(window.start()).isBetween(cutTime.minusSeconds(5), cutTime);
    assertThat(window.sourceFenced()).isFalse();
    PromotionReport report = sites.getStatus(sites.siteC).promotion();
    assertThat(report.windows())
        .filteredOn(epochWindow -> !epochWindow.closed())
        .extracting(PromotionReport.EpochWindow::source)
        .containsExactly(sites.siteA.name);
    assertCoversSiteA(report, writeTime);
    assertThat(report.unfencedRemovedSites().getFirst().start())
        .isAfter(getEarliestWallTime().minusSeconds(70));
  }

  @Test
  void windowThatAwaitedARemovedSourceStaysProvisionalInARaisedEpoch() {
    Instant cutTime = sites.getWallTime(sites.siteB);
    var _ = removeUnfencedSource();

    sites.runCommand(sites.siteB, site -> site.resetSink(sites.siteC.name, true, true));
    sites.waitUntilEpochEntered(sites.siteB, 3);
    sites.runForSeconds(8);

    var window = sites.getStatus(sites.siteB).promotion().lossWindow();
    assertThat(window.sourceFenced()).as("sourceFenced").isFalse();
    assertThat(window.start()).isBefore(cutTime);
  }

  @Test
  void sourceThatIsRemovedAfterItsSwitchoverLeavesLaterWindowsFinal() {
    sites.switchSource(sites.siteA, sites.siteB);
    removeSink(sites.siteB, sites.siteA);

    assertThat(switchSource(sites.siteB, sites.siteC).sourceFenced()).isTrue();
    assertThat(sites.getStatus(sites.siteC).promotion().unfencedRemovedSites()).isEmpty();
  }

  @Test
  void windowCoversASiteThatWasPromotedWhileItWasRemoved() {
    sites.isolateSite(sites.siteC);
    removeSink(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    sites.writeKey(sites.siteC, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteC);
    sites.runForSeconds(8);
    sites.switchSource(sites.siteA, sites.siteB);
    sites.switchSource(sites.siteB, sites.siteA);

    sites.deployment.reconnectSite(sites.siteC);
    addSink(sites.siteA, sites.siteC);
    sites.runForSeconds(10);

    var report = sites.getStatus(sites.siteA).promotion();
    assertThat(report.lossless()).isFalse();
    assertThat(writeTime).isBetween(report.lossWindow().start(), report.lossWindow().end());
  }

  @Test
  void windowCoversAPromotedSiteThatIsAddedBeforeAnySinkFollows() {
    sites.isolateSite(sites.siteC);
    removeSink(sites.siteA, sites.siteC);
    sites.siteC.membershipChanged = true;
    sites.forcePromotion(sites.siteC, 0);
    sites.writeKey(sites.siteC, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteC);
    sites.runForSeconds(8);
    sites.deployment.packets.filter = (_, _, _, _) -> true;
    sites.forcePromotion(sites.siteB, 5);
    addSink(sites.siteB, sites.siteC);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.deployment.reconnectSite(sites.siteC);
    sites.runForSeconds(20);

    var window = sites.getStatus(sites.siteB).promotion().lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(writeTime).isBetween(window.start(), window.end());
  }

  @Test
  void windowAwaitsAPredecessorThatARivalHasRemoved() {
    sites.isolateSite(sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    forceRemoval(sites.siteC, sites.siteA);

    sites.deployment.packets.filter = (_, _, _, _) -> true;
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.runForSeconds(6);

    sites.forcePromotion(sites.siteB, 5);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.runForSeconds(8);

    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isTrue();
    assertThat(sites.getStatus(sites.siteB).promotion().unfencedRemovedSites())
        .extracting(PromotionReport.RemovedSite::site)
        .containsExactly(sites.siteA.name);
  }

  @Test
  void windowCoversARemovedSinksPromotionOnceThatSiteHasReturned() {
    sites.isolateSite(sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    sites.writeKey(sites.siteC, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteC);
    removeSink(sites.siteA, sites.siteC);
    sites.runForSeconds(8);

    var _ = switchSource(sites.siteA, sites.siteB);
    sites.deployment.reconnectSite(sites.siteC);
    addSink(sites.siteB, sites.siteC);

    var window = sites.getStatus(sites.siteB).promotion().lossWindow();
    assertThat(writeTime).isBetween(window.start(), window.end());
  }

  /** A window starts no later on its source's clock than on the promoted site's. */
  private Instant getEarliestWallTime() {
    return sites.deployment.sites.stream()
        .map(sites::getWallTime)
        .min(Instant::compareTo)
        .orElseThrow();
  }

  private void assertCoversSiteA(PromotionReport report, Instant writeTime) {
    assertThat(report.unfencedRemovedSites())
        .as("unfencedRemovedSites")
        .extracting(PromotionReport.RemovedSite::site)
        .containsExactly(sites.siteA.name);
    assertThat(report.unfencedRemovedSites().getFirst().start()).isBefore(writeTime);
  }

  /** Returns when, on its own clock, site A wrote after site B had replaced it. */
  private Instant removeUnfencedSource() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(3);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteA);
    removeSink(sites.siteB, sites.siteA);
    sites.siteA.membershipChanged = true;
    return writeTime;
  }

  private PromotionReport.LossWindow switchSource(Site source, Site target) {
    sites.switchSource(source, target);
    sites.runForSeconds(3);
    return sites.getStatus(target).promotion().lossWindow();
  }

  private void addSink(Site source, Site sink) {
    List<Address> addresses =
        sink.nodes.stream().map(node -> node.getClusterNode().addresses().link()).toList();
    Operator operator = sites.deployment.operator;
    var _ =
        operator
            .awaitResult(
                operator.submitCommand(
                    source, site -> site.getMembership().addSink(sink.name, addresses)))
            .orElseThrow();
    sites.runForSeconds(8);
  }

  private void removeSink(Site source, Site sink) {
    removeSink(source, sink, /* force= */ false);
  }

  private void forceRemoval(Site source, Site sink) {
    removeSink(source, sink, /* force= */ true);
  }

  private void removeSink(Site source, Site sink, boolean force) {
    sink.membershipChanged = true;
    sites.deployment.history.quorumOverridden = true;
    Operator operator = sites.deployment.operator;
    var _ =
        operator
            .awaitResult(
                operator.submitCommand(
                    source, site -> site.getMembership().removeSink(sink.name, force)))
            .orElseThrow();
    sites.runForSeconds(1);
  }

  private List<String> listSinks(Site source) {
    return sites.getStatus(source).sinks().stream().map(SiteStatus.Sink::name).toList();
  }
}

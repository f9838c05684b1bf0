package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink's progress is reported with its worst value unless the reporter has evidence. */
final class UnknownProgressTest {
  @Test
  void pendingWritesOfAnUnreachableSinkSurviveSwitchovers() {
    var sites = ScriptedSites.startSites(1);
    writeKeys(sites, sites.siteA, 3);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    writeKeys(sites, sites.siteA, 5);

    sites.switchSource(sites.siteA, sites.siteB);
    assertThat(sites.getSinkStatus(sites.siteB, sites.siteC).pendingWrites()).isEqualTo(5);

    sites.runForSeconds(5);
    sites.switchSource(sites.siteB, sites.siteA);
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteC).pendingWrites()).isEqualTo(5);
  }

  @Test
  void leaderWithoutAMajorityReportsNoPendingWrites() {
    var sites = ScriptedSites.startSites(3);
    SiteNode leader = sites.findLeader(sites.siteA);
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteB).pendingWrites()).isZero();

    sites.siteA.nodes.stream().filter(node -> !node.equals(leader)).forEach(SiteNode::killProcess);

    assertThat(sites.getSinkStatus(sites.siteA, sites.siteB).pendingWrites()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedSinkIsCompleteOnlyIfItKeepsItsDisks(boolean wiped) {
    var sites = ScriptedSites.startSites(1);
    writeKeys(sites, sites.siteA, 5);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.runForSeconds(2);
    pauseSink(sites, sites.siteA, sites.siteB);

    if (wiped) {
      sites.wipeSite(sites.siteB);
    } else {
      restartSite(sites.siteB);
    }
    sites.runForSeconds(10);
    sites.isolateSite(sites.siteA);
    restartSite(sites.siteA);
    sites.runForSeconds(5);

    SiteStatus.Sink sink = sites.getSinkStatus(sites.siteA, sites.siteB);
    assertThat(sink.pendingWrites()).isEqualTo(wiped ? 5 : 0);
    assertThat(sink.progress().completeThrough().isAfter(writeTime)).isEqualTo(!wiped);
  }

  @Test
  void pausedSinkFencesItsFormerSource() {
    var sites = ScriptedSites.startSites(1);
    pauseSink(sites, sites.siteA, sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    sites.deployment.healLink(sites.siteA, sites.siteC);

    sites.waitUntil(() -> sites.getLog(sites.siteA).role != PartitionRole.SOURCE);
  }

  @Test
  void sinkThatAPromotedSiteHasPausedLeavesOneSource() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    pauseSink(sites, sites.siteC, sites.siteB);

    sites.deployment.healLink(sites.siteB, sites.siteC);

    sites.waitUntil(() -> sites.getLog(sites.siteA).role != PartitionRole.SOURCE);
    sites.writeKey(sites.siteC, sites.getKey(0));
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedTimeInTheFutureIsUnknownEvenAfterItHasPassed(boolean rebooted) {
    var sites = ScriptedSites.startSites(1);
    SiteNode node = sites.siteB.nodes.getFirst();
    node.jumpClock(Duration.ofSeconds(20).toMillis());
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.writeKey(sites.siteA, sites.getKey(0));
    node.jumpClock(-Duration.ofSeconds(20).toMillis());
    Instant writeTime = sites.getWallTime(sites.siteB);
    if (rebooted) {
      node.losePower();
    } else {
      assertThat(sites.getStatus(sites.siteB).upstream().completeThrough()).isBefore(writeTime);
    }

    restartSite(sites.siteB);
    sites.runForSeconds(30);
    restartSite(sites.siteB);
    sites.runForSeconds(5);

    assertThat(sites.getStatus(sites.siteB).upstream().lagSeconds()).isGreaterThan(35);
    assertThat(sites.forcePromotion(sites.siteB, 0).completeThrough()).isBefore(writeTime);
  }

  @Test
  void lagIsUnknownOnceAForcedEpochOfTheSameSourceIsPromised() {
    var sites = ScriptedSites.startSites(1);
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB, sites.siteC);
    sites.runForSeconds(2);
    Instant completeTime = sites.getStatus(sites.siteC).upstream().completeThrough();
    sites.dropMessages(sites.siteC, SourceMessage.Open.class);
    sites.wipeSite(sites.siteA);
    sites.runForSeconds(10);

    // Its new epoch may continue a branch that the sink has never followed.
    sites.forcePromotion(sites.siteA, 0);

    assertThat(sites.getStatus(sites.siteC).upstream().completeThrough())
        .isBefore(completeTime.minusSeconds(2));
  }

  @Test
  void lagIsUnknownOnceASinkLeavesAForcedEpoch() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(4));
    Site siteD = sites.deployment.sites.getLast();
    sites.splitSites(sites.siteB, siteD);
    sites.runForSeconds(10);
    sites.forcePromotion(sites.siteB, 0);
    sites.replicateWrite(sites.siteB, sites.getKey(0), siteD);
    sites.runForSeconds(2);
    Instant completeTime = sites.getStatus(siteD).upstream().completeThrough();
    assertThat(completeTime).isAfter(Instant.EPOCH);
    sites.dropMessages(siteD, SourceMessage.class);

    // The same source ratifies its epoch, and might have continued a rival's branch instead.
    sites.splitSites(sites.siteA);
    sites.runForSeconds(15);

    assertThat(sites.getStatus(siteD).upstream().completeThrough()).isEqualTo(Instant.EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagOfAnAddedSiteIsUnknownOnceItHasPromisedAnotherEpoch(boolean wiped) {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(4));
    Site siteD = sites.deployment.sites.getLast();
    sites.removeSink(sites.siteA, siteD, /* force= */ false);
    if (wiped) {
      sites.wipeSite(siteD);
    }
    sites.splitSites(sites.siteA, siteD);
    sites.runForSeconds(5);
    sites.promoteSite(sites.siteB, 0);
    Instant writeTime = sites.getWallTime(siteD);
    sites.writeKey(sites.siteB, sites.getKey(0));
    // The promotion has not waited for this site, which only the former source feeds.
    var _ = sites.deployment.operator.addSink(sites.siteA, siteD, /* force= */ false);
    sites.waitUntil(() -> sites.getStatus(siteD).upstream().completeThrough().isAfter(writeTime));

    sites.dropMessages(siteD, SourceMessage.class);
    sites.splitSites(sites.siteA);
    var _ = sites.deployment.operator.addSink(sites.siteB, siteD, /* force= */ false);
    sites.waitUntilEpochEntered(siteD, 2);

    assertThat(sites.getStatus(siteD).upstream().completeThrough()).isBefore(writeTime);
  }

  @Test
  void formerSourceTrustsNoAcknowledgementOfASiteThatWasEmptiedAfterItsFork() {
    var sites = ScriptedSites.startSites(1);
    sites.splitSites(sites.siteA);
    sites.runForSeconds(5);
    sites.promoteSite(sites.siteB, 0);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.replicateWrite(sites.siteB, sites.getKey(0), sites.siteC);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteB);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(
        () -> sites.getSinkProgress(sites.siteA, sites.siteB).completeThrough().isAfter(writeTime));

    sites.connectOnly(sites.siteA, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteA, 2);

    assertThat(sites.getStatus(sites.siteA).upstream().completeThrough()).isBefore(writeTime);
  }

  @Test
  void lagIsUnknownIfTheNextEpochContinuesAForcedOneBelowThePromise() {
    var sites = ScriptedSites.startSites(1);
    sites.splitSites(sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    Instant writeTime = sites.getWallTime(sites.siteB);
    sites.writeKey(sites.siteC, sites.getKey(0));
    sites.runForSeconds(2);
    // The majority's candidate lacks a write and cannot copy it, so its epoch is never forked.
    sites.deployment.packets.filter = (_, _, _, _) -> true;
    sites.writeKey(sites.siteA, sites.getKey(1));
    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteB, 2);
    sites.deployment.network.healAll();
    sites.runForSeconds(5);

    sites.promoteSite(sites.siteC, 0);

    assertThat(sites.getStatus(sites.siteB).upstream().completeThrough()).isBefore(writeTime);
  }

  @Test
  void sourceOnOlderDisksIsNotCompleteOnceItHearsOfItsOwnLaterEpoch() {
    var sites = ScriptedSites.startSites(1);
    sites.runForSeconds(2);
    SiteDisks olderDisks = SiteDisks.copyDisks(sites.siteA);
    sites.switchSource(sites.siteA, sites.siteB);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.replicateWrite(sites.siteB, sites.getKey(0), sites.siteA, sites.siteC);
    sites.switchSource(sites.siteB, sites.siteA);
    sites.waitUntilStreaming();
    olderDisks.rollBack(sites.deployment);
    sites.deployment.startNodes();
    sites.waitUntilEpochEntered(sites.siteA, 3);
    sites.dropMessages(sites.siteA, SourceMessage.class);

    sites.forcePromotion(sites.siteC, 0);

    assertThat(sites.getStatus(sites.siteA).upstream().completeThrough()).isBefore(writeTime);
  }

  @Test
  void lagIsUnknownOnceASinkFollowsTheSourceOfASeparateBranch() {
    var sites = ScriptedSites.startSites(1);
    sites.splitSites(sites.siteA);
    sites.runForSeconds(5);
    sites.promoteSite(sites.siteB, 0);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ true);
    Instant writeTime = sites.getWallTime(sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    sites.dropMessages(sites.siteC, SourceMessage.class);

    // A source without other members raises its epoch with a majority.
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ true);
    sites.waitUntilEpochEntered(sites.siteC, 3);

    assertThat(sites.getStatus(sites.siteC).upstream().completeThrough()).isBefore(writeTime);
  }

  private static void writeKeys(ScriptedSites sites, Site source, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      sites.writeKey(source, sites.getKey(index));
    }
  }

  private static void restartSite(Site site) {
    site.nodes.forEach(SiteNode::killProcess);
    site.nodes.forEach(SiteNode::startProcess);
  }

  private static void pauseSink(ScriptedSites sites, Site source, Site sink) {
    sites.runCommand(source, operations -> operations.setSinkPaused(sink.name, true));
    sites.runForSeconds(1);
  }
}

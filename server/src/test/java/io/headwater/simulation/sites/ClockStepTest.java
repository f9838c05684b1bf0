package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A wall clock is set back by less than the age of the stored times, so none is in the future. */
final class ClockStepTest {
  private static final int OUTAGE_SECONDS = 30;
  private static final long STEP_MILLIS = -20_400;

  private ScriptedSites sites;

  @Test
  void stepWhileTheProcessIsDownHidesNoLag() {
    writeDuringOutage(1);
    SiteNode node = sites.findLeader(sites.siteB);
    node.killProcess();
    node.jumpClock(STEP_MILLIS);
    Instant writeTime = sites.getWallTime(sites.siteB).minusSeconds(OUTAGE_SECONDS);
    node.startProcess();
    sites.runForSeconds(5);

    assertThat(getSinkLagSeconds()).isGreaterThan(OUTAGE_SECONDS);
    assertThat(sites.forcePromotion(sites.siteB, 0).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void stepDuringARebootHidesNoLag() {
    writeDuringOutage(1);
    SiteNode node = sites.findLeader(sites.siteB);
    node.losePower();
    node.jumpClock(STEP_MILLIS);
    node.startProcess();
    sites.runForSeconds(5);

    assertThat(getSinkLagSeconds()).isGreaterThan(OUTAGE_SECONDS + 5);
    sites.checkConvergence();
    assertThat(getSinkLagSeconds()).isLessThan(2);
  }

  @Test
  void stepDuringARebootHidesNoLagOfASinkThatIsAddedLater() {
    sites = ScriptedSites.startSites(1);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.isolateSite(sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(OUTAGE_SECONDS);
    SiteNode node = sites.findLeader(sites.siteA);
    node.losePower();
    node.jumpClock(STEP_MILLIS);
    node.startProcess();
    sites.runForSeconds(5);

    sites.addSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(1);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteC).lagSeconds())
        .isGreaterThan(OUTAGE_SECONDS);
  }

  @Test
  void stepBeforeALeaderChangeHidesNoLag() {
    writeDuringOutage(3);
    sites.deployment.getNodes().forEach(node -> node.jumpClock(STEP_MILLIS));
    sites.runForSeconds(0.2);
    sites.findLeader(sites.siteA).losePower();
    sites.findLeader(sites.siteB).losePower();
    sites.runForSeconds(5);

    assertThat(getSinkLagSeconds()).isGreaterThan(OUTAGE_SECONDS);
    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).lagSeconds())
        .isGreaterThan(OUTAGE_SECONDS);
  }

  @Test
  void stepDuringAStalledEpochChangeHidesNoLag() {
    writeDuringOutage(1);
    sites.switchSource(sites.siteA, sites.siteC);
    sites.runForSeconds(1);
    SiteNode node = sites.findLeader(sites.siteB);
    node.disk.setFull(true);
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.runForSeconds(5);
    assertThat(sites.getLog(sites.siteB).position.epoch())
        .isLessThan(sites.getLog(sites.siteC).position.epoch());

    node.jumpClock(STEP_MILLIS);

    assertThat(getSinkLagSeconds()).isGreaterThan(OUTAGE_SECONDS);
  }

  @Test
  void stepAtTheFormerSourceHidesNoLag() {
    writeDuringOutage(1);
    sites.findLeader(sites.siteA).jumpClock(STEP_MILLIS);
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteC, 0);

    assertThat(sites.getSinkProgress(sites.siteC, sites.siteB).lagSeconds())
        .isGreaterThan(OUTAGE_SECONDS);
  }

  @Test
  void closedWindowSpansTheReadingsBeforeAndAfterAStep() {
    sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(1);
    Instant timeBeforeStep = sites.getWallTime(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.findLeader(sites.siteA).jumpClock(STEP_MILLIS);
    Instant timeAfterStep = sites.getWallTime(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(1));

    sites.checkConvergence();

    var window = sites.getStatus(sites.siteB).promotion().lossWindow();
    assertThat(window.start()).isBefore(timeAfterStep);
    assertThat(window.end()).isAfter(timeBeforeStep);
  }

  @Test
  void windowOfABackupFromTheFutureStartsWithItsEpoch() {
    sites = ScriptedSites.startSites(1);
    Instant timeBeforeStep = sites.getWallTime(sites.siteA);
    sites.findLeader(sites.siteA).jumpClock(-10 * STEP_MILLIS);
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.wipeSite(sites.siteB);
    sites.wipeSite(sites.siteC);

    sites.restoreSource(sites.siteA, backup);

    assertThat(sites.getStatus(sites.siteA).promotion().completeThrough()).isBefore(timeBeforeStep);
  }

  @Test
  void windowOfARestoreIsOnTheClockOfTheLostSource() {
    sites = ScriptedSites.startSites(1);
    sites.findLeader(sites.siteA).jumpClock(-STEP_MILLIS);
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.wipeSite(sites.siteB);
    sites.wipeSite(sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.runForSeconds(OUTAGE_SECONDS);
    sites.wipeSite(sites.siteA);
    sites.deployment.network.healAll();

    sites.restoreSource(sites.siteA, backup);

    assertThat(sites.getStatus(sites.siteA).promotion().completeThrough())
        .isBetween(writeTime.minusSeconds(5), writeTime);
  }

  @Test
  void leaderWithASlowerClockHidesNoLag() {
    writeDuringOutage(3);
    sites.findLeader(sites.siteB).losePower();
    sites.siteB.nodes.forEach(node -> node.jumpClock(STEP_MILLIS));
    Instant writeTime = sites.getWallTime(sites.siteB).minusSeconds(OUTAGE_SECONDS);
    sites.runForSeconds(5);

    assertThat(getSinkLagSeconds()).isBetween(OUTAGE_SECONDS + 5.0, OUTAGE_SECONDS + 7.0);
    assertThat(sites.forcePromotion(sites.siteB, 0).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void sourceLeaderWithAFasterClockLeavesTheLagKnown() {
    sites = ScriptedSites.startSites(3);
    sites.runForSeconds(5);
    SiteNode leader = sites.findLeader(sites.siteA);
    leader.jumpClock(-STEP_MILLIS);
    writeDuringOutage();
    leader.losePower();
    sites.runForSeconds(5);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).lagSeconds())
        .isBetween(OUTAGE_SECONDS + 5.0, OUTAGE_SECONDS + 7.0);
  }

  /** Leaves site B isolated and without a write that is {@link #OUTAGE_SECONDS} old. */
  private void writeDuringOutage(int nodeCount) {
    sites = ScriptedSites.startSites(nodeCount);
    writeDuringOutage();
  }

  private void writeDuringOutage() {
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(OUTAGE_SECONDS);
  }

  private double getSinkLagSeconds() {
    return sites.getStatus(sites.siteB).upstream().lagSeconds();
  }

  @Test
  void stepDuringARebootOfTheFormerSourceHidesNoLag() {
    writeDuringOutage(1);
    SiteNode node = sites.findLeader(sites.siteA);
    node.losePower();
    node.jumpClock(STEP_MILLIS);
    node.startProcess();
    sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteC);
    sites.runForSeconds(2);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.promoteSite(sites.siteC, 0);

    assertThat(sites.getSinkProgress(sites.siteC, sites.siteB).lagSeconds())
        .isGreaterThan(OUTAGE_SECONDS);
  }
}

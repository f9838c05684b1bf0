package io.headwater.simulation.sites;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Expected failures in which a site acts before any evidence of a fault or takeover reaches it. */
final class UndetectedFaultTest {
  @Test
  void isolatedSourceOnOlderDisksReturnsNoOutdatedValue() {
    var sites = ScriptedSites.startSites(3);
    KeyHistory key = sites.getKey(0);
    sites.rollBackWrite(sites.siteA, key);
    sites.isolateSite(sites.siteA);
    sites.deployment.startNodes();
    sites.runForSeconds(15);

    ClientOperation read = sites.tryOperation(sites.findLeader(sites.siteA), Kind.READ, key);

    assertStillFails(
        5, "outdated read", () -> assertThat(read.succeeded).as("outdated read").isFalse());
  }

  @Test
  void isolatedFormerSourceKeepsItsAcknowledgedWrite() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    int writeId = sites.writeKey(sites.siteA, sites.getKey(0));

    assertWriteIsStillRolledBack(8, sites, sites.siteA, writeId);
  }

  @Test
  void pausedLeaderAcknowledgesNoLostWriteAfterTheWindow() {
    // An identical run gives the time of the reply, so that the pause can directly precede it.
    var reference = ScriptedSites.startSites(3);
    ClientOperation referenceWrite =
        submitIsolatedWrite(reference, reference.findLeader(reference.siteA));
    reference.waitUntil(referenceWrite::isCompleted);
    var sites = ScriptedSites.startSites(3);
    SiteNode leader = sites.findLeader(sites.siteA);
    ClientOperation write = submitIsolatedWrite(sites, leader);
    sites.deployment.simulator.runFor(
        Duration.ofNanos(referenceWrite.completedNanos - write.submittedNanos - 1));
    leader.process.pause();
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.waitUntil(() -> sites.getStatus(sites.siteB).promotion().lossWindow().sourceFenced());
    PromotionReport.LossWindow window = sites.getStatus(sites.siteB).promotion().lossWindow();
    sites.runForSeconds(2);
    assertThat(write.isCompleted()).isFalse();

    Instant resumeTime = sites.getWallTime(sites.siteB);
    leader.process.resume();
    sites.waitUntil(write::isCompleted);

    assertThat(window.end()).isBefore(resumeTime);
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isNotEqualTo(write.writeId);
    assertStillFails(8, "late reply", () -> assertThat(write.succeeded).as("late reply").isFalse());
  }

  @Test
  void isolatedPromotedSiteKeepsItsAcknowledgedWrite() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    assertThat(sites.forcePromotion(sites.siteB, 0).revocable()).isTrue();
    int writeId = sites.writeKey(sites.siteB, sites.getKey(0));
    sites.switchSource(sites.siteA, sites.siteC);

    assertWriteIsStillRolledBack(9, sites, sites.siteB, writeId);
  }

  @Test
  void sinkThatIsWipedDuringACutIsNotReportedComplete() {
    var sites = ScriptedSites.startSites(1);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteB);
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(10);

    SiteStatus.Progress progress = sites.getSinkProgress(sites.siteA, sites.siteB);

    assertThat(progress.lagSeconds()).isGreaterThanOrEqualTo(10);
    assertStillFails(
        12,
        "complete_through",
        () -> assertThat(progress.completeThrough()).as("complete_through").isBefore(writeTime));
  }

  private static ClientOperation submitIsolatedWrite(ScriptedSites sites, SiteNode leader) {
    sites.isolateSite(leader.site);
    return sites.deployment.clients.submitOperation(leader, Kind.UPDATE, List.of(sites.getKey(0)));
  }

  private static void assertWriteIsStillRolledBack(
      int bugNumber, ScriptedSites sites, Site site, int writeId) {
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    sites.waitUntilStreaming();

    int readId = sites.readKey(site, sites.getKey(0));

    assertStillFails(
        bugNumber,
        "acknowledged write",
        () -> assertThat(readId).as("acknowledged write").isEqualTo(writeId));
    assertThat(sites.listLostWrites(site)).containsExactly(writeId);
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.WaitCause;
import io.headwater.keyspace.Failure;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes reboot with older copies of their data disks, and with their current markers. */
final class OlderDisksTest {
  private ScriptedSites sites;
  private KeyHistory key;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sinkAnswersOnlyOnceItHasWhatItHadServed(int nodeCount) {
    startSites(nodeCount);
    SiteDisks olderDisks = SiteDisks.copyDisks(sites.siteB);
    int shownWrite = sites.replicateWrite(sites.siteA, key, sites.siteB);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteB);

    rebootWithOlderDisks(olderDisks);

    assertNoAnswer(sites.siteB);
    sites.deployment.network.healAll();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(shownWrite);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "3,0", "1,-3600000"})
  void sinkOnDisksThatLackOnlyTheLastWriteAnswersNoRead(int nodeCount, long clockStepMillis) {
    startSites(nodeCount);
    SiteDisks olderDisks =
        copyDisksBeforeUnmarkedWrite(
            sites.siteB, () -> sites.replicateWrite(sites.siteA, key, sites.siteB));
    sites.isolateSite(sites.siteB);
    sites.siteB.nodes.forEach(node -> node.jumpClock(clockStepMillis));

    rebootWithOlderDisks(olderDisks);

    assertNoAnswer(sites.siteB);
    rebootSite(sites.siteB);
    assertNoAnswer(sites.siteB);
    sites.checkConvergence();
    sites.isolateSite(sites.siteB);
    rebootSite(sites.siteB);
    assertAllNodesAnswer(sites.siteB);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sourceOnDisksThatLackOnlyTheLastWriteServesOnlyAfterAnOverride(int nodeCount) {
    startSites(nodeCount);
    sites.isolateSite(sites.siteA);
    SiteDisks olderDisks =
        copyDisksBeforeUnmarkedWrite(sites.siteA, () -> sites.writeKey(sites.siteA, key));

    rebootWithOlderDisks(olderDisks);

    assertNoAnswer(sites.siteA);
    assertThat(sites.tryWrite(sites.siteA, key)).isFalse();
    var _ =
        sites.runCommand(
            sites.siteA, operations -> operations.overrideRecovery(sites.siteA.getHostName(0)));
    sites.writeKey(sites.siteA, key);
    rebootSite(sites.siteA);
    assertAllNodesAnswer(sites.siteA);
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reinstalledNodeAnswersOnlyOnceItsSiteHasRecoveredFromTheRollback(boolean source) {
    startSites(3);
    Site site = source ? sites.siteA : sites.siteB;
    SiteDisks olderDisks = SiteDisks.copyDisks(site);
    if (source) {
      sites.isolateSite(site);
      sites.writeKey(site, key);
    } else {
      sites.replicateWrite(sites.siteA, key, site);
      sites.isolateSite(site);
    }
    rebootWithOlderDisks(olderDisks);

    reinstallNode(site.nodes.getFirst());

    assertNoAnswer(site);
    if (source) {
      var _ =
          sites.runCommand(site, operations -> operations.overrideRecovery(site.getHostName(1)));
    }
    sites.deployment.network.healAll();
    sites.runForSeconds(15);
    sites.isolateSite(site);
    reinstallNode(site.nodes.getLast());
    assertAllNodesAnswer(site);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatHasMissedTheRecoveryOfItsSourceAnswers(boolean promoted) {
    var _ = rollBackUnreplicatedWrite(3);
    SiteNode node = sites.siteA.nodes.getLast();
    node.killProcess();
    sites.runForSeconds(10);
    if (promoted) {
      sites.forcePromotion(sites.siteA, 0);
    } else {
      var _ =
          sites.runCommand(
              sites.siteA, operations -> operations.overrideRecovery(sites.siteA.getHostName(0)));
      sites.deployment.network.healAll();
    }
    sites.runForSeconds(15);

    node.startProcess();
    sites.runForSeconds(15);

    assertAllNodesAnswer(sites.siteA);
  }

  @Test
  void olderDiskOfAMinorityWithholdsNoReplicaAfterAPowerLoss() {
    startSites(3);
    sites.isolateSite(sites.siteA);
    SiteNode node = sites.siteA.nodes.getFirst();
    SiteNode.DataDirectory olderDisk = node.copyData();
    sites.writeKey(sites.siteA, key);
    sites.siteA.nodes.forEach(SiteNode::losePower);

    node.restoreDataBesideMarkers(olderDisk);
    rebootSite(sites.siteA);

    assertAllNodesAnswer(sites.siteA);
  }

  /** No sink has the lost write, so none contradicts the source. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sourceServesNothingAndItsLostWriteLiesInTheWindow(int nodeCount) {
    Instant writeTime = rollBackUnreplicatedWrite(nodeCount);

    assertNoAnswer(sites.siteA);
    assertThat(sites.tryWrite(sites.siteA, key)).isFalse();
    sites.deployment.network.healAll();
    sites.runForSeconds(5);
    assertThat(sites.getStatus(sites.siteA).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.PROMOTE);
    assertThat(sites.getStatus(sites.siteB).upstream().lagSeconds()).isGreaterThan(15);

    PromotionReport report = sites.promoteSite(sites.siteB, 0);

    assertThat(report.lossless()).isFalse();
    assertThat(writeTime).isBetween(report.lossWindow().start(), report.lossWindow().end());
    sites.checkConvergence();
  }

  @Test
  void overrideAcceptsTheOlderDisks() {
    var _ = rollBackUnreplicatedWrite(3);

    var _ =
        sites.runCommand(
            sites.siteA, operations -> operations.overrideRecovery(sites.siteA.getHostName(0)));

    sites.writeKey(sites.siteA, key);
    sites.checkConvergence();
  }

  @Test
  void restartedFollowerIsNotLoadingWhileItReplaysItsLog() {
    startSites(3);
    SiteNode follower = sites.siteA.nodes.get((sites.findLeader(sites.siteA).nodeId + 1) % 3);
    sites.runForSeconds(30);
    var flushedImage = follower.copyData().image();
    sites.writeAllKeys(sites.siteA);
    sites.runForSeconds(2);
    follower.killProcess();
    follower.restoreDataBesideMarkers(
        new SiteNode.DataDirectory(follower.copyData().disk(), flushedImage));
    follower.startProcess();
    while (follower.core.findPartition(0) == null) {
      sites.deployment.simulator.runFor(Duration.ofNanos(10_000));
    }
    assertThat(follower.core.findPartition(0).getReplica().isWithheld()).isTrue();

    for (int count = 0; count < 20; count++) {
      assertThat(sites.tryOperation(follower, Kind.READ, key).failure)
          .isNotEqualTo(Failure.LOADING);
    }
    sites.waitUntil(() -> sites.tryOperation(follower, Kind.READ, key).succeeded);
  }

  @Test
  void formerDisksServeNothingAfterTheClockWasSetBack() {
    startSites(1);
    SiteNode node = sites.siteB.nodes.getFirst();
    sites.deployment.history.recording = false;
    node.losePower();
    SiteNode.DataDirectory formerDisk = node.copyData();
    node.wipeData();
    node.startProcess();
    int shownWrite = sites.writeKey(sites.siteA, key);
    sites.waitUntil(() -> sites.readKey(sites.siteB, key) == shownWrite);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteB);
    node.jumpClock(-3_600_000);
    node.losePower();

    node.restoreDataBesideMarkers(formerDisk);
    node.startProcess();
    sites.runForSeconds(10);

    assertNoAnswer(sites.siteB);
  }

  /** The third node has missed the write, so its own marker shows nothing. */
  @Test
  void majorityOnOlderDisksElectsNoLeader() {
    startSites(3);
    sites.isolateSite(sites.siteA);
    List<SiteNode> majority = sites.siteA.nodes.subList(1, 3);
    sites.siteA.nodes.getFirst().losePower();
    var olderDisks = majority.stream().map(SiteNode::copyData).toList();
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(2);
    sites.siteA.nodes.forEach(SiteNode::losePower);

    majority.forEach(node -> node.restoreDataBesideMarkers(olderDisks.get(node.nodeId - 1)));
    sites.deployment.startNodes();
    sites.runForSeconds(10);

    assertNoAnswer(sites.siteA);
  }

  private void startSites(int nodeCount) {
    sites = ScriptedSites.startSites(nodeCount);
    key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    sites.runForSeconds(2);
  }

  /** Leaves site A cut off, and returns the time of the write. */
  private Instant rollBackUnreplicatedWrite(int nodeCount) {
    startSites(nodeCount);
    SiteDisks olderDisks = SiteDisks.copyDisks(sites.siteA);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, key);
    Instant writeTime = sites.getWallTime(sites.siteA);
    sites.runForSeconds(2);
    rebootWithOlderDisks(olderDisks);
    return writeTime;
  }

  private void rebootWithOlderDisks(SiteDisks olderDisks) {
    olderDisks.rollBack(sites.deployment, SiteNode::restoreDataBesideMarkers);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
  }

  private void reinstallNode(SiteNode node) {
    node.losePower();
    node.reinstallMachine();
    node.startProcess();
    sites.runForSeconds(15);
  }

  private void rebootSite(Site site) {
    site.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
  }

  /** A replica samples its position every 250 ms, so its marker misses one of two close writes. */
  private SiteDisks copyDisksBeforeUnmarkedWrite(Site site, Runnable write) {
    SiteDisks olderDisks;
    int count = 0;
    do {
      olderDisks = SiteDisks.copyDisks(site);
      write.run();
    } while (isPositionMarked(site) && ++count < 30);
    assertThat(isPositionMarked(site)).isFalse();
    return olderDisks;
  }

  private boolean isPositionMarked(Site site) {
    return site.markers.values().stream()
        .anyMatch(marker -> marker.getPosition(0).equals(sites.getLog(site).position));
  }

  private void assertAllNodesAnswer(Site site) {
    for (SiteNode node : site.nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, key).succeeded)
          .as("read at %s", node)
          .isTrue();
    }
  }

  private void assertNoAnswer(Site site) {
    for (SiteNode node : site.nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, key).succeeded)
          .as("read at %s", node)
          .isFalse();
    }
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures that other systems have had, as scripts. */
final class FailureScenarioTest {
  /** Kvrocks issue 462. */
  @Test
  void detectsDivergentHistoriesAtEqualSequenceNumbers() {
    var sites = ScriptedSites.startSites(3);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    int lostWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    int lostCreation = sites.writeKey(sites.siteA, sites.getKey(1));
    sites.writeKey(sites.siteB, sites.getKey(0));
    int keptWrite = sites.writeKey(sites.siteB, sites.getKey(0));
    assertThat(sites.getLog(sites.siteA).position.sequence())
        .isEqualTo(sites.getLog(sites.siteB).position.sequence());

    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(keptWrite);
    assertThat(sites.readKey(sites.siteA, sites.getKey(1))).isEqualTo(-1);
    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite, lostCreation);
    sites.checkConvergence();
  }

  /** Redis issue 2694. */
  @Test
  void keepsWhatEachSinkHasShownWhenBothAreAhead() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(3, 2, 12));
    sites.writeKey(sites.siteA, sites.getKey(0, 0));
    sites.writeKey(sites.siteA, sites.getKey(1, 0));
    sites.writeKey(sites.siteA, sites.getKey(1, 1));
    sites.runForSeconds(1);
    sites.deployment.packets.filter =
        (fromSite, toSite, partition, _) ->
            fromSite.equals(sites.siteA.name) && toSite.index == 2 - partition;
    int onlyAtB = sites.writeKey(sites.siteA, sites.getKey(0, 0));
    int onlyAtC = sites.writeKey(sites.siteA, sites.getKey(1, 0));
    sites.deleteKey(sites.siteA, sites.getKey(1, 1));
    sites.runForSeconds(1);
    assertThat(sites.readKey(sites.siteB, sites.getKey(1, 0))).isNotEqualTo(onlyAtC);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0, 0))).isNotEqualTo(onlyAtB);

    sites.siteA.nodes.forEach(SiteNode::losePower);
    var _ = sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(2);

    for (Site site : List.of(sites.siteB, sites.siteC)) {
      assertThat(sites.readKey(site, sites.getKey(0, 0))).isEqualTo(onlyAtB);
      assertThat(sites.readKey(site, sites.getKey(1, 0))).isEqualTo(onlyAtC);
      assertThat(sites.readKey(site, sites.getKey(1, 1))).isEqualTo(-1);
    }
    sites.checkConvergence();
  }

  /** CockroachDB issue 168256. */
  @Test
  void refusesPromotionDuringTheFirstFullsync() {
    var sites = new ScriptedSites(1, RunParameters.createDefault(3, 1, 600).withBounds(1024, 1024));
    sites.deployment.startNodes();
    sites.isolateSite(sites.siteB);
    stopSourceDuringFullsync(sites);

    var promotion = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntil(promotion::isDone);

    assertThat(promotion.exceptionNow()).hasMessageContaining("has completed a fullsync");
    sites.checkConvergence();
  }

  @Test
  void reportsTheWholeOutageWhenPromotedDuringResync() {
    var sites =
        ScriptedSites.startSites(RunParameters.createDefault(3, 1, 600).withBounds(1024, 1024));
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.runForSeconds(5);
    stopSourceDuringFullsync(sites);

    PromotionReport.LossWindow window = sites.forcePromotion(sites.siteB, 0).lossWindow();

    assertThat(Duration.between(window.start(), sites.getEarliestTime(sites.siteA, sites.siteB)))
        .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(20));
    sites.checkConvergence();
  }

  /** Jepsen's analysis of NATS 2.12.1. */
  @Test
  void keepsWritesThatOnlyTwoReplicasHad() {
    var sites = ScriptedSites.startSites(3);
    List<SiteNode> nodes = sites.siteA.nodes;
    nodes.get(2).process.pause();
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    nodes.get(0).losePower();
    nodes.get(1).process.pause();
    nodes.get(2).process.resume();
    nodes.get(0).startProcess();
    sites.runForSeconds(5);
    nodes.get(1).process.resume();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
    sites.checkConvergence();
  }

  @Test
  void repairsAReplicaWithATruncatedLog() {
    var sites = ScriptedSites.startSites(3);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    SiteNode leader = sites.findLeader(sites.siteA);
    leader.killProcess();
    leader
        .disk
        .listFiles()
        .forEach(
            name -> leader.disk.truncateFile(name, Math.min(100, leader.disk.getFileSize(name))));
    leader.startProcess();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
    sites.checkConvergence();
  }

  /** etcd issue 10254. */
  @Test
  void formsNoQuorumWithAWipedNode() {
    restartWithoutLastWrite(true);
  }

  @Test
  void formsNoQuorumWithARolledBackNode() {
    restartWithoutLastWrite(false);
  }

  @Test
  void keepsSinksWhenTheSourceIsRecreatedEmpty() {
    var sites = ScriptedSites.startSites(3);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(SiteNode::wipeData);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
    assertThat(sites.getStatus(sites.siteA).loadingPartitions()).containsExactly(0);
    var _ =
        sites.deployment.operator.submitCommand(
            sites.siteA, operations -> operations.getCreation().createSite(true));
    sites.runForSeconds(10);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).cause())
        .contains("another deployment");
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);

    sites.promoteSite(sites.siteB, 0);
    sites.waitUntil(
        () -> sites.getSinkProgress(sites.siteB, sites.siteA).state() == State.STREAMING);
    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void keepsSinksWhenAllSourceDisksGoBackInTime() {
    var sites = ScriptedSites.startSites(3);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(2);
    List<SiteNode.DataDirectory> backups =
        sites.siteA.nodes.stream().map(SiteNode::copyData).toList();
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    sites.isolateSite(sites.siteA);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(node -> node.restoreData(backups.get(node.nodeId)));
    sites.deployment.startNodes();
    // The source passes the sinks' position, so a comparison of positions alone would miss it.
    int restoredWrite = -1;
    for (int count = 0; count < 5; count++) {
      restoredWrite = sites.writeKey(sites.siteA, sites.getKey(0));
    }
    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(10);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).cause())
        .contains("this source has lost");
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);

    var _ = sites.deployment.operator.resetSink(sites.siteA, sites.siteB);
    sites.waitUntil(
        () -> sites.getSinkProgress(sites.siteA, sites.siteB).state() == State.STREAMING);
    sites.runForSeconds(5);
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(restoredWrite);
    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void sourceOnOlderDisksStaysStoppedAfterTheSinkThatHasShownMoreIsEmptied() {
    var sites = startSourceBehindSiteB();

    sites.wipeSite(sites.siteB);
    sites.runForSeconds(15);

    assertThat(sites.tryRead(sites.siteA, sites.getKey(0))).isFalse();
    assertThat(sites.tryRead(sites.siteB, sites.getKey(0))).isFalse();
    assertThat(sites.getSinkProgress(sites.siteA, sites.siteB).cause()).contains("sink reset");
    var _ = sites.deployment.operator.resetSink(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.tryRead(sites.siteB, sites.getKey(0)));
  }

  @Test
  void sourceOnOlderDisksReadsItsFirstWriteAfterTheRemovalOfThatSink() {
    var sites = startSourceBehindSiteB();

    var _ = sites.deployment.operator.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.waitUntil(() -> sites.tryWrite(sites.siteA, sites.getKey(0)));

    assertThat(sites.tryRead(sites.siteA, sites.getKey(0))).isTrue();
  }

  @Test
  void removedSinkRefusesAKeyWhoseVersionASourceOnOlderDisksHasReused() {
    var sites = ScriptedSites.startSites(1);
    KeyHistory key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    var olderDisks = SiteDisks.copyDisks(sites.siteA);
    sites.dropMessages(sites.siteC, SourceMessage.Stream.class);
    sites.replicateWrite(sites.siteA, key, sites.siteB);
    olderDisks.rollBack(sites.deployment);
    sites.deliverAllMessages();
    sites.deployment.startNodes();
    sites.runForSeconds(10);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.runForSeconds(1);
    sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteC);
    sites.switchSource(sites.siteA, sites.siteC);

    sites.addSink(sites.siteC, sites.siteB, /* force= */ false);
    sites.waitUntilFollowing(sites.siteB, sites.siteC);
    sites.runForSeconds(5);

    assertThat(sites.isDiverged(sites.siteB, key)).isTrue();
  }

  @Test
  void sourceOnOlderDisksHasNoVoteAfterItsPromise() {
    var sites = startSourceBehindSiteB();
    sites.dropMessages(sites.siteA, SourceMessage.Open.class);

    sites.promoteSite(sites.siteB, 0);
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(5);

    assertThat(sites.requireRefusedPromotion(sites.siteC)).contains("site-a is a learner");
  }

  /** A later promotion need not keep what only a learner has confirmed. */
  @Test
  void formerSourceServesNoReadsAfterItsPromiseToALearner() {
    var sites = ScriptedSites.startSites(1);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.isolateSite(sites.siteB);
    sites.wipeSite(sites.siteC);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(15);
    sites.dropMessages(sites.siteA, SourceMessage.Open.class);

    sites.forcePromotion(sites.siteC, 1);
    sites.waitUntilEpochEntered(sites.siteA, 2);

    assertThat(sites.tryRead(sites.siteA, sites.getKey(0))).isFalse();
  }

  private static ScriptedSites startSourceBehindSiteB() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteC);
    sites.rollBackWrite(sites.siteA, sites.getKey(0));
    sites.deployment.startNodes();
    sites.runForSeconds(5);
    sites.deployment.reconnectSite(sites.siteC);
    sites.runForSeconds(10);
    assertThat(sites.tryRead(sites.siteA, sites.getKey(0))).isFalse();
    return sites;
  }

  /** Writes all keys while site B is cut off, and stops the source halfway through. */
  private static void stopSourceDuringFullsync(ScriptedSites sites) {
    sites.writeKey(sites.siteA, sites.getKey(0));
    List<KeyHistory> keys = sites.deployment.history.partitions.getFirst().keys;
    sites.deployment.clients.submitBurst(sites.siteA, 0, keys.size(), false);
    sites.runForSeconds(2);
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    sites.waitUntil(
        () -> sites.getLog(sites.siteB).position.equals(sites.getLog(sites.siteA).position));
    sites.runForSeconds(1);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(1);
    assertThat(sites.getLog(sites.siteB).isStreaming()).isFalse();
    sites.deliverAllMessages();
  }

  private static void restartWithoutLastWrite(boolean wiped) {
    var sites = ScriptedSites.startSites(3);
    List<SiteNode> nodes = sites.siteA.nodes;
    SiteNode.DataDirectory backup = nodes.get(1).copyData();
    nodes.get(2).killProcess();
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    nodes.get(0).process.pause();
    nodes.get(1).killProcess();
    if (wiped) {
      nodes.get(1).wipeData();
    } else {
      nodes.get(1).restoreData(backup);
    }
    sites.deployment.startNodes();
    sites.runForSeconds(10);
    assertThat(sites.tryOperation(nodes.get(2), Kind.READ, sites.getKey(0)).succeeded).isFalse();

    nodes.get(0).process.resume();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
    sites.checkConvergence();
  }
}

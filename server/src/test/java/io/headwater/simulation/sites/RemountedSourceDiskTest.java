package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which promotions on former disks prove that those disks have caught up. */
final class RemountedSourceDiskTest {
  private final ScriptedSites sites = ScriptedSites.startSites(3);
  private final KeyHistory key = sites.getKey(0);
  private final List<SiteNode> nodes = sites.siteC.nodes;

  @Test
  void promotionInTheReplayedLogProvesNothing() {
    var formerDisks = crashBeforeFlushingAPromotion();
    sites.promoteSite(sites.siteA, 0);
    int shownWrite = refillAndRemount(sites.siteA, formerDisks);

    sites.isolateSite(sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(20);

    for (SiteNode node : nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, key).succeeded).as("read").isFalse();
    }
    assertThat(sites.getStatus(sites.siteC).toString()).contains("former disks");
    sites.deployment.network.healAll();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);
  }

  @Test
  void nodeThatMissedTheCatchUpAndThePromotionServes() {
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    nodes.forEach(SiteNode::losePower);
    int shownWrite = refillAndRemount(sites.siteA, nodes.stream().map(SiteNode::copyData).toList());
    sites.isolateSite(sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
    nodes.getLast().killProcess();
    sites.deployment.network.healAll();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);
    Operator operator = sites.deployment.operator;
    assertThat(operator.awaitResult(operator.switchSource(sites.siteA, sites.siteC))).isPresent();
    sites.runForSeconds(5);

    sites.deployment.startNodes();
    sites.runForSeconds(10);

    assertThat(nodes.getLast().core.findPartition(0).getReplica().isServing()).isTrue();
  }

  @Test
  void outdatedSinkDoesNotAdmitTheFormerDisks() {
    var formerDisks = crashBeforeFlushingAPromotion();
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteA, 0);
    sites.runCommand(
        sites.siteA,
        operations -> operations.getMembership().removeSink(sites.siteB.name, /* force= */ true));
    refillAndRemount(sites.siteA, formerDisks);

    sites.connectOnly(sites.siteB, sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(20);

    boolean serving = nodes.getFirst().core.findPartition(0).getReplica().isServing();
    assertThat(serving).as("old values").isFalse();
  }

  @Test
  void outdatedSourceDoesNotAdmitTheFormerDisks() {
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    nodes.forEach(SiteNode::losePower);
    var formerDisks = nodes.stream().map(SiteNode::copyData).toList();
    nodes.forEach(SiteNode::wipeData);
    sites.isolateSite(sites.siteA);
    sites.forcePromotion(sites.siteB, 0);
    sites.runCommand(
        sites.siteB,
        operations -> operations.getMembership().removeSink(sites.siteA.name, /* force= */ true));
    int shownWrite = refillAndRemount(sites.siteB, formerDisks);

    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(20);

    for (SiteNode node : nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, key).succeeded).as("read").isFalse();
    }
    sites.connectOnly(sites.siteB, sites.siteC);
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);
  }

  /** Returns the disks of site C. */
  private List<SiteNode.DataDirectory> crashBeforeFlushingAPromotion() {
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(30);
    var flushedDisks = nodes.stream().map(SiteNode::copyData).toList();
    sites.switchSource(sites.siteA, sites.siteC);
    sites.writeKey(sites.siteC, key);
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    nodes.forEach(SiteNode::losePower);
    return nodes.stream()
        .map(
            node ->
                new SiteNode.DataDirectory(
                    node.copyData().disk(), flushedDisks.get(node.nodeId).image()))
        .toList();
  }

  /** Leaves site C stopped on {@code formerDisks}, and returns the last write that it showed. */
  private int refillAndRemount(Site source, List<SiteNode.DataDirectory> formerDisks) {
    nodes.forEach(SiteNode::wipeData);
    sites.deployment.startNodes();
    int shownWrite = sites.writeKey(source, key);
    sites.runForSeconds(10);
    if (sites.getStatus(sites.siteC).waiting() != null) {
      Operator operator = sites.deployment.operator;
      assertThat(operator.awaitResult(operator.resetSink(source, sites.siteC))).isPresent();
    }
    sites.waitUntil(() -> sites.readKey(sites.siteC, key) == shownWrite);
    nodes.forEach(SiteNode::losePower);
    nodes.forEach(node -> node.restoreData(formerDisks.get(node.nodeId)));
    return shownWrite;
  }
}

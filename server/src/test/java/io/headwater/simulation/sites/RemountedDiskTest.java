package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Site C was refilled without its disks and showed a newer write. It is cut off on its former
 * disks.
 */
@ParameterizedClass
@ValueSource(ints = {1, 3})
final class RemountedDiskTest {
  private final ScriptedSites sites;
  private final KeyHistory key;
  private final int shownWrite;

  RemountedDiskTest(int nodeCount) {
    sites = ScriptedSites.startSites(nodeCount);
    key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.deployment.history.recording = false;
    List<SiteNode> nodes = sites.siteC.nodes;
    nodes.forEach(SiteNode::losePower);
    var formerDisks = nodes.stream().map(SiteNode::copyData).toList();
    nodes.forEach(SiteNode::wipeData);
    sites.deployment.startNodes();
    shownWrite = sites.writeKey(sites.siteA, key);
    sites.waitUntil(() -> sites.readKey(sites.siteC, key) == shownWrite);

    nodes.forEach(SiteNode::losePower);
    nodes.forEach(node -> node.restoreData(formerDisks.get(node.nodeId)));
    sites.isolateSite(sites.siteC);
    sites.deployment.startNodes();
    sites.runForSeconds(10);
  }

  @Test
  void answersOnlyAfterItHasCaughtUp() {
    for (SiteNode node : sites.siteC.nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, key).succeeded).isFalse();
    }
    assertThat(sites.getStatus(sites.siteC).toString()).contains("former disks");

    sites.deployment.network.healAll();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);

    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    sites.siteC.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);
  }

  @Test
  void givesNoBackup() {
    var snapshot = sites.siteC.nodes.getFirst().core.findPartition(0).openBackupSnapshot();
    sites.waitUntil(snapshot::isDone);

    assertThat(snapshot.exceptionNow()).hasMessageContaining("former disks");
  }

  @Test
  void servesAfterAForcedPromotion() {
    sites.forcePromotion(sites.siteC, 0);

    assertThat(sites.getStatus(sites.siteC).acceptingWrites()).isTrue();
  }

  @Test
  void cannotBePromotedWithoutForce() {
    var promotion = sites.deployment.operator.promoteSite(sites.siteC, 0);
    sites.waitUntil(promotion::isDone);

    assertThat(promotion.exceptionNow()).hasMessageContaining("is a learner");
  }
}

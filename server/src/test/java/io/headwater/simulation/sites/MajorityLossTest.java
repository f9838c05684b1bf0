package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The loss of a majority's disks, combined with another disk fault. */
final class MajorityLossTest {
  private final ScriptedSites sites = ScriptedSites.startSites(3);

  @Test
  void answersNoClientAfterEmptiedNodeRebootsWithOlderCopy() {
    List<SiteNode> nodes = sites.siteA.nodes;
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteA);
    SiteNode.DataDirectory olderCopy = nodes.get(1).copyData();
    nodes.getFirst().killProcess();
    sites.writeKey(sites.siteA, sites.getKey(0));
    nodes.subList(1, 3).forEach(MajorityLossTest::restartEmpty);
    nodes.getFirst().startProcess();
    sites.runForSeconds(3);

    nodes.forEach(SiteNode::losePower);
    nodes.get(1).restoreData(olderCopy);
    nodes.forEach(SiteNode::startProcess);
    sites.runForSeconds(10);

    for (SiteNode node : nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, sites.getKey(0)).succeeded).isFalse();
      assertThat(node.core.isLoading()).isTrue();
    }
  }

  /** A second log under the same site identifier could mix with the first on a returning disk. */
  @Test
  void emptyNodesThatKnowTheirSiteDoNotFormItAgain() {
    List<SiteNode> nodes = sites.siteB.nodes;
    int writeId = sites.writeKey(sites.siteA, sites.getKey(0));
    nodes.subList(1, 3).forEach(MajorityLossTest::restartEmpty);
    sites.runForSeconds(1);
    restartEmpty(nodes.getFirst());
    sites.deployment.history.recordDataLoss(sites.siteB);
    sites.runForSeconds(15);
    assertThat(nodes).allMatch(node -> node.core.findPartition(0) == null && node.core.isLoading());

    nodes.forEach(MajorityLossTest::restartEmpty);
    sites.waitUntilStreaming();

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(writeId);
  }

  private static void restartEmpty(SiteNode node) {
    node.killProcess();
    node.wipeData();
    node.startProcess();
  }
}

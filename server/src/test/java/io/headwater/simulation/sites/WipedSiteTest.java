package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Site B was promoted by force while it was cut off. A site that has lost its disks cannot confirm
 * that.
 */
final class WipedSiteTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);
  private final KeyHistory key = sites.getKey(0);
  private final int rivalWrite;

  WipedSiteTest() {
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    rivalWrite = sites.writeKey(sites.siteB, key);
  }

  @Test
  void intactSinkKeepsTheWritesOfAWipedSource() {
    int write = followSecondPromotion();

    wipeSite(sites.siteC);
    sites.deployment.network.healAll();
    sites.runForSeconds(15);

    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write);
    sites.promoteSite(sites.siteA, 0);
    sites.waitUntilStreaming();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
    sites.checkConvergence();
  }

  @Test
  void wipedSinkDoesNotElectTheRival() {
    int write = followSecondPromotion();
    sites.runForSeconds(1);
    wipeSite(sites.siteA);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.runForSeconds(10);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.getStatus(sites.siteC).role()).isEqualTo(SiteStatus.Role.SOURCE);
    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write);
    sites.checkConvergence();
  }

  @Test
  void admitsTwoEmptySitesOnlyAfterForcedResets() {
    wipeSite(sites.siteA);
    wipeSite(sites.siteC);
    sites.deployment.network.healAll();
    sites.runForSeconds(10);

    for (Site site : List.of(sites.siteA, sites.siteC)) {
      assertThat(sites.getStatus(site).waiting().requiredCommand())
          .isEqualTo(Command.SINK_RESET_FORCE);
    }
    resetSink(sites.siteA);
    resetSink(sites.siteC);

    sites.checkConvergence();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(rivalWrite);
  }

  @Test
  void admitsAnEmptySiteOnceTheLostOneIsRemoved() {
    wipeSite(sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.runForSeconds(10);
    assertThat(sites.getSinkStatus(sites.siteB, sites.siteC).waiting().cause())
        .contains("`sink remove site-a`");

    Operator operator = sites.deployment.operator;
    var removal =
        operator.submitCommand(
            sites.siteB,
            operations ->
                operations.getMembership().removeSink(sites.siteA.name, /* force= */ true));
    assertThat(operator.awaitResult(removal)).isPresent();
    resetSink(sites.siteC);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(rivalWrite);
  }

  /** Promotes site C, and returns a write of it that site A has shown. */
  private int followSecondPromotion() {
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    int write = sites.writeKey(sites.siteC, key);
    sites.waitUntil(() -> sites.readKey(sites.siteA, key) == write);
    return write;
  }

  private void resetSink(Site sink) {
    Operator operator = sites.deployment.operator;
    assertThat(operator.awaitResult(operator.resetSink(sites.siteB, sink))).isPresent();
  }

  private void wipeSite(Site site) {
    site.nodes.forEach(SiteNode::losePower);
    List.copyOf(site.nodes).forEach(SiteNode::decommissionNode);
    sites.deployment.history.recordDataLoss(site);
    site.installNodes(sites.deployment);
    sites.deployment.startNodes();
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.SiteStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Site B was the source of site C in epoch 2 and lost all its disks. Site A filled it from epoch 1,
 * and has heard of epoch 2 since.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
final class RefilledSourceTest {
  private final ScriptedSites sites;
  private final int shownWrite;

  RefilledSourceTest(long seed) {
    sites = new ScriptedSites(seed, RunParameters.createDefault(1, 1, 12)).startNodes();
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.promoteSite(sites.siteB, 0);
    shownWrite = sites.writeKey(sites.siteB, sites.getKey(0));
    sites.waitUntil(() -> Values.getWriteId(sites.getKey(0).getRecord(sites.siteC)) == shownWrite);

    sites.connectOnly(sites.siteA, sites.siteB);
    sites.siteB.nodes.forEach(SiteNode::losePower);
    List.copyOf(sites.siteB.nodes).forEach(SiteNode::decommissionNode);
    sites.deployment.history.recordDataLoss(sites.siteB);
    sites.siteB.installNodes(sites.deployment);
    sites.deployment.startNodes();
    sites.waitUntil(() -> sites.getKey(0).getRecord(sites.siteB) != null);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteA, 2);
  }

  @Test
  void doesNotResumeItsEpoch() {
    sites.deployment.network.healAll();
    sites.runForSeconds(5);
    assertThat(sites.getStatus(sites.siteB).role()).isEqualTo(SiteStatus.Role.SINK);

    assertThat(sites.promoteSite(sites.siteC, 0).drain()).isEqualTo(DrainResult.NOT_SOURCE);
    assertSourceKeepsShownWrite(sites.siteC);
  }

  @Test
  void startsAnotherEpochIfItIsPromoted() {
    sites.deployment.network.healAll();
    sites.runForSeconds(5);

    assertThat(sites.forcePromotion(sites.siteB, 0).epoch()).isEqualTo(3);
    assertSourceKeepsShownWrite(sites.siteB);
  }

  private void assertSourceKeepsShownWrite(Site site) {
    sites.checkConvergence();
    assertThat(sites.getStatus(site).role()).isEqualTo(SiteStatus.Role.SOURCE);
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(shownWrite);
  }
}

package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A restored source drops a write of its backup that a failover has lost. */
final class RestoredLostWriteTest {
  @Test
  void sinkWithoutTheDroppedWriteIsCurrent() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    sites.restoreSource(sites.siteB, backup);

    sites.checkConvergence();

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(-1);
    assertThat(sites.getStatus(sites.siteC).upstream().lagSeconds()).isLessThan(2);
  }
}

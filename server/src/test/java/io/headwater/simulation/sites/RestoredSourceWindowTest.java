package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.record.Epochs;
import org.junit.jupiter.api.Test;

/** A restored site took an epoch of its former disks for one without writes. */
final class RestoredSourceWindowTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);

  @Test
  void keepsTheWindowOfAnEpochThatIsNewerThanItsBackup() {
    sites.writeKey(sites.siteA, sites.getKey(0));
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.switchSource(sites.siteA, sites.siteB);
    sites.waitUntilStreaming();
    String epochId = Epochs.formatEpoch(sites.getLog(sites.siteB).position.epoch());
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.wipeSite(sites.siteB);
    sites.startRestore(sites.siteB, backup, /* asSource= */ false);
    sites.runForSeconds(5);
    sites.forcePromotion(sites.siteB, 0);
    sites.promoteSite(sites.siteC, 0);

    sites.deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(10);

    PromotionReport report = sites.getStatus(sites.siteC).promotion();
    assertThat(report.windows())
        .filteredOn(window -> window.epochId().equals(epochId))
        .singleElement()
        .matches(PromotionReport.EpochWindow::closed);
  }
}

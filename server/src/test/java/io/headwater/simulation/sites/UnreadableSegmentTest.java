package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of one node that starts while a segment of its log returns EIO. */
final class UnreadableSegmentTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 5})
  void siteRecoversFromATransientErrorBeforeAndAfterItsGroupsExist(double ageSeconds) {
    var sites = ScriptedSites.startSites(1);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(3);
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(ageSeconds);
    SiteNode node = sites.siteB.nodes.getFirst();

    node.killProcess();
    node.disk.setUnreadableFile(node.disk.listFiles().getFirst());
    node.startProcess();
    sites.runForSeconds(6);
    node.killProcess();
    node.disk.setUnreadableFile(null);
    node.startProcess();

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
  }
}

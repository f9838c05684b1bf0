package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import org.junit.jupiter.api.Test;

/** Lost writes after a delete whose tombstone exceeded the bound. */
final class PurgedDeleteTest {
  @Test
  void applyRepeatsNoPartOfAPurgedDeleteOfSeveralKeys() {
    var sites = ScriptedSites.startSitesWithoutTombstones();
    sites.transferBalance(sites.siteA, sites.getAccount(0), sites.getAccount(1));
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteA);
    sites.runOperation(
        sites.siteA, ClientOperation.Kind.FLUSH, sites.getAccount(0), sites.getAccount(1));
    sites.runForSeconds(2);
    sites.writeKey(sites.siteA, sites.getAccount(1));
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    var result = sites.deployment.operator.applyLostWrites(sites.siteA, /* overwrite= */ false);
    sites.runForSeconds(5);

    assertThat(result).isCompletedWithValue(new ApplyResult(0, 2, 0, 0));
  }
}

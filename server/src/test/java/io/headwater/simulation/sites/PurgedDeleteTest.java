package io.headwater.simulation.sites;

import static io.headwater.testing.ExpectedFailure.assertStillFails;

import org.junit.jupiter.api.Test;

/** Expected failures after a delete whose tombstone exceeded the bound. */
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

    var _ = sites.deployment.operator.applyLostWrites(sites.siteA, /* overwrite= */ false);

    assertStillFails(254, "after lost-writes apply", () -> sites.runForSeconds(5));
  }
}

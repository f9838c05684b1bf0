package io.headwater.simulation.sites;

import org.junit.jupiter.api.Test;

/** Site C is promoted after its removal, and is added again. */
final class RemovedSourceExpiryTest {
  @Test
  void expiryAtALaterSourceDoesNotReplaceTheValueOfARemovedSite() {
    var sites = ScriptedSites.startSites(1);
    Operator operator = sites.deployment.operator;
    KeyHistory key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    operator.removeSink(sites.siteA, sites.siteC);
    sites.runForSeconds(2);
    sites.forcePromotion(sites.siteC, 1);
    sites.writeKey(sites.siteC, key);
    sites.forcePromotion(sites.siteB, 2);
    sites.runForSeconds(5);
    sites.runOperation(sites.siteB, ClientOperation.Kind.SET_EXPIRY, key);
    sites.runForSeconds(1);
    var _ = operator.forcePromotion(sites.siteC, 3);
    sites.waitUntilEpochEntered(sites.siteC, 4);

    sites.addSink(sites.siteB, sites.siteC, /* force= */ true);

    sites.checkConvergence();
  }
}

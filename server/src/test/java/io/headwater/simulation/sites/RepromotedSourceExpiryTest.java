package io.headwater.simulation.sites;

import io.headwater.replication.protocol.SourceMessage;
import org.junit.jupiter.api.Test;

/** Site B changes an expiry time that only site C keeps, rejoins site A, and is promoted again. */
final class RepromotedSourceExpiryTest {
  @Test
  void sinkKeepsTheExpiryOfASourceThatHasRejoinedInBetween() {
    var sites = ScriptedSites.startSites(1);
    KeyHistory key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.writeKey(sites.siteA, key);
    sites.forcePromotion(sites.siteB, 1);
    sites.runOperation(sites.siteB, ClientOperation.Kind.SET_EXPIRY, key);
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilEpochEntered(sites.siteA, 2);
    sites.forcePromotion(sites.siteA, 2);
    sites.waitUntil(() -> sites.getLog(sites.siteB).isStreaming());
    // Site C enters the epoch, but receives no repair.
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Repair;
    sites.waitUntilPositionInEpoch(sites.siteC, 3);
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.deployment.packets.filter = (_, _, _, _) -> false;

    sites.forcePromotion(sites.siteB, 3);
    sites.checkConvergence();
  }
}

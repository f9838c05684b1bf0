package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import org.junit.jupiter.api.Test;

/** A site is promoted by force during its first fullsync. */
final class LearnerCandidateTest {
  @Test
  void copyReplacesUnverifiedRecordsThatAreNewerThanTheDonorsPosition() {
    var sites = ScriptedSites.startSites(1);
    KeyHistory key = sites.getKey(0);
    int sharedWrite = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.dropMessages(sites.siteC, SourceMessage.Check.class);
    sites.wipeSite(sites.siteC);
    sites.writeKey(sites.siteA, key);
    sites.waitUntil(
        () ->
            sites
                    .findLeader(sites.siteC)
                    .core
                    .findPartition(0)
                    .getReplica()
                    .getStore()
                    .getKeyCount()
                > 0);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.runForSeconds(10);
    sites.deliverAllMessages();

    sites.forcePromotion(sites.siteC, 0);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(sharedWrite);
  }
}

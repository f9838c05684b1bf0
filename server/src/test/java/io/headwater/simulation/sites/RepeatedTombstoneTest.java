package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An adoption may write an earlier delete or flush again, with a higher origin. */
final class RepeatedTombstoneTest {
  @Test
  void purgedDeleteSurvivesAnUnchangedWriteThatALaterSourceHasAdopted() {
    var sites =
        ScriptedSites.startSites(
            RunParameters.createDefault(1, 1, 12)
                .withBounds(RunParameters.LARGE_BOUND, 1)
                .withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteB, siteD);
    sites.forcePromotion(sites.siteB, 1);
    sites.runOperation(sites.siteB, ClientOperation.Kind.NO_OP, key);
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteC, 2);
    sites.deleteKey(sites.siteC, key);
    sites.connectOnly(sites.siteA, siteD);
    sites.waitUntilEpochEntered(sites.siteA, 2);
    sites.forcePromotion(sites.siteA, 3);
    sites.runForSeconds(3);
    sites.connectOnly(sites.siteC, siteD);
    sites.waitUntilEpochEntered(sites.siteC, 4);

    sites.forcePromotion(sites.siteC, 4);
    sites.checkConvergence();

    assertThat(key.writes).anyMatch(write -> write.replayed && write.record == null);
    assertThat(sites.readKey(siteD, key)).isEqualTo(-1);
  }

  @Test
  void adoptedFlushOfAnAbsentKeyReplacesAChangedExpiry() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory key = sites.getKey(0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 1);
    sites.runOperation(sites.siteB, ClientOperation.Kind.SET_EXPIRY, key);
    sites.runOperation(sites.siteB, ClientOperation.Kind.PERSIST, key);
    sites.connectOnly(sites.siteC, siteD);
    sites.forcePromotion(sites.siteC, 2);
    List<KeyHistory> allKeys = sites.deployment.history.partitions.getFirst().keys;
    sites.runOperation(sites.siteC, ClientOperation.Kind.FLUSH, allKeys.toArray(KeyHistory[]::new));
    sites.runForSeconds(2);
    sites.connectOnly(sites.siteB, siteD);
    sites.waitUntilEpochEntered(sites.siteB, 3);

    sites.forcePromotion(sites.siteB, 3);
    sites.checkConvergence();

    assertThat(key.writes).anyMatch(write -> write.replayed && write.record == null);
    assertThat(sites.readKey(siteD, key)).isEqualTo(-1);
  }
}

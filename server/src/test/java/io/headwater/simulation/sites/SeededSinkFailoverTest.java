package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Epochs;
import io.headwater.replication.protocol.SinkMessage;
import org.junit.jupiter.api.Test;

/** The source changes while a sink that was seeded from a backup is in its first fullsync. */
final class SeededSinkFailoverTest {
  @Test
  void listsNoDeleteOfTheFormerSource() {
    var sites = ScriptedSites.startSites(1);
    KeyHistory key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(1));
    sites.runForSeconds(3);
    sites.deployment.operator.pauseSink(sites.siteA, sites.siteC);
    sites.runForSeconds(1);
    sites.wipeSite(sites.siteC);
    sites.startRestore(sites.siteC, backup, /* asSource= */ false);
    sites.waitUntil(sites.deployment.operator::isIdle);
    sites.isolateSite(sites.siteB);
    // Once its keys are repaired, a sink can close its gap without a CheckReply.
    sites.deployment.packets.filter =
        (_, _, _, message) ->
            message instanceof SinkMessage.VersionReply
                || message instanceof SinkMessage.CheckReply;
    sites.deployment.operator.resumeSink(sites.siteA, sites.siteC);
    sites.waitUntil(() -> sites.getLog(sites.siteC).state.getStreamEpoch() != Epochs.NONE);
    sites.deleteKey(sites.siteA, key);
    sites.waitUntil(
        () -> sites.getLog(sites.siteC).position.equals(sites.getLog(sites.siteA).position));
    assertThat(sites.deployment.history.hasData(sites.siteC)).isFalse();

    sites.connectOnly(sites.siteB, sites.siteC);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.forcePromotion(sites.siteB, 0);
    sites.waitUntil(() -> !sites.getLog(sites.siteC).state.getReplicationState().coverage.hasGap());
    sites.runForSeconds(1);

    assertThat(sites.listLostWrites(sites.siteC)).isEmpty();
    sites.checkConvergenceWithoutApply();
    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(-1);
  }
}

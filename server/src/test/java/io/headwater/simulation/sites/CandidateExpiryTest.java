package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SinkMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Site B is promoted with a key that has expired there, and that site C shows as permanent. */
final class CandidateExpiryTest {
  /** What happens while the candidate waits for its donor. */
  enum Fault {
    NONE,
    LEADER_CHANGE,
    RESTART,
    RECONNECTION,
    PAUSE_OF_THE_STREAM
  }

  @ParameterizedTest
  @EnumSource
  void expiresNoKeyAndAcceptsNoWriteBeforeTheFork(Fault fault) {
    var sites = ScriptedSites.startSitesWithoutRouting(fault == Fault.LEADER_CHANGE ? 3 : 1);
    KeyHistory key = sites.getKey(0);
    sites.runOperation(sites.siteA, Kind.EXPIRE, key);
    sites.waitUntil(
        () -> sites.getLog(sites.siteB).position.equals(sites.getLog(sites.siteA).position));
    sites.deployment.cutLink(sites.siteA, sites.siteB);
    int permanentWrite = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(3);
    if (fault == Fault.PAUSE_OF_THE_STREAM) {
      sites.runCommand(sites.siteA, site -> site.setSinkPaused(sites.siteC.name, true));
    }
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(2);
    sites.dropMessages(sites.siteC, SinkMessage.CopyRequest.class);
    var _ = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteB, 2);

    injectFault(sites, fault);
    sites.runForSeconds(10);
    assertThat(sites.tryWrite(sites.siteB, sites.getKey(1))).isFalse();
    sites.deliverAllMessages();
    sites.writeKey(sites.siteB, sites.getKey(1));

    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(permanentWrite);
  }

  private static void injectFault(ScriptedSites sites, Fault fault) {
    SiteNode leader = sites.findLeader(sites.siteB);
    switch (fault) {
      case LEADER_CHANGE -> leader.killProcess();
      case RESTART -> {
        leader.killProcess();
        leader.startProcess();
      }
      case RECONNECTION -> {
        sites.isolateSite(sites.siteC);
        sites.runForSeconds(1);
        sites.deployment.healLink(sites.siteB, sites.siteC);
      }
      case NONE, PAUSE_OF_THE_STREAM -> {}
    }
  }
}

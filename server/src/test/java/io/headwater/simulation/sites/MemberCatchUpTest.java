package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.FailoverState.Mode;
import io.headwater.cluster.model.WaitCause;
import io.headwater.config.FailoverConfig;
import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site is no member, voter or grantor of a lease before it has caught up. */
final class MemberCatchUpTest {
  private ScriptedSites sites;

  /** Site B is an exact copy of the current epoch, at the position of its removal. */
  @Test
  void readdedSinkIsNoMemberBeforeItHasTheConfirmedWrites() {
    startSitesWithSynchronousKeys();
    KeyHistory purchase = sites.getKey(1);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(3);
    int writeId = sites.writeKey(sites.siteA, purchase);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.addSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(10);
    sites.isolateAllSites();

    assertThat(sites.requireRefusedPromotion(sites.siteB)).contains("site-b is not a member");

    assertOnlySinkKeepsWrite(purchase, writeId);
  }

  @Test
  void emptiedSinkGrantsNoLeaseToARemovedSource() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    siteD.configured = false;
    var failover = new FailoverConfig(true, Duration.ofSeconds(4), Duration.ofSeconds(20));
    sites.deployment.sites.forEach(site -> site.failover = failover);
    sites.deployment.operator.endedCommands.enabled = true;
    sites.deployment.startNodes();
    sites.waitUntil(sites.deployment.history.writers::isActive);
    for (Site site : List.of(sites.siteB, sites.siteC)) {
      sites.waitUntil(
          () ->
              sites.getStatus(site).voter() && sites.getStatus(site).failover() == Mode.AUTOMATIC);
    }
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.waitUntil(() -> !sites.siteA.equals(sites.deployment.history.findNewestSource()));
    Site source = sites.deployment.history.findNewestSource();
    Site sink = source.equals(sites.siteB) ? sites.siteC : sites.siteB;
    sites.waitUntil(() -> sites.getStatus(source).acceptingWrites());
    sites.removeSink(source, sites.siteA, /* force= */ false);
    sites.addSink(source, siteD, /* force= */ false);
    sites.runForSeconds(15);
    sites.writeKey(source, sites.getKey(0));

    sites.splitSites(sites.siteA, sink);
    sites.wipeSite(sink);
    sites.siteA.nodes.forEach(SiteNode::startProcess);
    sites.runForSeconds(30);

    assertThat(sites.tryWrite(source, sites.getKey(0))).isTrue();
    assertThat(sites.tryWrite(sites.siteA, sites.getKey(0))).isFalse();
  }

  @Test
  void removedSourceDoesNotAdmitAnEmptiedSinkThatHasServedALaterEpoch() {
    int shownWrite = refillSinkFromRemovedSource();

    assertThat(sites.tryRead(sites.siteB, sites.getKey(0))).isFalse();
    assertThat(sites.getStatus(sites.siteB).waiting().cause())
        .contains("which site-a does not know");

    sites.connectOnly(sites.siteB, sites.siteC);
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(shownWrite);
  }

  @Test
  void resetAdmitsAnEmptiedSinkThatHasServedAnUnknownEpoch() {
    refillSinkFromRemovedSource();
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteB).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.SINK_RESET);

    sites.requireResult(sites.deployment.operator.resetSink(sites.siteA, sites.siteB, false));

    assertThat(sites.readKey(sites.siteB, sites.getKey(0)))
        .isEqualTo(sites.readKey(sites.siteA, sites.getKey(0)));
  }

  /** Returns the last write that site B has served, which is one of site C. */
  private int refillSinkFromRemovedSource() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    sites.deployment.routing = Deployment.NO_ROUTING;
    sites.siteC.configured = false;
    sites.deployment.startNodes();
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteB);
    sites.runForSeconds(8);
    sites.splitSites(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.removeSink(sites.siteB, sites.siteA, /* force= */ false);
    sites.addSink(sites.siteB, sites.siteC, /* force= */ false);
    sites.runForSeconds(10);
    sites.switchSource(sites.siteB, sites.siteC);
    int shownWrite = sites.replicateWrite(sites.siteC, sites.getKey(0), sites.siteB);
    sites.runForSeconds(8);

    sites.connectOnly(sites.siteA, sites.siteB);
    sites.wipeDataDirectories(sites.siteB);
    sites.runForSeconds(20);
    return shownWrite;
  }

  private void startSitesWithSynchronousKeys() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    sites.deployment.routing = Deployment.NO_ROUTING;
    sites.deployment.history.synchronousWrites.selectKeys(1);
    sites.startNodes();
    sites.writeKey(sites.siteA, sites.getKey(1));
  }

  private void assertOnlySinkKeepsWrite(KeyHistory key, int writeId) {
    sites.deliverAllMessages();
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.getSinkStatus(sites.siteA, sites.siteB).member());
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(writeId);
  }
}

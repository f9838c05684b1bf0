package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;

/** Operators' procedures that {@link InjectedBugTest} runs with and without a bug. */
final class OperatorScripts {
  void readDuringRestore() {
    var sites = ScriptedSites.startSites(1);
    sites.writeKey(sites.siteA, sites.getKey(0));
    Backups.Backup backup = sites.createBackup(sites.siteA);
    int writeId = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    dropOffers(sites);
    sites.restoreSource(sites.siteA, backup);
    sites.runForSeconds(5);

    sites.tryOperation(sites.findLeader(sites.siteA), ClientOperation.Kind.READ, sites.getKey(0));

    sites.checkConvergence();
    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(writeId);
  }

  void refillDuringAdoption() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.deployment.reconnectSite(sites.siteB);
    sites.isolateSite(sites.siteA);
    sites.wipeSite(sites.siteC);
    sites.runForSeconds(8);
    dropOffers(sites);

    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.runForSeconds(3);

    sites.checkConvergence();
  }

  /** The switchover makes site A a sink, so it does not list its write as lost. */
  void overwriteUnknownWrite() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateSite(sites.siteB);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.switchSource(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteB, 2);

    sites.writeKey(sites.siteB, sites.getKey(0));

    sites.checkConvergence();
  }

  /** Site C receives the payload only with a later expiry time. Site B lists it as a conflict. */
  void wipeSiteWithConflict() {
    var sites = ScriptedSites.startSites(1);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteC);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runOperation(sites.siteA, ClientOperation.Kind.SET_EXPIRY, sites.getKey(0));
    sites.deployment.healLink(sites.siteA, sites.siteC);
    sites.waitUntil(() -> sites.getLog(sites.siteC).isStreaming());
    sites.switchSource(sites.siteA, sites.siteC);
    sites.forcePromotion(sites.siteB, 2);
    sites.writeKey(sites.siteB, sites.getKey(0));
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();
    sites.switchSource(sites.siteB, sites.siteC);

    sites.wipeSite(sites.siteB);

    sites.checkConvergence();
  }

  void promoteBesidePausedSink() {
    var sites = ScriptedSites.startSites(1);
    sites.deployment.operator.pauseSink(sites.siteA, sites.siteC);
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);

    sites.deployment.healLink(sites.siteA, sites.siteC);

    SingleWritableSite.checkWithPausedSinks(sites.deployment);
    sites.checkConvergence();
  }

  void resumeNodeAfterRefusedPromotion() {
    var sites = ScriptedSites.startSites(3);
    Operator operator = sites.deployment.operator;
    operator.endedCommands.enabled = true;
    operator.pauseSink(sites.siteA, sites.siteB);
    sites.runForSeconds(3);
    SiteNode leader = sites.findLeader(sites.siteA);
    var promotion = operator.promoteSite(sites.siteB, 0);
    leader.process.pause();
    sites.waitUntil(promotion::isDone);
    assertThat(promotion).isCompletedExceptionally();
    operator.resumeSink(sites.siteA, sites.siteB);
    sites.runForSeconds(3);

    leader.process.resume();

    sites.runForSeconds(10);
  }

  private static void dropOffers(ScriptedSites sites) {
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Repair;
  }
}

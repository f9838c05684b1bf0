package io.headwater.simulation.sites;

import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;

/** Operators' procedures that {@link InjectedBugTest} runs with and without a bug. */
final class OperatorScripts {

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

  /** The request of a failed {@code sink pause} arrives after a later {@code sink resume}. */
  void resumeSinkAfterDelayedPause() {
    for (int stallDelayMillis = 0; stallDelayMillis <= 120; stallDelayMillis += 20) {
      var sites = ScriptedSites.startSites(3);
      Operator operator = sites.deployment.operator;
      operator.endedCommands.enabled = true;
      SiteNode caller = sites.siteA.nodes.getFirst();
      setPeerLatency(sites, caller, Duration.ofMillis(20));
      var pause = operator.setSinkPaused(caller, sites.siteB, /* paused= */ true);
      sites.deployment.runFor(Duration.ofMillis(stallDelayMillis));
      setPeerLatency(sites, caller, Duration.ofSeconds(14));
      sites.waitUntil(pause::isDone);
      sites.requireResult(
          operator.setSinkPaused(sites.siteA.nodes.getLast(), sites.siteB, /* paused= */ false));
      sites.runForSeconds(10);
      setPeerLatency(sites, caller, Duration.ofMillis(1));
      sites.runForSeconds(20);
    }
  }

  /** The sink lacks a write when the handover starts. */
  void handOverToLaggingSink() {
    var sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2));
    sites.dropMessages(sites.siteB, SourceMessage.Stream.class);
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.deployment.simulator.schedule(Duration.ofMillis(500), sites::deliverAllMessages);
    LosslessHandover.checkHandover(sites.deployment, sites.siteA);
    sites.deployment.log.throwIfViolated();
  }

  private static void setPeerLatency(ScriptedSites sites, SiteNode node, Duration latency) {
    for (SiteNode peer : node.site.nodes) {
      sites.deployment.network.setLatency(node.name, peer.name, latency, Duration.ZERO);
    }
  }
}

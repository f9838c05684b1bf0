package io.headwater.simulation.sites;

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

  private static void setPeerLatency(ScriptedSites sites, SiteNode node, Duration latency) {
    for (SiteNode peer : node.site.nodes) {
      sites.deployment.network.setLatency(node.name, peer.name, latency, Duration.ZERO);
    }
  }
}

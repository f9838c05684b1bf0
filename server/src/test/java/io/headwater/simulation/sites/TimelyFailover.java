package io.headwater.simulation.sites;

import io.headwater.config.FailoverConfig;
import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;

/**
 * If the source of healthy sites fails or is cut off, another site acknowledges writes in every
 * partition within the failover timeout and 5 s.
 */
final class TimelyFailover {
  /** How the source is lost. */
  enum Outage {
    POWER_LOSS,
    PAUSE,
    SILENT_CUT,
    INBOUND_CUT,
    OUTBOUND_CUT
  }

  private static final Duration MAX_DELAY = Duration.ofSeconds(5);

  private TimelyFailover() {}

  /** Needs a running load. Returns what ends the outage. */
  static Runnable checkFailover(Deployment deployment, Site source, Outage outage) {
    FailoverConfig config = source.failover;
    long startNanos = deployment.simulator.getNanoTime();
    source.activeFaultCount++;
    Runnable repair = startOutage(deployment, source, outage);
    boolean resumed =
        deployment.tryRunUntil(
            () ->
                deployment.getOtherSites(source).stream()
                    .anyMatch(
                        site ->
                            site.lastWriteNanos > startNanos
                                && deployment.history.partitions.stream()
                                    .allMatch(
                                        partition -> partition.logs.get(site.index).isSource())),
            config.timeout().plus(MAX_DELAY));
    if (!resumed) {
      deployment.log.reportViolation(
          TimelyFailover.class,
          "no site has acknowledged a write within %s of the %s of %s"
              .formatted(config.timeout().plus(MAX_DELAY), outage, source));
      deployment.log.throwIfViolated();
    }
    deployment.log.countEvent("timed failovers");
    return () -> {
      repair.run();
      source.activeFaultCount--;
      source.lastFaultEndNanos = deployment.simulator.getNanoTime();
    };
  }

  static Runnable startOutage(Deployment deployment, Site site, Outage outage) {
    deployment.log.traceEvent(() -> "outage %s of %s".formatted(outage, site));
    switch (outage) {
      case POWER_LOSS -> {
        site.nodes.forEach(SiteNode::losePower);
        return () -> site.nodes.forEach(SiteNode::startProcess);
      }
      case PAUSE -> {
        var processes =
            site.nodes.stream().filter(SiteNode::isRunning).map(node -> node.process).toList();
        processes.forEach(SimulatedProcess::pause);
        return () -> processes.forEach(SimulatedProcess::resume);
      }
      case SILENT_CUT -> deployment.isolateSite(site);
      case INBOUND_CUT ->
          deployment
              .getOtherSites(site)
              .forEach(other -> deployment.forEachHostPair(other, site, deployment.network::block));
      case OUTBOUND_CUT ->
          deployment
              .getOtherSites(site)
              .forEach(other -> deployment.forEachHostPair(site, other, deployment.network::block));
    }
    return () -> deployment.getOtherSites(site).forEach(other -> deployment.healLink(site, other));
  }
}

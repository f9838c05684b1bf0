package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * While one link stays cut or sinks stay paused, the sites agree on exactly one that accepts
 * writes. An interrupted promotion may need the commands of {@link RecoveryRunbook}.
 */
final class SingleWritableSite {
  private static final int MAX_POLL_COUNT = 60;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private SingleWritableSite() {}

  /** Call this when all other faults end. It heals the link before it returns. */
  static void checkWithCutLink(Deployment deployment) {
    // Two sites have no other path.
    if (deployment.sites.size() == 2 || hasEmptyOrRemovedSite(deployment)) {
      return;
    }
    Site first = RunParameters.pickElement(deployment.random, deployment.sites);
    Site second = RunParameters.pickElement(deployment.random, deployment.getOtherSites(first));
    deployment.cutLink(first, second);
    deployment.log.countEvent("links left cut");
    waitForSingleSource(deployment, first + " is cut from " + second);
    deployment.healLink(first, second);
  }

  /** Call this when all faults have ended, before any sink is resumed. */
  static void checkWithPausedSinks(Deployment deployment) {
    if (!hasEmptyOrRemovedSite(deployment)) {
      deployment.log.countEvent("runs with sinks left paused");
      waitForSingleSource(deployment, "sinks stay paused");
    }
  }

  /** Such sites accept no promotion, and so pass none on. */
  private static boolean hasEmptyOrRemovedSite(Deployment deployment) {
    return deployment.sites.stream()
        .anyMatch(
            site ->
                site.dataLossNanos >= 0
                    || site.membershipChanged
                    || !deployment.history.hasData(site));
  }

  private static void waitForSingleSource(Deployment deployment, String condition) {
    var runbook = new RecoveryRunbook(deployment);
    Map<Site, SiteStatus> statuses = Map.of();
    List<Site> writableSites = List.of();
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
      deployment.runFor(POLL_INTERVAL);
      boolean idle = deployment.operator.isIdle();
      statuses = runbook.requestStatuses();
      writableSites =
          statuses.entrySet().stream()
              .filter(entry -> entry.getValue().acceptingWrites())
              .map(Map.Entry::getKey)
              .toList();
      if (writableSites.isEmpty()) {
        runbook.runCommands(statuses);
      }
      if (idle && writableSites.size() == 1) {
        return;
      }
    }
    deployment.log.reportViolation(
        SingleWritableSite.class,
        "while %s, the writable sites are %s; expected one, and no running command: %s"
            .formatted(condition, writableSites, Convergence.describeStatuses(statuses)));
  }
}

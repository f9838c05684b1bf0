package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import java.time.Duration;
import java.util.List;

/**
 * While one link stays cut, the sites agree through the others on exactly one that accepts writes.
 */
final class SingleWritableSite {
  private static final int MAX_POLL_COUNT = 60;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private SingleWritableSite() {}

  /** Call this when all other faults end. It heals the link before it returns. */
  static void checkWithCutLink(Deployment deployment) {
    // Empty and removed sites accept no promotion, and so pass none on.
    if (deployment.sites.stream()
        .anyMatch(
            site ->
                site.dataLossNanos >= 0
                    || site.membershipChanged
                    || !deployment.history.hasData(site))) {
      return;
    }
    Site first = RunParameters.pickElement(deployment.random, deployment.sites);
    Site second = RunParameters.pickElement(deployment.random, deployment.getOtherSites(first));
    deployment.cutLink(first, second);
    deployment.log.countEvent("links left cut");
    List<Site> writableSites = List.of();
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
      deployment.runFor(POLL_INTERVAL);
      boolean idle = deployment.operator.isIdle();
      writableSites =
          deployment.sites.stream().filter(site -> isWritable(deployment.operator, site)).toList();
      if (idle && writableSites.size() == 1) {
        deployment.healLink(first, second);
        return;
      }
    }
    deployment.log.reportViolation(
        SingleWritableSite.class,
        "while %s is cut from %s, the writable sites are %s; expected one, and no running command"
            .formatted(first, second, writableSites));
  }

  private static boolean isWritable(Operator operator, Site site) {
    return operator
        .awaitResult(operator.requestStatus(site))
        .filter(SiteStatus::acceptingWrites)
        .isPresent();
  }
}

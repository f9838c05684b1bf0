package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Restarts nodes with a build that supports a higher {@code cluster_version}, and some with the old
 * one again, during the other faults. No site may have the new version before {@code upgrade
 * finalize}, and all must have it after one on healthy sites.
 */
final class RollingUpgrade {
  private static final ClusterVersionRange OLD_BUILD = ClusterVersionRange.SUPPORTED;
  private static final ClusterVersionRange NEW_BUILD =
      new ClusterVersionRange(OLD_BUILD.lowest(), OLD_BUILD.highest() + 1);

  private final Deployment deployment;
  private final Set<String> upgradedHosts = new HashSet<>();
  private boolean finalizeSubmitted;

  RollingUpgrade(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Returns the build of the next process of {@code node}. */
  ClusterVersionRange getBuild(SiteNode node) {
    return finalizeSubmitted || upgradedHosts.contains(node.name) ? NEW_BUILD : OLD_BUILD;
  }

  /** Changes the build of one node, or finalizes the upgrade if all have the new one. */
  void runStep() {
    Site source = deployment.history.findNewestSource();
    if (source == null) {
      // With the new build, `create` would select the new version.
      return;
    }
    List<SiteNode> outdatedNodes = listOutdatedNodes();
    if (outdatedNodes.isEmpty()) {
      finalizeSubmitted = true;
      deployment.log.countEvent("upgrades finalized during faults");
      var _ = deployment.operator.submitCommand(source, SiteOperations::finalizeUpgrade);
      return;
    }
    boolean downgrade = deployment.random.nextInt(8) == 0;
    SiteNode node =
        RunParameters.pickElement(
            deployment.random, downgrade ? deployment.getNodes() : outdatedNodes);
    if (!downgrade) {
      upgradedHosts.add(node.name);
    } else if (upgradedHosts.remove(node.name)) {
      deployment.log.countEvent("nodes downgraded");
    }
    if (node.isRunning()) {
      restartNode(node);
    }
  }

  /** Call this after all faults have ended. */
  void finishUpgrade() {
    var convergence = new Convergence(deployment);
    var _ = convergence.waitUntilStreaming();
    if (!finalizeSubmitted) {
      requireVersion(OLD_BUILD.highest());
    }
    for (SiteNode node : listOutdatedNodes()) {
      upgradedHosts.add(node.name);
      restartNode(node);
      var _ = new Convergence(deployment).waitUntilStreaming();
    }
    finalizeSubmitted = true;
    var command =
        deployment.operator.submitCommand(
            convergence.waitUntilStreaming(), SiteOperations::finalizeUpgrade);
    if (deployment.operator.awaitResult(command).isEmpty()) {
      reportViolation("upgrade finalize has failed on healthy sites: " + command);
    }
    deployment.runFor(Duration.ofSeconds(1));
    requireVersion(NEW_BUILD.highest());
    deployment.log.countEvent("upgrades completed");
  }

  private List<SiteNode> listOutdatedNodes() {
    return deployment.getNodes().stream().filter(node -> getBuild(node).equals(OLD_BUILD)).toList();
  }

  private void restartNode(SiteNode node) {
    deployment.log.traceEvent(
        () -> "restart %s with cluster_version %s".formatted(node, getBuild(node)));
    node.killProcess();
    node.startProcess();
    node.site.lastFaultEndNanos = deployment.simulator.getNanoTime();
  }

  private void requireVersion(int expectedVersion) {
    Map<Site, SiteStatus> statuses = new RecoveryRunbook(deployment).requestStatuses();
    statuses.forEach(
        (site, status) -> {
          if (status.clusterVersion() != expectedVersion) {
            reportViolation(
                "%s has cluster_version=%d; expected %d"
                    .formatted(site, status.clusterVersion(), expectedVersion));
          }
        });
  }

  private void reportViolation(String message) {
    deployment.log.reportViolation(RollingUpgrade.class, message);
    deployment.log.throwIfViolated();
  }
}

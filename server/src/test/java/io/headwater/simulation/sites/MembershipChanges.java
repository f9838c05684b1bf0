package io.headwater.simulation.sites;

import io.headwater.simulation.sites.EndedCommandNeverActs.Action;
import java.time.Duration;
import java.util.List;

/** Adds, replaces and removes nodes as the manual says, and repeats commands that fail. */
final class MembershipChanges {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(700);

  private final Deployment deployment;

  MembershipChanges(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Registers and starts a new node of {@code site}, in place of {@code replaced} if not null. */
  void addNode(Site site, SiteNode replaced) {
    if (site.joiningNode == null && site.nextNodeId < site.getHostNames().size()) {
      site.joiningNode = new SiteNode(deployment, site, site.nextNodeId);
      boolean replaces = replaced != null && !replaced.leaving;
      if (replaces) {
        replaced.leaving = true;
      }
      registerNode(site.joiningNode, replaces ? replaced.name : null);
    }
  }

  /** Removes {@code node} if its site has more nodes than replicas, and adds a node otherwise. */
  void removeNode(SiteNode node) {
    Site site = node.site;
    if (site.nodes.stream().filter(other -> !other.leaving).count() <= site.initialNodeCount) {
      addNode(site, null);
    } else if (!node.leaving) {
      deployment.log.traceEvent(() -> "remove " + node);
      node.leaving = true;
      var _ =
          deployment.operator.submitAction(
              site.pickActiveNode(deployment.random),
              Action.REMOVE_NODE,
              node.name,
              operations -> operations.getMembership().removeNodes(List.of(node.name), false));
    }
  }

  private void registerNode(SiteNode node, String replacedName) {
    Site site = node.site;
    if (!node.equals(site.joiningNode)) {
      return;
    }
    deployment.log.traceEvent(() -> "add " + node + " in place of " + replacedName);
    var _ =
        deployment
            .operator
            .submitAction(
                site.pickActiveNode(deployment.random),
                Action.ADD_NODE,
                node.name,
                operations ->
                    operations.getMembership().addNode(node.getClusterNode(), replacedName))
            .thenRun(() -> deployment.simulator.schedule(Duration.ZERO, () -> startNode(node)));
    deployment.simulator.schedule(RETRY_INTERVAL, () -> registerNode(node, replacedName));
  }

  private void startNode(SiteNode node) {
    Site site = node.site;
    if (node.equals(site.joiningNode)) {
      deployment.log.countEvent("nodes added");
      site.joiningNode = null;
      site.nextNodeId++;
      site.nodes.add(node);
      node.startProcess();
    }
  }
}

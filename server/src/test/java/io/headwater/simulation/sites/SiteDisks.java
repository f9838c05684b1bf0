package io.headwater.simulation.sites;

import java.util.List;
import java.util.function.BiConsumer;

/** Copies of the disks of all nodes of {@code site}, from one moment. */
record SiteDisks(
    Site site, List<SiteNode> nodes, List<SiteNode.DataDirectory> directories, long copyNanos) {
  static SiteDisks copyDisks(Site site) {
    return new SiteDisks(
        site,
        List.copyOf(site.nodes),
        site.nodes.stream().map(SiteNode::copyData).toList(),
        site.nodes.getFirst().getSimulatedNanos());
  }

  /** Returns whether the site still consists of the copied nodes. */
  boolean hasSameNodes() {
    return site.joiningNode == null && site.nodes.equals(nodes);
  }

  /** Powers the site off, and replaces its disks with the copies. */
  void rollBack(Deployment deployment) {
    rollBack(deployment, SiteNode::restoreData);
  }

  void rollBack(Deployment deployment, BiConsumer<SiteNode, SiteNode.DataDirectory> restore) {
    deployment.log.traceEvent(() -> site + " returns to older disks");
    deployment.log.countEvent("rollbacks of a site");
    nodes.forEach(SiteNode::losePower);
    deployment.history.recordRollback(site);
    site.rollbackCopyNanos = copyNanos;
    for (int index = 0; index < nodes.size(); index++) {
      restore.accept(nodes.get(index), directories.get(index));
    }
  }
}

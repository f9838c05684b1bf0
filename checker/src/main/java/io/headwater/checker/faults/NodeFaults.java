package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Faults of processes and disks. They hit a random minority of every site at once. */
final class NodeFaults {
  private interface NodeAction {
    void applyAction(LocalNode node) throws IOException, InterruptedException;
  }

  private final FaultContext context;
  private final Operator operator;
  private final LocalDeployment deployment;
  private final List<LocalNode> nodes = new ArrayList<>();
  private final List<String> names;

  NodeFaults(FaultContext context) throws IOException {
    this.context = context;
    operator = context.operator();
    deployment = context.deployment();
    for (Site site : operator.sites()) {
      // Above five nodes the replication factor stays 5, so two nodes are the largest safe
      // minority.
      int maxCount = site.clientAddresses().size() >= 5 ? 2 : 1;
      int count = operator.random().nextInt(4) == 0 ? 1 : maxCount;
      nodes.addAll(operator.shuffleList(deployment.getNodes(site.name())).subList(0, count));
    }
    names = nodes.stream().map(LocalNode::name).toList();
    operator.printProgress("  nodes " + names);
  }

  void killNodes() throws IOException, InterruptedException {
    deployment.killNodes(names);
    startAfterDelay();
  }

  void restartNodes() throws IOException, InterruptedException {
    applyToNodes(node -> DiskDamage.stopNode(deployment, node));
    startAfterDelay();
  }

  void pauseNodes() throws IOException, InterruptedException {
    applyToNodes(node -> deployment.pauseNode(node.name()));
    context.sleepRandomly(1);
    applyToNodes(node -> deployment.resumeNode(node.name()));
  }

  void isolateNodes() throws IOException, InterruptedException {
    applyToNodes(node -> deployment.isolateNode(node.name()));
    context.sleepRandomly(1);
    applyToNodes(node -> deployment.reconnectNode(node.name()));
  }

  /** Fails unless each slow node with two fast peers is reported and gives up its leaders. */
  void slowNodes() throws IOException, InterruptedException {
    applyToNodes(node -> deployment.slowNode(node.name()));
    for (Site site : operator.sites()) {
      if (site.clientAddresses().size() >= 3) {
        operator.waitForStatus(
            site,
            status ->
                status
                    .required("nodes")
                    .valueStream()
                    .filter(node -> names.contains(node.required("name").asText()))
                    .allMatch(
                        node ->
                            node.required("state").asText().equals("degraded")
                                && node.required("leader_count").asInt() == 0));
      }
    }
    context.sleepRandomly(0.5);
    applyToNodes(node -> deployment.reconnectNode(node.name()));
  }

  void emptyDisks() throws IOException, InterruptedException {
    damageDisks(DiskDamage::deleteData);
  }

  void rollBackDisks(Site source) throws IOException, InterruptedException {
    damageDisks(DiskDamage::saveCopy);
    operator.awaitRecovery(source);
    context.sleepRandomly(0.5);
    damageDisks(DiskDamage::restoreCopy);
  }

  void truncateLogs() throws IOException, InterruptedException {
    damageDisks(node -> DiskDamage.truncateLog(node, operator.random()));
  }

  void corruptLogs() throws IOException, InterruptedException {
    damageDisks(node -> DiskDamage.corruptLog(node, operator.random()));
  }

  /**
   * A read or a compaction may find the damage first, so only a second rebuild's result is certain.
   */
  void corruptDataFiles(Site source) throws IOException, InterruptedException {
    applyToNodes(node -> DiskDamage.stopNode(deployment, node));
    applyToNodes(node -> DiskDamage.corruptDataFile(node, operator.random()));
    deployment.startNodes(names);
    operator.awaitRecovery(source);
    for (Site site : operator.sites()) {
      operator.printProgress("  tree rebuild at " + site.name() + ": " + rebuildTrees(site));
    }
    operator.awaitRecovery(source);
    for (Site site : operator.sites()) {
      JsonNode report = rebuildTrees(site);
      if (report.required("damaged_replica_count").asInt() > 0) {
        throw new IOException(
            "a second tree rebuild at " + site.name() + " found damage: " + report);
      }
    }
  }

  private JsonNode rebuildTrees(Site site) throws IOException, InterruptedException {
    return operator.runCommand(site, "/v1/tree/rebuild", Map.of("wait", true));
  }

  /** The nodes return at once, while their peers may still believe them to be current. */
  private void damageDisks(NodeAction damage) throws IOException, InterruptedException {
    deployment.killNodes(names);
    applyToNodes(damage);
    deployment.startNodes(names);
  }

  private void startAfterDelay() throws IOException, InterruptedException {
    context.sleepRandomly(operator.random().nextBoolean() ? 1 : 0);
    deployment.startNodes(names);
  }

  private void applyToNodes(NodeAction action) throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      action.applyAction(node);
    }
  }
}

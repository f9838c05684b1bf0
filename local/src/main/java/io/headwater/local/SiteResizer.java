package io.headwater.local;

import io.headwater.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs {@code local node add} and {@code local node remove} through the admin API. */
final class SiteResizer {
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REBALANCE_TIMEOUT = Duration.ofHours(1);

  private final Path directory;
  private final DeploymentStarter starter;

  SiteResizer(Path directory, boolean detached) {
    this.directory = directory;
    starter = new DeploymentStarter(directory, detached);
  }

  /** With {@code replacedName}, the one added node takes the replicas of that node. */
  List<LocalNode> addNodes(String site, int count, @Nullable String replacedName)
      throws IOException {
    if (count < 1) {
      throw new IllegalArgumentException("count=" + count + " must be at least 1");
    }
    AdminClient client = connectToSite(site, List.of());
    List<LocalNode> added = new ArrayList<>();
    StateFiles.runLocked(
        directory,
        () -> {
          DeploymentSettings settings = DeploymentSettings.load(directory);
          DeploymentLayout layout = settings.layout();
          for (int index = 0; index < count; index++) {
            layout = layout.addNode(site);
            added.add(layout.getAddedNodes(directory).getLast());
          }
          var _ = DeploymentStarter.selectStoppedNodes(added); // Fails if a port is in use.
          for (LocalNode node : added) {
            registerNode(client, node, layout.getZone(node), replacedName);
          }
          starter.saveSettings(settings.withLayout(layout));
        });
    starter.startNodes(added);
    client.postJson("/v1/node/list", Map.of("wait", true), REBALANCE_TIMEOUT);
    return added;
  }

  void removeNodes(List<LocalNode> nodes) throws IOException {
    DeploymentLayout layout = DeploymentSettings.load(directory).layout();
    List<String> sites = nodes.stream().map(LocalNode::site).distinct().toList();
    for (String site : sites) {
      if (layout.siteCount() > 1
          && layout.getNodes(directory).stream()
              .noneMatch(
                  node ->
                      node.site().equals(site)
                          && node.getNodeId() < layout.nodeCount()
                          && !nodes.contains(node))) {
        throw new IllegalArgumentException(
            site
                + " must keep one of its initial nodes, because the link emulator reaches only those");
      }
    }
    for (String site : sites) {
      List<LocalNode> removed = nodes.stream().filter(node -> node.site().equals(site)).toList();
      List<String> names = removed.stream().map(LocalNode::name).toList();
      connectToSite(site, removed)
          .postJson("/v1/node/remove", Map.of("nodes", names, "wait", true), REBALANCE_TIMEOUT);
      StateFiles.runLocked(
          directory,
          () -> {
            ManagedProcess.stopAll(removed.stream().map(LocalNode::getProcess).toList());
            DeploymentSettings settings = DeploymentSettings.load(directory);
            starter.saveSettings(settings.withLayout(settings.layout().removeNodes(names)));
            for (LocalNode node : removed) {
              StateFiles.deleteRecursively(node.directory());
            }
          });
    }
  }

  private static void registerNode(
      AdminClient client, LocalNode node, String zone, @Nullable String replacedName)
      throws IOException {
    Map<String, String> options =
        new HashMap<>(
            Map.of(
                "node",
                node.name(),
                "client_address",
                node.getClientAddress(),
                "admin_address",
                node.getAdminAddress(),
                "peer_address",
                node.getPeerAddress(),
                "link_address",
                LocalNode.formatAddress(node.getLinkPort())));
    if (!zone.isEmpty()) {
      options.put("zone", zone);
    }
    if (replacedName != null) {
      options.put("replaces", replacedName);
    }
    String path = replacedName == null ? "/v1/node/add" : "/v1/node/replace";
    int nodeId = client.postJson(path, options, CHANGE_TIMEOUT).required("id").asInt();
    if (nodeId != node.getNodeId()) {
      throw new IOException(
          "%s got id=%d; expected %d. Nodes of this site were added without 'local node add'"
              .formatted(node.name(), nodeId, node.getNodeId()));
    }
  }

  private AdminClient connectToSite(String site, List<LocalNode> excluded) throws IOException {
    for (LocalNode node : new LocalDeployment(directory).getNodes(site)) {
      ManagedProcess process = node.getProcess();
      if (!excluded.contains(node)
          && process.isAlive()
          && !process.isPaused()
          && !node.getIsolationFlag().isIsolated()) {
        return new AdminClient(node.getAdminAddress());
      }
    }
    throw new IOException(site + " has no other running node that could make the change");
  }
}

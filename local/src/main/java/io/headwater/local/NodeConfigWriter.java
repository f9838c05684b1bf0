package io.headwater.local;

import com.sun.management.OperatingSystemMXBean;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.headwater.config.ConfigText;
import io.headwater.config.NodeConfig;
import io.headwater.config.Units;
import io.headwater.local.emulator.Route;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Generates each node's configuration, sized to the machine and to the number of nodes. */
final class NodeConfigWriter {
  static final String MEMORY_KEY = "node.memory";

  private static final long IDLE_NODE_BYTES = 256L << 20;
  private static final long MAX_NODE_MEMORY_BYTES = 2L << 30;
  private static final int PARTITIONS_PER_NODE = 8;
  private static final int MAX_PARTITION_COUNT = 256;

  /** Keys that identify a node and therefore cannot have one value on all nodes. */
  private static final List<String> GENERATED_KEYS =
      List.of(
          "node.name",
          "node.id",
          "node.data_directory",
          "cluster.site",
          "cluster.nodes",
          "replication.sites");

  private final DeploymentSettings settings;
  private final List<LocalNode> nodes;
  private final List<LocalNode> addedNodes;
  private final List<Route> routes;
  private final long machineMemoryBytes;
  private final int machineCores;

  NodeConfigWriter(Path directory, DeploymentSettings settings) {
    this(
        directory,
        settings,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().availableProcessors());
  }

  NodeConfigWriter(
      Path directory, DeploymentSettings settings, long machineMemoryBytes, int machineCores) {
    this.settings = settings;
    this.nodes = settings.layout().getInitialNodes(directory);
    this.addedNodes = settings.layout().getAddedNodes(directory);
    this.routes = settings.layout().getRoutes(directory);
    this.machineMemoryBytes = machineMemoryBytes;
    this.machineCores = machineCores;
  }

  /** Returns the TOML text for {@code node}. */
  String formatConfig(LocalNode node) {
    DeploymentLayout layout = settings.layout();
    var text = new ConfigText();
    text.setString("node.name", node.name());
    if (addedNodes.contains(node)) {
      text.setInteger("node.id", node.getNodeId());
    }
    text.setString("node.data_directory", node.getDataDirectory().toString());
    if (!settings.configOverrides().containsKey(MEMORY_KEY)) {
      text.setString(MEMORY_KEY, (computeNodeMemoryBytes() >> 20) + "MiB");
    }
    text.setInteger("node.cores", Math.max(1, machineCores / nodes.size()));
    text.setString("cluster.site", node.site());
    text.setInteger(
        "cluster.partition_count",
        Math.min(MAX_PARTITION_COUNT, PARTITIONS_PER_NODE * layout.nodeCount()));
    text.setString("replication.initial_source", layout.getSiteNames().getFirst());
    text.applyOverrides(selectOverrides(node), GENERATED_KEYS);
    // An initial node keeps its first list, which a restart does not depend on.
    Stream.concat(nodes.stream(), addedNodes.stream().filter(_ -> addedNodes.contains(node)))
        .filter(member -> member.site().equals(node.site()))
        .forEach(member -> text.addNode(describeMember(member)));
    layout.getSiteNames().stream()
        .filter(site -> !site.equals(node.site()))
        .forEach(site -> text.addSite(describeRemoteSite(node.site(), site)));
    return text.formatFile("Generated; 'local up' overwrites this file.");
  }

  /** Returns the overrides of all nodes, and over them those written as {@code NODE:KEY}. */
  private Map<String, String> selectOverrides(LocalNode node) {
    Map<String, String> overrides = new TreeMap<>();
    settings
        .configOverrides()
        .forEach(
            (key, value) -> {
              String[] parts = key.split(":", 2);
              if (parts.length == 1) {
                overrides.putIfAbsent(key, value);
              } else if (parts[0].equals(node.name())) {
                overrides.put(parts[1], value);
              } else if (nodes.stream().noneMatch(other -> other.name().equals(parts[0]))) {
                throw new IllegalArgumentException(
                    "configuration key '%s' names no initial node".formatted(key));
              }
            });
    return overrides;
  }

  /** The nodes get half of the machine; the rest is for the page cache and for load generators. */
  private long computeNodeMemoryBytes() {
    if (IDLE_NODE_BYTES * nodes.size() > machineMemoryBytes) {
      throw new IllegalArgumentException(
          "%d nodes of %s exceed this machine's memory of %s; use fewer nodes or set %s"
              .formatted(
                  nodes.size(),
                  Units.formatSize(IDLE_NODE_BYTES),
                  Units.formatSize(machineMemoryBytes),
                  MEMORY_KEY));
    }
    return Math.clamp(
        machineMemoryBytes / 2 / nodes.size(),
        DeploymentOptions.MIN_NODE_MEMORY_BYTES,
        MAX_NODE_MEMORY_BYTES);
  }

  private NodeConfig.ClusterNode describeMember(LocalNode member) {
    var addresses =
        new Addresses(
            Address.parse(member.getClientAddress()),
            Address.parse(member.getAdminAddress()),
            Address.parse(member.getPeerAddress()),
            Address.parse(LocalNode.formatAddress(member.getLinkPort())));
    return new NodeConfig.ClusterNode(member.name(), addresses, settings.layout().getZone(member));
  }

  private NodeConfig.RemoteSite describeRemoteSite(String localSite, String remoteSite) {
    int fromSite = settings.layout().findSiteIndex(localSite);
    int toSite = settings.layout().findSiteIndex(remoteSite);
    return new NodeConfig.RemoteSite(
        remoteSite,
        routes.stream()
            .filter(route -> route.fromSite() == fromSite && route.toSite() == toSite)
            .map(route -> Address.parse(LocalNode.formatAddress(route.listenPort())))
            .toList());
  }
}

package io.headwater.local;

import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.management.OperatingSystemMXBean;
import io.headwater.config.Units;
import io.headwater.local.emulator.Route;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates each node's configuration, sized to the machine and to the number of nodes. */
final class NodeConfigWriter {
  static final String MEMORY_KEY = "node.memory";

  private static final long MIN_NODE_MEMORY_BYTES = 256L << 20;
  private static final long MAX_NODE_MEMORY_BYTES = 2L << 30;
  private static final int PARTITIONS_PER_NODE = 8;
  private static final int MAX_PARTITION_COUNT = 256;
  private static final Pattern KEY = Pattern.compile("[\\w-]+\\.[\\w-]+");

  /** Values that are TOML already: numbers, booleans, quoted strings and arrays. */
  private static final Pattern TOML_VALUE =
      Pattern.compile("[+-]?[0-9][0-9_]*(\\.[0-9]+)?|true|false|\".*\"|'.*'|\\[.*]");

  /** Keys that identify a node and therefore cannot have one value on all nodes. */
  private static final List<String> GENERATED_KEYS =
      List.of(
          "node.name", "node.data_directory", "cluster.site", "cluster.nodes", "replication.sites");

  private final DeploymentSettings settings;
  private final List<LocalNode> nodes;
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
    this.nodes = settings.layout().getNodes(directory);
    this.routes = settings.layout().getRoutes(directory);
    this.machineMemoryBytes = machineMemoryBytes;
    this.machineCores = machineCores;
  }

  /** Returns the TOML text for {@code node}. */
  String formatConfig(LocalNode node) {
    Map<String, StringBuilder> tables = new LinkedHashMap<>();
    collectValues(node)
        .forEach(
            (key, value) -> {
              int separator = key.indexOf('.');
              tables
                  .computeIfAbsent(key.substring(0, separator), _ -> new StringBuilder())
                  .append(key.substring(separator + 1) + " = " + value + "\n");
            });
    var text = new StringBuilder("# Generated; 'local up' overwrites this file.\n");
    tables.forEach((name, entries) -> text.append("\n[" + name + "]\n").append(entries));
    nodes.stream()
        .filter(member -> member.site().equals(node.site()))
        .forEach(member -> text.append(formatMember(member)));
    settings.layout().getSiteNames().stream()
        .filter(site -> !site.equals(node.site()))
        .forEach(site -> text.append(formatRemoteSite(node.site(), site)));
    return text.toString();
  }

  private Map<String, String> collectValues(LocalNode node) {
    DeploymentLayout layout = settings.layout();
    Map<String, String> values = new LinkedHashMap<>();
    values.put("node.name", quoteString(node.name()));
    values.put("node.data_directory", quoteString(node.getDataDirectory().toString()));
    if (!settings.configOverrides().containsKey(MEMORY_KEY)) {
      values.put(MEMORY_KEY, quoteString((computeNodeMemoryBytes() >> 20) + "MiB"));
    }
    values.put("node.cores", Integer.toString(Math.ceilDiv(machineCores, nodes.size())));
    values.put("cluster.site", quoteString(node.site()));
    values.put(
        "cluster.partition_count",
        Integer.toString(Math.min(MAX_PARTITION_COUNT, PARTITIONS_PER_NODE * layout.nodeCount())));
    values.put("replication.initial_source", quoteString(layout.getSiteNames().getFirst()));
    settings
        .configOverrides()
        .forEach(
            (key, value) -> {
              checkOverrideKey(key);
              values.put(key, TOML_VALUE.matcher(value).matches() ? value : quoteString(value));
            });
    return values;
  }

  /** The nodes get half of the machine; the rest is for the page cache and for load generators. */
  private long computeNodeMemoryBytes() {
    if (MIN_NODE_MEMORY_BYTES * nodes.size() > machineMemoryBytes) {
      throw new IllegalArgumentException(
          "%d nodes of %s exceed this machine's memory of %s; use fewer nodes or set %s"
              .formatted(
                  nodes.size(),
                  Units.formatSize(MIN_NODE_MEMORY_BYTES),
                  Units.formatSize(machineMemoryBytes),
                  MEMORY_KEY));
    }
    return Math.clamp(
        machineMemoryBytes / 2 / nodes.size(), MIN_NODE_MEMORY_BYTES, MAX_NODE_MEMORY_BYTES);
  }

  private static void checkOverrideKey(String key) {
    if (!KEY.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "unknown configuration key '" + key + "'; expected TABLE.KEY, such as " + MEMORY_KEY);
    }
    if (GENERATED_KEYS.contains(key)) {
      throw new IllegalArgumentException(
          "configuration key '" + key + "' differs between nodes and cannot be overridden");
    }
  }

  private static String formatMember(LocalNode member) {
    return """

        [[cluster.nodes]]
        name = "%s"
        client_address = "%s"
        admin_address = "%s"
        peer_address = "%s"
        link_address = "%s"
        """
        .formatted(
            member.name(),
            member.getClientAddress(),
            member.getAdminAddress(),
            member.getPeerAddress(),
            LocalNode.formatAddress(member.getLinkPort()));
  }

  private String formatRemoteSite(String localSite, String remoteSite) {
    int fromSite = settings.layout().findSiteIndex(localSite);
    int toSite = settings.layout().findSiteIndex(remoteSite);
    String addresses =
        routes.stream()
            .filter(route -> route.fromSite() == fromSite && route.toSite() == toSite)
            .map(route -> quoteString(LocalNode.formatAddress(route.listenPort())))
            .collect(Collectors.joining(", "));
    return """

        [[replication.sites]]
        name = "%s"
        link_addresses = [%s]
        """
        .formatted(remoteSite, addresses);
  }

  /** A JSON string is also a TOML basic string. */
  private static String quoteString(String text) {
    return TextNode.valueOf(text).toString();
  }
}

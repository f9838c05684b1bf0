package io.headwater.cli.init;

import io.headwater.config.ConfigText;
import io.headwater.config.NodeConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The content of {@code deployment.json}, from which every node's configuration is derived. The
 * first site is the initial source.
 *
 * @param settings the {@code --set} options
 */
record Inventory(int formatVersion, List<Site> sites, Map<String, String> settings) {
  static final int FORMAT_VERSION = 1;

  private static final String DATA_DIRECTORY = "/var/lib/headwater";
  private static final List<String> GENERATED_KEYS =
      List.of("node.name", "node.id", "cluster.site", "cluster.nodes", "replication.sites");

  /** These keys are recorded in the data directories, which refuse a different value. */
  private static final List<String> FIXED_KEYS =
      List.of(
          "cluster.partition_count", "cluster.replication_factor", "replication.initial_source");

  /** The first {@code founderCount} nodes create the site; the others join it. */
  record Site(String name, int founderCount, List<Node> nodes) {}

  record Node(String name, Host host) {}

  static Inventory createEmpty() {
    return new Inventory(FORMAT_VERSION, new ArrayList<>(), new LinkedHashMap<>());
  }

  void addSettings(Map<String, String> added) {
    added.forEach(
        (key, value) -> {
          if (FIXED_KEYS.contains(key) && !sites.isEmpty() && !value.equals(settings.get(key))) {
            throw new IllegalArgumentException(
                key + " can only be set when a deployment is created");
          }
          settings.put(key, value);
        });
  }

  /** Adds the site if it is new, and a node for each of {@code hosts} that the site lacks. */
  void addHosts(String siteName, List<Host> hosts) {
    if (sites.stream().noneMatch(site -> site.name().equals(siteName))) {
      sites.add(new Site(siteName, (int) hosts.stream().distinct().count(), new ArrayList<>()));
    }
    List<Node> nodes =
        sites.stream().filter(site -> site.name().equals(siteName)).findAny().orElseThrow().nodes();
    for (Host host : hosts) {
      if (nodes.stream().noneMatch(node -> node.host().equals(host))) {
        var node = new Node(generateNodeName(siteName, nodes), host);
        requireNoConflict(node);
        nodes.add(node);
      }
    }
  }

  /** The numbers have gaps once an operator has deleted a node to create its site again. */
  private static String generateNodeName(String siteName, List<Node> nodes) {
    List<String> usedNames = nodes.stream().map(Node::name).toList();
    int number = nodes.size() + 1;
    while (usedNames.contains(siteName + "-" + number)) {
      number++;
    }
    return siteName + "-" + number;
  }

  String formatConfig(Site site, Node node) {
    var text = new ConfigText();
    text.setString("node.name", node.name());
    int nodeId = site.nodes().indexOf(node);
    boolean joins = nodeId >= site.founderCount();
    if (joins) {
      text.setInteger("node.id", nodeId);
    }
    text.setString("node.data_directory", DATA_DIRECTORY + "/" + node.name());
    text.setString("security.authority_file", DeploymentDirectory.AUTHORITY_FILE);
    text.setString("security.certificate_file", DeploymentDirectory.CERTIFICATE_FILE);
    text.setString("security.key_file", DeploymentDirectory.KEY_FILE);
    text.setString("security.users_file", DeploymentDirectory.USERS_FILE);
    text.setString("cluster.site", site.name());
    text.setInteger(
        "cluster.replication_factor",
        NodeConfig.Cluster.computeDefaultReplicationFactor(site.founderCount()));
    text.setString("replication.initial_source", sites.getFirst().name());
    text.applyOverrides(settings, GENERATED_KEYS);
    for (Node member : joins ? site.nodes() : site.nodes().subList(0, site.founderCount())) {
      Host host = member.host();
      text.addNode(new NodeConfig.ClusterNode(member.name(), host.computeAddresses(), host.zone()));
    }
    for (Site other : sites) {
      if (!other.name().equals(site.name())) {
        text.addSite(
            new NodeConfig.RemoteSite(
                other.name(),
                other.nodes().stream()
                    .map(peer -> peer.host().computeAddresses().link())
                    .toList()));
      }
    }
    return text.formatFile(
        "Generated; 'headwater init' overwrites this file. Change it with --set.");
  }

  private void requireNoConflict(Node added) {
    for (Site site : sites) {
      for (Node node : site.nodes()) {
        if (node.host().overlapsPorts(added.host())) {
          throw new IllegalArgumentException(
              "the ports of %s overlap those of node %s; a node uses four consecutive ports"
                  .formatted(added.host().computeAddresses().client(), node.name()));
        }
      }
    }
  }
}

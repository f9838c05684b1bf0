package io.headwater.local;

import io.headwater.local.emulator.Route;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sites, nodes and ports of a deployment. Ports are consecutive from {@code basePort}: four per
 * initial node, one per emulator route, the control port, and four per added node.
 *
 * @param nodeCount the initial nodes per site
 * @param zoneCount the zones to which a site's nodes are assigned in turn, or 0
 * @param addedNodeSites the site of each added node, in the order of their addition
 */
record DeploymentLayout(
    int siteCount,
    int nodeCount,
    int basePort,
    int zoneCount,
    List<String> addedNodeSites,
    List<String> removedNodes) {
  private static final int MAX_PORT_COUNT = 1000;
  private static final int MAX_SITE_COUNT = 26;

  DeploymentLayout {
    if (siteCount < 1 || siteCount > MAX_SITE_COUNT) {
      throw new IllegalArgumentException(
          "sites=%d must be between 1 and %d".formatted(siteCount, MAX_SITE_COUNT));
    }
    if (zoneCount < 0) {
      throw new IllegalArgumentException("zones=%d must not be negative".formatted(zoneCount));
    }
    int maxNodeCount = (MAX_PORT_COUNT - 1) / (countPorts(siteCount, 1) - 1);
    if (nodeCount < 1 || nodeCount > maxNodeCount) {
      throw new IllegalArgumentException(
          "nodes=%d must be between 1 and %d, so that sites=%d fit into %d ports"
              .formatted(nodeCount, maxNodeCount, siteCount, MAX_PORT_COUNT));
    }
    int portCount = countPorts(siteCount, nodeCount) + addedNodeSites.size() * LocalNode.PORT_COUNT;
    if (portCount > MAX_PORT_COUNT) {
      throw new IllegalArgumentException(
          "the added nodes do not fit into %d ports".formatted(MAX_PORT_COUNT));
    }
    int maxBasePort = 65536 - portCount;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "base-port=%d must be between 1 and %d".formatted(basePort, maxBasePort));
    }
  }

  DeploymentLayout(int siteCount, int nodeCount, int basePort) {
    this(siteCount, nodeCount, basePort, 0, List.of(), List.of());
  }

  static int countPorts(int siteCount, int nodeCount) {
    return siteCount * nodeCount * (LocalNode.PORT_COUNT + siteCount - 1) + 1;
  }

  List<String> getSiteNames() {
    return IntStream.range(0, siteCount).mapToObj(site -> "site-" + (char) ('a' + site)).toList();
  }

  int findSiteIndex(String siteName) {
    int index = getSiteNames().indexOf(siteName);
    if (index < 0) {
      throw new IllegalArgumentException(
          "unknown site '%s'; expected one of %s".formatted(siteName, getSiteNames()));
    }
    return index;
  }

  /** Returns an empty string in a deployment without zones. */
  String getZone(LocalNode node) {
    return zoneCount == 0 ? "" : "zone-" + (1 + node.getNodeId() % zoneCount);
  }

  DeploymentLayout addNode(String site) {
    var _ = findSiteIndex(site);
    return new DeploymentLayout(
        siteCount,
        nodeCount,
        basePort,
        zoneCount,
        Stream.concat(addedNodeSites.stream(), Stream.of(site)).toList(),
        removedNodes);
  }

  DeploymentLayout removeNodes(List<String> names) {
    return new DeploymentLayout(
        siteCount,
        nodeCount,
        basePort,
        zoneCount,
        addedNodeSites,
        Stream.concat(removedNodes.stream(), names.stream()).toList());
  }

  /** Returns the nodes of all sites of the deployment in {@code directory}, ordered by site. */
  List<LocalNode> getNodes(Path directory) {
    return Stream.concat(getInitialNodes(directory).stream(), getAddedNodes(directory).stream())
        .filter(node -> !removedNodes.contains(node.name()))
        .sorted(Comparator.comparing(LocalNode::site))
        .toList();
  }

  /** Includes the nodes that were removed again. */
  List<LocalNode> getAddedNodes(Path directory) {
    List<LocalNode> nodes = new ArrayList<>();
    for (String site : addedNodeSites) {
      String name =
          site
              + "-"
              + (nodeCount
                  + 1
                  + Collections.frequency(addedNodeSites.subList(0, nodes.size()), site));
      int clientPort = getControlPort() + 1 + nodes.size() * LocalNode.PORT_COUNT;
      nodes.add(new LocalNode(name, site, clientPort, directory.resolve(name)));
    }
    return nodes;
  }

  /** Includes the nodes that were removed. */
  List<LocalNode> getInitialNodes(Path directory) {
    List<LocalNode> nodes = new ArrayList<>();
    for (String site : getSiteNames()) {
      for (int number = 1; number <= nodeCount; number++) {
        String name = site + "-" + number;
        int clientPort = basePort + nodes.size() * LocalNode.PORT_COUNT;
        nodes.add(new LocalNode(name, site, clientPort, directory.resolve(name)));
      }
    }
    return nodes;
  }

  /** Returns one route for each pair of a site and an initial node of another site. */
  List<Route> getRoutes(Path directory) {
    List<LocalNode> nodes = getInitialNodes(directory);
    int firstPort = basePort + nodes.size() * LocalNode.PORT_COUNT;
    List<Route> routes = new ArrayList<>();
    for (int fromSite = 0; fromSite < siteCount; fromSite++) {
      for (LocalNode node : nodes) {
        int toSite = findSiteIndex(node.site());
        if (toSite != fromSite) {
          routes.add(new Route(fromSite, toSite, firstPort + routes.size(), node.getLinkPort()));
        }
      }
    }
    return routes;
  }

  int getControlPort() {
    return basePort + countPorts(siteCount, nodeCount) - 1;
  }
}

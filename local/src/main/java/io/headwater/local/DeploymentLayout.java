package io.headwater.local;

import io.headwater.local.emulator.Route;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sites, nodes and ports of a deployment, which are fixed when it is created. Ports are
 * consecutive from {@code basePort}: four per node, one per emulator route, and the control port.
 *
 * @param nodeCount the nodes per site
 */
record DeploymentLayout(int siteCount, int nodeCount, int basePort) {
  private static final int MAX_PORT_COUNT = 1000;
  private static final int MAX_SITE_COUNT = 26;

  DeploymentLayout {
    if (siteCount < 1 || siteCount > MAX_SITE_COUNT) {
      throw new IllegalArgumentException(
          "sites=%d must be between 1 and %d".formatted(siteCount, MAX_SITE_COUNT));
    }
    int maxNodeCount = (MAX_PORT_COUNT - 1) / (countPorts(siteCount, 1) - 1);
    if (nodeCount < 1 || nodeCount > maxNodeCount) {
      throw new IllegalArgumentException(
          "nodes=%d must be between 1 and %d, so that sites=%d fit into %d ports"
              .formatted(nodeCount, maxNodeCount, siteCount, MAX_PORT_COUNT));
    }
    int maxBasePort = 65536 - countPorts(siteCount, nodeCount);
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "base-port=%d must be between 1 and %d".formatted(basePort, maxBasePort));
    }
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

  /** Returns the nodes of all sites of the deployment in {@code directory}, ordered by site. */
  List<LocalNode> getNodes(Path directory) {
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

  /** Returns one route for each pair of a site and a node of another site. */
  List<Route> getRoutes(Path directory) {
    List<LocalNode> nodes = getNodes(directory);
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

package io.headwater.link.gateway;

import io.headwater.link.gateway.LinkProtocol.ProbeReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * This node's paths to all other sites. Each {@link PathSelector} fails over by itself; this class
 * then moves them to the paths of {@link RoutePlanner} as those become stable. Runs on the I/O
 * scheduler.
 */
final class RouteTable {
  /** The period of the checks while a path is late. */
  private static final Duration CHECK_PERIOD = Duration.ofMillis(50);

  private final NodeContext node;
  private final BooleanSupplier isSource;

  /** In the order of {@code replication.sites}, and then of addition. */
  private final Map<String, PathSelector> selectors = new LinkedHashMap<>();

  private boolean checkScheduled;

  RouteTable(NodeContext node, BooleanSupplier isSource) {
    this.node = node;
    this.isSource = isSource;
  }

  void addSite(RoutedLink link) {
    var added = new PathSelector(node, link);
    for (PathSelector other : selectors.values()) {
      other.addRelay(added.getDirectLink());
      added.addRelay(other.getDirectLink());
    }
    selectors.put(added.getSiteName(), added);
  }

  void recordProbeReply(String firstHopSite, ProbeReply reply) {
    PathSelector selector = selectors.get(reply.destinationSite());
    if (selector != null) {
      selector.recordProbeReply(firstHopSite, reply.token());
    }
  }

  void handleTick() {
    boolean source = isSource.getAsBoolean();
    // A sink sends different, small packets to each site, so a tree would save it nothing.
    int maxDirectCount = source ? node.config().routing().maxDirectSinks() : Integer.MAX_VALUE;
    long siteCount =
        selectors.values().stream()
            .filter(selector -> !selector.getDirectLink().getSite().isRemoved())
            .count();
    selectors.values().forEach(selector -> selector.handleTick(siteCount > maxDirectCount));
    scheduleCheckIfLate();
    applyPlan(new RoutePlanner(maxDirectCount));
    for (PathSelector relay : selectors.values()) {
      long pathCount =
          selectors.values().stream()
              .filter(selector -> selector.getFirstHopSite().equals(relay.getSiteName()))
              .count();
      relay.getDirectLink().setSharedBySinks(source && pathCount > 1);
    }
  }

  private void scheduleCheckIfLate() {
    if (!checkScheduled && selectors.values().stream().anyMatch(PathSelector::isLate)) {
      checkScheduled = true;
      node.ioScheduler()
          .schedule(
              CHECK_PERIOD,
              () -> {
                checkScheduled = false;
                selectors.values().forEach(PathSelector::checkPath);
                scheduleCheckIfLate();
              });
    }
  }

  /** Disconnected sites keep their paths, which are then in place when a cut of this site heals. */
  private void applyPlan(RoutePlanner planner) {
    Map<String, String> currentHops = new LinkedHashMap<>();
    Map<String, List<String>> usableHops = new LinkedHashMap<>();
    for (PathSelector selector : selectors.values()) {
      if (selector.isSuspected() && selector.isConnected()) {
        return;
      }
      if (selector.isConnected()) {
        currentHops.put(selector.getSiteName(), selector.getFirstHopSite());
        usableHops.put(selector.getSiteName(), selector.listUsableFirstHops());
      }
    }
    planner
        .improveRoutes(currentHops, usableHops)
        .forEach(
            (site, firstHop) ->
                Objects.requireNonNull(selectors.get(site)).selectPlannedPath(firstHop));
  }
}

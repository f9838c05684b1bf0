package io.headwater.link.gateway;

import io.headwater.link.LinkConfig;
import io.headwater.link.LinkFailure;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the paths to one site, and replaces the one in use when it fails. It changes the path only
 * if another has answered since, so an outage of either site changes nothing. Runs on the I/O
 * scheduler.
 */
final class PathSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(PathSelector.class);

  /** The other paths are probed once a reply is overdue for this long. */
  private static final long SUSPICION_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * Packet loss stalls a congested connection for longer, and a new path would share its
   * bottleneck.
   */
  private static final long CONGESTION_MARGIN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Probes stop announcing a rate once a failover is no longer imminent. */
  private static final long RESUMPTION_HINT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A little below the tick, so that each tick sends a probe. */
  private static final Duration PROBE_INTERVAL = LinkConfig.TICK_PERIOD.minusMillis(50);

  private static final Duration STANDBY_PROBE_INTERVAL = Duration.ofSeconds(2);

  /**
   * How long a path must work before it replaces a failed one, beyond the period of the dialer.
   * After a cut of a whole site, the path in use reconnects within this time.
   */
  private static final Duration HOLD_DOWN = Duration.ofSeconds(1);

  /** The range of the time for which a path that has failed in use is not planned again. */
  private static final Duration MIN_RETURN_DELAY = Duration.ofSeconds(3);

  private static final Duration MAX_RETURN_DELAY = Duration.ofSeconds(96);

  /** A relay is too slow if its queue alone has limited the path for this long. */
  private static final int SLOW_RELAY_TICKS = 40;

  private static final Duration SLOW_RELAY_SUSPENSION = Duration.ofMinutes(5);

  private final NodeContext node;
  private final RoutedLink link;

  /** By the site of the first hop. */
  private final Map<String, SitePath> paths = new LinkedHashMap<>();

  private final Map<SitePath, Duration> returnDelays = new HashMap<>();
  private final Map<SitePath, Long> suspensionEndNanos = new HashMap<>();
  private boolean congestedAtSuspicion;
  private long selectedNanos;
  private int slowRelayTickCount;

  PathSelector(NodeContext node, RoutedLink link) {
    this.node = node;
    this.link = link;
    selectedNanos = node.clock().getNanoTime();
    paths.put(getSiteName(), link.getDirectPath());
  }

  OutboundLink getDirectLink() {
    return link.getDirectPath().getFirstHop();
  }

  String getSiteName() {
    return getDirectLink().getSiteName();
  }

  /** Returns the site of the first hop in use. */
  String getFirstHopSite() {
    return link.getPath().getFirstHop().getSiteName();
  }

  void addRelay(OutboundLink relay) {
    paths.put(relay.getSiteName(), new SitePath(node.clock(), relay, getSiteName()));
  }

  void recordProbeReply(String firstHopSite, long token) {
    SitePath path = paths.get(firstHopSite);
    if (path != null) {
      path.recordProbeReply(token);
      checkPath();
    }
  }

  boolean isConnected() {
    return link.isConnected();
  }

  boolean isSuspected() {
    return link.getSuspectedSinceNanos() != null;
  }

  /**
   * Returns whether the path in use is connected but late, so that {@link #checkPath} is due before
   * the next tick.
   */
  boolean isLate() {
    Long suspectedSinceNanos = link.getSuspectedSinceNanos();
    long overdueNanos = link.getPath().getOverdueNanos();
    return paths.size() > 1
        && (suspectedSinceNanos == null
            ? overdueNanos > 0 && isRoutable()
            : node.clock().getNanoTime() - suspectedSinceNanos < 2 * CONGESTION_MARGIN_NANOS);
  }

  /** With {@code standby}, unused relayed paths are probed although nothing has failed. */
  void handleTick(boolean standby) {
    link.recordBottleneck();
    paths.values().forEach(SitePath::handleTick);
    if (!isRoutable()) {
      link.setSuspectedSinceNanos(null);
      selectPath(link.getDirectPath(), "routing to it is refused");
      paths.values().forEach(SitePath::stopProbing);
      return;
    }
    checkPath();
    for (SitePath path : paths.values()) {
      if (path.isDirect() || isSuspected()) {
        continue;
      }
      if (path.equals(link.getPath())) {
        path.sendProbe(PROBE_INTERVAL, 0);
      } else if (standby) {
        path.sendProbe(path.getOverdueNanos() > 0 ? PROBE_INTERVAL : STANDBY_PROBE_INTERVAL, 0);
      } else {
        path.stopProbing();
      }
    }
    checkRelayCapacity();
  }

  /** Probes all paths while the one in use is late, and fails over once that has stalled. */
  void checkPath() {
    SitePath current = link.getPath();
    long nowNanos = node.clock().getNanoTime();
    if (!isRoutable() || (current.isConnected() && current.getOverdueNanos() < SUSPICION_NANOS)) {
      link.setSuspectedSinceNanos(null);
      return;
    }
    long sinceNanos = Objects.requireNonNullElse(link.getSuspectedSinceNanos(), nowNanos);
    if (!isSuspected()) {
      link.setSuspectedSinceNanos(nowNanos);
      congestedAtSuspicion = current.getFirstHop().isCongested();
    }
    long bytesPerSecond = nowNanos - sinceNanos < RESUMPTION_HINT_NANOS ? getResumptionRate() : 0;
    for (SitePath path : paths.values()) {
      if (!path.equals(current)) {
        path.sendProbe(PROBE_INTERVAL, bytesPerSecond);
        // If its first hop is late too, the fault is this site's, and its end decides nothing.
        if (path.getFirstHopOverdueNanos() >= SUSPICION_NANOS) {
          path.recordFailure();
        }
      } else if (!path.isDirect()) {
        path.sendProbe(PROBE_INTERVAL, 0);
      }
    }
    long delayNanos =
        SitePath.STALL_NANOS
            - SUSPICION_NANOS
            + (congestedAtSuspicion ? CONGESTION_MARGIN_NANOS : 0);
    if (nowNanos - sinceNanos < delayNanos || current.getFirstHop().hasSuccessor()) {
      return;
    }
    Duration holdDown = HOLD_DOWN.plus(current.getFirstHop().getDialPeriod());
    paths.values().stream()
        .filter(
            path ->
                !path.equals(current)
                    && path.hasAnsweredSince(sinceNanos)
                    && path.isStableFor(holdDown))
        .min(
            Comparator.comparing((SitePath path) -> !path.isDirect())
                .thenComparingDouble(SitePath::getRoundTripMillis))
        .ifPresent(this::failOver);
  }

  /** Returns the sites that a plan may use as the first hop. */
  List<String> listUsableFirstHops() {
    return paths.values().stream()
        .filter(this::isUsable)
        .map(path -> path.getFirstHop().getSiteName())
        .toList();
  }

  void selectPlannedPath(String firstHopSite) {
    selectPath(Objects.requireNonNull(paths.get(firstHopSite)), "that is the best available path");
  }

  /** A site that refuses this one's handshake would refuse its packets too, if it could tell. */
  private boolean isRoutable() {
    LinkFailure failure = getDirectLink().getFailure();
    return node.config().routing().enabled()
        && !getDirectLink().getSite().isRemoved()
        && (failure == null || failure.kind() != LinkFailure.Kind.HANDSHAKE_REFUSED);
  }

  private boolean isUsable(SitePath path) {
    Long endNanos = suspensionEndNanos.get(path);
    if (endNanos != null && node.clock().getNanoTime() - endNanos < 0) {
      return false;
    }
    return path.equals(link.getPath())
        ? path.isConnected()
        : path.isStableFor(returnDelays.getOrDefault(path, HOLD_DOWN));
  }

  /**
   * Each change of path restarts the sessions, so a path that fails soon after its selection waits
   * twice as long.
   */
  private void failOver(SitePath replacement) {
    SitePath failed = link.getPath();
    failed.recordFailure();
    Duration previous = returnDelays.get(failed);
    boolean flapping =
        previous != null && node.clock().getNanoTime() - selectedNanos < MAX_RETURN_DELAY.toNanos();
    returnDelays.put(
        failed,
        previous != null && flapping
            ? Duration.ofNanos(Math.min(2 * previous.toNanos(), MAX_RETURN_DELAY.toNanos()))
            : MIN_RETURN_DELAY);
    selectPath(replacement, "the path " + describePath(failed) + " has failed");
  }

  private void checkRelayCapacity() {
    SitePath path = link.getPath();
    OutboundLink firstHop = path.getFirstHop();
    boolean slow =
        firstHop.isRelayBacklogged(getSiteName()) && !firstHop.getPathState().linkLimited();
    // Senders pause while the relay is backlogged, so its queue is not long at every tick.
    slowRelayTickCount = Math.max(0, slowRelayTickCount + (slow ? 1 : -1));
    if (slowRelayTickCount >= SLOW_RELAY_TICKS) {
      slowRelayTickCount = 0;
      suspensionEndNanos.put(path, node.clock().getNanoTime() + SLOW_RELAY_SUSPENSION.toNanos());
    }
  }

  private void selectPath(SitePath path, String cause) {
    if (!path.equals(link.getPath())) {
      OutboundConnection connection = path.getFirstHop().findConnection();
      if (connection != null) {
        connection.getWindow().raiseRate((double) getResumptionRate());
      }
      link.setPath(path);
      selectedNanos = node.clock().getNanoTime();
      link.setSuspectedSinceNanos(null);
      slowRelayTickCount = 0;
      LOGGER.info("link to {} now uses the path {}: {}", getSiteName(), describePath(path), cause);
    }
  }

  /**
   * An idle connection would need five round trips to reach the stream's rate. A new path starts
   * with twice the rate of the current one instead, to drain the backlog of the change.
   */
  private long getResumptionRate() {
    return (long) (2 * link.getBytesPerSecond());
  }

  private static String describePath(SitePath path) {
    return path.isDirect() ? "without a relay" : "through " + path.getFirstHop().getSiteName();
  }
}

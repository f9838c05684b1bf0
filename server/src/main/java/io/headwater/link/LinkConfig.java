package io.headwater.link;

import io.headwater.config.Routing;
import java.time.Duration;
import java.util.List;

/**
 * The cross-site settings of one node.
 *
 * @param partitionCount must be equal at all sites
 * @param maxBytesPerSecond the cap on what the whole site sends to all sites together, or 0 for
 *     none
 */
public record LinkConfig(
    String siteName,
    int partitionCount,
    List<RemoteSite> remoteSites,
    long maxBytesPerSecond,
    Routing routing) {
  /** The period of heartbeats. Timeouts count ticks, so that a local pause does not expire them. */
  public static final Duration TICK_PERIOD = Duration.ofMillis(250);

  /** All nodes of a site together dial about this many preferred gateways per tick. */
  private static final int SITE_ATTEMPTS_PER_TICK = 5;

  /** A site above 40 nodes dials more often instead, so that it reconnects as fast. */
  private static final int MAX_DIAL_PERIOD_TICKS = 8;

  /** Another site, and the link addresses of its nodes. */
  public record RemoteSite(String name, List<String> linkAddresses) {
    public RemoteSite {
      if (linkAddresses.isEmpty()) {
        throw new IllegalArgumentException("site " + name + " has no link address");
      }
      linkAddresses = List.copyOf(linkAddresses);
    }
  }

  public LinkConfig {
    if (maxBytesPerSecond < 0) {
      throw new IllegalArgumentException(
          "maxBytesPerSecond=" + maxBytesPerSecond + " must not be negative");
    }
    remoteSites = List.copyOf(remoteSites);
  }

  /** Returns the ticks between a disconnected node's attempts, without a backoff. */
  public static int computeDialPeriodTicks(int nodeCount) {
    return Math.clamp(Math.ceilDiv(nodeCount, SITE_ATTEMPTS_PER_TICK), 1, MAX_DIAL_PERIOD_TICKS);
  }
}

package io.headwater.link;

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

  /** Another site, and the link addresses of its nodes. */
  public record RemoteSite(String name, List<String> linkAddresses) {
    public RemoteSite {
      if (linkAddresses.isEmpty()) {
        throw new IllegalArgumentException("site " + name + " has no link address");
      }
      linkAddresses = List.copyOf(linkAddresses);
    }
  }

  /**
   * How packets are routed through other sites.
   *
   * @param enabled whether this site sends, relays and accepts such packets
   * @param maxDirectSinks the sinks to which a source sends its packets; they relay those of the
   *     others
   */
  public record Routing(boolean enabled, int maxDirectSinks) {
    /**
     * Two sinks are both direct. A limit of 1 nearly halves the source's link bytes for them, but
     * needs the capacity between the sinks and adds a hop to the second one's lag. Use it if the
     * source's link is the bottleneck; see journal/routing.md.
     */
    public static final Routing DEFAULT = new Routing(true, 2);
  }

  public LinkConfig {
    if (maxBytesPerSecond < 0) {
      throw new IllegalArgumentException(
          "maxBytesPerSecond=" + maxBytesPerSecond + " must not be negative");
    }
    remoteSites = List.copyOf(remoteSites);
  }
}

package io.headwater.config;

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
   * source's link is the bottleneck; see journal/decisions/routing.md.
   */
  public static final Routing DEFAULT = new Routing(true, 2);
}

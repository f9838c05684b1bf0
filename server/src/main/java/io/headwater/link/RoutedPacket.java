package io.headwater.link;

import io.headwater.link.SiteLink.Traffic;

/**
 * A packet with the sites at the ends of its session, which differ from the ends of a connection if
 * it is relayed.
 *
 * @param traffic not transmitted; {@code STREAM} in a received packet
 * @param byteCount the value of {@link Packet#estimateBytes}
 */
public record RoutedPacket(Route route, Packet packet, Traffic traffic, long byteCount) {
  public record Route(String originSite, String destinationSite) {}

  public RoutedPacket(Route route, Packet packet, Traffic traffic) {
    this(route, packet, traffic, packet.estimateBytes());
  }
}

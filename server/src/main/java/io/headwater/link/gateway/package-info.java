/**
 * The connections between sites. {@link io.headwater.link.gateway.LinkHub} is the entry point.
 *
 * <p>A packet passes through {@code PacketQueue}, {@code FramePump} and {@code OutboundConnection}
 * at the sending node, then {@code InboundConnection} and {@code PacketRouter} at the gateway, one
 * node of the other site. One I/O scheduler owns all connections and timers. Each remote site has a
 * scheduler that encodes and one that decodes, so a slow frame never delays an acknowledgement.
 *
 * <p>{@code RouteTable} gives each {@code RoutedLink} a {@code SitePath}: the direct connection, or
 * the connection to a <i>relay</i>, a third site whose {@code FrameDispatcher} passes the packets
 * on. Sessions stay end to end. A statement that has just crossed a connection for one sink is a
 * reference for the next.
 */
@NullMarked
package io.headwater.link.gateway;

import org.jspecify.annotations.NullMarked;

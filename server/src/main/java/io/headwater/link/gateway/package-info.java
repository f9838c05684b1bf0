/**
 * The connections between sites. {@link io.headwater.link.gateway.LinkHub} is the entry point.
 *
 * <p>A packet passes through {@code PacketQueue}, {@code FramePump} and {@code OutboundConnection}
 * at the sending node, then {@code InboundConnection} and {@code PacketRouter} at the gateway, one
 * node of the other site. One I/O scheduler owns all connections and timers. Each remote site has a
 * scheduler that encodes and one that decodes, so a slow frame never delays an acknowledgement.
 *
 * <p>With {@code replication.relay}, {@code RoutedLink} sends the other sinks' packets over the
 * connection to the first sink, and {@code FrameDispatcher} there passes them on. Sessions stay end
 * to end. A statement that has just crossed the connection for one sink is a reference for the
 * next.
 */
@NullMarked
package io.headwater.link.gateway;

import org.jspecify.annotations.NullMarked;

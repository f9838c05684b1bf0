/**
 * Paced, compressed packet delivery between the partition leaders of different sites.
 *
 * <p>A packet passes through {@code PacketQueue}, {@code FramePump} and {@code OutboundConnection}
 * at the sending node, then {@code InboundConnection} and {@code PacketRouter} at the gateway, one
 * node of the other site. One I/O scheduler owns all connections and timers. Each remote site has a
 * scheduler that encodes and one that decodes, so a slow frame never delays an acknowledgement.
 */
@NullMarked
package io.headwater.link;

import org.jspecify.annotations.NullMarked;

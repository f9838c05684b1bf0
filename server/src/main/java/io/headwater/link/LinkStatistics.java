package io.headwater.link;

import org.jspecify.annotations.Nullable;

/**
 * This node's traffic with one other site. Counters start at zero with the process. Received
 * traffic is what this node handled as a gateway.
 *
 * @param failure why the direct path is down; null until an attempt to connect has failed
 * @param gatewayAddress the node that this node sends to; empty while disconnected
 * @param relaySite the site that relays this node's packets, or null if they go direct; the
 *     gateway, queue, queueing delay and rate are then those of the connection to that site
 * @param directConnected whether the direct path works, in use or not
 * @param bytesSent bytes above TCP, acknowledgements and heartbeats included
 * @param uncompressedBytesSent the sum of {@link io.headwater.link.Packet#estimateBytes}
 * @param queuedBytes uncompressed bytes that wait to be encoded
 * @param roundTripMillis queueing delay included; 0 while disconnected
 * @param queueDelayMillis the queueing delay between this node and the gateway
 * @param deliveryBytesPerSecond the rate at which the gateway acknowledged bytes in the last second
 * @param linkLimited whether the link's capacity or the configured cap holds data back
 */
public record LinkStatistics(
    boolean connected,
    @Nullable LinkFailure failure,
    String gatewayAddress,
    @Nullable String relaySite,
    boolean directConnected,
    long bytesSent,
    long bytesReceived,
    long uncompressedBytesSent,
    long uncompressedBytesReceived,
    long statementsSent,
    long statementsReceived,
    long queuedBytes,
    double roundTripMillis,
    double queueDelayMillis,
    long deliveryBytesPerSecond,
    boolean linkLimited,
    TrafficTotals outbound,
    TrafficTotals inbound) {}

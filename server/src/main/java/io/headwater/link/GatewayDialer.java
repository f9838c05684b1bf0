package io.headwater.link;

import java.util.ArrayList;
import java.util.List;

/**
 * Opens connections to the gateways of one site. Attempts overlap, because one that started during
 * a silent cut may stay stalled long after the cut ends. Runs on the I/O scheduler.
 */
final class GatewayDialer {
  /** How often a node that uses a fallback gateway tries its preferred one. */
  private static final int PREFERRED_RETRY_TICKS = 16;

  private static final int FALLBACK_RETRY_TICKS = 2;
  private static final int MAX_IMMEDIATE_RETRIES_PER_TICK = 4;

  private final NodeContext node;
  private final SiteContext site;
  private final OutboundConnection.Owner owner;

  private final List<OutboundConnection> attempts = new ArrayList<>();
  private int fallbackAttemptCount;
  private int immediateRetryCount;
  private long tickCount;

  GatewayDialer(NodeContext node, SiteContext site, OutboundConnection.Owner owner) {
    this.node = node;
    this.site = site;
    this.owner = owner;
  }

  boolean isPreferred(OutboundConnection connection) {
    List<String> addresses = site.getAddresses();
    return !addresses.isEmpty() && connection.getAddress().equals(selectAddress(addresses, 0));
  }

  /** Starts the attempts that are due. */
  void handleTick(boolean connected, boolean hasPreferredGateway) {
    tickCount++;
    immediateRetryCount = 0;
    List.copyOf(attempts).forEach(OutboundConnection::handleTick);
    if (!connected || (!hasPreferredGateway && tickCount % PREFERRED_RETRY_TICKS == 0)) {
      dialPreferredGateway();
    }
    if (!connected && tickCount % FALLBACK_RETRY_TICKS == 0) {
      dialFallbackGateway();
    }
  }

  void dialPreferredGateway() {
    List<String> addresses = site.getAddresses();
    if (!addresses.isEmpty()) {
      attempts.add(new OutboundConnection(node, site, selectAddress(addresses, 0), owner));
    }
  }

  /** Tries another gateway at once, unless too many have failed since the last tick. */
  void dialAfterFailure() {
    if (immediateRetryCount++ < MAX_IMMEDIATE_RETRIES_PER_TICK) {
      dialFallbackGateway();
    }
  }

  void removeAttempt(OutboundConnection connection) {
    attempts.remove(connection);
  }

  /** Ends the attempts that cannot reach a better gateway than {@code accepted} has. */
  void cancelAttempts(OutboundConnection accepted) {
    fallbackAttemptCount = 0;
    attempts.remove(accepted);
    for (OutboundConnection attempt : List.copyOf(attempts)) {
      if (isPreferred(accepted) || !isPreferred(attempt)) {
        attempt.close();
        attempts.remove(attempt);
      }
    }
  }

  private void dialFallbackGateway() {
    List<String> addresses = site.getAddresses();
    if (addresses.size() > 1) {
      int distance = 1 + Math.floorMod(fallbackAttemptCount++, addresses.size() - 1);
      attempts.add(new OutboundConnection(node, site, selectAddress(addresses, distance), owner));
    }
  }

  /** Returns the address at {@code distance} from this node's preferred one. */
  private String selectAddress(List<String> addresses, int distance) {
    return addresses.get(Math.floorMod(node.nodeId() + distance, addresses.size()));
  }
}

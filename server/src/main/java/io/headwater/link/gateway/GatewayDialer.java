package io.headwater.link.gateway;

import io.headwater.link.LinkConfig;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Opens connections to the gateways of one site. Attempts overlap, because one that started during
 * a silent cut may stay stalled long after the cut ends. Runs on the I/O scheduler.
 *
 * <p>After a cut all nodes dial at once. If their TLS handshakes saturate the link, all of them
 * time out. So a link has one active handshake with its preferred gateway and one with another, and
 * the period of the attempts grows with the site, and doubles while handshakes start but do not
 * finish (journal/measurements/scale.md).
 */
final class GatewayDialer {
  /** How often a node that uses a fallback gateway tries its preferred one. */
  private static final int PREFERRED_RETRY_TICKS = 16;

  private static final int MAX_PERIOD_TICKS = 64;
  private static final long PERIODS_PER_FALLBACK_ATTEMPT = 2;

  /** The backoff ends after this long without a slow handshake. */
  private static final int BACKOFF_EXPIRY_TICKS = 2 * MAX_PERIOD_TICKS;

  private static final int MAX_IMMEDIATE_RETRIES_PER_TICK = 4;

  /** Zones are often assigned in turn, so a stride has no divisor up to this count. */
  private static final int MAX_ZONE_COUNT = 6;

  private final NodeContext node;
  private final SiteContext site;
  private final OutboundConnection.Owner owner;

  private final List<OutboundConnection> attempts = new ArrayList<>();
  private int fallbackAttemptCount;
  private int immediateRetryCount;
  private long tickCount;
  private int backoffFactor = 1;
  private long backoffExpiryTick;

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
    if (hasPreferredGateway || tickCount >= backoffExpiryTick) {
      backoffFactor = 1;
    }
    int periodTicks = computePeriodTicks();
    // The offset makes nodes that started together take turns.
    long shiftedTick = tickCount + node.nodeId() % periodTicks;
    if (!hasPreferredGateway
        && shiftedTick % (connected ? Math.max(PREFERRED_RETRY_TICKS, periodTicks) : periodTicks)
            == 0) {
      dialPreferredGateway();
    }
    if (!connected && shiftedTick % (PERIODS_PER_FALLBACK_ATTEMPT * periodTicks) == 0) {
      dialFallbackGateway();
    }
  }

  /** Call this in each tick while the current gateway cannot route some partitions. */
  void searchBetterGateway() {
    if (tickCount % (PERIODS_PER_FALLBACK_ATTEMPT * computePeriodTicks()) == 0) {
      dialFallbackGateway();
    }
  }

  void dialPreferredGateway() {
    List<String> addresses = site.getAddresses();
    if (!addresses.isEmpty() && !hasActiveHandshake(/* preferred= */ true)) {
      attempts.add(new OutboundConnection(node, site, selectAddress(addresses, 0), owner));
    }
  }

  /** Tries another gateway at once, unless too many have failed since the last tick. */
  void dialAfterFailure() {
    if (immediateRetryCount++ < MAX_IMMEDIATE_RETRIES_PER_TICK) {
      dialFallbackGateway();
    }
  }

  /**
   * Tries the gateway one stride after that of {@code unresponsive}, unless an attempt is under
   * way.
   */
  void dialOtherGateway(OutboundConnection unresponsive) {
    List<String> addresses = site.getAddresses();
    if (addresses.size() > 1 && attempts.stream().allMatch(this::isPreferred)) {
      int index =
          (addresses.indexOf(unresponsive.getAddress()) + computeStride(addresses.size()))
              % addresses.size();
      attempts.add(new OutboundConnection(node, site, addresses.get(index), owner));
    }
  }

  void removeAttempt(OutboundConnection connection) {
    attempts.remove(connection);
    if (connection.wasHandshakeTooSlow()) {
      backoffFactor = Math.min(2 * backoffFactor, MAX_PERIOD_TICKS);
      backoffExpiryTick = tickCount + BACKOFF_EXPIRY_TICKS;
    }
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

  /** Returns the time between attempts while disconnected. */
  Duration getPeriod() {
    return LinkConfig.TICK_PERIOD.multipliedBy(computePeriodTicks());
  }

  /** Takes the size of the other site as an estimate of this site's size. */
  private int computePeriodTicks() {
    long baseTicks = LinkConfig.computeDialPeriodTicks(site.getAddresses().size());
    return Math.clamp(baseTicks * backoffFactor, 1, MAX_PERIOD_TICKS);
  }

  private void dialFallbackGateway() {
    List<String> addresses = site.getAddresses();
    if (addresses.size() > 1 && !hasActiveHandshake(/* preferred= */ false)) {
      int distance = 1 + Math.floorMod(fallbackAttemptCount++, addresses.size() - 1);
      attempts.add(new OutboundConnection(node, site, selectAddress(addresses, distance), owner));
    }
  }

  private boolean hasActiveHandshake(boolean preferred) {
    return attempts.stream()
        .anyMatch(attempt -> attempt.isTlsHandshakeActive() && isPreferred(attempt) == preferred);
  }

  /** Returns the address {@code distance} strides after this node's preferred one. */
  private String selectAddress(List<String> addresses, int distance) {
    return addresses.get(
        Math.floorMod(
            node.nodeId() + distance * computeStride(addresses.size()), addresses.size()));
  }

  /**
   * Returns a step that leads out of a zone, whether the addresses are listed zone by zone or in
   * turn. Its multiples reach every address (journal/decisions/large-sites.md).
   */
  static int computeStride(int addressCount) {
    return IntStream.rangeClosed(Math.ceilDiv(addressCount, 3), 2 * addressCount / 3)
        .filter(
            stride ->
                IntStream.rangeClosed(2, MAX_ZONE_COUNT)
                    .allMatch(zoneCount -> stride % zoneCount != 0))
        .filter(
            stride ->
                BigInteger.valueOf(stride).gcd(BigInteger.valueOf(addressCount)).intValue() == 1)
        .findFirst()
        .orElse(1);
  }
}

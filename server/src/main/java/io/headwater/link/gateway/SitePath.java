package io.headwater.link.gateway;

import io.headwater.link.LinkConfig;
import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * One path from this node to a site, direct or through a relay, and what acknowledgements and
 * probes have shown about it. Methods from {@link #handleTick} on run on the I/O scheduler; those
 * before it are thread-safe.
 */
final class SitePath {
  /** A reply that is overdue for this long has outlasted one TCP retransmission. */
  static final long STALL_NANOS = Duration.ofMillis(450).toNanos();

  /** As long as the silence timeout of a connection. */
  private static final int SILENCE_TIMEOUT_TICKS = 8;

  private static final long INITIAL_ROUND_TRIP_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_TRACKED_PROBE_COUNT = 32;

  private final Clock clock;
  private final OutboundLink firstHop;
  private final String destinationSite;

  /** A probe's token is its send time since this, so that it is positive. */
  private final long originNanos;

  private final ArrayDeque<Long> unansweredProbeNanos = new ArrayDeque<>();
  private volatile long roundTripNanos = INITIAL_ROUND_TRIP_NANOS;

  /** Whether a probe was answered within the silence timeout, and how often that has ended. */
  private volatile boolean answering;

  private volatile long timeoutCount;
  private int silentTickCount;
  private long lastProbeNanos;
  private long lastReplyNanos;
  private long answeredProbeNanos;
  private long lastFailureNanos;

  /** {@code firstHop} is the link to {@code destinationSite} or to the relay. */
  SitePath(Clock clock, OutboundLink firstHop, String destinationSite) {
    this.clock = clock;
    this.firstHop = firstHop;
    this.destinationSite = destinationSite;
    originNanos = clock.getNanoTime() - 1;
    lastProbeNanos = originNanos - Duration.ofDays(1).toNanos();
    lastReplyNanos = originNanos;
    answeredProbeNanos = originNanos;
    lastFailureNanos = originNanos;
  }

  OutboundLink getFirstHop() {
    return firstHop;
  }

  boolean isDirect() {
    return firstHop.getSiteName().equals(destinationSite);
  }

  /** A relayed path is connected only while it is probed. */
  boolean isConnected() {
    return firstHop.isConnected() && (isDirect() || answering);
  }

  long getConnectionNumber() {
    return firstHop.getConnectionNumber() + (isDirect() ? 0 : timeoutCount);
  }

  /** Returns 0 while disconnected. */
  double getRoundTripMillis() {
    if (isDirect()) {
      return firstHop.getPathState().roundTripMillis();
    }
    return isConnected() ? roundTripNanos / 1e6 : 0;
  }

  void handleTick() {
    // Only the silence after a probe counts, because unused paths are probed rarely.
    if (answering
        && !unansweredProbeNanos.isEmpty()
        && ++silentTickCount >= SILENCE_TIMEOUT_TICKS) {
      stopAnswering();
    }
    if (getOverdueNanos() >= STALL_NANOS) {
      recordFailure();
    }
  }

  void recordFailure() {
    lastFailureNanos = clock.getNanoTime();
  }

  /**
   * Sends a probe, unless the previous one is younger than {@code interval}. A relay prepares for
   * {@code bytesPerSecond}.
   */
  void sendProbe(Duration interval, long bytesPerSecond) {
    long nowNanos = clock.getNanoTime();
    OutboundConnection connection = firstHop.findConnection();
    if (connection != null && nowNanos - lastProbeNanos >= interval.toNanos()) {
      lastProbeNanos = nowNanos;
      if (unansweredProbeNanos.size() < MAX_TRACKED_PROBE_COUNT) {
        unansweredProbeNanos.add(nowNanos);
      }
      connection.sendProbe(destinationSite, nowNanos - originNanos, bytesPerSecond);
    }
  }

  void recordProbeReply(long token) {
    lastReplyNanos = clock.getNanoTime();
    answeredProbeNanos = originNanos + token;
    // A probe that has waited for the end of a stall must not raise the expectation much.
    roundTripNanos =
        Math.min(
            lastReplyNanos - answeredProbeNanos, roundTripNanos + LinkConfig.TICK_PERIOD.toNanos());
    unansweredProbeNanos.removeIf(sendNanos -> sendNanos - answeredProbeNanos <= 0);
    silentTickCount = 0;
    answering = true;
  }

  /**
   * Forgets the probes, so that their loss does not count against the path when it is needed later.
   */
  void stopProbing() {
    unansweredProbeNanos.clear();
    stopAnswering();
  }

  /** Returns for how long a reply has been overdue; {@link Long#MAX_VALUE} without a connection. */
  long getOverdueNanos() {
    Long oldestProbeNanos = unansweredProbeNanos.peek();
    if (isDirect() || oldestProbeNanos == null) {
      return getFirstHopOverdueNanos();
    }
    long nowNanos = clock.getNanoTime();
    return Math.max(
        getFirstHopOverdueNanos(),
        Math.min(nowNanos - oldestProbeNanos - roundTripNanos, nowNanos - lastReplyNanos));
  }

  long getFirstHopOverdueNanos() {
    OutboundConnection connection = firstHop.findConnection();
    return connection == null ? Long.MAX_VALUE : connection.getOverdueNanos();
  }

  /** Returns whether a probe that was sent at or after {@code timeNanos} has been answered. */
  boolean hasAnsweredSince(long timeNanos) {
    return answering && answeredProbeNanos - timeNanos >= 0;
  }

  /** Returns whether the path is connected, and has not stalled within {@code duration}. */
  boolean isStableFor(Duration duration) {
    return isConnected()
        && getOverdueNanos() < STALL_NANOS
        && clock.getNanoTime() - lastFailureNanos >= duration.toNanos();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  private void stopAnswering() {
    if (answering) {
      answering = false;
      timeoutCount++;
    }
  }
}

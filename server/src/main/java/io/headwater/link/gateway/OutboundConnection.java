package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkConfig;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.gateway.LinkProtocol.ProbeReply;
import io.headwater.link.gateway.LinkProtocol.RouteProbe;
import io.headwater.link.gateway.LinkProtocol.Status;
import io.headwater.link.pacing.DelayWindow;
import io.headwater.link.pacing.RelayCredit;
import io.headwater.transport.Network;
import io.headwater.transport.Refusals;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One connection to a gateway, which sends frames as paced chunks. Runs on the I/O scheduler. */
final class OutboundConnection implements Network.Listener {
  /** Receives the events of a connection. */
  interface Owner {
    void onAccepted(OutboundConnection connection);

    /** The connection may have room for another frame. */
    void onProgress(OutboundConnection connection);

    /** {@link #getRelayCredits} has changed from {@code previousCredits}. */
    void onRelayReport(OutboundConnection connection, Map<String, RelayCredit> previousCredits);

    /** The destination has answered a probe that started at this node. */
    void onProbeReply(ProbeReply reply);

    /** {@link #getUnroutableCount} has changed. */
    void onRoutingReport(OutboundConnection connection);

    /** The connection is closed; {@code refused} tells that the gateway rejected the handshake. */
    void onFailed(OutboundConnection connection, String cause, boolean refused);
  }

  private record RelayedProbe(long token, Consumer<Boolean> receiver) {}

  private static final int HANDSHAKE_TIMEOUT_TICKS = 12;
  private static final int SILENCE_TIMEOUT_TICKS = 8;

  /** A TLS handshake without any answer for this long may have been lost in a cut. */
  private static final int UNANSWERED_HANDSHAKE_TICKS = 6;

  /**
   * After this many silent ticks and the interval below, any other gateway that answers takes over.
   */
  private static final int UNRESPONSIVE_TICKS = 2;

  /** A healthy gateway's statuses are at most two of its ticks apart. */
  private static final long MAX_STATUS_INTERVAL_NANOS = 520_000_000;

  /** A connection is busy if an acknowledgement is expected this soon after the last message. */
  private static final long MAX_BUSY_INTERVAL_NANOS = 100_000_000;

  /** Another gateway is then dialed after this silence, which covers one TCP retransmission. */
  private static final long MAX_BUSY_SILENCE_NANOS = 320_000_000;

  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int CHUNKS_PER_WINDOW = 16;
  private static final double MAX_CAPPED_CHUNK_SECONDS = 0.002;
  private static final Duration PROBE_PERIOD = Duration.ofMillis(10);
  private static final long MIN_TIMER_NANOS = 2_000_000;

  /** How long the link counts as the bottleneck after it last held a chunk back. */
  private static final long LIMITED_NANOS = 1_000_000_000;

  private final NodeContext node;
  private final SiteContext site;
  private final String address;
  private final Owner owner;
  private final Network.Connection connection;
  private final LinkProtocol.Handshake handshake;
  private final ArrayDeque<byte[]> unsentFrames = new ArrayDeque<>();

  /** The receivers of the replies to other sites' probes, which the gateway answers in order. */
  private final ArrayDeque<RelayedProbe> relayedProbes = new ArrayDeque<>();

  private DelayWindow window;
  private Map<String, RelayCredit> relayCredits = Map.of();
  private int frameOffset;
  private long unsentBytes;
  private long sentBytes;
  private long sentBytesThroughLastFrame;
  private int undecodedFrameCount;
  private long capReleaseNanos;
  private long limitedUntilNanos;
  private int silentTickCount;
  private long lastMessageNanos;
  private long lastAcknowledgementNanos;
  private long lastRelayToken;
  private boolean sentSinceTick;
  private boolean timerScheduled;
  private boolean accepted;
  private int unroutableCount;
  private boolean closed;

  OutboundConnection(NodeContext node, SiteContext site, String address, Owner owner) {
    this.node = node;
    this.site = site;
    this.address = address;
    this.owner = owner;
    long startNanos = node.clock().getNanoTime();
    capReleaseNanos = startNanos;
    limitedUntilNanos = startNanos;
    window = new DelayWindow(node.paths(), site.name(), startNanos);

    connection = node.network().connect(address, node.ioScheduler(), this);
    LinkConfig config = node.config();
    String siteName = site.name();
    handshake =
        new LinkProtocol.Handshake(
            node.clusterVersions().get(), config.siteName(), siteName, config.partitionCount());
    connection.send(handshake.encode());
  }

  LinkProtocol.Handshake getHandshake() {
    return handshake;
  }

  /** Returns the gateway's last report, which is not modified later. */
  Map<String, RelayCredit> getRelayCredits() {
    return relayCredits;
  }

  String getAddress() {
    return address;
  }

  DelayWindow getWindow() {
    return window;
  }

  /** Returns the rate that the window and the configured cap allow. */
  double getBytesPerSecond() {
    return Math.min(window.getBytesPerSecond(), node.cap().getBytesPerSecond());
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns the number of frames that wait for the gateway's decoder. */
  int getUndecodedFrameCount() {
    return undecodedFrameCount;
  }

  /** Returns whether the link's capacity or the configured cap recently held a chunk back. */
  boolean isLinkLimited() {
    return node.clock().getNanoTime() < limitedUntilNanos;
  }

  /** Returns whether the gateway has decoded every frame. */
  boolean isFlushed() {
    return unsentBytes == 0
        && window.getAcknowledgedBytes() >= sentBytesThroughLastFrame
        && undecodedFrameCount == 0;
  }

  boolean isUnresponsive() {
    return silentTickCount >= UNRESPONSIVE_TICKS && getTimeUntilUnresponsive().isZero();
  }

  Duration getTimeUntilUnresponsive() {
    return getTimeUntil(lastMessageNanos + MAX_STATUS_INTERVAL_NANOS);
  }

  /** Returns whether a status or an acknowledgement of the gateway is overdue. */
  boolean isSuspected() {
    return getTimeUntilSuspected().isZero();
  }

  Duration getTimeUntilSuspected() {
    OptionalLong expectedNanos = window.findExpectedAcknowledgementNanos();
    boolean busy =
        expectedNanos.isPresent()
            && expectedNanos.getAsLong() - lastMessageNanos < MAX_BUSY_INTERVAL_NANOS;
    // A queue in either direction delays acknowledgements unpredictably.
    boolean congested =
        window.isCongested()
            || site.received().getBottleneck(node.clock().getNanoTime()) == Bottleneck.LINK;
    return busy && !congested
        ? getTimeUntil(lastMessageNanos + MAX_BUSY_SILENCE_NANOS)
        : getTimeUntilUnresponsive();
  }

  /**
   * Returns for how long an acknowledgement has been overdue, or 0. Unlike silence, this also shows
   * a cut of only the direction to the gateway.
   */
  long getOverdueNanos() {
    long nowNanos = node.clock().getNanoTime();
    long expectedNanos = window.findExpectedAcknowledgementNanos().orElse(nowNanos);
    return Math.max(0, Math.min(nowNanos - expectedNanos, nowNanos - lastAcknowledgementNanos));
  }

  private Duration getTimeUntil(long timeNanos) {
    return Duration.ofNanos(Math.max(0, timeNanos - node.clock().getNanoTime()));
  }

  /** Returns whether this attempt's TLS handshake probably still uses the link. */
  boolean isTlsHandshakeActive() {
    return connection.hasReceivedTlsData()
        || (connection.hasSentTlsData() && silentTickCount < UNANSWERED_HANDSHAKE_TICKS);
  }

  boolean hasHandshakeTimedOut() {
    return !accepted && silentTickCount >= HANDSHAKE_TIMEOUT_TICKS;
  }

  /** Returns whether the handshake timed out although the gateway was reachable. */
  boolean wasHandshakeTooSlow() {
    return hasHandshakeTimedOut() && connection.hasReceivedTlsData();
  }

  void sendFrame(byte[] frame) {
    unsentFrames.add(frame);
    unsentBytes += frame.length;
    sendChunks();
  }

  void sendPriorityPacket(RoutedPacket packet) {
    sendChunk(LinkProtocol.encodePriorityChunk(packet), node.clock().getNanoTime());
  }

  /** Sends a probe of this node, whose {@code token} must be positive. */
  void sendProbe(String destinationSite, long token, long bytesPerSecond) {
    var route = new Route(handshake.senderSite(), destinationSite);
    sendChunk(new RouteProbe(route, token, bytesPerSecond).encode(), node.clock().getNanoTime());
  }

  /**
   * Passes on {@code probe}, and prepares for its rate. {@code receiver} gets the result, unless
   * the connection fails.
   */
  void relayProbe(RouteProbe probe, Consumer<Boolean> receiver) {
    window.raiseRate((double) probe.bytesPerSecond());
    relayedProbes.add(new RelayedProbe(--lastRelayToken, receiver));
    sendChunk(
        new RouteProbe(probe.route(), lastRelayToken, 0).encode(), node.clock().getNanoTime());
  }

  /** Lets the link's queue drain, and meanwhile samples the delay with heartbeats. */
  void pauseForDrain(long nodeQueueDelayNanos) {
    window.pauseForDrain(nodeQueueDelayNanos, node.clock().getNanoTime());
    probeWhilePaused();
  }

  void handleTick() {
    int timeoutTicks = accepted ? SILENCE_TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS;
    if (closed) {
      return;
    }
    if (++silentTickCount >= timeoutTicks) {
      onClose("no reply for %d ms".formatted(timeoutTicks * LinkConfig.TICK_PERIOD.toMillis()));
    } else if (accepted && !sentSinceTick) {
      sendChunk(LinkProtocol.encodeHeartbeatChunk(), node.clock().getNanoTime());
    }
    sentSinceTick = false;
  }

  /** Closes the connection without a call to the owner. */
  void close() {
    closed = true;
    connection.close();
    unsentFrames.clear();
  }

  /** See {@link LinkProtocol.RoutingReport}. */
  int getUnroutableCount() {
    return unroutableCount;
  }

  /** Returns whether the gateway can route no packet to a leader. */
  boolean isGatewayIsolated() {
    return unroutableCount == node.config().partitionCount();
  }

  @Override
  public void onMessage(byte[] message) {
    silentTickCount = 0;
    lastMessageNanos = node.clock().getNanoTime();
    site.received().countMessage(message);
    try {
      if (accepted) {
        switch (LinkProtocol.GatewayMessage.decode(message)) {
          case Status status -> handleStatus(status);
          case ProbeReply reply -> handleProbeReply(reply);
          case LinkProtocol.RoutingReport report -> {
            unroutableCount = report.unroutableCount();
            owner.onRoutingReport(this);
          }
          case LinkProtocol.RelayReport report -> {
            Map<String, RelayCredit> previousCredits = relayCredits;
            relayCredits = report.credits();
            owner.onRelayReport(this, previousCredits);
          }
        }
      } else {
        var reader = new ByteReader(message);
        String refusal = reader.readString();
        unroutableCount = reader.getRemaining() > 0 ? reader.readVarintAsInt() : 0;
        handleHandshakeReply(
            refusal.isEmpty() ? connection.describeSiteMismatch(site.name()) : refusal);
      }
    } catch (MalformedDataException exception) {
      onClose("malformed reply: " + exception.getMessage());
    }
  }

  @Override
  public void onClose(String cause) {
    close();
    owner.onFailed(this, cause, /* refused= */ false);
  }

  private void handleHandshakeReply(String refusal) {
    if (!refusal.isEmpty()) {
      close();
      owner.onFailed(this, Refusals.explainRefusal(refusal), /* refused= */ true);
      return;
    }
    accepted = true;
    long nowNanos = node.clock().getNanoTime();
    window = new DelayWindow(node.paths(), site.name(), nowNanos);
    lastAcknowledgementNanos = nowNanos;
    sendChunk(LinkProtocol.encodeHeartbeatChunk(), nowNanos);
    owner.onAccepted(this);
  }

  private void handleProbeReply(ProbeReply reply) {
    if (!relayedProbes.isEmpty() && relayedProbes.element().token == reply.token()) {
      relayedProbes.remove().receiver.accept(reply.delivered());
    } else if (reply.token() > 0 && reply.delivered()) {
      owner.onProbeReply(reply);
    }
  }

  private void handleStatus(Status status) {
    undecodedFrameCount = status.undecodedFrameCount();
    if (status.arrivalMicros() != Status.NO_ARRIVAL) {
      lastAcknowledgementNanos = node.clock().getNanoTime();
      window.setWeight(site.repairBacklog().getNodeWeight(node.share().getWeight()));
      window.recordAcknowledgement(status.arrivalMicros() * 1000, node.clock().getNanoTime());
    }
    sendChunks();
    owner.onProgress(this);
  }

  private void sendChunks() {
    long nowNanos = node.clock().getNanoTime();
    while (!unsentFrames.isEmpty()) {
      long waitNanos = Math.max(window.getNextSendNanos(), capReleaseNanos) - nowNanos;
      if (!window.isOpen() || waitNanos > 0) {
        if (window.isCongested() || capReleaseNanos > nowNanos) {
          limitedUntilNanos = nowNanos + LIMITED_NANOS;
        }
        if (window.isOpen()) {
          scheduleTimer(waitNanos);
        }
        return;
      }
      byte[] frame = unsentFrames.element();
      int length = Math.min(frame.length - frameOffset, getChunkBytes());
      sendChunk(LinkProtocol.encodeChunk(frame, frameOffset, length), nowNanos);
      unsentBytes -= length;
      frameOffset += length;
      if (frameOffset == frame.length) {
        unsentFrames.remove();
        frameOffset = 0;
        sentBytesThroughLastFrame = sentBytes;
      }
    }
  }

  /** Connections take turns under the cap, so they share it equally only with equal chunks. */
  private int getChunkBytes() {
    long cappedBytes = (long) (node.cap().getBytesPerSecond() * MAX_CAPPED_CHUNK_SECONDS);
    return Math.clamp(
        Math.min(window.getWindowBytes() / CHUNKS_PER_WINDOW, cappedBytes),
        MIN_CHUNK_BYTES,
        MAX_CHUNK_BYTES);
  }

  private void sendChunk(byte[] chunk, long nowNanos) {
    int linkBytes = LinkCounters.getLinkBytes(chunk);
    site.sent().countMessage(chunk);
    sentBytes += linkBytes;
    sentSinceTick = true;
    window.recordChunk(linkBytes, nowNanos);
    capReleaseNanos = node.cap().chargeBytes(linkBytes, nowNanos);
    connection.send(chunk);
  }

  private void probeWhilePaused() {
    long nowNanos = node.clock().getNanoTime();
    if (!closed && window.isPaused(nowNanos)) {
      sendChunk(LinkProtocol.encodeHeartbeatChunk(), nowNanos);
      node.ioScheduler().schedule(PROBE_PERIOD, this::probeWhilePaused);
    }
  }

  private void scheduleTimer(long delayNanos) {
    if (!timerScheduled) {
      timerScheduled = true;
      node.ioScheduler()
          .schedule(Duration.ofNanos(Math.max(delayNanos, MIN_TIMER_NANOS)), this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    if (!closed) {
      sendChunks();
      owner.onProgress(this);
    }
  }
}

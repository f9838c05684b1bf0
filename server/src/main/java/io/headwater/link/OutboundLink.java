package io.headwater.link;

import io.headwater.codec.FrameEncoder;
import io.headwater.codec.Packet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link SiteLink} to one site. It fails over between gateways, and returns to its preferred
 * one without losing a packet. Methods outside that interface run on the I/O scheduler.
 */
final class OutboundLink implements SiteLink, OutboundConnection.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
  private static final long RATE_PERIOD_NANOS = 1_000_000_000;

  private record PathState(
      String gatewayAddress,
      double roundTripMillis,
      double queueDelayMillis,
      long deliveryBytesPerSecond,
      boolean linkLimited) {
    static final PathState DISCONNECTED = new PathState("", 0, 0, 0, false);
  }

  private final NodeContext node;
  private final SiteContext site;
  private final CompressionRatios ratios = new CompressionRatios();
  private final PacketQueue queue;
  private final GatewayDialer dialer;
  private final AtomicLong connectionNumber = new AtomicLong();
  private volatile PathState pathState = PathState.DISCONNECTED;
  private volatile double bytesPerSecond;
  private @Nullable FramePump pump;

  /** A connection to the preferred gateway, which takes over once {@link #pump} is flushed. */
  private @Nullable OutboundConnection successor;

  private String lastRefusal = "";
  private long ratePeriodStartNanos;
  private long ratePeriodStartBytes;
  private long deliveryBytesPerSecond;

  OutboundLink(NodeContext node, SiteContext site) {
    this.node = node;
    this.site = site;
    queue = new PacketQueue(node.clock(), ratios);
    dialer = new GatewayDialer(node, site, this);
    node.ioScheduler().execute(dialer::dialPreferredGateway);
  }

  @Override
  public boolean isConnected() {
    return queue.isOpen();
  }

  @Override
  public long getConnectionNumber() {
    return connectionNumber.get();
  }

  @Override
  public boolean hasCapacity(Traffic traffic) {
    return queue.hasCapacity(traffic);
  }

  @Override
  public void send(Packet packet, Traffic traffic) {
    long byteCount = packet.estimateBytes();
    if (byteCount > FrameEncoder.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "packet has %d bytes; the limit is %d"
              .formatted(byteCount, FrameEncoder.MAX_FRAME_BYTES));
    }
    if (queue.addPacket(packet, traffic, byteCount)) {
      node.ioScheduler().execute(this::advance);
    }
  }

  @Override
  public double getBytesPerSecond() {
    return bytesPerSecond;
  }

  @Override
  public double getCompressionRatio(Traffic traffic) {
    return ratios.getRatio(traffic);
  }

  /** Thread-safe. */
  LinkStatistics getStatistics() {
    PathState path = pathState;
    return new LinkStatistics(
        isConnected(),
        path.gatewayAddress,
        site.sent().linkBytes.get(),
        site.received().linkBytes.get(),
        site.sent().uncompressedBytes.get(),
        site.received().uncompressedBytes.get(),
        site.sent().statementCount.get(),
        site.received().statementCount.get(),
        queue.getBytes(),
        path.roundTripMillis,
        path.queueDelayMillis,
        path.deliveryBytesPerSecond,
        path.linkLimited);
  }

  void handleTick() {
    dialer.handleTick(
        pump != null,
        successor != null || (pump != null && dialer.isPreferred(pump.getConnection())));
    if (successor != null) {
      successor.handleTick();
    }
    if (pump != null) {
      bytesPerSecond = pump.getConnection().getBytesPerSecond();
      pump.getConnection().handleTick();
    }
    publishPathState();
  }

  /** Returns whether this node's data waits in a standing queue on the link. */
  boolean isCongested() {
    return pump != null
        && pump.getConnection().isLinkLimited()
        && pump.getConnection().getWindow().isCongested();
  }

  void pauseForDrain() {
    if (pump != null) {
      pump.getConnection().pauseForDrain();
    }
  }

  @Override
  public void onAccepted(OutboundConnection connection) {
    dialer.cancelAttempts(connection);
    lastRefusal = "";
    if (pump == null) {
      activateConnection(connection);
    } else {
      successor = connection;
      advance();
    }
  }

  @Override
  public void onProgress(OutboundConnection connection) {
    advance();
  }

  @Override
  public void onFailed(OutboundConnection connection, String cause, boolean refused) {
    dialer.removeAttempt(connection);
    if (refused && lastRefusal.isEmpty()) {
      lastRefusal = cause;
      LOGGER.warn("{} refused the link connection: {}", connection.getAddress(), cause);
    }
    if (connection.equals(successor)) {
      successor = null;
      advance();
    } else if (pump != null && connection.equals(pump.getConnection())) {
      LOGGER.info("link to {} at {} lost: {}", site.site().name(), connection.getAddress(), cause);
      // A sender that sees the new number must also find the queue without its old packets.
      queue.close();
      connectionNumber.incrementAndGet();
      pump.close();
      pump = null;
      publishPathState();
      if (successor != null) {
        activateConnection(successor);
      } else {
        dialer.dialPreferredGateway();
      }
    }
    if (pump == null && !connection.hasHandshakeTimedOut()) {
      dialer.dialAfterFailure();
    }
  }

  private void advance() {
    if (pump == null) {
      return;
    }
    if (successor != null && pump.isFlushed()) {
      pump.close();
      activateConnection(successor);
    } else {
      pump.setSuspended(successor != null);
      pump.pumpFrames();
    }
  }

  private void activateConnection(OutboundConnection connection) {
    LOGGER.info("link to {} connected through {}", site.site().name(), connection.getAddress());
    successor = null;
    pump = new FramePump(node, site, connection, queue, ratios);
    ratePeriodStartNanos = node.clock().getNanoTime();
    ratePeriodStartBytes = 0;
    deliveryBytesPerSecond = 0;
    publishPathState();
    queue.open();
    advance();
  }

  private void publishPathState() {
    if (pump == null) {
      pathState = PathState.DISCONNECTED;
      return;
    }
    OutboundConnection connection = pump.getConnection();
    DelayWindow window = connection.getWindow();
    long elapsedNanos = node.clock().getNanoTime() - ratePeriodStartNanos;
    if (elapsedNanos >= RATE_PERIOD_NANOS) {
      long byteCount = window.getAcknowledgedBytes() - ratePeriodStartBytes;
      deliveryBytesPerSecond = (long) (byteCount * 1e9 / elapsedNanos);
      ratePeriodStartNanos += elapsedNanos;
      ratePeriodStartBytes += byteCount;
    }
    pathState =
        new PathState(
            connection.getAddress(),
            window.getRoundTripNanos() / 1e6,
            window.getQueueDelayNanos() / 1e6,
            deliveryBytesPerSecond,
            connection.isLinkLimited());
  }
}

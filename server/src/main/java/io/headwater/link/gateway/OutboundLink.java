package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.LinkConfig;
import io.headwater.link.LinkFailure;
import io.headwater.link.RoutedPacket;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.compression.FrameEncoder;
import io.headwater.link.gateway.LinkProtocol.ProbeReply;
import io.headwater.link.pacing.CompressionRatios;
import io.headwater.link.pacing.DelayWindow;
import io.headwater.link.pacing.PacketQueue;
import io.headwater.link.pacing.RelayCredit;
import io.headwater.link.pacing.SessionArbiter;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue and connection to one site. It fails over between gateways, and returns to its
 * preferred one without losing a packet. Methods from {@link #handleTick} on run on the I/O
 * scheduler; those before it are thread-safe.
 */
final class OutboundLink implements OutboundConnection.Owner, FramePump.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
  private static final long RATE_PERIOD_NANOS = 1_000_000_000;

  /** After a stall of the whole link, both gateways answer within this time. */
  private static final Duration REPLACEMENT_DELAY = Duration.ofMillis(100);

  /** The weight of one tick in {@link #backlogShare}, which therefore covers about 2 s. */
  private static final double BACKLOG_WEIGHT_PER_TICK = 0.125;

  /** The connection as of the last tick. */
  record PathState(
      String gatewayAddress,
      double roundTripMillis,
      double queueDelayMillis,
      long deliveryBytesPerSecond,
      boolean linkLimited) {
    static final PathState DISCONNECTED = new PathState("", 0, 0, 0, false);
  }

  private final NodeContext node;
  private final SiteContext site;
  private final Function<String, SiteContext> sites;
  private final Consumer<ProbeReply> probeListener;
  private final SessionArbiter arbiter;
  private final CompressionRatios ratios = new CompressionRatios();
  private final PacketQueue queue;
  private final GatewayDialer dialer;
  private final AtomicLong connectionNumber = new AtomicLong();
  private volatile PathState pathState = PathState.DISCONNECTED;
  private volatile Map<String, RelayCredit> relayCredits = Map.of();
  private volatile @Nullable LinkFailure failure;
  private volatile double bytesPerSecond;
  private @Nullable FramePump pump;

  /** A connection to a better gateway, which takes over once {@link #pump} is flushed. */
  private @Nullable OutboundConnection successor;

  private final Map<String, LinkFailure> failuresByAddress = new TreeMap<>();
  private String lastRefusal = "";
  private long ratePeriodStartNanos;
  private long ratePeriodStartBytes;
  private long deliveryBytesPerSecond;
  private double backlogShare;
  private boolean sharedBySinks;

  /**
   * {@code sites} finds the other ends of relayed packets. {@code probeListener} gets the replies
   * to this node's probes.
   */
  OutboundLink(
      NodeContext node,
      SiteContext site,
      Function<String, SiteContext> sites,
      Consumer<ProbeReply> probeListener) {
    this.node = node;
    this.site = site;
    this.sites = sites;
    this.probeListener = probeListener;
    queue = new PacketQueue(node.clock(), ratios);
    arbiter = new SessionArbiter(node.clock(), queue);
    dialer = new GatewayDialer(node, site, this);
  }

  SiteContext getSite() {
    return site;
  }

  String getSiteName() {
    return site.name();
  }

  boolean isConnected() {
    return queue.isOpen();
  }

  long getConnectionNumber() {
    return connectionNumber.get();
  }

  boolean hasCapacity(String destinationSite, int partition, Traffic traffic) {
    RelayCredit credit = relayCredits.get(destinationSite);
    return (credit == null || credit.hasCapacity(traffic, queue.getInFlightBytes(destinationSite)))
        && arbiter.admitSession(destinationSite, partition, traffic);
  }

  void sendPacket(RoutedPacket packet) {
    if (packet.byteCount() > FrameEncoder.MAX_FRAME_BYTES) {
      LOGGER.error(
          "Dropped a packet of partition={} that has {} bytes; the limit is {}",
          packet.packet().partition(),
          packet.byteCount(),
          FrameEncoder.MAX_FRAME_BYTES);
      return;
    }
    arbiter.chargeQueuedPacket(
        packet,
        packet.traffic() == Traffic.REPAIR
            ? site.repairBacklog().getPartitionWeight(packet.packet().partition())
            : 1);
    if (queue.addPacket(packet)) {
      node.ioScheduler().execute(this::advance);
    }
  }

  /** See {@link io.headwater.link.SiteLink#sendPriorityPacket}. */
  void sendPriorityPacket(RoutedPacket packet) {
    if (node.clusterVersions().get().lowest() < ClusterVersionRange.RELEASE_0_5) {
      sendPacket(packet);
      return;
    }
    node.ioScheduler()
        .execute(
            () -> {
              if (pump != null) {
                pump.getConnection().sendPriorityPacket(packet);
              }
            });
  }

  void flushPackets() {
    if (queue.requestFlush()) {
      node.ioScheduler().execute(this::advance);
    }
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  double getCompressionRatio(Traffic traffic) {
    return ratios.getRatio(traffic);
  }

  long getQueuedBytes() {
    return queue.getBytes();
  }

  /** Returns the failure of the gateway that answered best, or null while connected. */
  @Nullable LinkFailure getFailure() {
    return failure;
  }

  PathState getPathState() {
    return pathState;
  }

  /** Returns whether packets for {@code destinationSite} wait at this link's gateway. */
  boolean isRelayBacklogged(String destinationSite) {
    RelayCredit credit = relayCredits.get(destinationSite);
    return credit != null && credit.isBacklogged();
  }

  /** Returns the credit for a source that relays over this link. */
  RelayCredit createRelayCredit(long receivedBytes) {
    return new RelayCredit(receivedBytes, queue.getBytes(), queue.getThresholdBytes());
  }

  void handleTick() {
    if (pump != null && site.isRemoved()) {
      pump.getConnection().onClose("the site was removed");
    }
    dialer.handleTick(
        pump != null,
        successor != null || (pump != null && dialer.isPreferred(pump.getConnection())));
    if (successor != null) {
      successor.handleTick();
    } else if (pump != null && pump.getConnection().getUnroutableCount() > 0) {
      dialer.searchBetterGateway();
    }
    if (pump != null) {
      pump.getConnection().handleTick();
    }
    Duration remaining = pump == null ? null : pump.getConnection().getTimeUntilSuspected();
    if (remaining != null && remaining.compareTo(LinkConfig.TICK_PERIOD) < 0) {
      node.ioScheduler().schedule(remaining, this::dialIfSuspected);
    }
    backlogShare += ((queue.isBacklogged() ? 1 : 0) - backlogShare) * BACKLOG_WEIGHT_PER_TICK;
    publishPathState();
  }

  void startDialing() {
    dialer.dialPreferredGateway();
  }

  /** Returns the connection in use, or null while disconnected. */
  @Nullable OutboundConnection findConnection() {
    return pump == null ? null : pump.getConnection();
  }

  boolean isEncoderStalled() {
    return pump != null && pump.isEncoderStalled();
  }

  Duration getDialPeriod() {
    return dialer.getPeriod();
  }

  /** Returns whether another gateway of the site has answered, and is about to take over. */
  boolean hasSuccessor() {
    return successor != null;
  }

  /** States whether this link carries the same statements for several sinks. */
  void setSharedBySinks(boolean sharedBySinks) {
    this.sharedBySinks = sharedBySinks;
  }

  /** The connections that share a gateway share one cache's memory there. */
  @Override
  public int getStatementCacheBytes() {
    int gatewayCount = Math.max(1, site.getAddresses().size());
    return sharedBySinks
        ? StatementCache.MAX_BYTES / Math.ceilDiv(node.share().getSenderCount(), gatewayCount)
        : 0;
  }

  @Override
  public void onProbeReply(ProbeReply reply) {
    probeListener.accept(reply);
  }

  Bottleneck getBottleneck() {
    if (pump == null || backlogShare < 0.5) {
      return Bottleneck.NONE;
    }
    if (pump.getConnection().isLinkLimited()) {
      return Bottleneck.LINK;
    }
    return pump.isDecoderSlow() ? Bottleneck.DECODER : Bottleneck.ENCODER;
  }

  /** Includes the first hop of relayed packets, which their destination cannot observe. */
  @Override
  public Bottleneck getBottleneck(PacketQueue.Batch batch) {
    long nowNanos = node.clock().getNanoTime();
    return batch.packets().stream()
        .map(packet -> packet.route().originSite())
        .distinct()
        .filter(origin -> !origin.equals(node.config().siteName()))
        .map(origin -> sites.apply(origin).received().getBottleneck(nowNanos))
        .reduce(getBottleneck(), Bottleneck::max);
  }

  @Override
  public void onFrameEncoded(PacketQueue.Batch batch, LinkFrameEncoder.Frame frame) {
    LinkCounters.countFrame(
        frame.bytes().length,
        batch.packets(),
        packet -> (double) packet.byteCount() * ratios.getRatio(packet.traffic()),
        packet -> sites.apply(packet.route().destinationSite()).sent());
    for (int index = 0; index < batch.packets().size(); index++) {
      arbiter.chargeEncodedPacket(batch.packets().get(index), frame.literalBytes().get(index));
    }
  }

  @Override
  public void onRelayReport(
      OutboundConnection connection, Map<String, RelayCredit> previousCredits) {
    if (pump != null && connection.equals(pump.getConnection())) {
      connection
          .getRelayCredits()
          .forEach(
              (destinationSite, credit) -> {
                RelayCredit previous = previousCredits.get(destinationSite);
                queue.releaseInFlightBytes(
                    destinationSite,
                    credit.receivedBytes() - (previous == null ? 0 : previous.receivedBytes()));
              });
      publishRelayCredits();
    }
  }

  /** Returns whether this node's data waits in a standing queue on the link. */
  boolean isCongested() {
    return pump != null
        && pump.getConnection().isLinkLimited()
        && pump.getConnection().getWindow().isCongested();
  }

  long getQueueDelayNanos() {
    return pump == null ? 0 : pump.getConnection().getWindow().getQueueDelayNanos();
  }

  void pauseForDrain(long nodeQueueDelayNanos) {
    if (pump != null) {
      pump.getConnection().pauseForDrain(nodeQueueDelayNanos);
    }
  }

  @Override
  public void onAccepted(OutboundConnection connection) {
    if (isUselessReplacement(connection)) {
      dialer.removeAttempt(connection);
      connection.close();
      return;
    }
    dialer.cancelAttempts(connection);
    failuresByAddress.clear();
    failure = null;
    lastRefusal = "";
    if (pump == null) {
      activateConnection(connection);
    } else {
      if (successor != null) {
        successor.close();
      }
      successor = connection;
      if (pump.getConnection().isGatewayIsolated()) {
        // Its packets are lost, and the new connection number restarts the sessions at once.
        pump.getConnection()
            .onClose("it reaches no leader, while " + connection.getAddress() + " does");
      } else if (pump.getConnection().isSuspected()) {
        Duration remaining = pump.getConnection().getTimeUntilUnresponsive();
        node.ioScheduler()
            .schedule(
                Collections.max(List.of(remaining, REPLACEMENT_DELAY)),
                this::replaceUnresponsiveGateway);
      }
      advance();
    }
  }

  @Override
  public void onRoutingReport(OutboundConnection connection) {
    if (pump != null && successor == null && connection.isGatewayIsolated()) {
      dialer.dialOtherGateway(connection);
    }
  }

  /** A new connection starts with a small window, so a gateway that answers again is kept. */
  private boolean isUselessReplacement(OutboundConnection connection) {
    return pump != null
        && !pump.getConnection().isSuspected()
        && connection.getUnroutableCount()
            >= Math.max(
                dialer.isPreferred(connection) ? 1 : 0, pump.getConnection().getUnroutableCount());
  }

  private void dialIfSuspected() {
    if (pump != null && successor == null && pump.getConnection().isSuspected()) {
      dialer.dialOtherGateway(pump.getConnection());
    }
  }

  private void replaceUnresponsiveGateway() {
    if (pump != null && successor != null && pump.getConnection().isUnresponsive()) {
      pump.getConnection().onClose("no reply, while " + successor.getAddress() + " answers");
    }
  }

  @Override
  public void onProgress(OutboundConnection connection) {
    advance();
  }

  @Override
  public void onFailed(OutboundConnection connection, String cause, boolean refused) {
    dialer.removeAttempt(connection);
    if (pump == null) {
      failuresByAddress.keySet().retainAll(site.getAddresses());
      failuresByAddress.put(connection.getAddress(), LinkFailure.classifyFailure(cause, refused));
      failure =
          Collections.max(failuresByAddress.values(), Comparator.comparing(LinkFailure::kind));
    }
    if (refused && lastRefusal.isEmpty()) {
      lastRefusal = cause;
      LOGGER.warn("{} refused the link connection: {}", connection.getAddress(), cause);
    }
    if (connection.equals(successor)) {
      successor = null;
      advance();
    } else if (pump != null && connection.equals(pump.getConnection())) {
      LOGGER.info("link to {} at {} lost: {}", site.name(), connection.getAddress(), cause);
      // A sender that sees the new number must also find the queue without its old packets.
      queue.close();
      connectionNumber.incrementAndGet();
      pump.close();
      pump = null;
      publishPathState();
      publishRelayCredits();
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
    if (successor != null && isUselessReplacement(successor)) {
      successor.close();
      successor = null;
    }
    if (successor != null && pump.isFlushed()) {
      pump.close();
      activateConnection(successor);
    } else {
      bytesPerSecond = pump.getConnection().getBytesPerSecond();
      pump.setSuspended(successor != null);
      pump.pumpFrames();
    }
  }

  private void activateConnection(OutboundConnection connection) {
    LOGGER.info("link to {} connected through {}", site.name(), connection.getAddress());
    successor = null;
    pump = new FramePump(node, site, connection, queue, ratios, this);
    ratePeriodStartNanos = node.clock().getNanoTime();
    ratePeriodStartBytes = 0;
    deliveryBytesPerSecond = 0;
    bytesPerSecond = connection.getBytesPerSecond();
    publishPathState();
    queue.open();
    publishRelayCredits();
    advance();
  }

  private void publishRelayCredits() {
    relayCredits = pump == null ? Map.of() : pump.getConnection().getRelayCredits();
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

package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.LinkConfig;
import io.headwater.link.LinkStatistics;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink;
import io.headwater.link.pacing.RelayCredit;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link SiteLink} to one site. Packets use the direct connection, or the connection to a relay
 * site whose gateway reaches the destination. The direct connection stays open either way. A change
 * of path changes the connection number, so sessions resume as they do after an outage. Methods
 * outside that interface run on the I/O scheduler, unless they say otherwise.
 */
final class RoutedLink implements SiteLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoutedLink.class);

  /** How long a relay must be available before it replaces an established direct connection. */
  private static final int RETURN_DELAY_TICKS = 12;

  /** A relay is suspended after this long without a reply. Exceeds an election at the sink. */
  private static final int REPLY_TIMEOUT_TICKS = 16;

  /** The same while data waits on the path, because a reply can follow a large frame. */
  private static final int BACKLOGGED_REPLY_TIMEOUT_TICKS = 120;

  /** Exceeds the interval between the replies of an idle session. */
  private static final int SILENCE_TICKS = 2;

  /**
   * The sink must answer direct probes in this many ticks while relayed sessions get no reply.
   * After an outage of the sink, they resume sooner.
   */
  private static final int MIN_DIRECT_REPLY_TICKS = 12;

  /** Covers a handshake, and the first second of a session, whose replies do not count. */
  private static final int DIRECT_PROBE_TICKS = 10;

  /** Each return to a faulty relay stalls the stream, so each suspension is twice as long. */
  private static final long FIRST_SUSPENSION_TICKS = 240;

  private static final long MAX_SUSPENSION_TICKS = 64 * FIRST_SUSPENSION_TICKS;

  /** The link in use, and what makes its connection numbers exceed those of earlier paths. */
  private record Path(OutboundLink link, long numberOffset) {
    long getConnectionNumber() {
      return numberOffset + link.getConnectionNumber();
    }
  }

  private final NodeContext node;
  private final SiteContext site;
  private final Route route;
  private final OutboundLink direct;
  private volatile Path path;
  private volatile long disconnectedTickCount;
  private final AtomicBoolean replyExpected = new AtomicBoolean();
  private final AtomicBoolean replyReceived = new AtomicBoolean();
  private final AtomicBoolean directReplyReceived = new AtomicBoolean();
  private volatile boolean relaySilent;
  private int unansweredTickCount;
  private int directReplyTickCount;
  private boolean probingDirectPath;
  private long remainingSuspensionTicks;
  private long nextSuspensionTicks = FIRST_SUSPENSION_TICKS;
  private int relayTickCount;
  private int directTickCount;

  RoutedLink(NodeContext node, SiteContext site, OutboundLink direct) {
    this.node = node;
    this.site = site;
    this.direct = direct;
    route = new Route(node.config().siteName(), site.name());
    path = new Path(direct, 0);
  }

  @Override
  public boolean isConnected() {
    return path.link.isConnected();
  }

  @Override
  public Duration getDowntime() {
    return LinkConfig.TICK_PERIOD.multipliedBy(isConnected() ? 0 : disconnectedTickCount);
  }

  @Override
  public long getConnectionNumber() {
    return path.getConnectionNumber();
  }

  @Override
  public boolean hasCapacity(int partition, Traffic traffic) {
    return path.link.hasCapacity(route.destinationSite(), partition, traffic);
  }

  @Override
  public void send(Packet packet, Traffic traffic) {
    path.link.sendPacket(new RoutedPacket(route, packet, traffic));
  }

  @Override
  public void flushPackets() {
    path.link.flushPackets();
  }

  @Override
  public void reportSessionProgress(boolean answered) {
    (answered ? replyReceived : replyExpected).set(true);
  }

  @Override
  public boolean isRelaySilent() {
    return relaySilent;
  }

  @Override
  public void sendDirectProbe(Packet packet) {
    direct.sendPacket(new RoutedPacket(route, packet, Traffic.STREAM));
  }

  @Override
  public void reportDirectReply() {
    directReplyReceived.set(true);
  }

  @Override
  public double getBytesPerSecond() {
    return path.link.getBytesPerSecond();
  }

  @Override
  public boolean isLinkLimited() {
    return path.link.getPathState().linkLimited();
  }

  @Override
  public boolean isBacklogged() {
    long nowNanos = node.clock().getNanoTime();
    return isLinkLimited()
        || site.sent().isBacklogged(nowNanos)
        || site.received().isBacklogged(nowNanos);
  }

  @Override
  public void reportRepairBacklog(int partition, double fraction) {
    site.repairBacklog().recordPartition(partition, fraction);
  }

  @Override
  public double getCompressionRatio(Traffic traffic) {
    return path.link.getCompressionRatio(traffic);
  }

  /** Thread-safe. */
  LinkStatistics getStatistics() {
    OutboundLink link = path.link;
    OutboundLink.PathState state = link.getPathState();
    long nowNanos = node.clock().getNanoTime();
    return new LinkStatistics(
        link.isConnected(),
        link.getFailure(),
        state.gatewayAddress(),
        link.equals(direct) ? null : link.getSiteName(),
        site.sent().linkBytes.get(),
        site.received().linkBytes.get(),
        site.sent().uncompressedBytes.get(),
        site.received().uncompressedBytes.get(),
        site.sent().statementCount.get(),
        site.received().statementCount.get(),
        link.getQueuedBytes(),
        state.roundTripMillis(),
        state.queueDelayMillis(),
        state.deliveryBytesPerSecond(),
        state.linkLimited(),
        site.sent().getTotals(nowNanos),
        site.received().getTotals(nowNanos));
  }

  /** {@code relay} is the link to the site that should relay, or null if none should. */
  void handleTick(@Nullable OutboundLink relay) {
    checkRelayProgress();
    relayTickCount = isAvailable(relay) ? Math.min(relayTickCount + 1, RETURN_DELAY_TICKS) : 0;
    directTickCount = direct.isConnected() ? Math.min(directTickCount + 1, RETURN_DELAY_TICKS) : 0;
    selectPath(relay);
    OutboundLink link = path.link;
    disconnectedTickCount = link.isConnected() ? 0 : disconnectedTickCount + 1;
    RelayCredit credit = link.getRelayCredit(route.destinationSite());
    Bottleneck bottleneck =
        credit != null && credit.isBacklogged() ? Bottleneck.LINK : link.getBottleneck();
    site.sent().recordBottleneck(bottleneck, node.clock().getNanoTime());
  }

  /** {@code relay} is as in {@link #handleTick}. */
  void selectPath(@Nullable OutboundLink relay) {
    Path current = path;
    OutboundLink next = current.link;
    if (relay == null || !isAvailable(relay)) {
      relayTickCount = 0;
      next = direct;
    } else if (relayTickCount == RETURN_DELAY_TICKS || directTickCount < RETURN_DELAY_TICKS) {
      next = relay;
    }
    if (!next.equals(current.link)) {
      path = new Path(next, current.getConnectionNumber() + 1 - next.getConnectionNumber());
      LOGGER.info(
          "link to {} is now {}",
          route.destinationSite(),
          next.equals(direct) ? "direct" : "relayed by " + next.getSiteName());
    }
  }

  /** A relay's credit shows only that it takes packets, not that they reach their destination. */
  private void checkRelayProgress() {
    boolean expected = replyExpected.getAndSet(false);
    boolean received = replyReceived.getAndSet(false);
    unansweredTickCount =
        expected && !received && !path.link.equals(direct) ? unansweredTickCount + 1 : 0;
    remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - 1);
    int timeoutTicks = isBacklogged() ? BACKLOGGED_REPLY_TIMEOUT_TICKS : REPLY_TIMEOUT_TICKS;
    // Behind a backlog, probes start equally long before the timeout.
    relaySilent = unansweredTickCount >= SILENCE_TICKS + timeoutTicks - REPLY_TIMEOUT_TICKS;
    boolean answeredDirectly = directReplyReceived.getAndSet(false);
    directReplyTickCount =
        unansweredTickCount == 0 ? 0 : directReplyTickCount + (answeredDirectly ? 1 : 0);
    if (direct.isConnected()
        && unansweredTickCount >= timeoutTicks
        && directReplyTickCount >= MIN_DIRECT_REPLY_TICKS) {
      // A sink that cannot commit may answer probes, so only a session's reply suspends the relay.
      remainingSuspensionTicks = DIRECT_PROBE_TICKS;
      probingDirectPath = true;
    } else if (probingDirectPath && remainingSuspensionTicks > 0 && received) {
      probingDirectPath = false;
      remainingSuspensionTicks = nextSuspensionTicks;
      nextSuspensionTicks = Math.min(2 * nextSuspensionTicks, MAX_SUSPENSION_TICKS);
      LOGGER.warn(
          "{} answers direct but not relayed packets; the relay is suspended for {} s",
          route.destinationSite(),
          LinkConfig.TICK_PERIOD.multipliedBy(remainingSuspensionTicks).toSeconds());
    } else if (received && !path.link.equals(direct)) {
      nextSuspensionTicks = Math.max(FIRST_SUSPENSION_TICKS, nextSuspensionTicks - 1);
    }
  }

  private boolean isAvailable(@Nullable OutboundLink relay) {
    return relay != null
        && (remainingSuspensionTicks == 0 || !direct.isConnected())
        && relay.getRelayCredit(route.destinationSite()) != null;
  }
}

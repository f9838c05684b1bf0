package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.LinkStatistics;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SiteLink} to one site, over the {@link SitePath} that {@link RouteTable} has selected.
 * A change of path changes the connection number, so sessions resume as they do after an outage.
 * Thread-safe.
 */
final class RoutedLink implements SiteLink {
  /**
   * For this long after a change of path, packets wait for no batch, because the lag is at its
   * peak.
   */
  private static final long RESUMPTION_NANOS = 1_000_000_000;

  /** The path in use, and what makes its connection numbers exceed those of earlier paths. */
  private record Selection(SitePath path, long numberOffset, long startNanos) {
    long getConnectionNumber() {
      return numberOffset + path.getConnectionNumber();
    }
  }

  private final NodeContext node;
  private final SiteContext site;
  private final Route route;
  private final SitePath directPath;
  private volatile Selection selection;
  private volatile @Nullable Long suspectedSinceNanos;

  RoutedLink(NodeContext node, OutboundLink direct) {
    this.node = node;
    site = direct.getSite();
    route = new Route(node.config().siteName(), site.name());
    directPath = new SitePath(node.clock(), direct, site.name());
    selection = new Selection(directPath, 0, node.clock().getNanoTime() - RESUMPTION_NANOS);
  }

  SitePath getDirectPath() {
    return directPath;
  }

  SitePath getPath() {
    return selection.path;
  }

  /** Runs on the I/O scheduler. */
  void setPath(SitePath path) {
    selection =
        new Selection(
            path,
            selection.getConnectionNumber() + 1 - path.getConnectionNumber(),
            node.clock().getNanoTime());
  }

  @Override
  public boolean isConnected() {
    return getPath().isConnected();
  }

  @Override
  public boolean isResponsive() {
    return isConnected() && suspectedSinceNanos == null;
  }

  /** Returns since when the path has been late, or null if it is not. */
  @Nullable Long getSuspectedSinceNanos() {
    return suspectedSinceNanos;
  }

  void setSuspectedSinceNanos(@Nullable Long timeNanos) {
    suspectedSinceNanos = timeNanos;
  }

  @Override
  public long getConnectionNumber() {
    return selection.getConnectionNumber();
  }

  @Override
  public boolean hasCapacity(int partition, Traffic traffic) {
    SitePath path = getPath();
    return path.isConnected()
        && path.getFirstHop().hasCapacity(route.destinationSite(), partition, traffic);
  }

  @Override
  public void send(Packet packet, Traffic traffic) {
    SitePath path = getPath();
    if (path.isConnected()) {
      path.getFirstHop().sendPacket(new RoutedPacket(route, packet, traffic));
      if (node.clock().getNanoTime() - selection.startNanos < RESUMPTION_NANOS) {
        flushPackets();
      }
    }
  }

  @Override
  public void sendPriorityPacket(Packet packet) {
    SitePath path = getPath();
    if (path.isConnected()) {
      path.getFirstHop().sendPriorityPacket(new RoutedPacket(route, packet, Traffic.STREAM));
    }
  }

  @Override
  public void flushPackets() {
    getPath().getFirstHop().flushPackets();
  }

  @Override
  public double getBytesPerSecond() {
    return getPath().getFirstHop().getBytesPerSecond();
  }

  @Override
  public boolean isLinkLimited() {
    OutboundLink firstHop = getPath().getFirstHop();
    return firstHop.getPathState().linkLimited() || firstHop.isRelayBacklogged(site.name());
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
    return getPath().getFirstHop().getCompressionRatio(traffic);
  }

  LinkStatistics getStatistics() {
    SitePath path = getPath();
    OutboundLink link = path.getFirstHop();
    OutboundLink.PathState state = link.getPathState();
    long nowNanos = node.clock().getNanoTime();
    return new LinkStatistics(
        path.isConnected(),
        directPath.getFirstHop().getFailure(),
        state.gatewayAddress(),
        path.isDirect() ? null : link.getSiteName(),
        directPath.isConnected(),
        site.sent().linkBytes.get(),
        site.received().linkBytes.get(),
        site.sent().uncompressedBytes.get(),
        site.received().uncompressedBytes.get(),
        site.sent().statementCount.get(),
        site.received().statementCount.get(),
        link.getQueuedBytes(),
        path.getRoundTripMillis(),
        state.queueDelayMillis(),
        state.deliveryBytesPerSecond(),
        state.linkLimited(),
        site.sent().getTotals(nowNanos),
        site.received().getTotals(nowNanos));
  }

  /** Runs on the I/O scheduler, once per tick. */
  void recordBottleneck() {
    OutboundLink firstHop = getPath().getFirstHop();
    Bottleneck bottleneck =
        firstHop.isRelayBacklogged(site.name()) ? Bottleneck.LINK : firstHop.getBottleneck();
    site.sent().recordBottleneck(bottleneck, node.clock().getNanoTime());
  }
}

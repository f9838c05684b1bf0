package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.LinkConfig;
import io.headwater.link.LinkStatistics;
import io.headwater.link.SiteLink;
import io.headwater.link.pacing.BandwidthCap;
import io.headwater.link.pacing.CapUsage;
import io.headwater.link.pacing.LeaderShare;
import io.headwater.link.pacing.PathHistory;
import io.headwater.link.pacing.RepairBacklog;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import io.headwater.transport.PeerNetwork;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * A node's links to all other sites, and its gateway for their traffic. It starts to connect when
 * it is created, and stops with its schedulers. Thread-safe.
 */
public final class LinkHub {
  /** How often the site lets a congested link's queue drain; see {@link DelayWindow}. */
  private static final int DRAIN_PERIOD_TICKS = 16;

  /** Requests that several nodes send at about the same time cause one drain. */
  private static final int MIN_DRAIN_SPACING_TICKS = 4;

  private final NodeContext node;

  private final Map<String, RoutedLink> routedLinks = new ConcurrentSkipListMap<>();
  private final RouteTable routes;
  private final Map<String, OutboundLink> links = new ConcurrentSkipListMap<>();
  private final Map<String, SiteContext> sites = new ConcurrentSkipListMap<>();
  private final Function<String, Scheduler> schedulerFactory;
  private final PacketRouter router;
  private final Gateway gateway;
  private long ticksSinceDrain = DRAIN_PERIOD_TICKS;

  /**
   * Creates the hub, and takes over {@link PeerNetwork.Channel#FORWARD} of {@code peers}.
   *
   * @param schedulerFactory returns a new scheduler of {@code network} for a thread name; called
   *     once, and twice more for each remote site
   * @param leaders maps a partition to its leader's node id, or to -1; called on any thread
   * @param isSource whether this site is the source; a sink uses a relay only around a failure
   * @param receiver called on the remote site's decode scheduler
   */
  public LinkHub(
      LinkConfig config,
      Network network,
      PeerNetwork peers,
      Clock clock,
      Function<String, Scheduler> schedulerFactory,
      IntUnaryOperator leaders,
      BooleanSupplier isSource,
      SiteLink.Receiver receiver) {
    Scheduler ioScheduler = schedulerFactory.apply("link-io");
    var cap = new BandwidthCap(config.maxBytesPerSecond(), clock.getNanoTime());
    node =
        new NodeContext(
            config,
            peers.getLocalNodeId(),
            peers::getClusterVersions,
            network,
            clock,
            ioScheduler,
            new LeaderShare(),
            cap,
            new PathHistory(clock.getNanoTime()));
    this.schedulerFactory = schedulerFactory;
    routes = new RouteTable(node, isSource);
    config.remoteSites().forEach(site -> setLinkAddresses(site.name(), site.linkAddresses()));
    router =
        new PacketRouter(
            peers, config.partitionCount(), sites, leaders, receiver, new PacingHandler());
    gateway =
        new Gateway(
            node,
            sites,
            new FrameDispatcher(node, links, router),
            new UnroutablePartitions(config.partitionCount(), leaders, peers));
    ioScheduler.execute(() -> links.values().forEach(OutboundLink::startDialing));
    ioScheduler.scheduleRepeatedly(LinkConfig.TICK_PERIOD, this::handleTick);
  }

  /** Accepts connections from other sites on {@code address}; throws if it cannot be bound. */
  public void listen(String address) {
    node.network().listen(address, node.ioScheduler(), gateway::acceptConnection);
  }

  /**
   * Adds {@code remoteSite} or replaces its addresses. Without addresses, its link stays
   * disconnected and its connections are refused.
   */
  public synchronized void setLinkAddresses(String remoteSite, List<String> addresses) {
    SiteContext known = sites.get(remoteSite);
    if (known != null) {
      known.linkAddresses().set(List.copyOf(addresses));
      return;
    }
    var site =
        new SiteContext(
            remoteSite,
            new AtomicReference<>(List.copyOf(addresses)),
            schedulerFactory.apply("link-encode-" + remoteSite),
            schedulerFactory.apply("link-decode-" + remoteSite),
            new LinkCounters(),
            new LinkCounters(),
            new RepairBacklog());
    sites.put(remoteSite, site);
    var link =
        new OutboundLink(
            node,
            site,
            name -> Objects.requireNonNull(sites.get(name)),
            reply -> routes.recordProbeReply(remoteSite, reply));
    links.put(remoteSite, link);
    var routedLink = new RoutedLink(node, link);
    routedLinks.put(remoteSite, routedLink);
    node.ioScheduler().execute(() -> routes.addSite(routedLink));
  }

  /** Returns the sites that have recently dialed this node while it did not know them. */
  public List<String> getUnlistedSites() {
    return gateway.getUnlistedSites();
  }

  /** Returns the link to {@code remoteSite}, which must be configured. */
  public SiteLink getLink(String remoteSite) {
    return findLink(remoteSite);
  }

  /** Returns this node's traffic with {@code remoteSite}, which must be configured. */
  public LinkStatistics getStatistics(String remoteSite) {
    return findLink(remoteSite).getStatistics();
  }

  private RoutedLink findLink(String remoteSite) {
    RoutedLink link = routedLinks.get(remoteSite);
    if (link == null) {
      throw new IllegalArgumentException(
          "site %s is not among the remote sites %s".formatted(remoteSite, links.keySet()));
    }
    return link;
  }

  private void handleTick() {
    node.share().updateShare(router.countLeaders(), node.nodeId());
    CapUsage usage = node.cap().finishTick(node.share().getFraction(), node.clock().getNanoTime());
    if (usage != null) {
      router.broadcastCapUsage(usage);
    }
    for (SiteContext site : sites.values()) {
      double partitionCount = site.repairBacklog().finishTick(node.clock().getNanoTime());
      if (partitionCount > 0) {
        router.broadcastRepairBacklog(site.name(), partitionCount);
      }
      if (site.received().getBottleneck(node.clock().getNanoTime()) != Bottleneck.NONE) {
        router.broadcastInboundBacklog(site.name());
      }
    }
    gateway.handleTick();
    links.values().forEach(OutboundLink::handleTick);
    routes.handleTick();
    if (++ticksSinceDrain >= DRAIN_PERIOD_TICKS
        && links.values().stream().anyMatch(OutboundLink::isCongested)) {
      router.broadcastDrainRequest();
    }
  }

  private void pauseForDrain() {
    if (ticksSinceDrain >= MIN_DRAIN_SPACING_TICKS) {
      ticksSinceDrain = 0;
      long queueDelayNanos =
          links.values().stream()
              .filter(OutboundLink::isCongested)
              .mapToLong(OutboundLink::getQueueDelayNanos)
              .max()
              .orElse(0);
      links.values().forEach(link -> link.pauseForDrain(queueDelayNanos));
    }
  }

  private final class PacingHandler implements PacketRouter.PacingListener {
    @Override
    public void onDrainRequest() {
      node.ioScheduler().execute(LinkHub.this::pauseForDrain);
    }

    @Override
    public void onRepairBacklog(int nodeId, SiteContext site, double partitionCount) {
      node.ioScheduler()
          .execute(
              () ->
                  site.repairBacklog()
                      .recordReport(nodeId, partitionCount, node.clock().getNanoTime()));
    }

    @Override
    public void onInboundBacklog(SiteContext site) {
      site.received().recordPeerBacklog(node.clock().getNanoTime());
    }

    @Override
    public void onCapUsage(int nodeId, CapUsage usage) {
      node.ioScheduler()
          .execute(() -> node.cap().recordReport(nodeId, usage, node.clock().getNanoTime()));
    }
  }
}

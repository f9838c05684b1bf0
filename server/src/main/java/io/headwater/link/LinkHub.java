package io.headwater.link;

import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import io.headwater.transport.PeerNetwork;
import java.util.LinkedHashMap;
import java.util.Map;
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
  private final Map<String, OutboundLink> links = new LinkedHashMap<>();
  private final PacketRouter router;
  private final Gateway gateway;
  private long ticksSinceDrain = DRAIN_PERIOD_TICKS;

  /**
   * Creates the hub, and takes over {@link PeerNetwork.Channel#FORWARD} of {@code peers}.
   *
   * @param schedulerFactory returns a new scheduler of {@code network} for a thread name; called
   *     once, and twice more for each remote site
   * @param leaders maps a partition to its leader's node id, or to -1; called on any thread
   * @param receiver called on the remote site's decode scheduler
   */
  public LinkHub(
      LinkConfig config,
      Network network,
      PeerNetwork peers,
      Clock clock,
      Function<String, Scheduler> schedulerFactory,
      IntUnaryOperator leaders,
      SiteLink.Receiver receiver) {
    Scheduler ioScheduler = schedulerFactory.apply("link-io");
    var cap = new BandwidthCap(config.maxBytesPerSecond(), clock.getNanoTime());
    node = new NodeContext(config, peers.getLocalNodeId(), network, clock, ioScheduler, cap);
    Map<String, SiteContext> sites = new LinkedHashMap<>();
    for (LinkConfig.RemoteSite remoteSite : config.remoteSites()) {
      var site =
          new SiteContext(
              remoteSite,
              schedulerFactory.apply("link-encode-" + remoteSite.name()),
              schedulerFactory.apply("link-decode-" + remoteSite.name()),
              new LinkCounters(),
              new LinkCounters());
      sites.put(remoteSite.name(), site);
      links.put(remoteSite.name(), new OutboundLink(node, site));
    }
    router =
        new PacketRouter(
            peers,
            config.partitionCount(),
            sites,
            leaders,
            receiver,
            () -> ioScheduler.execute(this::pauseForDrain));
    gateway = new Gateway(node, sites, router);
    ioScheduler.scheduleRepeatedly(LinkProtocol.TICK_PERIOD, this::handleTick);
  }

  /** Accepts connections from other sites on {@code address}; throws if it cannot be bound. */
  public void listen(String address) {
    node.network().listen(address, node.ioScheduler(), gateway::acceptConnection);
  }

  /** Returns the link to {@code remoteSite}, which must be configured. */
  public SiteLink getLink(String remoteSite) {
    return findLink(remoteSite);
  }

  /** Returns this node's traffic with {@code remoteSite}, which must be configured. */
  public LinkStatistics getStatistics(String remoteSite) {
    return findLink(remoteSite).getStatistics();
  }

  private OutboundLink findLink(String remoteSite) {
    OutboundLink link = links.get(remoteSite);
    if (link == null) {
      throw new IllegalArgumentException(
          "site %s is not among the remote sites %s".formatted(remoteSite, links.keySet()));
    }
    return link;
  }

  private void handleTick() {
    gateway.handleTick();
    links.values().forEach(OutboundLink::handleTick);
    if (++ticksSinceDrain >= DRAIN_PERIOD_TICKS
        && links.values().stream().anyMatch(OutboundLink::isCongested)) {
      router.broadcastDrainRequest();
    }
  }

  private void pauseForDrain() {
    if (ticksSinceDrain >= MIN_DRAIN_SPACING_TICKS) {
      ticksSinceDrain = 0;
      links.values().forEach(OutboundLink::pauseForDrain);
    }
  }
}

package io.headwater.link.gateway;

import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.gateway.LinkProtocol.RouteProbe;
import io.headwater.link.pacing.RelayCredit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Hands a gateway's decoded packets to the {@link PacketRouter}, or relays them over this node's
 * own link if they are for a third site. Thread-safe.
 */
final class FrameDispatcher {
  /**
   * Probes bypass the codecs, so a relay passes none on while its decoder or encoder has been busy
   * with one frame for this long.
   */
  static final long CODEC_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final NodeContext node;
  private final Map<String, OutboundLink> links;
  private final PacketRouter router;

  FrameDispatcher(NodeContext node, Map<String, OutboundLink> links, PacketRouter router) {
    this.node = node;
    this.links = links;
    this.router = router;
  }

  /**
   * Returns the credit of a connection that has delivered {@code receivedBytes} for third sites.
   */
  Map<String, RelayCredit> createRelayCredits(Map<String, Long> receivedBytes) {
    Map<String, RelayCredit> credits = new LinkedHashMap<>();
    links.forEach(
        (site, link) -> {
          Long byteCount = receivedBytes.get(site);
          if (byteCount != null) {
            credits.put(site, link.createRelayCredit(byteCount));
          }
        });
    return credits;
  }

  /**
   * Answers or relays a probe that came from {@code senderSite}. {@code receiver} gets whether the
   * route works, or nothing if its second hop is down. Runs on the I/O scheduler.
   */
  void dispatchProbe(String senderSite, RouteProbe probe, Consumer<Boolean> receiver) {
    Route route = probe.route();
    if (!isRouteAllowed(senderSite, route)) {
      receiver.accept(false);
    } else if (isLocal(route)) {
      receiver.accept(true);
    } else {
      OutboundLink secondHop = getLink(route.destinationSite());
      OutboundConnection connection = secondHop.findConnection();
      if (connection != null && !secondHop.isEncoderStalled()) {
        connection.relayProbe(probe, receiver);
      }
    }
  }

  /** Delivers or relays {@code packet}, unless {@code senderSite} may not use its route. */
  void dispatchPriorityPacket(String senderSite, RoutedPacket packet) {
    Route route = packet.route();
    if (!isRouteAllowed(senderSite, route)) {
      return;
    }
    if (isLocal(route)) {
      router.routePackets(route.originSite(), List.of(packet.packet()));
    } else {
      getLink(route.destinationSite()).sendPriorityPacket(packet);
    }
  }

  /**
   * Drops packets whose route has a site that this one does not list; they share a connection with
   * others.
   */
  void dispatchFrame(LinkFrameDecoder.Frame frame, int frameBytes) {
    List<RoutedPacket> packets =
        frame.packets().stream().filter(packet -> isListed(packet.route())).toList();
    LinkCounters.countFrame(
        frameBytes,
        packets,
        packet -> (double) packet.byteCount(),
        packet -> getReceivedCounters(packet.route()));
    long nowNanos = node.clock().getNanoTime();
    Map<String, List<Packet>> localPackets = new LinkedHashMap<>();
    Set<OutboundLink> secondHops = new LinkedHashSet<>();
    for (RoutedPacket packet : packets) {
      Route route = packet.route();
      getReceivedCounters(route).recordBottleneck(frame.bottleneck(), nowNanos);
      if (isLocal(route)) {
        localPackets
            .computeIfAbsent(route.originSite(), _ -> new ArrayList<>())
            .add(packet.packet());
      } else {
        OutboundLink secondHop = getLink(route.destinationSite());
        secondHop.sendPacket(packet);
        secondHops.add(secondHop);
      }
    }
    // These packets have waited for a batch at their origin.
    secondHops.forEach(OutboundLink::flushPackets);
    localPackets.forEach(router::routePackets);
  }

  private boolean isRouteAllowed(String senderSite, Route route) {
    boolean firstHop = route.originSite().equals(senderSite);
    boolean lastHop = isLocal(route);
    boolean relayed = firstHop != lastHop && node.config().routing().enabled();
    return isListed(route) && (relayed || (firstHop && lastHop));
  }

  private boolean isLocal(Route route) {
    return route.destinationSite().equals(node.config().siteName());
  }

  private boolean isListed(Route route) {
    return isListed(route.originSite()) && (isLocal(route) || isListed(route.destinationSite()));
  }

  private boolean isListed(String site) {
    OutboundLink link = links.get(site);
    return link != null && !link.getSite().isRemoved();
  }

  private LinkCounters getReceivedCounters(Route route) {
    return getLink(route.originSite()).getSite().received();
  }

  private OutboundLink getLink(String site) {
    return Objects.requireNonNull(links.get(site));
  }
}

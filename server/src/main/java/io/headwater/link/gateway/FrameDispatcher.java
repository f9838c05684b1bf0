package io.headwater.link.gateway;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.pacing.RelayCredit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands a gateway's decoded packets to the {@link PacketRouter}, or relays them over this node's
 * own link if they are for a third site. Thread-safe.
 */
final class FrameDispatcher {
  private final NodeContext node;
  private final Map<String, OutboundLink> links;
  private final PacketRouter router;

  FrameDispatcher(NodeContext node, Map<String, OutboundLink> links, PacketRouter router) {
    this.node = node;
    this.links = links;
    this.router = router;
  }

  /**
   * Returns the credit for each remote site but {@code senderSite}, whose connection has delivered
   * {@code receivedBytes} by destination.
   */
  Map<String, RelayCredit> createRelayCredits(String senderSite, Map<String, Long> receivedBytes) {
    Map<String, RelayCredit> credits = new LinkedHashMap<>();
    links.forEach(
        (site, link) ->
            credits.put(site, link.createRelayCredit(receivedBytes.getOrDefault(site, 0L))));
    credits.remove(senderSite);
    return credits;
  }

  /** Throws {@link MalformedDataException} if a route names a site that is not configured. */
  void dispatchFrame(LinkFrameDecoder.Frame frame, int frameBytes) {
    LinkCounters.countFrame(
        frameBytes,
        frame.packets(),
        packet -> (double) packet.byteCount(),
        packet -> getReceivedCounters(packet.route()));
    long nowNanos = node.clock().getNanoTime();
    Map<String, List<Packet>> localPackets = new LinkedHashMap<>();
    for (RoutedPacket packet : frame.packets()) {
      Route route = packet.route();
      getReceivedCounters(route).recordBottleneck(frame.bottleneck(), nowNanos);
      if (route.destinationSite().equals(node.config().siteName())) {
        localPackets
            .computeIfAbsent(route.originSite(), _ -> new ArrayList<>())
            .add(packet.packet());
      } else {
        findLink(route.destinationSite()).sendPacket(packet);
      }
    }
    localPackets.forEach(router::routePackets);
  }

  private LinkCounters getReceivedCounters(Route route) {
    return findLink(route.originSite()).getSite().received();
  }

  private OutboundLink findLink(String site) {
    OutboundLink link = links.get(site);
    if (link == null) {
      throw new MalformedDataException("replication.sites does not list site " + site);
    }
    return link;
  }
}

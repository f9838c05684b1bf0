package io.headwater.link.gateway;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.LinkConfig;
import io.headwater.link.gateway.LinkProtocol.Handshake;
import io.headwater.transport.Network;
import io.headwater.transport.Refusals;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Accepts connections from other sites and closes silent ones. Runs on the I/O scheduler. */
final class Gateway {
  /** Longer than the sender's timeout, because a sender's heartbeats wait behind its data. */
  private static final int SILENCE_TIMEOUT_TICKS = 20;

  /** Exceeds the longest period between two attempts of a {@link GatewayDialer}. */
  private static final int UNLISTED_SITE_TICKS = 120;

  private static final int MAX_UNLISTED_SITES = 64;

  private final NodeContext node;
  private final Map<String, SiteContext> sites;
  private final FrameDispatcher dispatcher;
  private final UnroutablePartitions unroutablePartitions;
  private final Set<AcceptedSocket> sockets = new LinkedHashSet<>();

  /** By name, the ticks for which a site that was refused as unknown is still reported. */
  private final ConcurrentNavigableMap<String, Integer> unlistedSites =
      new ConcurrentSkipListMap<>();

  private int unroutableCount;

  Gateway(
      NodeContext node,
      Map<String, SiteContext> sites,
      FrameDispatcher dispatcher,
      UnroutablePartitions unroutablePartitions) {
    this.unroutablePartitions = unroutablePartitions;
    this.node = node;
    this.sites = sites;
    this.dispatcher = dispatcher;
  }

  Network.Listener acceptConnection(Network.Connection connection) {
    var socket = new AcceptedSocket(connection);
    sockets.add(socket);
    return socket;
  }

  void handleTick() {
    unroutableCount = unroutablePartitions.updateCount();
    List.copyOf(sockets).forEach(AcceptedSocket::handleTick);
    unlistedSites.replaceAll((_, tickCount) -> tickCount - 1);
    unlistedSites.values().removeIf(tickCount -> tickCount == 0);
  }

  /** See {@link LinkHub#getUnlistedSites}. */
  List<String> getUnlistedSites() {
    return List.copyOf(unlistedSites.keySet());
  }

  private SiteContext validateHandshake(Handshake handshake) {
    node.clusterVersions().get().requireOverlap(handshake.clusterVersions());
    LinkConfig config = node.config();
    if (!handshake.gatewaySite().equals(config.siteName())) {
      throw new MalformedDataException(
          "this is site %s; the handshake expected site %s"
              .formatted(config.siteName(), handshake.gatewaySite()));
    }
    SiteContext site = sites.get(handshake.senderSite());
    if (site == null && unlistedSites.size() < MAX_UNLISTED_SITES) {
      unlistedSites.put(handshake.senderSite(), UNLISTED_SITE_TICKS);
    }
    if (site == null || site.isRemoved()) {
      throw new MalformedDataException(
          "replication.sites of site %s does not list site %s; see `sink add`"
              .formatted(config.siteName(), handshake.senderSite()));
    }
    if (handshake.partitionCount() != config.partitionCount()) {
      throw new MalformedDataException(
          "partition_count is %d at site %s but %d at site %s"
              .formatted(
                  config.partitionCount(),
                  config.siteName(),
                  handshake.partitionCount(),
                  handshake.senderSite()));
    }
    return site;
  }

  private final class AcceptedSocket implements Network.Listener {
    private final Network.Connection connection;
    private @Nullable InboundConnection inbound;
    private @Nullable SiteContext site;
    private int silentTickCount;
    private int reportedUnroutableCount;

    AcceptedSocket(Network.Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(byte[] message) {
      silentTickCount = 0;
      if (inbound != null) {
        inbound.handleChunk(message);
        return;
      }
      try {
        Handshake handshake = Handshake.decode(message);
        String mismatch = connection.describeSiteMismatch(handshake.senderSite());
        if (!mismatch.isEmpty()) {
          throw new MalformedDataException(mismatch);
        }
        site = validateHandshake(handshake);
        sendHandshakeReply("");
        inbound = new InboundConnection(node, site, dispatcher, connection, handshake);
      } catch (MalformedDataException exception) {
        sendHandshakeReply(Refusals.explainRefusal(String.valueOf(exception.getMessage())));
        close();
      }
    }

    @Override
    public void onClose(String cause) {
      close();
    }

    void handleTick() {
      if (++silentTickCount >= SILENCE_TIMEOUT_TICKS
          || (inbound != null && inbound.isClosed())
          || (site != null && site.isRemoved())) {
        close();
      } else if (inbound != null) {
        inbound.handleTick();
        if (reportedUnroutableCount != unroutableCount) {
          reportedUnroutableCount = unroutableCount;
          inbound.reportRouting(unroutableCount);
        }
      }
    }

    private void sendHandshakeReply(String refusal) {
      var reply = new ByteWriter().writeString(refusal);
      reportedUnroutableCount = unroutableCount;
      if (refusal.isEmpty() && unroutableCount > 0) {
        reply.writeVarint(unroutableCount);
      }
      connection.send(reply.toByteArray());
    }

    private void close() {
      sockets.remove(this);
      connection.close();
      if (inbound != null) {
        inbound.close();
      }
    }
  }
}

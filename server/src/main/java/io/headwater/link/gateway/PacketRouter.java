package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.pacing.CapUsage;
import io.headwater.transport.Network;
import io.headwater.transport.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings received packets to their partitions' leaders, and owns {@link
 * PeerNetwork.Channel#FORWARD}. A packet is forwarded at most once, or twice if the gateway's
 * connection to the leader is stalled: another node then routes it. Thread-safe.
 *
 * <pre>
 * packets:        version:u8 | 0:u8 | remoteSite:string | packets in {@link ForwardCodec}'s encoding
 * drain request:  version:u8 | 1:u8
 * cap usage:      version:u8 | 2:u8 | shareRate:varint | sentRate:varint
 * repair backlog: version:u8 | 3:u8 | remoteSite:string | thousandths of a partition:varint
 * unrouted packets: like packets, with type 4
 * overload:       version:u8 | 5:u8, which release 0.4.0 sends and this one ignores
 * </pre>
 *
 * <p>An empty list of packets states that packets of that site wait on their way to the sender.
 */
final class PacketRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketRouter.class);
  private static final int FORMAT_VERSION = 3;
  private static final int PACKETS = 0;
  private static final int DRAIN_REQUEST = 1;
  private static final int CAP_USAGE = 2;
  private static final int REPAIR_BACKLOG = 3;
  private static final int UNROUTED_PACKETS = 4;
  private static final int OVERLOAD = 5;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The bound of forwarded messages that wait for a decode scheduler. */
  private static final long MAX_WAITING_BYTES = 128 << 20;

  /** Receives the pacing messages of the site's nodes, on the consensus scheduler. */
  interface PacingListener {
    void onDrainRequest();

    void onCapUsage(int nodeId, CapUsage usage);

    void onRepairBacklog(int nodeId, SiteContext site, double partitionCount);

    void onInboundBacklog(SiteContext site);
  }

  private final PeerNetwork peers;
  private final int partitionCount;
  private final Map<String, SiteContext> sites;
  private final IntUnaryOperator leaders;
  private final SiteLink.Receiver receiver;
  private final PacingListener pacingListener;
  private final AtomicLong waitingBytes = new AtomicLong();

  /** By partition. A leader that is cut off from this node expires, but may still lead. */
  private final AtomicIntegerArray lastLeaders;

  PacketRouter(
      PeerNetwork peers,
      int partitionCount,
      Map<String, SiteContext> sites,
      IntUnaryOperator leaders,
      SiteLink.Receiver receiver,
      PacingListener pacingListener) {
    this.peers = peers;
    this.partitionCount = partitionCount;
    this.sites = sites;
    this.leaders = leaders;
    this.receiver = receiver;
    this.pacingListener = pacingListener;
    lastLeaders = new AtomicIntegerArray(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      lastLeaders.set(partition, -1);
    }
    peers.setReceiver(PeerNetwork.Channel.FORWARD, this::handlePeerMessage);
  }

  /** Forwards each of {@code packets} that another node leads, and delivers the rest. */
  void routePackets(String remoteSite, List<Packet> packets) {
    packets.forEach(this::validatePartition);
    Map<Boolean, List<Packet>> packetsByStall =
        packets.stream().collect(Collectors.partitioningBy(this::isPathStalled));
    sendToLeaders(remoteSite, packetsByStall.getOrDefault(false, List.of()));
    List<Packet> stalledPackets = packetsByStall.getOrDefault(true, List.of());
    int intermediate = stalledPackets.isEmpty() ? -1 : findIntermediateNode();
    if (intermediate < 0) {
      sendToLeaders(remoteSite, stalledPackets);
    } else {
      sendPackets(remoteSite, stalledPackets, UNROUTED_PACKETS, _ -> intermediate);
    }
  }

  private boolean isPathStalled(Packet packet) {
    int leader = leaders.applyAsInt(packet.partition());
    if (leader >= 0) {
      lastLeaders.lazySet(packet.partition(), leader);
    }
    return peers.isForwardingStalled(lastLeaders.get(packet.partition()));
  }

  /** Returns a node that this one can forward to, or -1. */
  private int findIntermediateNode() {
    return countLeaders().keySet().stream()
        .filter(nodeId -> nodeId != peers.getLocalNodeId() && !peers.isForwardingStalled(nodeId))
        .findFirst()
        .orElse(-1);
  }

  private void sendToLeaders(String remoteSite, List<Packet> packets) {
    sendPackets(remoteSite, packets, PACKETS, leaders);
  }

  /** {@code receivers} maps a partition to a node, or to -1, which means the local one. */
  private void sendPackets(
      String remoteSite, List<Packet> packets, int type, IntUnaryOperator receivers) {
    Map<Integer, ByteWriter> batches = new TreeMap<>();
    for (Packet packet : packets) {
      int nodeId = receivers.applyAsInt(packet.partition());
      if (nodeId < 0 || nodeId == peers.getLocalNodeId()) {
        receiver.onPacket(remoteSite, packet);
      } else {
        ByteWriter batch =
            batches.computeIfAbsent(nodeId, _ -> startMessage(type).writeString(remoteSite));
        ForwardCodec.writePacket(packet, batch);
        if (batch.getLength() >= MAX_BATCH_BYTES) {
          forwardBatch(nodeId, batch);
          batches.remove(nodeId);
        }
      }
    }
    batches.forEach(this::forwardBatch);
  }

  /** Returns the number of partitions that each node leads, with at least 1 for this node. */
  Map<Integer, Integer> countLeaders() {
    NavigableMap<Integer, Integer> countsByNode = new TreeMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      countsByNode.merge(leaders.applyAsInt(partition), 1, Integer::sum);
    }
    countsByNode.putIfAbsent(peers.getLocalNodeId(), 1);
    return countsByNode.tailMap(0);
  }

  /** Asks the nodes of {@link #countLeaders} to let the link's queue drain. */
  void broadcastDrainRequest() {
    byte[] message = startMessage(DRAIN_REQUEST).toByteArray();
    countLeaders()
        .keySet()
        .forEach(nodeId -> peers.send(nodeId, PeerNetwork.Channel.FORWARD, message));
  }

  void broadcastCapUsage(CapUsage usage) {
    ByteWriter writer = startMessage(CAP_USAGE);
    usage.writeTo(writer);
    sendToOtherLeaders(writer.toByteArray());
  }

  void broadcastRepairBacklog(String remoteSite, double partitionCount) {
    sendToOtherLeaders(
        startMessage(REPAIR_BACKLOG)
            .writeString(remoteSite)
            .writeVarint(Math.round(1000 * partitionCount))
            .toByteArray());
  }

  void broadcastInboundBacklog(String remoteSite) {
    sendToOtherLeaders(startMessage(PACKETS).writeString(remoteSite).toByteArray());
  }

  private void sendToOtherLeaders(byte[] message) {
    countLeaders().keySet().stream()
        .filter(nodeId -> nodeId != peers.getLocalNodeId())
        .forEach(nodeId -> peers.send(nodeId, PeerNetwork.Channel.FORWARD, message));
  }

  private static ByteWriter startMessage(int type) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeByte(type);
  }

  private void validatePartition(Packet packet) {
    if (packet.partition() < 0 || packet.partition() >= partitionCount) {
      throw new MalformedDataException(
          "packet has partition=%d; partition_count is %d"
              .formatted(packet.partition(), partitionCount));
    }
  }

  private void forwardBatch(int nodeId, ByteWriter batch) {
    if (batch.getLength() > Network.MAX_MESSAGE_BYTES) {
      throw new MalformedDataException(
          "packet needs %d bytes to forward; the limit is %d"
              .formatted(batch.getLength(), Network.MAX_MESSAGE_BYTES));
    }
    peers.send(nodeId, PeerNetwork.Channel.FORWARD, batch.toByteArray());
  }

  private void handlePeerMessage(int nodeId, byte[] message) {
    var reader = new ByteReader(message);
    reader.readFormatVersion("forwarded message", FORMAT_VERSION);
    int type = reader.readByte();
    switch (type) {
      case DRAIN_REQUEST -> pacingListener.onDrainRequest();
      case CAP_USAGE -> pacingListener.onCapUsage(nodeId, CapUsage.readFrom(reader));
      case REPAIR_BACKLOG ->
          pacingListener.onRepairBacklog(
              nodeId, findSite(reader.readString()), reader.readVarintAsInt() / 1000.0);
      case PACKETS, UNROUTED_PACKETS -> {
        String remoteSite = reader.readString();
        submitForwardedPackets(
            remoteSite,
            reader,
            type == PACKETS
                ? packets -> packets.forEach(packet -> receiver.onPacket(remoteSite, packet))
                : packets -> sendToLeaders(remoteSite, packets));
      }
      case OVERLOAD -> {}
      default -> throw new MalformedDataException("forwarded message has unknown type=" + type);
    }
  }

  private SiteContext findSite(String remoteSite) {
    SiteContext site = sites.get(remoteSite);
    if (site == null) {
      throw new MalformedDataException("replication.sites does not list site " + remoteSite);
    }
    return site;
  }

  private void submitForwardedPackets(
      String remoteSite, ByteReader reader, Consumer<List<Packet>> handler) {
    SiteContext site = findSite(remoteSite);
    int byteCount = reader.getBuffer().length;
    if (reader.getRemaining() == 0) {
      pacingListener.onInboundBacklog(site);
    } else if (waitingBytes.get() < MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(byteCount);
      site.decodeScheduler()
          .execute(
              () -> {
                waitingBytes.addAndGet(-byteCount);
                deliverForwardedPackets(remoteSite, reader, handler);
              });
    }
  }

  private void deliverForwardedPackets(
      String remoteSite, ByteReader reader, Consumer<List<Packet>> handler) {
    try {
      List<Packet> packets = new ArrayList<>();
      while (reader.getRemaining() > 0) {
        Packet packet = ForwardCodec.readPacket(reader);
        validatePartition(packet);
        packets.add(packet);
      }
      handler.accept(packets);
    } catch (MalformedDataException exception) {
      LOGGER.warn("dropped packets forwarded from {}: {}", remoteSite, exception.getMessage());
    }
  }
}

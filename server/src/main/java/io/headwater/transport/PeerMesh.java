package io.headwater.transport;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link PeerNetwork} with one connection per node, direction and channel, so that no channel
 * waits behind another. {@link PeerHandshake} describes the wire format. Public methods are
 * thread-safe; connections are confined to the consensus scheduler.
 *
 * <p>A {@link MalformedDataException} from a receiver closes the connection of that message.
 */
public final class PeerMesh implements PeerNetwork {
  static final Duration TICK_PERIOD = Duration.ofMillis(125);

  /** The bound of one channel's queue to one node. */
  static final long MAX_QUEUED_BYTES = 32 << 20;

  /** The bound of one channel's messages on their way to the consensus scheduler. */
  private static final long MAX_SUBMITTED_BYTES = 128 << 20;

  private static final int SUBMISSION_OVERHEAD_BYTES = 64;
  private static final int HANDSHAKE_TIMEOUT_TICKS = 40;
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMesh.class);

  private final String siteName;
  private final int localNodeId;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<Channel, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<Channel, AtomicLong> submittedBytes = new EnumMap<>(Channel.class);
  private final Map<Integer, Peer> peers = new LinkedHashMap<>();
  private final Set<InboundConnection> inboundConnections = new LinkedHashSet<>();
  private final Map<Integer, String> refusals = new ConcurrentHashMap<>();
  private final SiteGuard siteGuard = new SiteGuard();
  private volatile UnaryOperator<byte[]> queryResponder = _ -> new byte[0];
  private volatile int highestRefusedNodeId = -1;
  private volatile boolean expectsAnnouncements;
  private volatile Set<Integer> unforwardableNodeIds = Set.of();
  private volatile Set<Integer> stalledNodeIds = Set.of();
  private final AtomicBoolean silent = new AtomicBoolean();

  /** Creates a mesh that can send once it has addresses, and receives after {@link #listen}. */
  public PeerMesh(String siteName, int localNodeId, Network network, Scheduler consensusScheduler) {
    this.siteName = siteName;
    this.localNodeId = localNodeId;
    this.network = new SingleSiteNetwork(network, siteName);
    this.scheduler = consensusScheduler;
    for (Channel channel : Channel.values()) {
      submittedBytes.put(channel, new AtomicLong());
    }
    scheduler.scheduleRepeatedly(TICK_PERIOD, this::handleTick);
  }

  /** Accepts peer connections on {@code address}; throws if it cannot be bound. */
  public void listen(String address) {
    network.listen(address, scheduler, InboundConnection::new);
  }

  /** Adds a node or changes its address. Only added nodes may connect. Ignores the local node. */
  public void setNodeAddress(int nodeId, String address) {
    runOnScheduler(
        () -> {
          Peer previous = peers.get(nodeId);
          if (nodeId != localNodeId && (previous == null || !previous.address.equals(address))) {
            closePeer(nodeId);
            peers.put(nodeId, new Peer(address));
          }
        });
  }

  /** Closes the connections to and from {@code nodeId}, and refuses new ones. */
  public void removeNode(int nodeId) {
    runOnScheduler(() -> closePeer(nodeId));
  }

  /** Returns the highest identifier of a node that connected without being a peer, or -1. */
  public int getHighestRefusedNodeId() {
    return highestRefusedNodeId;
  }

  /** Returns why {@code nodeId} refused the last connection of this node, or null if it did not. */
  public @Nullable String findRefusal(int nodeId) {
    String refusal = refusals.getOrDefault(nodeId, "");
    return refusal.isEmpty() ? null : refusal;
  }

  public SiteGuard getSiteGuard() {
    return siteGuard;
  }

  @Override
  public ClusterVersionRange getClusterVersions() {
    return siteGuard.getClusterVersions();
  }

  /**
   * Sets the function that answers the payload of {@link #queryNode}; called on the consensus
   * scheduler.
   */
  public void setQueryResponder(UnaryOperator<byte[]> responder) {
    queryResponder = responder;
  }

  /**
   * Queries the node at {@code address}, which need not be a peer. {@code callback} runs once, on
   * the consensus scheduler, and gets no value after a failure or a timeout.
   */
  public void queryNode(String address, byte[] payload, Consumer<Optional<byte[]>> callback) {
    scheduler.execute(
        () -> PeerQuery.startQuery(network, scheduler, siteName, address, payload, callback));
  }

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public boolean pollSilence() {
    return silent.getAndSet(true) && expectsAnnouncements;
  }

  @Override
  public boolean isForwardingFailing(int nodeId) {
    return unforwardableNodeIds.contains(nodeId);
  }

  @Override
  public boolean isForwardingStalled(int nodeId) {
    return stalledNodeIds.contains(nodeId);
  }

  @Override
  public boolean isMessageArriving(int nodeId, Channel channel) {
    Peer peer = peers.get(nodeId);
    InboundConnection inbound = peer == null ? null : peer.inbound.get(channel);
    return inbound != null && inbound.connection.isMessageArriving();
  }

  @Override
  public void setReceiver(Channel channel, Receiver receiver) {
    receivers.put(channel, receiver);
  }

  /**
   * @throws IllegalArgumentException if {@code message} exceeds {@link Network#MAX_MESSAGE_BYTES}
   */
  @Override
  public void send(int nodeId, Channel channel, byte[] message) {
    if (message.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "%s message has %d bytes; the limit is %d"
              .formatted(channel, message.length, Network.MAX_MESSAGE_BYTES));
    }
    AtomicLong submitted = Objects.requireNonNull(submittedBytes.get(channel));
    long backlogBytes = submitted.get();
    // A direct send must not overtake a message that another thread submitted earlier.
    if (backlogBytes == 0 && nodeId != localNodeId && scheduler.isCurrentThread()) {
      dispatchMessage(nodeId, channel, message);
    } else if (backlogBytes < MAX_SUBMITTED_BYTES) {
      long chargedBytes = (long) message.length + SUBMISSION_OVERHEAD_BYTES;
      submitted.addAndGet(chargedBytes);
      scheduler.execute(
          () -> {
            submitted.addAndGet(-chargedBytes);
            dispatchMessage(nodeId, channel, message);
          });
    }
  }

  private void runOnScheduler(Runnable task) {
    if (scheduler.isCurrentThread()) {
      task.run();
    } else {
      scheduler.execute(task);
    }
  }

  private void dispatchMessage(int nodeId, Channel channel, byte[] message) {
    if (nodeId == localNodeId) {
      deliverMessage(nodeId, channel, message);
      return;
    }
    Peer peer = peers.get(nodeId);
    if (peer == null) {
      return;
    }
    PeerSender sender = peer.senders.get(channel);
    if (sender == null) {
      // An idle connection does not notice that its peer lost power, and would lose the first
      // messages after the reboot.
      Collection<PeerSender> siblings = peer.senders.values();
      sender =
          new PeerSender(
              network,
              scheduler,
              peer.address,
              () ->
                  new PeerHandshake(
                      getClusterVersions(),
                      siteName,
                      localNodeId,
                      nodeId,
                      channel,
                      siteGuard.getSiteId()),
              MAX_QUEUED_BYTES,
              () -> siblings.forEach(PeerSender::closeIfIdle),
              refusal -> refusals.put(nodeId, refusal));
      peer.senders.put(channel, sender);
    }
    sender.send(message);
  }

  private void deliverMessage(int senderNodeId, Channel channel, byte[] message) {
    Receiver receiver = receivers.get(channel);
    if (receiver != null) {
      receiver.onMessage(senderNodeId, message);
    }
  }

  private void closePeer(int nodeId) {
    refusals.remove(nodeId);
    Peer peer = peers.remove(nodeId);
    if (peer != null) {
      peer.senders.values().forEach(PeerSender::close);
      peer.inbound.values().forEach(InboundConnection::close);
    }
  }

  private void handleTick() {
    expectsAnnouncements =
        peers.values().stream().anyMatch(peer -> peer.senders.containsKey(Channel.CONTROL));
    siteGuard.handleTick();
    for (Peer peer : peers.values()) {
      peer.senders.values().forEach(PeerSender::handleTick);
    }
    retryFailedForwarding();
    List<InboundConnection> connections = new ArrayList<>(inboundConnections);
    connections.forEach(InboundConnection::handleTick);
  }

  /** Other sites avoid a gateway that cannot forward, so no message would reopen its connection. */
  private void retryFailedForwarding() {
    Set<Integer> failedNodeIds = new LinkedHashSet<>();
    Set<Integer> overdueNodeIds = new LinkedHashSet<>();
    peers.forEach(
        (nodeId, peer) -> {
          PeerSender sender = peer.senders.get(Channel.FORWARD);
          if (sender != null && sender.isStalled()) {
            overdueNodeIds.add(nodeId);
          }
          if (sender != null && sender.hasFailed()) {
            failedNodeIds.add(nodeId);
            sender.openConnection();
          }
        });
    unforwardableNodeIds = failedNodeIds;
    stalledNodeIds = overdueNodeIds;
  }

  private static final class Peer {
    final String address;
    final Map<Channel, PeerSender> senders = new EnumMap<>(Channel.class);
    final Map<Channel, InboundConnection> inbound = new EnumMap<>(Channel.class);

    Peer(String address) {
      this.address = address;
    }
  }

  private final class InboundConnection implements Network.Listener {
    private final Network.Connection connection;
    private @Nullable PeerHandshake handshake;
    private int handshakeTickCount;
    private boolean queried;
    private long receivedCount;
    private long acknowledgedCount;

    InboundConnection(Network.Connection connection) {
      this.connection = connection;
      inboundConnections.add(this);
    }

    @Override
    public void onMessage(byte[] message) {
      PeerHandshake accepted = handshake;
      try {
        if (queried) {
          close();
        } else if (accepted == null && PeerQuery.isRequest(message)) {
          // The other node closes the connection, or else the handshake timeout does.
          queried = true;
          PeerQuery.answerRequest(message, siteName, queryResponder, connection);
        } else if (accepted == null) {
          acceptHandshake(PeerHandshake.decode(message));
        } else {
          receivedCount++;
          silent.lazySet(false);
          deliverMessage(accepted.senderNodeId(), accepted.channel(), message);
        }
      } catch (MalformedDataException exception) {
        String cause = Refusals.explainRefusal(String.valueOf(exception.getMessage()));
        if (accepted == null) {
          // The other node logs the refusal once; it retries too often to log it here.
          connection.send(new ByteWriter().writeString(cause).toByteArray());
        } else {
          LOGGER.warn(
              "malformed {} message from node {}: {}",
              accepted.channel(),
              accepted.senderNodeId(),
              cause);
        }
        close();
      }
    }

    @Override
    public void onClose(String cause) {
      inboundConnections.remove(this);
      Receiver receiver = handshake == null ? null : receivers.get(handshake.channel());
      if (handshake != null && receiver != null) {
        receiver.onConnectionClosed(handshake.senderNodeId());
      }
    }

    void close() {
      connection.close();
      inboundConnections.remove(this);
    }

    void handleTick() {
      if (handshake == null && ++handshakeTickCount > HANDSHAKE_TIMEOUT_TICKS) {
        close();
      } else if (receivedCount > acknowledgedCount) {
        acknowledgedCount = receivedCount;
        connection.send(new ByteWriter(10).writeVarint(receivedCount).toByteArray());
      }
    }

    private void acceptHandshake(PeerHandshake offered) {
      if (!offered.siteName().equals(siteName) || offered.receiverNodeId() != localNodeId) {
        throw new MalformedDataException(
            "this is node %d of site %s; the handshake expected node %d of site %s"
                .formatted(localNodeId, siteName, offered.receiverNodeId(), offered.siteName()));
      }
      siteGuard.checkHandshake(offered);
      Peer peer = peers.get(offered.senderNodeId());
      if (peer == null) {
        if (offered.senderNodeId() > highestRefusedNodeId) {
          highestRefusedNodeId = offered.senderNodeId();
        }
        if (peers.isEmpty()) {
          // A starting node that has yet to learn its peers is unreachable, which is no error.
          close();
          return;
        }
        throw new MalformedDataException(
            "node %d is not a peer of node %d of site %s"
                .formatted(offered.senderNodeId(), localNodeId, siteName));
      }
      InboundConnection previous = peer.inbound.put(offered.channel(), this);
      if (previous != null) {
        previous.close();
      }
      handshake = offered;
      connection.send(new ByteWriter().writeString("").toByteArray());
    }
  }
}

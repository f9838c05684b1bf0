package io.headwater.frontend;

import io.headwater.command.PartitionScan;
import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.keyspace.Topology.Partition;
import io.headwater.runtime.Clock;
import io.headwater.runtime.SystemClock;
import io.headwater.transport.NettyNetwork;
import io.headwater.transport.PeerNetwork;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A {@link RespServer} over a {@link MemoryService}, as node 0 of a site of three nodes. */
final class TestServer implements AutoCloseable {
  static final int PARTITION_COUNT = 6;
  static final int NO_LEADER = -1;
  static final PartitionScan.Forwarder NO_FORWARDER = (_, _) -> new CompletableFuture<>();

  /** Drops every message. */
  static final PeerNetwork NO_PEERS =
      new PeerNetwork() {
        @Override
        public int getLocalNodeId() {
          return 0;
        }

        @Override
        public void send(int nodeId, Channel channel, byte[] message) {}

        @Override
        public void setReceiver(Channel channel, Receiver receiver) {}
      };

  final MemoryService service = new MemoryService();
  final ScriptedCrossSiteService crossSite = new ScriptedCrossSiteService();
  final ClientMetrics metrics = new ClientMetrics();
  final AtomicLong clockOffsetNanos = new AtomicLong();

  /** The system's clock, plus {@link #clockOffsetNanos}. */
  final Clock clock =
      new Clock() {
        private final Clock system = new SystemClock();

        @Override
        public long getNanoTime() {
          return system.getNanoTime() + clockOffsetNanos.get();
        }

        @Override
        public long getOriginId() {
          return system.getOriginId();
        }

        @Override
        public long getWallTimeMillis() {
          return system.getWallTimeMillis() + clockOffsetNanos.get() / 1_000_000;
        }
      };

  final EventLoopGroup eventLoops = NettyNetwork.createEventLoopGroup("client", 2);
  final RespServer server;
  volatile Topology topology;
  volatile boolean peersAnswerScans;

  private final List<WireClient> clients = new ArrayList<>();

  TestServer() {
    this(ClientLimits.createDefault());
  }

  TestServer(ClientLimits limits) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        RespServer.start(
            address,
            eventLoops,
            limits,
            null,
            metrics,
            service,
            crossSite,
            this::forwardScan,
            NO_PEERS,
            () -> topology,
            clock);
    setLeaders(false, _ -> 0);
  }

  /** Sets the leader of each partition. Nodes 1 and 2 exist only as addresses in replies. */
  void setLeaders(boolean sink, IntUnaryOperator leaderOfPartition, int... unreachableNodeIds) {
    List<Node> nodes = new ArrayList<>();
    for (int nodeId : new int[] {0, 1, 2}) {
      int port = nodeId == 0 ? server.getAddress().getPort() : nodeId;
      boolean reachable = Arrays.stream(unreachableNodeIds).noneMatch(other -> other == nodeId);
      nodes.add(new Node(nodeId, "node-" + nodeId, "127.0.0.1", port, reachable));
    }
    List<Partition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .map(leaderOfPartition)
            .mapToObj(leader -> leader == NO_LEADER ? null : nodes.get(leader))
            .map(
                leader ->
                    new Partition(leader, 1, nodes, leader == null ? nodes.getFirst() : leader, 1))
            .toList();
    topology = new Topology("site-a", sink, nodes.getFirst(), nodes, partitions);
  }

  private CompletableFuture<PartitionScan.Page> forwardScan(int partition, PartitionScan scan) {
    Node leader = topology.partitions().get(partition).leader();
    return leader != null && (leader.nodeId() == 0 || peersAnswerScans)
        ? scan.runOnLeader(service, partition, failure -> new IOException(failure.name()))
        : NO_FORWARDER.forwardScan(partition, scan);
  }

  WireClient connectClient() throws IOException {
    clients.add(new WireClient(server.getAddress().getPort()));
    return clients.getLast();
  }

  @Override
  public void close() throws IOException {
    for (WireClient client : clients) {
      client.close();
    }
    server.close();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}

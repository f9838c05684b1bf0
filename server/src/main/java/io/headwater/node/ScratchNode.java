package io.headwater.node;

import io.headwater.admin.AdminServer;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.headwater.config.ConfigText;
import io.headwater.config.NodeConfig;
import io.headwater.config.NodeConfig.ClusterNode;
import io.headwater.frontend.RespServer;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.security.NodeSecurity;
import io.headwater.storage.NodeStore;
import io.headwater.wal.MappedHighWaterMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link WarmUp}, on loopback ports. It has no admin port, its peer and link ports
 * require the certificates that the real node's do, and {@code clients} take all connections that
 * its client port allows.
 */
record ScratchNode(NodeCore core, ClientMetrics metrics, List<WarmUpClient> clients) {
  /** The source needs followers; a sink's followers run the same code. */
  private static final int SOURCE_NODE_COUNT = 2;

  private static final int PARTITION_COUNT = 4;
  private static final int CLIENT_COUNT = 4;

  /** The record cache is then smaller than the data, so that some requests miss it. */
  private static final String NODE_MEMORY = "256MiB";

  /** Each pause of the sink overflows this bound, so that the warm-up includes a fullsync. */
  private static final String QUEUE_BOUND = "512KiB";

  private record Site(String name, List<ClusterNode> members) {}

  /**
   * Starts the nodes of a source, and then the one of its sink.
   *
   * @param failure gets an exception that would have stopped a real node
   * @param stopSteps gets the steps that stop the nodes, also if the start fails
   */
  static List<ScratchNode> startNodes(
      NodeConfig realConfig,
      @Nullable NodeSecurity security,
      Path directory,
      CompletableFuture<?> failure,
      Deque<Runnable> stopSteps)
      throws IOException {
    // The names keep these nodes from joining those of another process that had the same port.
    String suffix = UUID.randomUUID().toString().substring(0, 8);
    Site source = createSite("source-" + suffix, SOURCE_NODE_COUNT, stopSteps);
    Site sink = createSite("sink-" + suffix, 1, stopSteps);
    List<ScratchNode> nodes = new ArrayList<>();
    for (Site site : List.of(source, sink)) {
      Site otherSite = site.equals(source) ? sink : source;
      for (ClusterNode member : site.members()) {
        var text = new ConfigText();
        text.setString("node.name", member.name());
        text.setString("node.data_directory", member.name());
        text.setString("node.memory", NODE_MEMORY);
        // The number of cores selects the structure of the threads.
        text.setInteger("node.cores", realConfig.node().cores());
        text.setString("cluster.site", site.name());
        text.setInteger("cluster.partition_count", PARTITION_COUNT);
        text.setString("replication.initial_source", source.name());
        text.setString("replication.queue_max_bytes", QUEUE_BOUND);
        text.setString("storage.min_free_bytes", "0B");
        text.setInteger("clients.max_connections", CLIENT_COUNT);
        site.members().forEach(text::addNode);
        text.addSite(
            new NodeConfig.RemoteSite(
                otherSite.name(),
                otherSite.members().stream().map(other -> other.addresses().link()).toList()));
        NodeConfig config = NodeConfig.parse(text.formatFile(""), directory.resolve("node.toml"));
        nodes.add(startNode(config, security, failure, stopSteps));
      }
    }
    return nodes;
  }

  private static ScratchNode startNode(
      NodeConfig config,
      @Nullable NodeSecurity security,
      CompletableFuture<?> failure,
      Deque<Runnable> stopSteps)
      throws IOException {
    DataDirectory directory = DataDirectory.openDirectory(config);
    stopSteps.push(directory::close);
    var unboundAdminServer = new AdminServer(config, null);
    stopSteps.push(unboundAdminServer::close);
    NodeStore store = new StoreOpener(config, directory, unboundAdminServer).openStore();
    stopSteps.push(store::close);
    var metrics = new ClientMetrics();
    var threads = new NodeThreads(config, metrics, security, failure::completeExceptionally);
    stopSteps.push(threads::close);
    NodeResources resources =
        Node.createResources(
            config,
            directory,
            MappedHighWaterMark.openForDirectory(directory.getLogDirectory(), directory.getPath()),
            new FileSiteMarker(directory.getPath(), config),
            store,
            threads,
            ScratchNetwork::new);
    NodeCore core = Node.startCore(config, resources);
    stopSteps.push(() -> Node.awaitStep(core.stopConsensus()));
    RespServer server = Node.startClientServer(config, null, metrics, threads, resources, core);
    stopSteps.push(server::close);
    List<WarmUpClient> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(new WarmUpClient(server.getAddress(), index));
      stopSteps.push(clients.getLast()::close);
    }
    return new ScratchNode(core, metrics, clients);
  }

  private static Site createSite(String name, int nodeCount, Deque<Runnable> stopSteps)
      throws IOException {
    List<ClusterNode> members = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      var addresses =
          new Addresses(
              reserveAddress(stopSteps),
              reserveAddress(stopSteps),
              reserveAddress(stopSteps),
              reserveAddress(stopSteps));
      members.add(new ClusterNode(name + "-" + index, addresses, ""));
    }
    return new Site(name, members);
  }

  /**
   * Returns a loopback address that a listener of this process can bind until {@code stopSteps}
   * run. Linux gives the port of a bound socket to no other socket that needs an ephemeral one, and
   * lets a listener with SO_REUSEADDR share it.
   */
  static Address reserveAddress(Deque<Runnable> stopSteps) throws IOException {
    var reservation = new Socket();
    stopSteps.push(() -> closeReservation(reservation));
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return new Address(reservation.getLocalAddress().getHostAddress(), reservation.getLocalPort());
  }

  private static void closeReservation(Socket reservation) {
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

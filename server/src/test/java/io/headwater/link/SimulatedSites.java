package io.headwater.link;

import io.headwater.config.Routing;
import io.headwater.link.gateway.LinkHub;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import io.headwater.transport.Network;
import io.headwater.transport.PeerMesh;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Simulated sites "a", "b", ... of link hubs. Each site has one cap for what it sends. */
public final class SimulatedSites {
  public static final int PARTITION_COUNT = 120;

  /** Receives the packets of all nodes. */
  public interface DeliveryListener {
    void onDelivery(String hostName, String remoteSite, Packet packet);
  }

  public record Node(SimulatedProcess process, Network network, LinkHub hub) {}

  public final Simulator simulator;
  public final SimulatedNetwork network;
  private final Map<String, Integer> nodeCounts = new LinkedHashMap<>();
  private final Map<String, SimulatedBottleneck> bottlenecks = new LinkedHashMap<>();
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<String, Scheduler> schedulers = new LinkedHashMap<>();
  public DeliveryListener deliveryListener = (_, _, _) -> {};
  long maxBytesPerSecond;
  Routing routing = Routing.DEFAULT;
  public UnaryOperator<Network> linkNetworkDecorator = UnaryOperator.identity();

  /** Maps a node's choice of leader to another, to simulate stale routing information. */
  public final Map<String, IntUnaryOperator> leaderOverrides = new LinkedHashMap<>();

  /** Round trips are 80 ms to site "b" and 150 ms to site "c". */
  public SimulatedSites(long seed, double linkMbps, int... siteNodeCounts) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    for (int index = 0; index < siteNodeCounts.length; index++) {
      String site = String.valueOf((char) ('a' + index));
      nodeCounts.put(site, siteNodeCounts[index]);
      bottlenecks.put(site, new SimulatedBottleneck(simulator, toBytesPerSecond(linkMbps)));
    }
    for (String site : nodeCounts.keySet()) {
      for (String remoteSite : getRemoteSites(site)) {
        setRoundTrip(site, remoteSite, site.equals("c") || remoteSite.equals("c") ? 150 : 80);
        for (String host : getHosts(site)) {
          getHosts(remoteSite)
              .forEach(to -> network.setBottleneck(host, to, bottlenecks.get(site)));
        }
      }
    }
  }

  static long toBytesPerSecond(double mbps) {
    return (long) (mbps * 1e6 / 8);
  }

  void setRoundTrip(String site, String remoteSite, int roundTripMillis) {
    setRoundTrip(site, remoteSite, roundTripMillis, /* jitterMillis= */ 1);
  }

  void setRoundTrip(String site, String remoteSite, int roundTripMillis, int jitterMillis) {
    for (String host : getHosts(site)) {
      for (String remoteHost : getHosts(remoteSite)) {
        network.setLatency(
            host,
            remoteHost,
            Duration.ofMillis(roundTripMillis / 2),
            Duration.ofMillis(jitterMillis));
      }
    }
  }

  /** Starts all nodes at different times, and waits until all use their preferred gateways. */
  public SimulatedSites startAll() {
    nodeCounts.forEach(
        (site, nodeCount) -> {
          for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            startNode(site, nodeId);
            simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(30)));
          }
        });
    simulator.runFor(Duration.ofSeconds(6));
    return this;
  }

  public Node startNode(String site, int nodeId) {
    String host = site + nodeId;
    var process = new SimulatedProcess(simulator, host);
    Network processNetwork = network.attach(process);
    var mesh = new PeerMesh(site, nodeId, processNetwork, process.createScheduler());
    int nodeCount = nodeCounts.get(site);
    IntStream.range(0, nodeCount).forEach(id -> mesh.setNodeAddress(id, site + id + ":peer"));
    mesh.listen(host + ":peer");
    List<LinkConfig.RemoteSite> remoteSites = new ArrayList<>();
    for (String remoteSite : getRemoteSites(site)) {
      var addresses = getHosts(remoteSite).stream().map(name -> name + ":link").toList();
      remoteSites.add(new LinkConfig.RemoteSite(remoteSite, addresses));
    }
    var hub =
        new LinkHub(
            new LinkConfig(site, PARTITION_COUNT, remoteSites, maxBytesPerSecond, routing),
            linkNetworkDecorator.apply(processNetwork),
            mesh,
            process.getClock(),
            name -> createScheduler(process, name),
            partition ->
                leaderOverrides
                    .getOrDefault(host, IntUnaryOperator.identity())
                    .applyAsInt(partition % nodeCount),
            () -> site.equals("a"),
            (remoteSite, packet) -> deliveryListener.onDelivery(host, remoteSite, packet));
    hub.listen(host + ":link");
    var node = new Node(process, processNetwork, hub);
    nodes.put(host, node);
    return node;
  }

  private Scheduler createScheduler(SimulatedProcess process, String threadName) {
    Scheduler scheduler = process.createScheduler();
    schedulers.put(process.getHostName() + "/" + threadName, scheduler);
    return scheduler;
  }

  void stallThread(String host, String threadName, Duration duration) {
    getNode(host).process().stallScheduler(schedulers.get(host + "/" + threadName), duration);
  }

  public Node getNode(String host) {
    return nodes.get(host);
  }

  SimulatedBottleneck getBottleneck(String site) {
    return bottlenecks.get(site);
  }

  public List<String> getHosts(String site) {
    return IntStream.range(0, nodeCounts.get(site)).mapToObj(nodeId -> site + nodeId).toList();
  }

  List<String> getRemoteSites(String site) {
    return nodeCounts.keySet().stream().filter(name -> !name.equals(site)).toList();
  }
}

package io.headwater.simulation.sites;

import io.headwater.config.Routing;
import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import io.headwater.storage.PartitionStore;
import io.headwater.wal.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Three simulated sites with their clients, operator and checkers. */
final class Deployment {
  static final Routing NO_ROUTING = new Routing(false, 1);

  /** The wall time of a {@link SimulatedProcess} without an offset, when the simulation starts. */
  final long wallTimeOriginMillis;

  final RunParameters parameters;
  final Simulator simulator;
  final RandomGenerator random;
  final RunLog log;
  final SimulatedNetwork network;
  final List<Site> sites = new ArrayList<>();
  final PacketFaults packets = new PacketFaults(this);
  final RollingUpgrade upgrade = new RollingUpgrade(this);
  final CommitHistory history;
  final Clients clients;
  final Operator operator;

  /** The routing of processes that start later. Without it, a cut link separates its two sites. */
  Routing routing;

  /** Injects a bug into the partition stores of processes that start later. */
  UnaryOperator<PartitionStore> storeDecorator = UnaryOperator.identity();

  /** Likewise for their logs. */
  UnaryOperator<Disk> diskDecorator = UnaryOperator.identity();

  private static final Duration STEP = Duration.ofMillis(20);

  /** When the last fault that can keep a lease from the source has ended. */
  long leaseFaultEndNanos = Long.MAX_VALUE;

  /** Creates stopped sites, whose clocks differ by up to two hours. */
  Deployment(long seed, RunParameters parameters, boolean traced) {
    this.parameters = parameters;
    routing =
        switch (Math.floorMod(seed, 4)) {
          case 2 -> NO_ROUTING;
          case 3 -> new Routing(true, 1);
          default -> Routing.DEFAULT;
        };
    simulator = new Simulator(seed);
    random = simulator.splitRandom();
    log = new RunLog(simulator, traced);
    network = new SimulatedNetwork(simulator);
    wallTimeOriginMillis = new SimulatedProcess(simulator, "origin").getClock().getWallTimeMillis();
    for (int nodeCount : parameters.nodeCounts()) {
      Site site = new Site(sites.size(), nodeCount, random.nextLong(-3_600_000, 3_600_000));
      sites.add(site);
      site.installNodes(this);
    }
    for (Site site : sites) {
      getOtherSites(site).forEach(other -> setLatency(site, other, random.nextInt(5, 75)));
    }
    history = new CommitHistory(parameters, sites, log, wallTimeOriginMillis);
    clients = new Clients(this);
    operator = new Operator(this);
  }

  List<Site> getOtherSites(Site site) {
    return sites.stream().filter(other -> !other.equals(site)).toList();
  }

  List<SiteNode> getNodes() {
    return sites.stream().flatMap(site -> site.nodes.stream()).toList();
  }

  void startNodes() {
    getNodes().forEach(SiteNode::startProcess);
    operator.createSource();
  }

  void setLatency(Site first, Site second, int oneWayMillis) {
    forEachHostPair(
        first,
        second,
        (from, to) ->
            network.setLatency(from, to, Duration.ofMillis(oneWayMillis), Duration.ofMillis(2)));
  }

  void cutLink(Site first, Site second) {
    log.traceEvent(() -> "cut " + first + " from " + second);
    network.partition(first.getHostNames(), second.getHostNames());
  }

  void healLink(Site first, Site second) {
    log.traceEvent(() -> "connect " + first + " to " + second);
    network.heal(first.getHostNames(), second.getHostNames());
  }

  void isolateSite(Site site) {
    getOtherSites(site).forEach(other -> cutLink(site, other));
  }

  void reconnectSite(Site site) {
    getOtherSites(site).forEach(other -> healLink(site, other));
  }

  void forEachHostPair(Site from, Site to, BiConsumer<String, String> action) {
    List<String> toHosts = to.getHostNames();
    from.getHostNames()
        .forEach(fromHost -> toHosts.forEach(toHost -> action.accept(fromHost, toHost)));
  }

  /** Runs the simulation for {@code duration}, and throws the first {@link Violation}. */
  void runFor(Duration duration) {
    boolean _ = tryRunUntil(() -> false, duration);
  }

  /** Like {@link #runFor}, but ends early and returns true once {@code condition} holds. */
  boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = simulator.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulator.getNanoTime() >= deadlineNanos) {
        return false;
      }
      simulator.runFor(STEP);
      log.throwIfViolated();
    }
    return true;
  }
}

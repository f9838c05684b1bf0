package io.headwater.simulation.sites;

import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.headwater.config.CatchUp;
import io.headwater.config.ClientLimits;
import io.headwater.config.NodeConfig;
import io.headwater.node.NodeCore;
import io.headwater.node.NodeResources;
import io.headwater.raft.RaftConfig;
import io.headwater.replication.state.ServedIncarnations;
import io.headwater.runtime.DelayMeter;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.SimulatedSiteMarker;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.PartitionStore;
import io.headwater.wal.LogConfig;
import io.headwater.wal.LogEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** One node across its restarts: a {@link NodeCore} with simulated resources. */
final class SiteNode {
  /** The log and the store of a node. */
  record DataDirectory(SimulatedDisk disk, MemoryEngineProvider.Image image) {}

  /** A checkpoint after each batch, after a few, and only at a flush. */
  private static final List<Integer> WRITE_BUFFER_SIZES = List.of(0, 16 << 10, 64 << 10, 16 << 20);

  private static final RaftConfig TINY_RAFT_CONFIG =
      RaftConfig.DEFAULT.withLog(new LogConfig(2 << 10, 16 << 10, 4 << 10, Duration.ofMillis(2)));
  private static final RaftConfig SMALL_RAFT_CONFIG =
      RaftConfig.DEFAULT.withLog(new LogConfig(32 << 10, 4 << 20, 64 << 10, Duration.ofMillis(2)));

  final Site site;

  /** By partition: the store that this node has opened last. */
  final Map<Integer, PartitionStore> openedStores = new HashMap<>();

  final int nodeId;
  final String name;
  SimulatedProcess process;
  DelayMeter diskReadDelays;
  Scheduler syncScheduler;
  NodeCore core;
  MemoryEngineProvider engine;
  SimulatedDisk disk = new SimulatedDisk();

  /** Whether an operator has asked to remove or replace this node. */
  boolean leaving;

  /** The busy share of its CPUs that the node measures; 0 means unknown. */
  double cpuLoad;

  long processStartNanos;

  private final Deployment deployment;
  private ServedIncarnations served;
  private MemoryEngineProvider.Image image = MemoryEngineProvider.Image.EMPTY;
  private SimulatedHighWaterMark mark = new SimulatedHighWaterMark();
  private Scheduler clientScheduler;
  private long clockOffsetMillis;
  private boolean poweredOn;

  SiteNode(Deployment deployment, Site site, int nodeId) {
    this.deployment = deployment;
    this.site = site;
    this.nodeId = nodeId;
    this.served = site.markers.computeIfAbsent(nodeId, _ -> new ServedIncarnations(() -> {}));
    this.name = site.getHostName(nodeId);
    this.clockOffsetMillis = site.minClockOffsetMillis;
  }

  boolean isRunning() {
    return process != null && !process.isCrashed();
  }

  /** Starts a process on the node's data directory, unless one is running. */
  void startProcess() {
    if (isRunning() || !site.nodes.contains(this)) {
      return;
    }
    deployment.log.traceEvent(() -> "start " + name);
    processStartNanos = deployment.simulator.getNanoTime();
    SimulatedProcess previous = process;
    process = new SimulatedProcess(deployment.simulator, name);
    if (poweredOn) {
      process.inheritMonotonicClock(previous);
    } else {
      poweredOn = true;
    }
    process.jumpWallClock(Duration.ofMillis(clockOffsetMillis));
    process.setClockDrift(() -> site.drift.getDriftNanos(deployment.simulator.getNanoTime()));
    SimulatedProcess owner = process;
    process.setFatalErrorHandler(
        failure -> {
          // The rest of a task that a power loss interrupted has no effect.
          if (!owner.isCrashed()) {
            deployment.log.reportViolation("NoFatalError", failure + " on " + name, failure);
          }
        });
    engine =
        new MemoryEngineProvider(image, deployment.random.nextLong(), process.createExecutor());
    engine.setWriteBufferBytes(RunParameters.pickElement(deployment.random, WRITE_BUFFER_SIZES));
    for (int partition = 0; partition < deployment.parameters.partitionCount(); partition++) {
      engine.openEngine(partition).setReadingFromDevice(deployment.random.nextInt(4) == 0);
    }
    process.addCrashListener(() -> image = engine.getDurableImage());
    clientScheduler = process.createScheduler();
    syncScheduler = process.createScheduler();
    diskReadDelays = new DelayMeter(process.getClock());
    NodeResources resources =
        new NodeResources(
            deployment.upgrade.getBuild(this),
            deployment.parameters.tinyLog() ? TINY_RAFT_CONFIG : SMALL_RAFT_CONFIG,
            new LogEnvironment(
                deployment.diskDecorator.apply(disk),
                mark,
                process.getClock(),
                process.createScheduler(),
                syncScheduler,
                process.createExecutor()),
            ObservedStores.observeStore(new EngineNodeStore(engine), this, deployment),
            diskReadDelays,
            /* stealShare= */ () -> 0,
            () -> cpuLoad,
            new SimulatedSiteMarker(served),
            deployment.network.attach(process),
            deployment.simulator.splitRandom(),
            process.createScheduler(),
            List.of(process.createScheduler(), process.createScheduler()),
            _ -> owner.createScheduler(),
            process.createExecutor(),
            process.createBackgroundExecutor());
    core =
        new NodeCore(
            createConfig(),
            resources,
            receiver -> deployment.packets.interceptPackets(this, receiver));
    var _ =
        core.getRemoval()
            .thenRun(
                () -> {
                  deployment.log.countEvent("nodes removed");
                  deployment.simulator.schedule(Duration.ZERO, this::decommissionNode);
                });
  }

  /** Stops this node for good. Its host name may pass to a new node. */
  void decommissionNode() {
    killProcess();
    site.nodes.remove(this);
  }

  boolean hasReplica(int partition) {
    return core.getTopology().partitions().get(partition).replicas().stream()
        .anyMatch(replica -> replica.nodeId() == nodeId);
  }

  NodeConfig.ClusterNode getClusterNode() {
    return new NodeConfig.ClusterNode(name, getAddresses(), "");
  }

  /** Runs {@code request} on a client thread of the process, so not while it is paused. */
  void submitRequest(Consumer<NodeCore> request) {
    NodeCore current = core;
    clientScheduler.execute(() -> request.accept(current));
  }

  /** SIGKILL: the page cache and the high-water mark survive. */
  void killProcess() {
    if (isRunning()) {
      deployment.log.traceEvent(() -> "kill " + name);
      process.crash();
    }
  }

  void losePower() {
    if (process == null || !site.nodes.contains(this)) {
      return;
    }
    deployment.log.traceEvent(() -> "power loss at " + name);
    poweredOn = false;
    deployment.network.powerOff(process);
    disk.losePower(deployment.random);
    // A task that is inside a sync continues, and must not change the disk.
    disk = disk.copy();
    mark = mark.keepLowerBound();
  }

  DataDirectory copyData() {
    return new DataDirectory(disk.copy(), isRunning() ? engine.getDurableImage() : image);
  }

  /**
   * Replaces the data directory of this stopped node with a copy of {@code data}. Its markers then
   * prove no later position, as if they were part of the snapshot.
   */
  void restoreData(DataDirectory data) {
    served.discardPositions();
    if (!poweredOn) {
      mark = new SimulatedHighWaterMark();
    }
    restoreDataBesideMarkers(data);
  }

  /** Like {@link #restoreData}, but the marker directory stays current. */
  void restoreDataBesideMarkers(DataDirectory data) {
    deployment.log.traceEvent(() -> "replace the data of " + name);
    disk = data.disk().copy();
    image = data.image();
  }

  /** A node starts its replicas only after it has stored its site's metadata. */
  boolean hasStoredMetadata() {
    var engines = new MemoryEngineProvider(copyData().image(), 0, Runnable::run);
    return StoredMetadata.loadFrom(new EngineNodeStore(engines), site.name) != null;
  }

  void wipeData() {
    restoreDataBesideMarkers(
        new DataDirectory(new SimulatedDisk(), MemoryEngineProvider.Image.EMPTY));
  }

  /** Empties this stopped node, with its marker directory. */
  void reinstallMachine() {
    wipeData();
    mark = new SimulatedHighWaterMark();
    served = new ServedIncarnations(() -> {});
    site.markers.put(nodeId, served);
  }

  void jumpClock(long offsetMillis) {
    clockOffsetMillis += offsetMillis;
    site.minClockOffsetMillis = Math.min(site.minClockOffsetMillis, clockOffsetMillis);
    site.maxClockOffsetMillis =
        Math.max(site.maxClockOffsetMillis, clockOffsetMillis + site.drift.getTotalMillis());
    process.jumpWallClock(Duration.ofMillis(offsetMillis));
  }

  private Addresses getAddresses() {
    return new Addresses(
        new Address(name, 1), new Address(name, 2), new Address(name, 3), new Address(name, 4));
  }

  /** In every eighth seed, a site with a spare node re-creates the replicas of a stopped one. */
  private NodeConfig.Rebalancing createRebalancing() {
    NodeConfig.Rebalancing defaults = NodeConfig.Rebalancing.DEFAULT;
    return deployment.simulator.getSeed() % 8 == 6
        ? new NodeConfig.Rebalancing(
            Duration.ofSeconds(1), defaults.movesPerNode(), defaults.snapshotMaxBytesPerSecond())
        : defaults;
  }

  private NodeConfig createConfig() {
    RunParameters parameters = deployment.parameters;
    return new NodeConfig(
        new NodeConfig.Node(
            name,
            // The manual requires node.id in a site whose members have changed.
            site.nextNodeId > site.initialNodeCount ? OptionalInt.of(nodeId) : OptionalInt.empty(),
            Path.of(name),
            1L << 30,
            1,
            Duration.ZERO,
            null,
            getAddresses()),
        new NodeConfig.Cluster(
            site.name,
            parameters.partitionCount(),
            site.initialNodeCount,
            site.nodes.stream().map(SiteNode::getClusterNode).toList(),
            createRebalancing()),
        new NodeConfig.Replication(
            Site.getName(0),
            parameters.queueMaxBytes() * parameters.partitionCount(),
            parameters.tombstoneMaxBytes() * parameters.partitionCount(),
            parameters.fullsyncInterval(),
            CatchUp.AUTO,
            0,
            deployment.routing,
            site.failover,
            deployment.history.synchronousWrites.keys,
            deployment.getOtherSites(site).stream()
                .filter(other -> other.configured)
                .map(
                    other ->
                        new NodeConfig.RemoteSite(
                            other.name,
                            other.nodes.stream().map(node -> node.getAddresses().link()).toList()))
                .toList()),
        new NodeConfig.Storage(
            1,
            /* logRetentionMaxBytes= */ Math.floorMod(deployment.simulator.getSeed(), 3) * 32_768L,
            Duration.ofDays(1),
            1,
            Long.MAX_VALUE,
            /* backupDirectory= */ null),
        ClientLimits.createDefault(),
        null);
  }

  @Override
  public String toString() {
    return name;
  }

  long getSimulatedNanos() {
    return deployment.simulator.getNanoTime();
  }
}

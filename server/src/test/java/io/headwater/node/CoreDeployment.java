package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.NodeConfig;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.Topology;
import io.headwater.raft.RaftConfig;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Slots;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.runtime.DelayMeter;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.SimulatedSiteMarker;
import io.headwater.simulation.Simulator;
import io.headwater.storage.EngineNodeStore;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.Network;
import io.headwater.wal.LogConfig;
import io.headwater.wal.LogEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Simulated sites of {@link NodeCore}s, for tests of the control plane. Nodes are SITE-1, ... */
final class CoreDeployment {
  static final Duration TIMEOUT = Duration.ofSeconds(150);

  private static final RaftConfig RAFT_CONFIG =
      RaftConfig.DEFAULT.withLog(new LogConfig(64 << 10, 1 << 20, 1 << 20, Duration.ofMillis(1)));

  /** A node's disks and its current process. */
  static final class Host {
    /** Those of the build that the next start runs. */
    ClusterVersionRange supportedVersions = ClusterVersionRange.SUPPORTED;

    SimulatedDisk disk = new SimulatedDisk();
    final SimulatedHighWaterMark mark = new SimulatedHighWaterMark();
    SimulatedProcess process;
    MemoryEngineProvider engine;
    NodeCore core;
    EngineNodeStore store;
    DelayMeter diskReadDelays;
    double stealShare;
    double cpuLoad;

    /** The groups whose engines are unreadable from the next start on. */
    List<Integer> unreadableGroupIds = List.of();

    List<Scheduler> partitionSchedulers;

    /** Returns another host with a copy of this one's disks. */
    Host createCopy() {
      var copy = new Host();
      copy.disk = disk.copy();
      copy.engine = new MemoryEngineProvider(engine.getDurableImage(), 0, Runnable::run);
      return copy;
    }
  }

  final Simulator simulator;
  final SimulatedNetwork network;
  final TestConfigs configs;
  final Map<String, Host> hosts = new LinkedHashMap<>();

  /** By node. Like the configuration files, they survive {@link #wipeNode}. */
  final Map<String, SimulatedSiteMarker> siteMarkers = new HashMap<>();

  /** Applied at each start of a node. */
  UnaryOperator<Network> networkDecorator = UnaryOperator.identity();

  /** Creates each of a node's partition threads, at each start. */
  Function<SimulatedProcess, Scheduler> partitionSchedulerFactory =
      SimulatedProcess::createScheduler;

  private final UnaryOperator<String> configEditor;
  private final Consumer<SimulatedProcess> processConfigurer;
  private final long writeBufferBytes;

  /** The configuration files that differ from those of {@link #configs}, by node. */
  final Map<String, String> configTexts = new HashMap<>();

  long recordCacheBytes;

  CoreDeployment(long seed, List<String> siteNames, int nodeCount, int partitionCount) {
    this(seed, siteNames, nodeCount, partitionCount, "");
  }

  /** {@code replicationSettings} are further lines of the {@code [replication]} table. */
  CoreDeployment(
      long seed,
      List<String> siteNames,
      int nodeCount,
      int partitionCount,
      String replicationSettings) {
    this(
        seed,
        siteNames,
        nodeCount,
        partitionCount,
        text -> text.replace("[replication]", "[replication]\n" + replicationSettings),
        _ -> {});
  }

  /** {@code configEditor} and {@code processConfigurer} are applied at each start of a node. */
  CoreDeployment(
      long seed,
      List<String> siteNames,
      int nodeCount,
      int partitionCount,
      UnaryOperator<String> configEditor,
      Consumer<SimulatedProcess> processConfigurer) {
    this(seed, siteNames, nodeCount, partitionCount, configEditor, processConfigurer, 0);
  }

  /** With a {@code writeBufferBytes} of 0, each batch is written by a checkpoint of its own. */
  CoreDeployment(
      long seed,
      List<String> siteNames,
      int nodeCount,
      int partitionCount,
      UnaryOperator<String> configEditor,
      Consumer<SimulatedProcess> processConfigurer,
      long writeBufferBytes) {
    this.writeBufferBytes = writeBufferBytes;
    this.configEditor = configEditor;
    this.processConfigurer = processConfigurer;
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    Map<String, String> addresses = new HashMap<>();
    configs =
        new TestConfigs(
            siteNames,
            nodeCount,
            partitionCount,
            port -> addresses.computeIfAbsent(port, _ -> "127.0.0.1:" + (1 + addresses.size())));
    siteNames.forEach(site -> configs.getNodeNames(site).forEach(this::startNode));
    createSource(siteNames.getFirst() + "-1");
  }

  /** Repeats {@code create} in the background until it succeeds or its node crashes. */
  void createSource(String name) {
    var _ =
        getOperations(name)
            .getCreation()
            .createSite(false)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    createSource(name);
                  }
                });
  }

  /** Returns three sites a, b and c of three nodes, once both sinks are streaming. */
  static CoreDeployment startThreeSites(long seed) {
    var deployment = new CoreDeployment(seed, List.of("a", "b", "c"), 3, 6);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    return deployment;
  }

  void startNode(String name) {
    Host host = hosts.computeIfAbsent(name, _ -> new Host());
    var process = new SimulatedProcess(simulator, name);
    processConfigurer.accept(process);
    host.process = process;
    host.engine =
        new MemoryEngineProvider(
            host.engine == null ? MemoryEngineProvider.Image.EMPTY : host.engine.getDurableImage(),
            simulator.getRandom().nextLong(),
            process.createExecutor());
    host.unreadableGroupIds.forEach(groupId -> host.engine.openEngine(groupId).setUnreadable(true));
    host.store = new EngineNodeStore(host.engine, recordCacheBytes, writeBufferBytes);
    host.diskReadDelays = new DelayMeter(process.getClock());
    host.partitionSchedulers =
        List.of(partitionSchedulerFactory.apply(process), partitionSchedulerFactory.apply(process));
    host.core =
        new NodeCore(
            NodeConfig.parse(getConfigText(name), Path.of("/simulated/node.toml")),
            new NodeResources(
                host.supportedVersions,
                RAFT_CONFIG,
                new LogEnvironment(
                    host.disk,
                    host.mark,
                    process.getClock(),
                    process.createScheduler(),
                    process.createSyncScheduler(),
                    process.createExecutor()),
                host.store,
                host.diskReadDelays,
                () -> host.stealShare,
                () -> host.cpuLoad,
                siteMarkers.computeIfAbsent(name, _ -> new SimulatedSiteMarker()),
                networkDecorator.apply(network.attach(process)),
                simulator.splitRandom(),
                process.createScheduler(),
                host.partitionSchedulers,
                _ -> process.createScheduler(),
                process.createExecutor(),
                process.createBackgroundExecutor()));
    host.core.getCrossSiteService().acceptForwardedBatches(() -> ForwardedCommands::createTask);
  }

  String getConfigText(String name) {
    return configTexts.getOrDefault(
        name, configEditor.apply(configs.formatConfig(getSite(name), name)));
  }

  /** Runs `node add` or `node replace` at {@code entryNode}, without starting the node. */
  void addNode(String entryNode, String name, String replacedName) {
    String text = configs.formatConfig(getSite(name), name) + configs.formatMember(name);
    addNode(entryNode, name, replacedName, text);
  }

  /** {@code text} is the new node's configuration file, without its identifier. */
  void addNode(String entryNode, String name, String replacedName, String text) {
    var node = NodeConfig.parse(text, Path.of("/simulated/node.toml")).getLocalNode();
    int nodeId =
        awaitResult(getOperations(entryNode).getMembership().addNode(node, replacedName)).id();
    configTexts.put(name, text.replace("node = { ", "node = { id = " + nodeId + ", "));
  }

  void wipeNode(String name) {
    crashNode(name);
    hosts.remove(name);
    startNode(name);
  }

  void crashNode(String name) {
    hosts.get(name).process.crash();
  }

  NodeCore getCore(String name) {
    return hosts.get(name).core;
  }

  SiteOperations getOperations(String name) {
    return getCore(name).getOperations();
  }

  void cutSite(String site) {
    network.partition(
        hosts.keySet().stream().filter(name -> getSite(name).equals(site)).toList(),
        hosts.keySet().stream().filter(name -> !getSite(name).equals(site)).toList());
  }

  /** Runs the simulation until {@code future} completes, and returns its result or throws. */
  <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  SiteStatus getStatus(String name) {
    return awaitResult(getOperations(name).getStatus());
  }

  SiteStatus waitForStatus(String name, Predicate<SiteStatus> condition) {
    long deadlineNanos = simulator.getNanoTime() + TIMEOUT.toNanos();
    SiteStatus status = getStatus(name);
    while (!condition.test(status)) {
      if (simulator.getNanoTime() > deadlineNanos) {
        throw new AssertionError("unexpected status (%s): %s".formatted(simulator, status));
      }
      simulator.runFor(Duration.ofMillis(100));
      status = getStatus(name);
    }
    return status;
  }

  void waitUntilReady() {
    simulator.runUntil(
        () ->
            hosts.values().stream()
                .allMatch(host -> host.process.isCrashed() || host.core.isReady()),
        TIMEOUT);
  }

  SiteStatus waitUntilStreaming(String sourceNode) {
    return waitForStatus(
        sourceNode,
        status ->
            status.acceptingWrites()
                && status.sinks().stream()
                    .allMatch(
                        sink ->
                            sink.progress().state() == State.STREAMING
                                && Long.valueOf(0).equals(sink.pendingWrites())
                                && sink.fullsyncCount() > 0));
  }

  int getPartition(String key) {
    return Slots.getPartition(Slots.computeSlot(key.getBytes(UTF_8)), configs.partitionCount());
  }

  /** Writes {@code key} as its own value. The result is the failure, or null after a success. */
  CompletableFuture<Failure> submitWrite(String entryNode, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, bytes, 0, bytes.length);
    return submitRecord(entryNode, key, record);
  }

  /** Like {@link #submitWrite}, for any {@code record}; null deletes the key. */
  CompletableFuture<Failure> submitRecord(String entryNode, String name, byte[] record) {
    Key key = new Key(name.getBytes(UTF_8));
    return submitOperation(
        entryNode,
        name,
        true,
        keyspace -> {
          if (record == null) {
            keyspace.deleteRecord(key);
          } else {
            keyspace.putRecord(key, record);
          }
        });
  }

  void writeKey(String entryNode, String key) {
    awaitSuccess("write of " + key, submitWrite(entryNode, key));
  }

  void deleteKey(String entryNode, String key) {
    awaitSuccess("delete of " + key, submitRecord(entryNode, key, null));
  }

  private void awaitSuccess(String description, CompletableFuture<Failure> operation) {
    Failure failure = awaitResult(operation);
    if (failure != null) {
      throw new AssertionError("%s failed (%s): %s".formatted(description, simulator, failure));
    }
  }

  boolean hasKey(String entryNode, String key) {
    boolean[] found = new boolean[1];
    var read =
        submitOperation(
            entryNode,
            key,
            false,
            keyspace -> found[0] = keyspace.getRecord(new Key(key.getBytes(UTF_8))) != null);
    awaitSuccess("read of " + key, read);
    return found[0];
  }

  CompletableFuture<Failure> submitOperation(
      String entryNode, String key, boolean write, Consumer<Keyspace> action) {
    return submitOperation(entryNode, List.of(key), write, action);
  }

  /** {@code names} must be keys of one partition. */
  CompletableFuture<Failure> submitOperation(
      String entryNode, List<String> names, boolean write, Consumer<Keyspace> action) {
    int partition = getPartition(names.getFirst());
    Topology.Node leader = getCore(entryNode).getTopology().partitions().get(partition).leader();
    if (leader == null) {
      return CompletableFuture.completedFuture(Failure.NOT_LEADER);
    }
    var result = new CompletableFuture<Failure>();
    List<Key> keys = names.stream().map(name -> new Key(name.getBytes(UTF_8))).toList();
    var operations = List.of(new KeyOperation(keys, action, result));
    if (write) {
      getCore(leader.name()).submitWrites(partition, operations);
    } else {
      getCore(leader.name()).submitReads(partition, false, operations);
    }
    return result;
  }

  private static String getSite(String nodeName) {
    return nodeName.substring(0, nodeName.lastIndexOf('-'));
  }

  /** An action whose operation reads no records. */
  interface Deletion extends Consumer<Keyspace> {}

  /** An action whose operation contains a script. */
  interface ScriptAction extends Consumer<Keyspace> {}

  private record KeyOperation(
      List<Key> keys, Consumer<Keyspace> action, CompletableFuture<Failure> result)
      implements Operation {
    @Override
    public List<Key> getKeys() {
      return keys;
    }

    @Override
    public void execute(Keyspace keyspace) {
      action.accept(keyspace);
    }

    @Override
    public boolean containsScript() {
      return action instanceof ScriptAction;
    }

    @Override
    public boolean readsRecords() {
      return !(action instanceof Deletion);
    }

    @Override
    public void onSuccess() {
      result.complete(null);
    }

    @Override
    public void onFailure(Failure failure) {
      result.complete(failure);
    }
  }
}

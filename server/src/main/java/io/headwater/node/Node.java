package io.headwater.node;

import io.headwater.admin.AdminServer;
import io.headwater.cluster.SiteMarker;
import io.headwater.config.Address;
import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.raft.RaftConfig;
import io.headwater.resp.ClientMetrics;
import io.headwater.resp.RespServer;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.runtime.SystemClock;
import io.headwater.security.NodeSecurity;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.NodeStore;
import io.headwater.storage.RocksEngine;
import io.headwater.transport.Network;
import io.headwater.wal.FileDisk;
import io.headwater.wal.LogEnvironment;
import io.headwater.wal.MappedHighWaterMark;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node: a {@link NodeCore} with real threads, disks and ports. An unexpected exception on
 * any of its threads halts the process, because a restart recovers from the log and continuing with
 * inconsistent state could give wrong answers.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);

  /** A stop that takes longer ends as a crash, which loses nothing. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  /** The JVM's code, metadata, compiler arenas and thread stacks, and the link's models. */
  private static final long RUNTIME_BYTES = 320L << 20;

  /** Lets a removed node answer the command that removed it. */
  private static final Duration REMOVAL_GRACE_PERIOD = Duration.ofSeconds(1);

  private static final long MIN_STORE_BYTES = 32L << 20;

  private record OpenStore(RocksEngine engine, NodeStore store) {}

  /** The steps of {@link #close}, last started first. */
  private final Deque<Runnable> stopSteps;

  private final NodeCore core;
  private final RocksEngine engine;
  private final RespServer clientServer;

  private Node(
      NodeConfig config,
      SiteMarker siteMarker,
      UnaryOperator<Network> decorator,
      RocksEngine.FailureListener storeListener,
      Deque<Runnable> stopSteps) {
    this.stopSteps = stopSteps;
    int descriptorLimit = DescriptorBudget.readProcessLimit().limit();
    if (descriptorLimit < DescriptorBudget.MIN_LIMIT) {
      throw new ConfigException(
          "the limit on open files (ulimit -n) is %d; expected at least %d"
              .formatted(descriptorLimit, DescriptorBudget.MIN_LIMIT));
    }
    DataDirectory directory = DataDirectory.openDirectory(config);
    stopSteps.push(directory::close);
    NativeLibraries.loadLibraries(directory.getPath());
    NodeSecurity security =
        config.security() == null
            ? null
            : new NodeSecurity(config.security(), config.cluster().site());

    OpenStore opened = openStore(config, directory.getStoreDirectory(), storeListener);
    engine = opened.engine();
    stopSteps.push(opened.store()::close);
    var metrics = new ClientMetrics();
    var threads = new NodeThreads(config, metrics, security, Node::haltProcess);
    stopSteps.push(threads::close);
    NodeResources resources =
        createResources(config, directory, siteMarker, opened, threads, decorator);
    NodeCore started = startCore(config, resources);
    core = started;
    stopSteps.push(() -> awaitStep(started.stopConsensus()));
    Address address = config.node().listenAddresses().client();
    clientServer =
        RespServer.start(
            new InetSocketAddress(address.host(), address.port()),
            threads.createClientEventLoops(),
            config.clients(),
            security,
            metrics,
            started,
            started::getTopology);
    stopSteps.push(clientServer::close);
    stopSteps.push(
        new AdminServer(
                config,
                started.getOperations(),
                started::isReady,
                metrics,
                threads.getBackgroundExecutor()::getBytesPerSecond,
                security)
            ::close);
    stopSteps.push(clientServer::drainConnections);
    stopSteps.push(() -> awaitStep(started.handOverLeadership()));
    LOGGER.info(
        "node {} of site {} started: clients on {}, admin API on {}, data in {}",
        config.node().name(),
        config.cluster().site(),
        address,
        config.node().listenAddresses().admin(),
        directory.getPath());
  }

  /**
   * Starts a node and returns once all its ports are bound. If that fails, it releases everything
   * and throws an exception that names the cause. Such a node has no configuration file, so its
   * {@link SiteMarker} is in its data directory.
   *
   * @param decorator wraps the network of the peer and link connections, to inject faults
   */
  public static Node start(NodeConfig config, UnaryOperator<Network> decorator) {
    return start(config, config.node().dataDirectory(), decorator, Node::haltProcess);
  }

  private static Node start(
      NodeConfig config,
      Path markerDirectory,
      UnaryOperator<Network> decorator,
      RocksEngine.FailureListener storeListener) {
    Deque<Runnable> stopSteps = new ArrayDeque<>();
    try {
      return new Node(
          config, new FileSiteMarker(markerDirectory, config), decorator, storeListener, stopSteps);
    } catch (RuntimeException e) {
      runSteps(stopSteps);
      throw e;
    }
  }

  /**
   * Runs a node until SIGTERM, SIGINT or its removal from the site, then stops it and ends the
   * process with exit code 0. If a corrupt file stops the store, the process restarts itself; see
   * {@link StoreReplacement}.
   */
  public static void runUntilStopped(Path configFile, UnaryOperator<Network> decorator) {
    NodeConfig config = NodeConfig.load(configFile);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    NodeThreads.startAdjustingPriorities(config.node());
    ClassPreloader.initializeClasses();
    var stopping = new AtomicBoolean();
    var restart = new ProcessRestart();
    RocksEngine.FailureListener storeListener =
        failure -> {
          if (failure instanceof DamagedDataException && !stopping.get()) {
            LOGGER.error("restarting because the store is damaged");
            restart.restartProcess(stopping::get);
          }
          haltProcess(failure);
        };
    Node node = start(config, FileSiteMarker.findDirectory(configFile), decorator, storeListener);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stopping.set(true);
                  node.stopProcess();
                },
                "shutdown"));
    Runnable stopAfterRemoval =
        () -> {
          LOGGER.info("{}", node.core.getRemoval().join());
          LockSupport.parkNanos(REMOVAL_GRACE_PERIOD.toNanos());
          stopping.set(true);
          node.stopProcess();
        };
    Thread.ofPlatform().name("removal").start(stopAfterRemoval);
    try {
      StoreReplacement.waitForTurn(config, node.engine, node.core);
      node.replaceStore(config, storeListener);
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  public NodeCore getCore() {
    return core;
  }

  /** Hands leadership to other nodes, closes the ports and flushes the store. */
  @Override
  public synchronized void close() {
    runSteps(stopSteps);
  }

  /** Moves leadership and clients to other nodes, as a stop does, and gives up the store. */
  private synchronized void replaceStore(NodeConfig config, RocksEngine.FailureListener listener) {
    if (stopSteps.isEmpty()) {
      return;
    }
    awaitStep(core.handOverLeadership());
    clientServer.drainConnections();
    if (StoreReplacement.isDue(config, engine, core)) {
      engine.abandonDatabase();
    } else {
      // Only a restart undoes the drain.
      LOGGER.warn("keeping the corrupt store, because this node's turn has ended");
      listener.onEngineFailed(new DamagedDataException("the store awaits its replacement"));
    }
  }

  private void stopProcess() {
    LOGGER.info("stopping");
    Thread stopper = Thread.ofPlatform().name("stop").start(this::close);
    try {
      if (stopper.join(STOP_TIMEOUT)) {
        LOGGER.info("stopped");
      } else {
        LOGGER.warn("not stopped after {} s; halting", STOP_TIMEOUT.toSeconds());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(0);
  }

  private static void runSteps(Deque<Runnable> steps) {
    while (!steps.isEmpty()) {
      steps.pop().run();
    }
  }

  private static void awaitStep(CompletableFuture<?> step) {
    try {
      step.orTimeout(STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      LOGGER.warn("a step of the stop did not finish", e);
    }
  }

  private static void haltProcess(Throwable failure) {
    try {
      LOGGER.error("halting after a fatal error: {}", failure.toString(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static OpenStore openStore(
      NodeConfig config, Path directory, RocksEngine.FailureListener listener) {
    try {
      return openIntactStore(config, directory, listener);
    } catch (DamagedDataException e) {
      if (config.cluster().replicationFactor() == 1) {
        throw new DamagedDataException(
            "the store in %s is damaged, and with cluster.replication_factor = 1 no node has a copy: %s"
                .formatted(directory, e.getMessage()));
      }
      LOGGER.error(
          "the store is damaged; it was moved to {} and will be refilled from other nodes: {}",
          RocksEngine.quarantineDirectory(directory),
          e.getMessage());
      return openIntactStore(config, directory, listener);
    }
  }

  private static OpenStore openIntactStore(
      NodeConfig config, Path directory, RocksEngine.FailureListener listener) {
    // A third of the budget is the Java heap, and a sixteenth is left to network buffers.
    long totalBytes = config.node().memoryBytes();
    long storeBytes = totalBytes - totalBytes / 3 - totalBytes / 16 - RUNTIME_BYTES;
    RocksEngine engine =
        RocksEngine.openEngine(directory, Math.max(MIN_STORE_BYTES, storeBytes), listener);
    return new OpenStore(engine, new EngineNodeStore(engine));
  }

  private static NodeResources createResources(
      NodeConfig config,
      DataDirectory directory,
      SiteMarker siteMarker,
      OpenStore opened,
      NodeThreads threads,
      UnaryOperator<Network> decorator) {
    RaftConfig defaults = RaftConfig.DEFAULT;
    return new NodeResources(
        new RaftConfig(
            defaults.log(),
            defaults.batchInterval(),
            defaults.windowBytes(),
            defaults.maxBacklogBytes(),
            config.storage().minFreeBytes()),
        new LogEnvironment(
            new FileDisk(directory.getLogDirectory()),
            MappedHighWaterMark.openForDirectory(directory.getLogDirectory()),
            new SystemClock(),
            threads.getConsensusLoop(),
            threads.createScheduler("log-sync"),
            threads.createLogIoPool()),
        opened.store(),
        opened.engine()::isDiskFull,
        siteMarker,
        decorator.apply(threads.getNetwork()),
        new SecureRandom(),
        threads.createScheduler("control"),
        threads.createPartitionSchedulers(),
        threads::createEventLoop,
        threads.createReadPool(),
        threads.getBackgroundExecutor());
  }

  private static NodeCore startCore(NodeConfig config, NodeResources resources) {
    try {
      return CompletableFuture.supplyAsync(
              () -> new NodeCore(config, resources), resources.controlScheduler())
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

package io.headwater.node;

import io.headwater.admin.AdminServer;
import io.headwater.cluster.model.SiteMarker;
import io.headwater.config.Address;
import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.frontend.RespServer;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.raft.RaftConfig;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.runtime.Futures;
import io.headwater.runtime.HeapHugePages;
import io.headwater.runtime.ResidentMemoryLimiter;
import io.headwater.runtime.ResourceMonitor;
import io.headwater.runtime.SystemClock;
import io.headwater.runtime.ThreadScheduler;
import io.headwater.security.NodeSecurity;
import io.headwater.storage.NodeStore;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.Network;
import io.headwater.wal.FileDisk;
import io.headwater.wal.HighWaterMark;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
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

  /** Lets a removed node answer the command that removed it. */
  private static final Duration REMOVAL_GRACE_PERIOD = Duration.ofSeconds(1);

  /** The steps of {@link #close}, last started first. */
  private final Deque<Runnable> stopSteps;

  private final NodeCore core;

  private final NodeStore store;
  private final RespServer clientServer;

  final WarmUp warmUp;

  private Node(
      NodeConfig config,
      FileSiteMarker siteMarker,
      UnaryOperator<Network> decorator,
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
    DurableHighWaterMark highWaterMark =
        siteMarker.openLowerBound(
            MappedHighWaterMark.openForDirectory(directory.getLogDirectory()));
    stopSteps.push(highWaterMark::closeFile);
    stopSteps.push(siteMarker::closeFiles);
    NativeLibraries.loadLibraries(directory.getPath());
    NodeSecurity security =
        config.security() == null
            ? null
            : new NodeSecurity(config.security(), config.cluster().site());

    var adminServer = new AdminServer(config, security);
    // The admin port may open for a migration, so a failed start must close it too.
    stopSteps.push(adminServer::close);
    store = new StoreOpener(config, directory, adminServer).openStore();
    stopSteps.push(store::close);
    var metrics = new ClientMetrics();
    var threads = new NodeThreads(config, metrics, security, Node::haltProcess);
    stopSteps.push(threads::close);
    NodeResources resources =
        createResources(config, directory, highWaterMark, siteMarker, store, threads, decorator);
    NodeCore started = startCore(config, resources);
    core = started;
    stopSteps.push(() -> awaitStep(started.stopConsensus()));
    clientServer = startClientServer(config, security, metrics, threads, resources, started);
    stopSteps.push(clientServer::close);
    stopSteps.push(adminServer::close);
    warmUp = new WarmUp(config, security, metrics);
    started.setWarmingUp(!config.node().warmUp().isZero());
    Futures.endChain(warmUp.getResult().whenComplete((_, _) -> started.setWarmingUp(false)));
    stopSteps.push(() -> awaitStep(warmUp.stopWarmUp()));
    adminServer.serveApi(
        started.getOperations(),
        started::isReady,
        metrics,
        threads.getBackgroundExecutor()::getBytesPerSecond);
    stopSteps.push(clientServer::drainConnections);
    stopSteps.push(() -> awaitStep(started.handOverLeadership()));
    LOGGER.info(
        "node {} of site {} started: clients on {}, admin API on {}, data in {}",
        config.node().name(),
        config.cluster().site(),
        config.node().listenAddresses().client(),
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
    return start(config, config.node().dataDirectory(), decorator);
  }

  private static Node start(
      NodeConfig config, Path markerDirectory, UnaryOperator<Network> decorator) {
    Deque<Runnable> stopSteps = new ArrayDeque<>();
    try {
      return new Node(config, new FileSiteMarker(markerDirectory, config), decorator, stopSteps);
    } catch (RuntimeException e) {
      runSteps(stopSteps);
      throw e;
    }
  }

  /**
   * Runs a node until SIGTERM, SIGINT or its removal from the site, then stops it and ends the
   * process with exit code 0.
   */
  public static void runUntilStopped(Path configFile, UnaryOperator<Network> decorator) {
    NodeConfig config = NodeConfig.load(configFile);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    NodeThreads.confineProcess(config.node());
    ClassPreloader.initializeClasses();
    HeapHugePages.startCollapsing(new ThreadScheduler("huge-pages", Node::haltProcess));
    Node node = start(config, FileSiteMarker.findDirectory(configFile), decorator);
    ResidentMemoryLimiter.startLimiting(
        new ThreadScheduler("memory-limit", Node::haltProcess),
        config.node().memoryBytes(),
        node.store::resizeCache);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stopProcess, "shutdown"));
    Runnable stopAfterRemoval =
        () -> {
          LOGGER.info("{}", node.core.getRemoval().join());
          LockSupport.parkNanos(REMOVAL_GRACE_PERIOD.toNanos());

          node.stopProcess();
        };
    Thread.ofPlatform().name("removal").start(stopAfterRemoval);
    try {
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

  static void runSteps(Deque<Runnable> steps) {
    while (!steps.isEmpty()) {
      steps.pop().run();
    }
  }

  static void awaitStep(CompletableFuture<?> step) {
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

  static NodeResources createResources(
      NodeConfig config,
      DataDirectory directory,
      HighWaterMark highWaterMark,
      SiteMarker siteMarker,
      NodeStore store,
      NodeThreads threads,
      UnaryOperator<Network> decorator) {
    RaftConfig defaults = RaftConfig.DEFAULT;
    ResourceMonitor monitor = ResourceMonitor.createMonitor(directory.getPath());
    return new NodeResources(
        ClusterVersionRange.SUPPORTED,
        new RaftConfig(
            defaults.log(),
            defaults.batchInterval(),
            defaults.windowBytes(),
            defaults.maxBacklogBytes(),
            config.storage().minFreeBytes()),
        new LogEnvironment(
            new FileDisk(directory.getLogDirectory()),
            highWaterMark,
            new SystemClock(),
            threads.getConsensusLoop(),
            threads.getLogSyncScheduler(),
            threads.createLogIoPool()),
        store,
        DiskReadProbe.startProbe(
            directory.getStoreDirectory(), threads.createScheduler("disk-probe")),
        monitor::sampleStealShare,
        monitor::sampleCpuLoad,
        siteMarker,
        decorator.apply(threads.getNetwork()),
        new SecureRandom(),
        threads.createScheduler("control"),
        threads.createPartitionSchedulers(),
        threads::createEventLoop,
        threads.createReadPool(),
        threads.getBackgroundExecutor());
  }

  static RespServer startClientServer(
      NodeConfig config,
      @Nullable NodeSecurity security,
      ClientMetrics metrics,
      NodeThreads threads,
      NodeResources resources,
      NodeCore core) {
    Address address = config.node().listenAddresses().client();
    return RespServer.start(
        new InetSocketAddress(address.host(), address.port()),
        threads.createClientEventLoops(),
        config.clients(),
        security,
        metrics,
        core,
        core.getCrossSiteService(),
        core.createScanForwarder(),
        core.getPeerNetwork(),
        core::getTopology,
        resources.logEnvironment().clock());
  }

  static NodeCore startCore(NodeConfig config, NodeResources resources) {
    try {
      return CompletableFuture.supplyAsync(
              () -> new NodeCore(config, resources), resources.controlScheduler())
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

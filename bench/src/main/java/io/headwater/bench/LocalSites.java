package io.headwater.bench;

import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.LinkCounters;
import io.headwater.bench.recording.ResourceSample.NodeUsage;
import io.headwater.client.AdminClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.config.NodeConfig;
import io.headwater.local.DeploymentStatus;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import io.headwater.local.PortReservation;
import io.headwater.runtime.CpuAssignment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local deployment that exists for one run. It is destroyed on close and on JVM shutdown. */
final class LocalSites implements Sites {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);
  private static final double IDLE_CORE_COUNT = 0.25;
  private static final long IDLE_READ_BYTES = 8 << 20;
  private static final long MAX_PRELOAD_MEMORY_BYTES = 8L << 30;

  /** Writes the initial keys, and returns once all sites hold them. */
  interface Preload {
    void writeKeys() throws IOException, InterruptedException;
  }

  private final BenchmarkPlan.Cluster cluster;
  private final LocalOptions options;
  private final LocalLauncher launcher;
  private final Consumer<String> progress;
  private final LocalDeployment deployment;
  private final @Nullable Path logDirectory;
  private final List<SiteAddresses> addresses = new ArrayList<>();
  private final List<String> sourceAdminAddresses = new ArrayList<>();
  private final Map<String, NodeMonitor> monitors = new ConcurrentHashMap<>();
  private final Thread ownerThread = Thread.currentThread();
  private final Thread shutdownHook = new Thread(this::handleShutdown);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final boolean directoryExisted;
  private @Nullable PortReservation ports;
  private final @Nullable CpuLayout cpuLayout;

  /** {@link #close} copies the nodes' logs to {@code logDirectory}, unless it is null. */
  LocalSites(
      BenchmarkPlan.Cluster cluster,
      LocalOptions options,
      @Nullable CpuLayout cpuLayout,
      @Nullable Path logDirectory,
      Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.cpuLayout = cpuLayout;
    this.logDirectory = logDirectory;
    this.progress = progress;
    Path directory = selectDirectory(options);
    launcher = new LocalLauncher(options.launcher, directory);
    directoryExisted = Files.exists(directory);
    deployment = new LocalDeployment(directory);
    if (deployment.exists()) {
      throw new IOException(
          directory + " holds a deployment; choose another --dir, because a run deletes its own");
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * The default is below the working directory, since /tmp is often not on a disk. A copy gets a
   * new path, because a node takes older files at a path that it has used for a rollback of its
   * disk.
   */
  private static Path selectDirectory(LocalOptions options) {
    String name =
        ".headwater-bench-" + ProcessHandle.current().pid() + "-" + System.currentTimeMillis();
    if (options.directory == null) {
      return Path.of(name);
    }
    return options.preloadedDirectory == null ? options.directory : options.directory.resolve(name);
  }

  @Override
  public @Nullable CpuAssignment getGeneratorCpus() {
    return cpuLayout == null ? null : cpuLayout.generator();
  }

  /**
   * Starts the sites without the link's cap, and returns once they hold the initial keys.
   *
   * @param dataName identifies the keys of {@code preload} among those that {@code --preloaded}
   *     keeps
   * @param large whether the preload needs settings of its own, and time for its compactions
   */
  void startSites(String dataName, boolean large, Preload preload)
      throws IOException, InterruptedException {
    PreloadedSites saved =
        options.preloadedDirectory == null
            ? null
            : new PreloadedSites(
                options.preloadedDirectory.resolve(
                    "%dx%d-port%d-%s"
                        .formatted(
                            cluster.siteCount(), cluster.nodeCount(), options.basePort, dataName)));
    if (saved != null && saved.exists()) {
      progress.accept("Copying the preloaded sites from " + saved.directory());
      saved.copyTo(deployment.getDirectory());
    } else if (saved != null || large || cluster.pageCacheLimited()) {
      startNodes(createPreloadSettings());
      preload.writeKeys();
      waitUntilIdle();
      launcher.runCommand("down");
      if (saved != null) {
        saved.saveFrom(deployment.getDirectory());
      }
    } else {
      startNodes(createRunSettings());
      preload.writeKeys();
      return;
    }
    startNodes(createRunSettings());
    waitUntilIdle();
    if (cluster.pageCacheLimited()) {
      monitors.values().forEach(monitor -> monitor.limitMemory(cluster.nodeMemoryBytes()));
    }
  }

  /** Waits until no node uses the CPU or reads files, so that no earlier compaction is measured. */
  void waitUntilIdle() throws IOException, InterruptedException {
    progress.accept("Waiting until the nodes are idle");
    for (long count = IDLE_TIMEOUT.dividedBy(IDLE_INTERVAL); count > 0; count--) {
      ResourceSample start = sampleResources(0, 0);
      Thread.sleep(IDLE_INTERVAL);
      if (sampleResources(0, 0).computeWorkSince(start).values().stream()
          .allMatch(
              work ->
                  work.cpuSeconds() < IDLE_CORE_COUNT * IDLE_INTERVAL.toSeconds()
                      && work.readCallBytes() < IDLE_READ_BYTES)) {
        return;
      }
    }
    throw new IOException("the nodes are not idle after " + IDLE_TIMEOUT.toMinutes() + " minutes");
  }

  /**
   * A deployment keeps its settings, so these are only the ones that define its data, and two that
   * every run replaces.
   */
  private Map<String, String> createPreloadSettings() {
    Map<String, String> settings = new TreeMap<>(cluster.settings());
    settings.keySet().removeIf(key -> !key.startsWith("cluster."));
    long shareBytes =
        Machine.inspectMachine().computeNodeShareBytes(cluster.siteCount() * cluster.nodeCount());
    settings.put(
        PlanOptions.MEMORY_KEY,
        PlanOptions.formatBytes(
            (double)
                Math.max(
                    cluster.nodeMemoryBytes(), Math.min(shareBytes, MAX_PRELOAD_MEMORY_BYTES))));
    settings.put(
        PlanOptions.QUEUE_KEY,
        PlanOptions.formatBytes(NodeConfig.Replication.DEFAULT_QUEUE_MAX_BYTES));
    return settings;
  }

  private Map<String, String> createRunSettings() {
    Map<String, String> settings = new TreeMap<>(cluster.settings());
    if (cpuLayout != null) {
      cpuLayout.createSettings(cluster.nodeCount()).forEach(settings::putIfAbsent);
    }
    return settings;
  }

  private int reserveBasePort() throws IOException {
    if (options.basePort != null) {
      return options.basePort;
    }
    if (ports == null) {
      ports = PortReservation.reserveForDeployment(cluster.siteCount(), cluster.nodeCount());
    }
    return ports.getBasePort();
  }

  private void startNodes(Map<String, String> settings) throws IOException, InterruptedException {
    List<String> words =
        new ArrayList<>(
            List.of(
                "up",
                "--sites=" + cluster.siteCount(),
                "--nodes=" + cluster.nodeCount(),
                "--base-port=" + reserveBasePort(),
                "--link-mbps=" + UNCAPPED_MBPS));
    cluster.roundTripMillis().forEach(millis -> words.add("--rtt-ms=" + millis));
    settings.forEach((key, value) -> words.add("--set=" + key + "=" + value));
    progress.accept(
        "Starting %d nodes in %s"
            .formatted(cluster.siteCount() * cluster.nodeCount(), deployment.getDirectory()));
    try {
      launcher.runCommand(words);
    } catch (IOException e) {
      throw deployment.exists()
          ? new IOException(e.getMessage() + "; the run now stops and deletes them", e)
          : e;
    }
    if (cluster.pageCacheLimited()
        && !DataFiles.isEvictionSupported(deployment.getNodes().getFirst().getConfigFile())) {
      throw new IOException(
          "--limit-page-cache requires the cachestat system call of Linux 6.5 or later");
    }
    if (addresses.isEmpty()) {
      registerNodes();
    }
  }

  private void registerNodes() throws IOException {
    for (String site : deployment.getSiteNames()) {
      for (LocalNode node : deployment.getNodes(site)) {
        monitors.put(node.name(), new NodeMonitor(node, addresses.isEmpty()));
      }
      addresses.add(
          new SiteAddresses(
              site,
              deployment.getClientAddresses(site).stream()
                  .map(ClusterClient::parseAddress)
                  .toList(),
              ClientOptions.DEFAULT));
    }
    sourceAdminAddresses.addAll(deployment.getAdminAddresses(addresses.getFirst().name()));
  }

  @Override
  public List<SiteAddresses> getAddresses() {
    return addresses;
  }

  @Override
  public List<String> getSourceAdminAddresses() {
    return sourceAdminAddresses;
  }

  @Override
  public void setLinkCut(boolean cut) throws IOException, InterruptedException {
    launcher.runCommand("link", cut ? "cut" : "heal");
  }

  @Override
  public void setLinkCapped(boolean capped) throws IOException, InterruptedException {
    launcher.runCommand(
        "link", "set", "--link-mbps=" + (capped ? cluster.linkMbps() : UNCAPPED_MBPS));
  }

  @Override
  public List<String> listNodeNames(int siteIndex) throws IOException {
    return deployment.getNodes(addresses.get(siteIndex).name()).stream()
        .map(LocalNode::name)
        .toList();
  }

  @Override
  public void restartNodes(List<String> names, boolean graceful)
      throws IOException, InterruptedException {
    if (graceful) {
      deployment.stopNodes(names);
    } else {
      deployment.killNodes(names);
    }
    launcher.runCommand(Stream.concat(Stream.of("node", "start"), names.stream()).toList());
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    for (String name : names) {
      var admin = new AdminClient(deployment.getNode(name).getAdminAddress());
      while (!admin.isReady()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "%s is not ready %d s after its restart".formatted(name, READY_TIMEOUT.toSeconds()));
        }
        Thread.sleep(100);
      }
    }
  }

  @Override
  public ResourceSample sampleResources(double timeSeconds, double generatorCpuSeconds)
      throws IOException {
    DeploymentStatus status = deployment.getStatus();
    List<NodeUsage> nodes = new ArrayList<>();
    for (DeploymentStatus.SiteStatus site : status.sites()) {
      for (DeploymentStatus.NodeStatus node : site.nodes()) {
        nodes.add(Objects.requireNonNull(monitors.get(node.name())).sampleUsage(node.pid()));
      }
    }
    DeploymentStatus.SiteStatus source = status.sites().getFirst();
    return new ResourceSample(
        timeSeconds,
        new LinkCounters(source.linkBytesSent(), source.linkBytesReceived()),
        nodes,
        Machine.readDeviceWriteBytes(),
        Machine.readStealSeconds(),
        generatorCpuSeconds);
  }

  @Override
  public void discardReadings() {
    monitors.values().forEach(NodeMonitor::discardQueueBytes);
  }

  @Override
  public void stopMonitoring() {
    monitors.values().forEach(NodeMonitor::close);
  }

  @Override
  public void close() throws IOException {
    var _ = Thread.interrupted(); // File locks fail in an interrupted thread.
    stopMonitoring();
    try {
      copyLogs();
    } finally {
      deployment.destroy();
      closed.countDown();
      if (ports != null) {
        ports.close();
      }
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook waits for this method.
    }
  }

  private void copyLogs() throws IOException {
    if (logDirectory == null || !deployment.exists()) {
      return;
    }
    Files.createDirectories(logDirectory);
    for (LocalNode node : deployment.getNodes()) {
      if (Files.exists(node.getLogFile())) {
        Files.copy(
            node.getLogFile(),
            logDirectory.resolve(node.name() + ".log"),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** An interrupted start leaves the nodes' logs behind. */
  private void deleteCreatedDirectory() throws IOException {
    if (!directoryExisted && Files.exists(deployment.getDirectory())) {
      try (Stream<Path> paths = Files.walk(deployment.getDirectory())) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Stops the owner first, so that it cannot start a node after the others were killed. */
  private void handleShutdown() {
    ownerThread.interrupt();
    try {
      if (!closed.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        deployment.destroy();
      }
      deleteCreatedDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

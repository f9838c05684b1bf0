package io.headwater.bench;

import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.LinkCounters;
import io.headwater.bench.recording.ResourceSample.NodeUsage;
import io.headwater.client.AdminClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.local.DeploymentOptions;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local deployment that exists for one run. It is destroyed on close and on JVM shutdown. */
final class LocalSites implements Sites {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final BenchmarkPlan.Cluster cluster;
  private final LocalDeployment deployment;
  private final @Nullable Path logDirectory;
  private final List<SiteAddresses> addresses = new ArrayList<>();
  private final List<String> sourceAdminAddresses = new ArrayList<>();
  private final Map<String, ProcessCounters> counters = new HashMap<>();
  private final Thread ownerThread = Thread.currentThread();
  private final Thread shutdownHook = new Thread(this::handleShutdown);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final boolean directoryExisted;
  private @Nullable PortReservation ports;
  private @Nullable CpuLayout cpuLayout;

  /** {@link #close} copies the nodes' logs to {@code logDirectory}, unless it is null. */
  LocalSites(BenchmarkPlan.Cluster cluster, Path directory, @Nullable Path logDirectory)
      throws IOException {
    this.cluster = cluster;
    this.logDirectory = logDirectory;
    directoryExisted = Files.exists(directory);
    deployment = new LocalDeployment(directory);
    if (deployment.exists()) {
      throw new IOException(
          directory + " holds a deployment; choose another --dir, because a run deletes its own");
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns a directory below the working directory, since /tmp is often not on a disk. */
  static Path createDefaultDirectoryName() {
    return Path.of(".headwater-bench-" + ProcessHandle.current().pid());
  }

  @Override
  public @Nullable CpuAssignment getGeneratorCpus() {
    return cpuLayout == null ? null : cpuLayout.generator();
  }

  /** Starts the sites without the link's cap; on free ports if {@code basePort} is null. */
  void startSites(
      @Nullable Integer basePort, @Nullable CpuLayout cpuLayout, Consumer<String> progress)
      throws IOException {
    this.cpuLayout = cpuLayout;
    if (basePort == null) {
      ports = PortReservation.reserveForDeployment(cluster.siteCount(), cluster.nodeCount());
      basePort = ports.getBasePort();
    }
    var options =
        new DeploymentOptions()
            .setSiteCount(cluster.siteCount())
            .setNodeCount(cluster.nodeCount())
            .setBasePort(basePort)
            .setLinkMbps(UNCAPPED_MBPS)
            .setRttMillis(cluster.roundTripMillis())
            .setProgressListener(progress);
    cluster.settings().forEach(options::setConfig);
    if (cpuLayout != null) {
      options.setCpus(cpuLayout.nodes());
    }
    try {
      deployment.start(options);
    } catch (IOException e) {
      throw deployment.exists()
          ? new IOException(e.getMessage() + "; the run now stops and deletes them", e)
          : e;
    }
    for (String site : deployment.getSiteNames()) {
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
  public void setLinkCut(boolean cut) throws IOException {
    if (cut) {
      deployment.cutLink(addresses.getFirst().name(), false);
    } else {
      deployment.healAllLinks();
    }
  }

  @Override
  public void setLinkCapped(boolean capped) throws IOException {
    deployment.setLink(capped ? cluster.linkMbps() : UNCAPPED_MBPS, null);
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
    deployment.startNodes(names);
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
        ProcessCounters process = counters.computeIfAbsent(node.name(), _ -> new ProcessCounters());
        process.updateCounters(node.pid());
        nodes.add(
            new NodeUsage(
                site.name(), node.name(), process.getCpuSeconds(), process.getPeakResidentBytes()));
      }
    }
    DeploymentStatus.SiteStatus source = status.sites().getFirst();
    return new ResourceSample(
        timeSeconds,
        new LinkCounters(source.linkBytesSent(), source.linkBytesReceived()),
        nodes,
        Machine.readDeviceWriteBytes(),
        generatorCpuSeconds);
  }

  @Override
  public void close() throws IOException {
    var _ = Thread.interrupted(); // File locks fail in an interrupted thread.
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

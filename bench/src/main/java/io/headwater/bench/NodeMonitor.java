package io.headwater.bench;

import io.headwater.bench.recording.ResourceSample.NodeUsage;
import io.headwater.bench.recording.ResourceSample.Work;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Observes one local node through Linux's /proc, its files and its metrics. Thread-safe. */
final class NodeMonitor implements AutoCloseable {
  private static final Duration EVICTION_INTERVAL = Duration.ofMillis(100);
  private static final Duration STORAGE_INTERVAL = Duration.ofSeconds(2);
  private static final Pattern QUEUE_METRIC =
      Pattern.compile("^headwater_node_queue_bytes\\S* (\\S+)$", Pattern.MULTILINE);

  private static final Pattern COUNTER_LINE = Pattern.compile("(\\w+):\\s+(\\d{1,18})( kB)?");

  /** The rest of the limit is for the pages that the node reads until the next eviction. */
  private static final double EVICTION_THRESHOLD = 0.9;

  private final LocalNode node;
  private final DataFiles files;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("monitor").factory());
  private long lastPid = -1;
  private Work processWork = Work.NONE;
  private Work earlierWork = Work.NONE;
  private long peakMemoryBytes;
  private volatile long diskBytes;
  private volatile @Nullable Long queueBytes;

  /** Only a node of the {@code source} is asked for the size of its queue. */
  NodeMonitor(LocalNode node, boolean source) {
    this.node = node;
    files = new DataFiles(node.getDataDirectory());
    var admin = new AdminClient(node.getAdminAddress(), STORAGE_INTERVAL);
    repeatTask(
        STORAGE_INTERVAL,
        () -> {
          diskBytes = files.countDiskBytes();
          if (source) {
            readQueueBytes(admin);
          }
        });
  }

  static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0;
  }

  /**
   * Keeps the node's resident memory plus the cached pages of its files within {@code maxBytes}.
   */
  void limitMemory(long maxBytes) {
    files.evictPages(0);
    repeatTask(
        EVICTION_INTERVAL,
        () -> {
          long residentBytes = 1024 * readProcessFile("status").getOrDefault("VmRSS", 0L);
          long cachedBytes =
              files.evictPages((long) (EVICTION_THRESHOLD * maxBytes) - residentBytes);
          recordMemory(residentBytes + cachedBytes);
        });
  }

  /** {@code pid} is null while the node is stopped. */
  synchronized NodeUsage sampleUsage(@Nullable Long pid) {
    long peakResidentBytes = 0;
    if (pid != null) {
      if (pid != lastPid) {
        earlierWork = earlierWork.addWork(processWork, 1);
        processWork = Work.NONE;
        lastPid = pid;
      }
      updateProcessWork();
      // The kernel's high-water mark misses no peak between samples.
      peakResidentBytes = 1024 * readProcessFile("status").getOrDefault("VmHWM", 0L);
    }
    return new NodeUsage(
        node.site(),
        node.name(),
        earlierWork.addWork(processWork, 1),
        peakResidentBytes,
        peakMemoryBytes,
        diskBytes,
        queueBytes);
  }

  void discardQueueBytes() {
    queueBytes = null;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized void recordMemory(long bytes) {
    peakMemoryBytes = Math.max(peakMemoryBytes, bytes);
  }

  private void updateProcessWork() {
    Map<String, Long> io = readProcessFile("io");
    double cpuSeconds = ProcessHandle.of(lastPid).map(NodeMonitor::readCpuSeconds).orElse(0.0);
    processWork =
        new Work(
            Math.max(processWork.cpuSeconds(), cpuSeconds),
            io.getOrDefault("syscr", processWork.readCallCount()),
            io.getOrDefault("rchar", processWork.readCallBytes()),
            io.getOrDefault("read_bytes", processWork.deviceReadBytes()));
  }

  /**
   * Returns the numbers of a file of {@code NAME: NUMBER} lines; none if the process has exited.
   */
  private synchronized Map<String, Long> readProcessFile(String name) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(lastPid), name)).stream()
          .map(COUNTER_LINE::matcher)
          .filter(Matcher::matches)
          .collect(Collectors.toMap(line -> line.group(1), line -> Long.parseLong(line.group(2))));
    } catch (IOException _) {
      return Map.of();
    }
  }

  private void readQueueBytes(AdminClient admin) {
    try {
      Matcher metric = QUEUE_METRIC.matcher(admin.getText("/metrics"));
      if (metric.find()) {
        queueBytes = (long) Double.parseDouble(metric.group(1));
      }
    } catch (IOException _) {
      // The node is restarting.
    }
  }

  private void repeatTask(Duration interval, Runnable task) {
    var _ = executor.scheduleWithFixedDelay(task, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }
}

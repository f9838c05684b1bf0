package io.headwater.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Tells whether the CPUs or the disk of a node have capacity left. Linux reports the CPUs of an
 * affinity mask and the disk in files; a resource whose file cannot be read counts as idle. One
 * thread at a time may call it.
 */
public final class ResourceMonitor {
  /** On many CPUs, threads begin to wait when less than this share is idle. */
  private static final double MIN_IDLE_SHARE = 0.15;

  /**
   * On few CPUs they wait unless one is idle, or a third of them
   * (journal/decisions/catch-up-control.md).
   */
  private static final double MAX_REQUIRED_IDLE_SHARE = 1.0 / 3;

  /** An uncached request takes two reads, so a longer mean breaks a read p99 of 10 ms. */
  private static final double MAX_DISK_READ_MILLIS = 2;

  // The columns of a CPU in /proc/stat, and of a block device's statistics.
  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;
  private static final int STEAL_COLUMN = 7;
  private static final int CPU_COLUMN_COUNT = 8;
  private static final int READ_COUNT_COLUMN = 0;
  private static final int READ_MILLIS_COLUMN = 3;

  /** The ratio of the increments of two counters. */
  private static final class CounterRatio {
    private long lastNumerator;
    private long lastDenominator;

    double computeRatio(long numerator, long denominator) {
      double ratio =
          (double) (numerator - lastNumerator) / Math.max(1, denominator - lastDenominator);
      lastNumerator = numerator;
      lastDenominator = denominator;
      return ratio;
    }
  }

  private final Set<String> cpuNames;
  private final Path cpuFile;
  private final Path diskFile;
  private final DoubleSupplier containerLoad;
  private final double maxCpuLoad;
  private final CounterRatio cpuLoad = new CounterRatio();
  private final CounterRatio stealShare = new CounterRatio();
  private final CounterRatio diskReadMillis = new CounterRatio();

  /**
   * @param cpuCount the number of CPUs that the node can use at once
   * @param containerLoad returns the used share of the cgroup's quota or CPU set, or of the machine
   */
  ResourceMonitor(
      List<Integer> cpus, int cpuCount, Path cpuFile, Path diskFile, DoubleSupplier containerLoad) {
    this.cpuNames = cpus.stream().map(cpu -> "cpu" + cpu).collect(Collectors.toSet());
    this.cpuFile = cpuFile;
    this.diskFile = diskFile;
    this.containerLoad = containerLoad;
    this.maxCpuLoad = 1 - Math.clamp(1.0 / cpuCount, MIN_IDLE_SHARE, MAX_REQUIRED_IDLE_SHARE);
  }

  /** Returns a monitor of this process's CPUs, and of the device of {@code dataDirectory}. */
  public static ResourceMonitor createMonitor(Path dataDirectory) {
    List<Integer> cpus = CoreAffinity.listProcessCpus();
    return new ResourceMonitor(
        cpus,
        cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpus.size(),
        Path.of("/proc/stat"),
        Path.of("/sys/dev/block", findDeviceName(dataDirectory), "stat"),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad);
  }

  /** Returns whether the CPUs or the disk were saturated since the last call. */
  public boolean sampleSaturation() {
    double load = Math.max(sampleCpuLoad(), containerLoad.getAsDouble());
    return sampleDiskReadMillis() > MAX_DISK_READ_MILLIS || load > maxCpuLoad;
  }

  /** Time that a hypervisor has withheld counts as busy. */
  public double sampleCpuLoad() {
    return sampleCpuShare(
        cpuLoad, ticks -> sumTicks(ticks) - ticks[IDLE_COLUMN] - ticks[IO_WAIT_COLUMN]);
  }

  /** Returns the share of the CPUs' time that a hypervisor has withheld since the last call. */
  public double sampleStealShare() {
    return sampleCpuShare(stealShare, ticks -> ticks[STEAL_COLUMN]);
  }

  private static long sumTicks(long[] ticks) {
    return Arrays.stream(ticks).limit(CPU_COLUMN_COUNT).sum();
  }

  private double sampleCpuShare(CounterRatio ratio, ToLongFunction<long[]> selector) {
    long selectedTicks = 0;
    long totalTicks = 0;
    for (String line : readLines(cpuFile)) {
      String[] nameAndColumns = line.split(" ", 2);
      if (cpuNames.contains(nameAndColumns[0])) {
        long[] ticks = parseColumns(nameAndColumns[1]);
        totalTicks += sumTicks(ticks);
        selectedTicks += selector.applyAsLong(ticks);
      }
    }
    return ratio.computeRatio(selectedTicks, totalTicks);
  }

  /** Returns the mean duration of a read, with its wait in the device's queue. */
  private double sampleDiskReadMillis() {
    List<String> lines = readLines(diskFile);
    if (lines.isEmpty()) {
      return 0;
    }
    long[] columns = parseColumns(lines.getFirst());
    return diskReadMillis.computeRatio(columns[READ_MILLIS_COLUMN], columns[READ_COUNT_COLUMN]);
  }

  /** Returns {@code major:minor}, from the C library's encoding of a device number. */
  private static String findDeviceName(Path directory) {
    try {
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      return ((device >>> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >>> 12) & 0xffffff00L));
    } catch (IOException _) {
      return "unknown";
    }
  }

  private static long[] parseColumns(String text) {
    return Arrays.stream(text.split(" "))
        .filter(column -> !column.isEmpty())
        .mapToLong(Long::parseUnsignedLong)
        .toArray();
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }
}

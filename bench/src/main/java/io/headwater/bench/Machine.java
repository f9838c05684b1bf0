package io.headwater.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The resources to which a profile is scaled. */
record Machine(int coreCount, long memoryBytes) {
  private static final int SECTOR_BYTES = 512;
  private static final int WRITTEN_SECTORS_FIELD = 6;
  private static final int STEAL_TICKS_FIELD = 8;
  private static final double TICKS_PER_SECOND = 100;

  /**
   * Returns the bytes written to all disks since boot, or 0 without Linux's sysfs. A process's own
   * {@code write_bytes} is no substitute: with small synced appends it exceeds the disk's bandwidth
   * many times over.
   */
  static long readDeviceWriteBytes() {
    long sectorCount = 0;
    try (Stream<Path> devices = Files.list(Path.of("/sys/block"))) {
      // Virtual devices, which have no "device" link, would count the same writes again.
      for (Path disk : devices.filter(path -> Files.exists(path.resolve("device"))).toList()) {
        String[] fields = Files.readString(disk.resolve("stat")).strip().split("\\s+", -1);
        sectorCount += Long.parseLong(fields[WRITTEN_SECTORS_FIELD]);
      }
    } catch (IOException _) {
      return 0;
    }
    return sectorCount * SECTOR_BYTES;
  }

  /** Returns the steal time of all CPUs since boot, or 0 without Linux's procfs. */
  static double readStealSeconds() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      String[] fields = lines.findFirst().orElseThrow().split("\\s+", -1);
      return Long.parseLong(fields[STEAL_TICKS_FIELD]) / TICKS_PER_SECOND;
    } catch (IOException _) {
      return 0;
    }
  }

  /** The nodes get half of the memory; the rest is for the page cache and the generator. */
  long computeNodeShareBytes(int nodeCount) {
    return memoryBytes / 2 / nodeCount;
  }

  static Machine inspectMachine() {
    return new Machine(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }
}

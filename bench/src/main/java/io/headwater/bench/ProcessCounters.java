package io.headwater.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The counters of one node's process from Linux's /proc, accumulated over the node's restarts. */
final class ProcessCounters {
  private long lastPid = -1;
  private double lastCpuSeconds;
  private double earlierCpuSeconds;
  private long peakResidentBytes;

  static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0;
  }

  /** {@code pid} is null while the node is stopped. */
  void updateCounters(@Nullable Long pid) {
    peakResidentBytes = 0;
    if (pid == null) {
      return;
    }
    if (pid != lastPid) {
      earlierCpuSeconds += lastCpuSeconds;
      lastCpuSeconds = 0;
      lastPid = pid;
    }
    double cpuSeconds = ProcessHandle.of(pid).map(ProcessCounters::readCpuSeconds).orElse(0.0);
    lastCpuSeconds = Math.max(lastCpuSeconds, cpuSeconds);
    peakResidentBytes = 1024 * readPeakResidentKibibytes(pid);
  }

  double getCpuSeconds() {
    return earlierCpuSeconds + lastCpuSeconds;
  }

  /** Returns the kernel's high-water mark, which misses no peak between samples; 0 if stopped. */
  long getPeakResidentBytes() {
    return peakResidentBytes;
  }

  /** Returns 0 if the process has exited. */
  private static long readPeakResidentKibibytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}

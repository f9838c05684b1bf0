package io.headwater.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the process's resident size within its budget. No division of the budget can foresee the C
 * allocator's fragmentation, so this class measures the result. It first returns the allocator's
 * free pages to Linux, and then shrinks a cache (journal/bugs/860-resident-memory.md).
 */
public final class ResidentMemoryLimiter {
  /** The cache grows only after this many checks below the limit. */
  static final int GROWTH_CHECK_COUNT = 60;

  private static final Logger LOGGER = LoggerFactory.getLogger(ResidentMemoryLimiter.class);
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s*(\\d+) kB");
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /**
   * Trimming locks the allocator and makes it fault the pages in again, so it does not run below
   * this fraction of the budget (journal/decisions/node-cpu.md).
   */
  private static final double TRIM_FRACTION = 0.85;

  /**
   * The rest is for bursts between two checks, and for what Linux charges to a container besides
   * the resident size: socket buffers, page tables, and the page cache that reads and writes need.
   */
  private static final double LIMIT_FRACTION = 0.875;

  private final long trimThresholdBytes;
  private final long limitBytes;
  private final LongSupplier residentBytesReader;
  private final Runnable trimmer;
  private final LongConsumer cacheResizer;
  private long peakBytes;
  private int checkCount;

  ResidentMemoryLimiter(
      long budgetBytes,
      LongSupplier residentBytesReader,
      Runnable trimmer,
      LongConsumer cacheResizer) {
    trimThresholdBytes = (long) (budgetBytes * TRIM_FRACTION);
    limitBytes = (long) (budgetBytes * LIMIT_FRACTION);
    this.residentBytesReader = residentBytesReader;
    this.trimmer = trimmer;
    this.cacheResizer = cacheResizer;
  }

  /**
   * Starts checking on {@code scheduler}, whose tasks may block. Does nothing on other systems.
   *
   * @param cacheResizer adds its argument, in bytes, to the capacity of a cache, as far as it can
   */
  public static void startLimiting(
      Scheduler scheduler, long budgetBytes, LongConsumer cacheResizer) {
    if (!Files.exists(STATUS_FILE)) {
      return;
    }
    var limiter =
        new ResidentMemoryLimiter(
            budgetBytes,
            ResidentMemoryLimiter::readResidentBytes,
            ResidentMemoryLimiter::trimNativeHeap,
            cacheResizer);
    scheduler.scheduleRepeatedly(
        CHECK_INTERVAL,
        () -> {
          try {
            limiter.checkMemory();
          } catch (UncheckedIOException exception) {
            LOGGER.warn("cannot read the resident size: {}", exception.getMessage());
          }
        });
  }

  private static long readResidentBytes() {
    try {
      Matcher resident = RESIDENT_KIBIBYTES.matcher(Files.readString(STATUS_FILE));
      if (!resident.find()) {
        throw new IOException(STATUS_FILE + " has no VmRSS");
      }
      return Long.parseLong(resident.group(1)) << 10;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void checkMemory() {
    long residentBytes = residentBytesReader.getAsLong();
    if (residentBytes > trimThresholdBytes) {
      trimmer.run();
      residentBytes = residentBytesReader.getAsLong();
    }
    peakBytes = Math.max(peakBytes, residentBytes);
    if (residentBytes > limitBytes) {
      resizeCache(limitBytes - residentBytes);
    } else if (++checkCount == GROWTH_CHECK_COUNT) {
      // New capacity becomes resident only as it fills, so the next peak may not include it yet.
      resizeCache((limitBytes - peakBytes) / 2);
    }
  }

  private void resizeCache(long deltaBytes) {
    cacheResizer.accept(deltaBytes);
    peakBytes = 0;
    checkCount = 0;
  }

  private static void trimNativeHeap() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "systemTrimNativeHeap",
              null,
              null);
    } catch (JMException exception) {
      LOGGER.warn("cannot trim the native heap: {}", exception.toString());
    }
  }
}

package io.headwater.runtime;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the C allocator's free pages to Linux while the process is close to its memory limit.
 * glibc keeps them resident otherwise. Trimming locks the allocator and makes it fault the pages in
 * again, so it does not run below that threshold (journal/decisions/node-cpu.md).
 */
public final class NativeHeapTrimmer {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeHeapTrimmer.class);
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s*(\\d+) kB");
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final double THRESHOLD_FRACTION = 0.85;

  private NativeHeapTrimmer() {}

  /** Starts checking on {@code scheduler}, whose tasks may block. Does nothing on other systems. */
  public static void startTrimming(Scheduler scheduler, long limitBytes) {
    if (Files.exists(STATUS_FILE)) {
      scheduler.scheduleRepeatedly(
          CHECK_INTERVAL, () -> trimAbove(limitBytes * THRESHOLD_FRACTION));
    }
  }

  private static void trimAbove(double thresholdBytes) {
    try {
      Matcher resident = RESIDENT_KIBIBYTES.matcher(Files.readString(STATUS_FILE));
      if (resident.find() && Long.parseLong(resident.group(1)) * 1024.0 > thresholdBytes) {
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "systemTrimNativeHeap",
                null,
                null);
      }
    } catch (IOException | JMException exception) {
      LOGGER.warn("cannot trim the native heap: {}", exception.toString());
    }
  }
}

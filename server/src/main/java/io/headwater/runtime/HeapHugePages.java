package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap and the heaps of compiled code to huge pages. The former is shared memory, for
 * which most distributions disable {@code -XX:+UseTransparentHugePages}, whereas {@code
 * MADV_COLLAPSE} needs only Linux 6.1 (journal/decisions/garbage-collection.md).
 */
public final class HeapHugePages {
  /** A range of virtual addresses. */
  record Mapping(long address, long byteCount) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapHugePages.class);
  private static final Path MAPS_FILE = Path.of("/proc/self/maps");
  private static final String HEAP_FILE_NAME = "/memfd:java_heap";

  /** Only compiled code is both writable and executable. */
  private static final String CODE_PERMISSIONS = " rwxp ";

  private static final int MADV_COLLAPSE = 25;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Further passes cover the heaps' growth, and the pages that were busy. */
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);

  private static final LibcFunction MADVISE =
      new LibcFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HeapHugePages() {}

  /**
   * Starts the passes on {@code scheduler}, whose tasks may block, once the process has allocated
   * the size of its heap. Before that, a pass would make unused memory resident. Does nothing on
   * other systems.
   */
  public static void startCollapsing(Scheduler scheduler) {
    if (!Files.exists(MAPS_FILE)) {
      return;
    }
    long allocatedBytes =
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
    if (allocatedBytes < Runtime.getRuntime().totalMemory()) {
      scheduler.schedule(CHECK_INTERVAL, () -> startCollapsing(scheduler));
    } else {
      scheduler.execute(HeapHugePages::collapseHeap);
      scheduler.scheduleRepeatedly(PASS_INTERVAL, HeapHugePages::collapseHeap);
    }
  }

  /** Returns the mappings of the heaps among the {@code lines} of {@link #MAPS_FILE}. */
  static List<Mapping> findHeapMappings(List<String> lines) {
    return lines.stream()
        .filter(line -> line.contains(HEAP_FILE_NAME) || line.contains(CODE_PERMISSIONS))
        .map(
            line -> {
              String[] fields = line.split("[- ]", 3);
              long address = Long.parseUnsignedLong(fields[0], 16);
              return new Mapping(address, Long.parseUnsignedLong(fields[1], 16) - address);
            })
        .toList();
  }

  private static void collapseHeap() {
    try {
      // File names need not be UTF-8.
      List<String> lines = Files.readAllLines(MAPS_FILE, StandardCharsets.ISO_8859_1);
      for (Mapping mapping : findHeapMappings(lines)) {
        // The call changes no contents, and a failure only leaves small pages.
        var _ = MADVISE.callFunction(mapping.address, mapping.byteCount, MADV_COLLAPSE);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot move the heap to huge pages: {}", exception.toString());
    }
  }
}

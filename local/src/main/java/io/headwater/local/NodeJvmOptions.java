package io.headwater.local;

import io.headwater.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The JVM options of a node, for both {@code bin/headwater server} and {@code local}. */
public final class NodeJvmOptions {
  /** Netty, RocksDB and zstd load native libraries, and Netty uses {@code sun.misc.Unsafe}. */
  static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          // After an OutOfMemoryError any thread may be dead; a restart recovers from the log.
          "-XX:+ExitOnOutOfMemoryError",
          // Writes to the memory-mapped statistics file block safepoints while the disk is busy.
          "-XX:+PerfDisableSharedMem");

  /** Additional options, separated by whitespace, that take precedence over the others. */
  private static final String EXTRA_OPTIONS_VARIABLE = "HEADWATER_JAVA_OPTIONS";

  private static final String ALLOCATOR_VARIABLE = "GLIBC_TUNABLES";

  /**
   * Uses huge pages, and keeps freed memory for the next memtable. On a virtual machine the first
   * write to a new huge page can stop all writes for 9 ms (journal/decisions/cpu-assignment.md).
   */
  private static final String REUSING_ALLOCATOR_SETTINGS =
      "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=1048576";

  /**
   * Each arena keeps up to {@code trim_threshold} free bytes at its top, which {@code malloc_trim}
   * does not release. All arenas together may keep this part of node.memory.
   */
  private static final int FREE_MEMORY_DIVISOR = 32;

  /** Four huge pages, or 16 blocks of a memtable. */
  private static final long MIN_TRIM_THRESHOLD_BYTES = 8L << 20;

  /** As glibc's default, which counts the CPUs of the whole machine. */
  private static final int MAX_ARENAS_PER_CORE = 8;

  /**
   * Maps each memtable block by itself, in small pages, and unmaps it when it is freed. Few arenas
   * keep little free memory.
   */
  private static final String RELEASING_ALLOCATOR_SETTINGS =
      "glibc.malloc.mmap_threshold=262144:glibc.malloc.trim_threshold=4194304:glibc.malloc.arena_max=4";

  /** A smaller node has no reserve for freed memory. */
  private static final long MIN_REUSING_MEMORY_BYTES = 4L << 30;

  /** Below this, the garbage that ZGC may keep up to the heap's limit would exceed node.memory. */
  private static final long MIN_ZGC_MEMORY_BYTES = 1L << 30;

  /** From here on, the division of node.memory leaves the heap's whole limit to the heap. */
  private static final long MIN_FULL_HEAP_MEMORY_BYTES = 2L << 30;

  /** In a heap of this size, collections are so rare that their fixed cost is negligible. */
  private static final long SUFFICIENT_HEAP_BYTES = 2L << 30;

  private NodeJvmOptions() {}

  /** Returns the variables to add to the environment of a node with {@code config}. */
  public static Map<String, String> createEnvironment(NodeConfig config) {
    String settings =
        config.node().memoryBytes() >= MIN_REUSING_MEMORY_BYTES
            ? formatReusingSettings(config.node())
            : RELEASING_ALLOCATOR_SETTINGS;
    return Map.of(ALLOCATOR_VARIABLE, System.getenv().getOrDefault(ALLOCATOR_VARIABLE, settings));
  }

  private static String formatReusingSettings(NodeConfig.Node node) {
    long freeBytes = node.memoryBytes() / FREE_MEMORY_DIVISOR;
    long arenaCount =
        Math.min(freeBytes / MIN_TRIM_THRESHOLD_BYTES, (long) MAX_ARENAS_PER_CORE * node.cores());
    long thresholdBytes = freeBytes / arenaCount;
    return REUSING_ALLOCATOR_SETTINGS
        + ":glibc.malloc.arena_max=%s:glibc.malloc.trim_threshold=%s:glibc.malloc.top_pad=%s"
            .formatted(arenaCount, thresholdBytes, thresholdBytes / 2);
  }

  /** Returns the options for a node with {@code config}. */
  public static List<String> createOptions(NodeConfig config) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(createHeapOptions(config));
    options.add("-XX:+UseCompactObjectHeaders");
    // Nearly halves the compiler's work at the start of a catch-up
    // (journal/decisions/catch-up-latency.md).
    options.addAll(List.of("-XX:MaxInlineLevel=7", "-XX:InlineSmallCode=1200"));

    // Netty would record a stack trace for one buffer in 128, on the event loops.
    options.add("-Dio.netty.leakDetection.level=disabled");

    // Sizes the collector's and the compiler's thread pools.
    options.add("-XX:ActiveProcessorCount=" + config.node().cores());
    String extraOptions = System.getenv(EXTRA_OPTIONS_VARIABLE);
    if (extraOptions != null && !extraOptions.isBlank()) {
      options.addAll(List.of(extraOptions.strip().split("\\s+")));
    }
    return options;
  }

  /**
   * The heap's target is at least a fifth of node.memory; its limit also holds the largest writes.
   */
  private static List<String> createHeapOptions(NodeConfig config) {
    long memoryBytes = config.node().memoryBytes();
    String limit = formatSize("-Xmx", config.computeHeapLimitBytes());
    if (memoryBytes < MIN_ZGC_MEMORY_BYTES) {
      // With these options the heap grows for live data, not to make collections rarer.
      return List.of(
          limit,
          "-XX:+UseG1GC",
          formatSize("-Xms", memoryBytes / 5),
          formatSize("-XX:MaxNewSize=", memoryBytes / 12),
          "-XX:GCTimeRatio=1",
          "-XX:MinHeapFreeRatio=15",
          "-XX:MaxHeapFreeRatio=35");
    }
    // Each collection visits all compiled code and stops all threads three times, so a small target
    // costs CPU time and latency (journal/decisions/garbage-collection.md).
    long initialBytes =
        Math.min(
            SUFFICIENT_HEAP_BYTES,
            memoryBytes < MIN_FULL_HEAP_MEMORY_BYTES ? memoryBytes / 5 : memoryBytes / 3);
    return List.of(
        limit,
        // Pauses stay below a millisecond, and the read latency target is 10 ms at p99.
        "-XX:+UseZGC",
        // Request threads would take the page faults when the heap grows again.
        "-XX:-ZUncommit",
        formatSize("-Xms", initialBytes),
        formatSize("-XX:SoftMaxHeapSize=", Math.max(initialBytes, memoryBytes / 5)));
  }

  private static String formatSize(String option, long bytes) {
    return option + (bytes >> 20) + "m";
  }
}

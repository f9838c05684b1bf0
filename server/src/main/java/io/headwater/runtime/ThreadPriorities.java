package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the Linux scheduler which threads of this process are sensitive to latency, so that they do
 * not wait for a core behind compaction, compression or the JIT compiler (journal/node-cpu.md).
 * Threads are found by name, because RocksDB and the JVM start their own. It needs no privilege,
 * and does nothing on other systems.
 */
public final class ThreadPriorities {
  /**
   * How a thread is scheduled. Linux often queues a waking thread on a busy core although another
   * is idle, so the first cores are kept free of threads that run for long.
   */
  public enum Level {
    /** Runs briefly, and clients wait for it. */
    REQUEST(FOREGROUND_SLICE_NANOS, 0, 0),
    /** Clients wait for it, but it also runs long batches. */
    BATCH(FOREGROUND_SLICE_NANOS, 0, 0.32),
    /** Keeps its weight: a Java thread that waits for a core delays every safepoint. */
    BACKGROUND(0, 0, 0.5),
    NATIVE_BACKGROUND(0, BACKGROUND_NICE_INCREMENT, 0.5);

    private final long sliceNanos;
    private final int niceIncrement;
    private final double excludedCoreFraction;

    Level(long sliceNanos, int niceIncrement, double excludedCoreFraction) {
      this.sliceNanos = sliceNanos;
      this.niceIncrement = niceIncrement;
      this.excludedCoreFraction = excludedCoreFraction;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(3);

  /** The number of {@code sched_setattr}, which glibc before 2.41 does not wrap. */
  private static final Map<String, Long> SYSTEM_CALL_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  /** The layout of {@code struct sched_attr}. Its policy, 0, is {@code SCHED_OTHER}. */
  private static final int ATTRIBUTES_BYTES = 48;

  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;

  /** Since Linux 6.12, a waking thread with a shorter time slice preempts the running one. */
  private static final long FOREGROUND_SLICE_NANOS = 300_000;

  /**
   * A fourteenth of the default weight, so background work also advances on a saturated machine.
   */
  private static final int BACKGROUND_NICE_INCREMENT = 12;

  private static final int MAX_NICE = 19;

  /** The index of the nice value in a {@code stat} file, counted from the field after the name. */
  private static final int STAT_NICE_INDEX = 16;

  private static final LibcFunction SYSCALL =
      new LibcFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final Map<Level, Pattern> namePatterns = new EnumMap<>(Level.class);
  private final long systemCallNumber;
  private Set<String> adjustedThreadIds = new HashSet<>();

  private ThreadPriorities(Map<Level, String> namePatterns, long systemCallNumber) {
    namePatterns.forEach((level, regex) -> this.namePatterns.put(level, Pattern.compile(regex)));
    this.systemCallNumber = systemCallNumber;
  }

  /**
   * Adjusts present and future threads until the process ends. The values are disjoint regular
   * expressions for the start of a thread's name, of which the kernel keeps 15 characters.
   */
  public static void startAdjusting(Map<Level, String> namePatterns) {
    Long number = SYSTEM_CALL_NUMBERS.get(System.getProperty("os.arch"));
    if (number != null && Files.isDirectory(TASK_DIRECTORY)) {
      Thread.ofPlatform()
          .name("priorities")
          .daemon()
          .start(() -> new ThreadPriorities(namePatterns, number).runScans());
    }
  }

  private void runScans() {
    try {
      while (true) {
        scanThreads();
        Thread.sleep(SCAN_INTERVAL);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      LOGGER.warn("thread priorities are no longer adjusted", failure);
    }
  }

  private void scanThreads() throws IOException {
    int processNice = parseNice(Files.readString(Path.of("/proc/self/stat")));
    Set<String> threadIds = new HashSet<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path task : tasks) {
        String threadId = String.valueOf(task.getFileName());
        if (adjustedThreadIds.contains(threadId) || adjustThread(task, threadId, processNice)) {
          threadIds.add(threadId);
        }
      }
    }
    adjustedThreadIds = threadIds;
  }

  /** Returns false if the thread matches no pattern; it may not have set its name yet. */
  private boolean adjustThread(Path task, String threadId, int processNice) {
    String name;
    try {
      name = Files.readString(task.resolve("comm"));
    } catch (IOException threadEnded) {
      return false;
    }
    Optional<Level> match =
        namePatterns.entrySet().stream()
            .filter(entry -> entry.getValue().matcher(name).lookingAt())
            .map(Map.Entry::getKey)
            .findAny();
    if (match.isEmpty()) {
      return false;
    }
    Level level = match.get();
    CoreAffinity.excludeCores(Integer.parseInt(threadId), level.excludedCoreFraction);
    int nice = Math.min(MAX_NICE, processNice + level.niceIncrement);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, SLICE_OFFSET, level.sliceNanos);
      long result =
          (long) SYSCALL.callFunction(systemCallNumber, Long.parseLong(threadId), attributes, 0L);
      if (result != 0) {
        LOGGER.debug("sched_setattr failed for thread {}", name.strip());
      }
    }
    return true;
  }

  private static int parseNice(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[STAT_NICE_INDEX]);
  }
}

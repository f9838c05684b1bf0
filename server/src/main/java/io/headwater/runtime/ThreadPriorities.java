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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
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
    /** Every request passes through it. With a {@link CpuAssignment} it is pinned to one CPU. */
    EVENT_LOOP(true, 0, 0),
    /** Runs briefly, and clients wait for it. */
    REQUEST(true, 0, 0),
    /** Like {@link #REQUEST}, but its system calls are too long for a request CPU. */
    DISK_SYNC(true, 0, 0),

    /** Clients wait for it, but it also runs long batches. */
    BATCH(true, 0, 0.32),
    /** Keeps its weight on shared CPUs: a Java thread that waits for one delays every safepoint. */
    BACKGROUND(false, 0, 0.5),
    /** Has a fourteenth of the default weight, so that it also advances on a saturated machine. */
    NATIVE_BACKGROUND(false, 12, 0.5),
    /** May also use idle request CPUs, because a replay of the log saturates the others. */
    COMPILER(false, 12, 0.5);

    private final boolean foreground;
    private final int niceIncrement;
    private final double excludedCoreFraction;

    Level(boolean foreground, int niceIncrement, double excludedCoreFraction) {
      this.foreground = foreground;
      this.niceIncrement = niceIncrement;
      this.excludedCoreFraction = excludedCoreFraction;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** The number of {@code sched_setattr}, which glibc before 2.41 does not wrap. */
  private static final Map<String, Long> SYSTEM_CALL_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  /** The layout of {@code struct sched_attr}. */
  private static final int ATTRIBUTES_BYTES = 48;

  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  /** Since Linux 6.12, a waking thread with a shorter time slice preempts the running one. */
  private static final long FOREGROUND_SLICE_NANOS = 300_000;

  private static final int MAX_NICE = 19;

  /** The index of the nice value in a {@code stat} file, counted from the field after the name. */
  private static final int STAT_NICE_INDEX = 16;

  private static final LibcFunction SYSCALL =
      new LibcFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final Map<Level, Pattern> namePatterns = new EnumMap<>(Level.class);
  private final @Nullable CpuAssignment cpus;
  private final boolean exclusive;
  private final long systemCallNumber;
  private final Set<String> adjustedThreadIds = new HashSet<>();

  private Set<String> scannedThreadIds = new HashSet<>();
  private int eventLoopCount;

  private ThreadPriorities(
      Map<Level, String> namePatterns,
      @Nullable CpuAssignment cpus,
      boolean exclusive,
      long systemCallNumber) {
    this.exclusive = exclusive;
    this.cpus = cpus;
    namePatterns.forEach((level, regex) -> this.namePatterns.put(level, Pattern.compile(regex)));
    this.systemCallNumber = systemCallNumber;
  }

  /**
   * Adjusts present and future threads until the process ends. The values are disjoint regular
   * expressions for the start of a thread's name, of which the kernel keeps 15 characters.
   *
   * @param cpus null lets the threads use the CPUs of the process
   * @param exclusive whether no other process uses the CPUs. Any other thread then preempts
   *     background work at once; on shared CPUs that would starve it during safepoints.
   */
  public static void startAdjusting(
      Map<Level, String> namePatterns, @Nullable CpuAssignment cpus, boolean exclusive) {
    Long number = SYSTEM_CALL_NUMBERS.get(System.getProperty("os.arch"));
    if (number != null && Files.isDirectory(TASK_DIRECTORY)) {
      Thread.ofPlatform()
          .name("priorities")
          .daemon()
          .start(() -> new ThreadPriorities(namePatterns, cpus, exclusive, number).runScans());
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
        threadIds.add(threadId);
        if (!adjustedThreadIds.contains(threadId)
            && (adjustThread(task, threadId, processNice) || scannedThreadIds.contains(threadId))) {
          adjustedThreadIds.add(threadId);
        }
      }
    }
    adjustedThreadIds.retainAll(threadIds);
    scannedThreadIds = threadIds;
  }

  /** Returns false if the thread matches no pattern; a new one may not have set its name yet. */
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
      // The main thread keeps the CPUs of the process, which a restart inherits.
      if (cpus != null && Long.parseLong(threadId) != ProcessHandle.current().pid()) {
        CoreAffinity.confineThread(Integer.parseInt(threadId), cpus.workerCpus());
      }
      return false;
    }
    Level level = match.get();
    CoreAffinity.confineThread(Integer.parseInt(threadId), selectCpus(level));
    // On saturated shared CPUs, a starved compaction would hold locks that reads need.
    boolean shared = cpus != null && !exclusive;
    int nice = Math.min(MAX_NICE, processNice + level.niceIncrement / (shared ? 2 : 1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, SLICE_OFFSET, level.foreground ? FOREGROUND_SLICE_NANOS : 0);

      attributes.set(
          JAVA_INT, POLICY_OFFSET, exclusive && !level.foreground ? SCHED_IDLE : SCHED_OTHER);
      long result =
          (long) SYSCALL.callFunction(systemCallNumber, Long.parseLong(threadId), attributes, 0L);
      if (result != 0) {
        LOGGER.debug("sched_setattr failed for thread {}", name.strip());
      }
    }
    return true;
  }

  private List<Integer> selectCpus(Level level) {
    if (cpus == null) {
      return CoreAffinity.excludeFirstCpus(
          CoreAffinity.listProcessCpus(), level.excludedCoreFraction);
    }
    return switch (level) {
      case EVENT_LOOP ->
          List.of(cpus.requestCpus().get(eventLoopCount++ % cpus.requestCpus().size()));
      case REQUEST -> exclusive ? cpus.listAllCpus() : cpus.requestCpus();
      case COMPILER -> exclusive ? cpus.listAllCpus() : cpus.workerCpus();
      case DISK_SYNC, BATCH, BACKGROUND, NATIVE_BACKGROUND -> cpus.workerCpus();
    };
  }

  private static int parseNice(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[STAT_NICE_INDEX]);
  }
}

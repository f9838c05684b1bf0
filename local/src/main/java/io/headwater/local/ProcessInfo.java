package io.headwater.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What the operating system reports about a live process.
 *
 * @param startTime an opaque value that distinguishes processes with the same pid
 */
record ProcessInfo(long pid, String startTime, boolean paused) {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  // Indexes into /proc/PID/stat after the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  /** Returns the process with {@code pid}, or empty if there is none or it has exited. */
  static Optional<ProcessInfo> findProcess(long pid) throws IOException {
    return Files.exists(BOOT_ID_FILE) ? readFromProcfs(pid) : readFromPs(pid);
  }

  /** Uses ticks since boot, because {@link ProcessHandle}'s start time shifts with the clock. */
  private static Optional<ProcessInfo> readFromProcfs(long pid) throws IOException {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return Optional.empty(); // ENOENT, or ESRCH if the process ends during the read.
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    String state = fields[STATE_INDEX];
    // The main thread becomes a zombie first; the other threads still hold ports and file locks.
    if ("ZX".contains(state) && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
      return Optional.empty();
    }
    String startTime = Files.readString(BOOT_ID_FILE).strip() + "/" + fields[START_TICKS_INDEX];
    return Optional.of(new ProcessInfo(pid, startTime, state.equals("T")));
  }

  /** The fallback for systems without procfs. */
  static Optional<ProcessInfo> readFromPs(long pid) throws IOException {
    var builder =
        new ProcessBuilder("ps", "-o", "stat=", "-o", "lstart=", "-p", Long.toString(pid));
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("TZ", "UTC");
    try (var output = builder.start().getInputStream()) {
      String line = new String(output.readAllBytes(), StandardCharsets.US_ASCII).strip();
      return line.isEmpty() || line.startsWith("Z")
          ? Optional.empty()
          : Optional.of(new ProcessInfo(pid, line.split("\\s+", 2)[1], line.startsWith("T")));
    }
  }
}

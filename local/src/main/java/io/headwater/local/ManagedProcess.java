package io.headwater.local;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A JVM that runs in {@code directory}. The file {@code process} there holds one line, the pid and
 * the start time separated by a space; a process that does not match both is never signalled.
 * Standard output and error are appended to {@code output.log}.
 */
record ManagedProcess(String name, Path directory) {
  private static final String ERROR_PREFIX = "error: ";
  private static final String START_PREFIX = "--- starting ";
  private static final int LOG_TAIL_BYTES = 64 << 10;
  private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(20);

  /** A killed process ends only when its disk operations have returned. */
  private static final Duration SIGNAL_TIMEOUT = Duration.ofMinutes(2);

  Path getLogFile() {
    return directory.resolve("output.log");
  }

  /**
   * Starts {@code mainClass} from this JVM's class path, in a session of its own if {@code
   * detached}.
   */
  void start(
      boolean detached,
      Map<String, String> environment,
      List<String> jvmOptions,
      String mainClass,
      String... arguments)
      throws IOException {
    // Native libraries are extracted here, so that a killed process leaves nothing elsewhere.
    Path temporaryDirectory = directory.resolve("tmp");
    Files.createDirectories(temporaryDirectory);
    try (Stream<Path> paths = Files.list(temporaryDirectory)) {
      // Subdirectories stay: without /dev/shm, one holds the log's high-water mark.
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
    Files.writeString(
        getLogFile(),
        START_PREFIX + name + " at " + Instant.now() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);

    List<String> command = new ArrayList<>();
    // Both programs replace themselves with the JVM, so the pid stays the same.
    command.add(detached && isOnPath("setsid") ? "setsid" : "nohup");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", getAbsoluteClassPath(), mainClass));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      String startTime =
          ProcessInfo.findProcess(process.pid()).map(ProcessInfo::startTime).orElse("exited");
      StateFiles.replaceFile(directory.resolve("process"), process.pid() + " " + startTime + "\n");
    } catch (IOException e) {
      process.destroyForcibly(); // Without its file, no later command could stop the process.
      throw e;
    }
  }

  /** Returns the process if it is alive. */
  Optional<ProcessInfo> findProcess() throws IOException {
    String[] fields;
    try {
      fields = Files.readString(directory.resolve("process")).strip().split(" ", 2);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    // The file is not synced, so it can be empty after a power loss, which also ends the process.
    if (fields.length < 2 || !fields[0].matches("[0-9]{1,18}")) {
      return Optional.empty();
    }
    return ProcessInfo.findProcess(Long.parseLong(fields[0]))
        .filter(process -> process.startTime().equals(fields[1]));
  }

  boolean isAlive() throws IOException {
    return findProcess().isPresent();
  }

  boolean isPaused() throws IOException {
    return findProcess().filter(ProcessInfo::paused).isPresent();
  }

  /** Sends SIGSTOP or SIGCONT and waits until it has taken effect. */
  void setPaused(boolean paused) throws IOException {
    if (!isAlive()) {
      throw new IOException(name + " is not running");
    }
    String signal = paused ? "STOP" : "CONT";
    sendSignal(signal, List.of(this));
    if (!Polling.waitUntil(SIGNAL_TIMEOUT, () -> isPaused() == paused || !isAlive())) {
      throw new IOException(name + " did not react to SIG" + signal);
    }
  }

  /** Throws an exception with the process's own error message unless it is alive. */
  void checkAlive() throws IOException {
    if (!isAlive()) {
      throw new IOException("%s exited: %s (log: %s)".formatted(name, readError(), getLogFile()));
    }
  }

  /** Sends SIGTERM to all {@code processes}, and SIGKILL to those that do not exit in time. */
  static void stopAll(List<ManagedProcess> processes) throws IOException {
    sendSignal("TERM", processes);
    sendSignal("CONT", processes);
    if (!Polling.waitUntil(GRACEFUL_STOP_TIMEOUT, () -> findProcesses(processes).isEmpty())) {
      killAll(processes);
    }
  }

  /** Sends SIGKILL to all {@code processes} at once and waits until they have exited. */
  static void killAll(List<ManagedProcess> processes) throws IOException {
    sendSignal("KILL", processes);
    if (!Polling.waitUntil(SIGNAL_TIMEOUT, () -> findProcesses(processes).isEmpty())) {
      throw new IOException("processes are alive after SIGKILL: " + findProcesses(processes));
    }
  }

  /** Prints {@code error} in the form that {@link #checkAlive} reports, and exits this JVM. */
  static void exitWithError(Exception error) {
    error.printStackTrace();
    System.err.println(ERROR_PREFIX + Objects.toString(error.getMessage(), error.toString()));
    System.exit(1);
  }

  private static List<ProcessInfo> findProcesses(List<ManagedProcess> processes)
      throws IOException {
    List<ProcessInfo> result = new ArrayList<>();
    for (ManagedProcess process : processes) {
      process.findProcess().ifPresent(result::add);
    }
    return result;
  }

  /** Uses the shell's builtin, because Java has no API for SIGSTOP and SIGCONT. */
  private static void sendSignal(String signal, List<ManagedProcess> processes) throws IOException {
    var command = new ArrayList<>(List.of("sh", "-c", "kill -s " + signal + " \"$@\"", "kill"));
    List<ProcessInfo> targets = findProcesses(processes);
    targets.forEach(process -> command.add(Long.toString(process.pid())));
    if (!targets.isEmpty()) {
      // The exit code is nonzero if a target has just exited, so callers check the effect instead.
      new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().onExit().join();
    }
  }

  /** Returns the last error line since the latest start, or else the last lines of the log. */
  private String readError() throws IOException {
    List<String> lines;
    try (var file = new RandomAccessFile(getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      lines =
          new String(tail, StandardCharsets.UTF_8)
              .lines().toList().reversed().stream()
                  .takeWhile(line -> !line.startsWith(START_PREFIX))
                  .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                  .toList();
    }
    return lines.stream()
        .filter(line -> line.startsWith(ERROR_PREFIX))
        .map(line -> line.substring(ERROR_PREFIX.length()))
        .findFirst()
        .orElse(
            lines.isEmpty()
                ? "no output"
                : String.join(" | ", lines.subList(0, Math.min(3, lines.size())).reversed()));
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static boolean isOnPath(String program) {
    return Stream.of(Objects.toString(System.getenv("PATH"), "").split(File.pathSeparator))
        .anyMatch(entry -> new File(entry, program).canExecute());
  }
}

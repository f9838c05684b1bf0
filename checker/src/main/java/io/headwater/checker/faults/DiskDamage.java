package io.headwater.checker.faults;

import io.headwater.checker.load.Polling;
import io.headwater.local.DeploymentStatus.ProcessState;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Damages the data directory of a local node. Except for {@link #stopNode}, the node must be
 * stopped.
 */
public final class DiskDamage {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);
  private static final int CORRUPTED_BYTE_COUNT = 16;

  private DiskDamage() {}

  /** Stops {@code node} with SIGTERM, which makes it flush its store into data files. */
  public static void stopNode(LocalDeployment deployment, LocalNode node)
      throws IOException, InterruptedException {
    Long pid = deployment.getStatus().getNode(node.name()).pid();
    if (pid == null) {
      throw new IOException(node.name() + " is not running; see " + node.getLogFile());
    }
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
    Polling.retryUntilSuccess(
        "SIGTERM to " + node.name(),
        STOP_TIMEOUT,
        () -> {
          if (deployment.getStatus().getNode(node.name()).state() != ProcessState.STOPPED) {
            throw new IOException("the process is still running");
          }
          return true;
        });
  }

  public static void deleteData(LocalNode node) throws IOException {
    for (Path path : listPaths(node.getDataDirectory()).reversed()) {
      Files.delete(path);
    }
  }

  /** Saves a copy of the data directory for {@link #restoreCopy}. */
  public static void saveCopy(LocalNode node) throws IOException {
    for (Path path : listPaths(node.getDataDirectory())) {
      Files.copy(path, getCopyDirectory(node).resolve(node.getDataDirectory().relativize(path)));
    }
  }

  public static void restoreCopy(LocalNode node) throws IOException {
    deleteData(node);
    Files.move(getCopyDirectory(node), node.getDataDirectory());
  }

  /** Cuts the newest log segment at a random offset in its written part. */
  public static void truncateLog(LocalNode node, RandomGenerator random) throws IOException {
    Path segment = listFiles(node, "log", ".log").getLast();
    long length = random.nextLong(findWrittenLength(segment));
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.setLength(length);
    }
  }

  /** Inverts bytes at a random offset in the written part of a random log segment. */
  public static void corruptLog(LocalNode node, RandomGenerator random) throws IOException {
    List<Path> segments = listFiles(node, "log", ".log");
    Path segment = segments.get(random.nextInt(segments.size()));
    invertBytes(segment, random.nextLong(findWrittenLength(segment)));
  }

  /**
   * Inverts bytes in the first half of the largest data file, where its records are; returns it.
   */
  public static Path corruptDataFile(LocalNode node, RandomGenerator random) throws IOException {
    return corruptDataFile(node, (long size) -> random.nextLong(size / 2));
  }

  /** {@code offsetSelector} maps the file's size to the offset of the damage. */
  public static Path corruptDataFile(LocalNode node, LongUnaryOperator offsetSelector)
      throws IOException {
    Path file =
        Collections.max(
            listFiles(node, "store", ".sst"),
            Comparator.comparingLong(path -> path.toFile().length()));
    invertBytes(file, offsetSelector.applyAsLong(Files.size(file)));
    return file;
  }

  private static Path getCopyDirectory(LocalNode node) {
    return node.directory().resolve("data-copy");
  }

  /** Returns {@code directory} and its contents, each directory before its entries. */
  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }

  private static List<Path> listFiles(LocalNode node, String directoryName, String suffix)
      throws IOException {
    Path directory = node.getDataDirectory().resolve(directoryName);
    List<Path> files =
        listPaths(directory).stream()
            .filter(path -> path.toString().endsWith(suffix) && path.toFile().length() > 0)
            .toList();
    if (files.isEmpty()) {
      throw new IOException(directory + " has no file with the suffix " + suffix);
    }
    return files;
  }

  /** A preallocated segment ends with zeros. */
  private static int findWrittenLength(Path segment) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    int length = content.length;
    while (length > 1 && content[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static void invertBytes(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      byte[] bytes = new byte[(int) Math.min(CORRUPTED_BYTE_COUNT, file.length() - offset)];
      file.seek(offset);
      file.readFully(bytes);
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] ^= (byte) 0xFF;
      }
      file.seek(offset);
      file.write(bytes);
    }
  }
}

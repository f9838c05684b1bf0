package io.headwater.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** File operations on a deployment's directory. */
final class StateFiles {
  /** An action that runs under the deployment's lock. */
  interface LockedAction {
    void run() throws IOException;
  }

  private static final String LOCK_FILE_NAME = "deployment.lock";

  /** A file lock excludes other processes only, so threads also synchronize on this object. */
  private static final Object THREAD_LOCK = new Object();

  private StateFiles() {}

  /** Runs {@code action} while no other thread or process modifies the deployment. */
  static void runLocked(Path directory, LockedAction action) throws IOException {
    synchronized (THREAD_LOCK) {
      try (var channel =
              FileChannel.open(
                  directory.resolve(LOCK_FILE_NAME),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          var _ = channel.lock()) {
        action.run();
      }
    }
  }

  /** Deletes the lock file, and then {@code directory} unless it contains other files. */
  static void deleteIfUnused(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(LOCK_FILE_NAME));
    var _ = directory.toFile().delete();
  }

  /** Writes {@code file} so that a concurrent reader sees its old or its new content. */
  static void replaceFile(Path file, String content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(temporaryFile, content);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Deletes {@code directory} if it exists, without following symbolic links. */
  static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}

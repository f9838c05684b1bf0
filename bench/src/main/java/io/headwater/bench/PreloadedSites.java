package io.headwater.bench;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A stopped deployment in {@code directory} that holds the preloaded keys of later runs. */
record PreloadedSites(Path directory) {
  /** RocksDB never modifies these files, so copies on one file system share them. */
  private static final List<String> IMMUTABLE_SUFFIXES = List.of(".sst", ".blob");

  boolean exists() {
    return Files.exists(directory);
  }

  /** An interrupted call leaves nothing that {@link #exists} would accept. */
  void saveFrom(Path deploymentDirectory) throws IOException {
    Path parent = Files.createDirectories(directory.toAbsolutePath().resolveSibling(""));
    Path incomplete = Files.createTempDirectory(parent, "incomplete-");
    copyFiles(deploymentDirectory, incomplete);
    Files.move(incomplete, directory);
  }

  void copyTo(Path deploymentDirectory) throws IOException {
    copyFiles(directory.toRealPath(), deploymentDirectory);
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    boolean linkable = Files.getFileStore(source).equals(Files.getFileStore(target));
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else if (linkable && IMMUTABLE_SUFFIXES.stream().anyMatch(path.toString()::endsWith)) {
          Files.createLink(copy, path);
        } else {
          Files.copy(path, copy);
          // Otherwise the kernel would write the copy to disk during the run.
          try (var channel = FileChannel.open(copy)) {
            channel.force(false);
          }
        }
      }
    }
  }
}

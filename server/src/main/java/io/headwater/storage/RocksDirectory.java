package io.headwater.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file operations on a {@link RocksEngine}'s directory that RocksDB does not do itself. */
final class RocksDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksDirectory.class);

  /** Holds the cause for which the database was given up, which a restart would not find. */
  static final String DAMAGE_MARKER = "DAMAGED";

  /**
   * Holds the corruption that stopped a compaction. The database then opens without compactions.
   */
  static final String COMPACTION_MARKER = "COMPACTION_FAILED";

  private RocksDirectory() {}

  /** Creates {@code directory}, loads the native library, and checks for known damage. */
  static void prepareDirectory(Path directory) {
    try {
      Files.createDirectories(directory);
      syncParent(directory);
      loadLibrary(directory);
      String damage = readMarker(directory, DAMAGE_MARKER);
      if (damage != null) {
        throw new DamagedDataException(
            "database in %s is damaged: %s".formatted(directory, damage));
      }
      if (Files.notExists(directory.resolve("CURRENT")) && containsTables(directory)) {
        throw new DamagedDataException(
            "database in %s has table files but no CURRENT file".formatted(directory));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot prepare directory=" + directory, exception);
    }
  }

  /** Returns the cause in the marker file {@code markerName}, or null if it does not exist. */
  static @Nullable String readMarker(Path directory, String markerName) {
    Path marker = directory.resolve(markerName);
    try {
      return Files.exists(marker)
          ? new String(Files.readAllBytes(marker), StandardCharsets.UTF_8)
          : null;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + marker, exception);
    }
  }

  static void writeMarker(Path directory, String markerName, String cause) {
    try {
      Files.writeString(directory.resolve(markerName), cause);
    } catch (IOException exception) {
      // The same compaction finds the damage again after a restart.
      LOGGER.error("Cannot record the damage in directory={}", directory, exception);
    }
  }

  static Path quarantineDirectory(Path directory) {
    Path target = directory.resolveSibling(directory.getFileName() + ".damaged");
    try {
      if (Files.exists(target)) {
        try (Stream<Path> paths = Files.walk(target)) {
          for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(path);
          }
        }
      }
      Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
      syncParent(directory);
      return target;
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot move %s to %s".formatted(directory, target), exception);
    }
  }

  /**
   * By default RocksDB extracts its library to a new temporary file, which only a clean exit
   * deletes. Here the file has a fixed name and is unlinked once it is mapped.
   */
  private static synchronized void loadLibrary(Path directory) throws IOException {
    if (RocksDB.rocksdbVersion() != null) {
      return;
    }
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } catch (IOException | UnsatisfiedLinkError exception) {
      // For example, the file system is full or mounted noexec.
      LOGGER.warn(
          "Cannot load RocksDB from directory={}, so it uses the temporary directory: {}",
          directory,
          exception.toString());
    }
    try (DirectoryStream<Path> libraries = Files.newDirectoryStream(directory, "librocksdbjni*")) {
      for (Path library : libraries) {
        Files.delete(library);
      }
    }
    RocksDB.loadLibrary();
  }

  private static boolean containsTables(Path directory) throws IOException {
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory, "*.sst")) {
      return tables.iterator().hasNext();
    }
  }

  private static void syncParent(Path directory) throws IOException {
    Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
    try (FileChannel channel = FileChannel.open(parent)) {
      channel.force(true);
    }
  }
}

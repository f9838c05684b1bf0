package io.headwater.storage.rocks;

import io.headwater.runtime.DurableFiles;
import io.headwater.storage.DamagedDataException;
import io.headwater.wal.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file operations on a RocksDB directory that RocksDB does not do itself. */
public final class RocksFiles {
  /** A file operation whose failure is an {@link UncheckedIOException}. */
  public interface Operation {
    void runOperation() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RocksFiles.class);

  private static final String CURRENT_FILE = "CURRENT";

  /** {@link #CURRENT_FILE} gets this name once the database's contents are obsolete. */
  private static final String OBSOLETE_FILE = "OBSOLETE";

  private RocksFiles() {}

  public static void runOnDirectory(Path directory, Operation operation) {
    try {
      operation.runOperation();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot use directory=%s: %s".formatted(directory, exception), exception);
    }
  }

  /** Returns the sorted names in {@code directory}; none if it does not exist. */
  public static List<String> listNames(Path directory) {
    List<String> names = new ArrayList<>();
    if (!Files.notExists(directory)) {
      runOnDirectory(
          directory,
          () -> {
            try (Stream<Path> paths = Files.list(directory)) {
              paths.map(path -> path.getFileName().toString()).sorted().forEach(names::add);
            }
          });
    }
    return names;
  }

  /** Returns the names in {@code directory} that are numbers, in ascending order. */
  public static List<Integer> listNumbers(Path directory) {
    return listNames(directory).stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  /** Returns the total size of the table files in {@code directory}. */
  static long measureDataFiles(Path directory) {
    return listNames(directory).stream()
        .filter(RocksFiles::isDataFile)
        .mapToLong(name -> directory.resolve(name).toFile().length())
        .sum();
  }

  /** Returns whether {@code name} is a table file, which is immutable once complete. */
  static boolean isDataFile(String name) {
    return name.matches("\\d+\\.sst");
  }

  /** Returns whether {@code name} is one of the files that list the live data files. */
  static boolean isManifestFile(String name) {
    return name.matches("CURRENT|MANIFEST-\\d+");
  }

  /**
   * Returns whether {@code directory} holds a database that is not obsolete.
   *
   * @throws DamagedDataException if only its data files remain
   */
  static boolean containsDatabase(Path directory) {
    List<String> names = listNames(directory);
    if (isObsolete(directory)) {
      return false;
    }
    if (!names.contains(CURRENT_FILE) && names.stream().anyMatch(RocksFiles::isDataFile)) {
      throw new DamagedDataException(
          "database in %s has data files but no CURRENT file".formatted(directory));
    }
    return names.contains(CURRENT_FILE);
  }

  static boolean isObsolete(Path directory) {
    return Files.exists(directory.resolve(OBSOLETE_FILE));
  }

  /** Makes {@link #containsDatabase} false, durably. An open database remains readable. */
  static void markObsolete(Path directory) throws IOException {
    if (Files.exists(directory.resolve(CURRENT_FILE))) {
      DurableFiles.renameFile(directory.resolve(CURRENT_FILE), directory.resolve(OBSOLETE_FILE));
    }
  }

  /**
   * Creates {@code target} with the durable contents of the database in {@code source}, which must
   * delete no live file meanwhile.
   *
   * @throws DamagedDataException if the device cannot read a manifest file
   */
  static void linkDatabase(Path source, Path target) throws IOException {
    Files.createDirectory(target);
    copyManifestFile(source, target, CURRENT_FILE);
    // Each listing includes every file that the previously copied ones name.
    for (String name : listNames(source)) {
      if (isManifestFile(name) && !name.equals(CURRENT_FILE)) {
        try {
          copyManifestFile(source, target, name);
        } catch (NoSuchFileException exception) {
          // The deletion of this obsolete manifest was already scheduled.
        }
      }
    }
    linkFiles(source, target, RocksFiles::isDataFile);
  }

  /** Throws {@link DamagedDataException} if the device cannot read a closed database's manifest. */
  static void requireReadableManifest(Path directory) {
    for (String name : listNames(directory)) {
      if (isManifestFile(name)) {
        runOnDirectory(directory, () -> readManifestFile(directory, name));
      }
    }
  }

  private static void copyManifestFile(Path source, Path target, String name) throws IOException {
    DurableFiles.createFile(target.resolve(name), readManifestFile(source, name));
  }

  private static byte[] readManifestFile(Path source, String name) throws IOException {
    try {
      return Files.readAllBytes(source.resolve(name));
    } catch (IOException exception) {
      if (FileDisk.isDeviceError(String.valueOf(exception.getMessage()))) {
        throw DamagedDataException.createReadError(
            "cannot read %s: %s".formatted(source.resolve(name), exception.getMessage()));
      }
      throw exception;
    }
  }

  /** Creates durable hard links in {@code target} to the selected files of {@code source}. */
  static void linkFiles(Path source, Path target, Predicate<String> nameFilter) throws IOException {
    for (String name : listNames(source)) {
      try {
        if (nameFilter.test(name)) {
          Files.createLink(target.resolve(name), source.resolve(name));
        }
      } catch (NoSuchFileException exception) {
        // The deletion of this obsolete file was already scheduled.
      }
    }
    DurableFiles.syncDirectory(target);
  }

  /** Deletes {@code directory}, which has no subdirectories, if it exists. */
  public static void deleteDirectory(Path directory) throws IOException {
    deleteFiles(directory, listNames(directory));
    Files.deleteIfExists(directory);
  }

  /** Deletes the data files first, so that a crash leaves none without the obsolete marker. */
  static void deleteFiles(Path directory, List<String> sortedNames) throws IOException {
    for (String name : sortedNames) {
      if (name.equals(OBSOLETE_FILE)) {
        DurableFiles.syncDirectory(directory);
      }
      Files.deleteIfExists(directory.resolve(name));
    }
  }

  /**
   * By default RocksDB extracts its library to a new temporary file, which only a clean exit
   * deletes. Here the file has a fixed name and is unlinked once it is mapped.
   */
  static synchronized void loadLibrary(Path directory) throws IOException {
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
}

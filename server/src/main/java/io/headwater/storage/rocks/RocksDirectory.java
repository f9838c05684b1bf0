package io.headwater.storage.rocks;

import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one {@link RocksEngine}. Each database is a numbered subdirectory, a generation,
 * and the highest that is not obsolete is current. An earlier one remains while snapshots read it.
 */
final class RocksDirectory {
  /** Creates {@code directory} with a complete database. */
  interface DatabaseWriter {
    void writeDatabase(Path directory) throws IOException;
  }

  /** Holds the files of an unfinished import. */
  static final String IMPORT_NAME = "import";

  /** Holds a database that is damaged or outdated, until an import has replaced it. */
  static final String DAMAGED_NAME = "damaged";

  private static final String COPY_NAME = "copy";
  private static final String EXPORT_PREFIX = "export-";

  private final Path path;

  /** Prevents the reuse of a number, so that the logged path of a corrupt file never reappears. */
  private final AtomicInteger highestGenerationNumber = new AtomicInteger();

  RocksDirectory(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  /** Returns the group after which the directory is named. */
  int getGroupId() {
    return Integer.parseInt(String.valueOf(path.getFileName()));
  }

  /**
   * Returns the current generation, if any, and deletes the others. No database may be open.
   *
   * @throws DamagedDataException if that generation is incomplete
   */
  @Nullable Path recoverCurrentGeneration() {
    Path current = null;
    for (Path generation : listGenerations().reversed()) {
      if (current == null && RocksFiles.containsDatabase(generation)) {
        current = generation;
      } else {
        deleteGeneration(generation);
      }
    }
    return current;
  }

  /** Returns the path of a generation that does not exist yet. */
  Path prepareGeneration() {
    RocksFiles.runOnDirectory(path, () -> DurableFiles.createDirectories(path));
    return path.resolve(Integer.toString(updateHighestGenerationNumber() + 1));
  }

  Path getExportDirectory(int exportNumber) {
    return path.resolve(EXPORT_PREFIX + exportNumber);
  }

  /** Returns a new generation, which a crash leaves either complete or absent. */
  Path createGeneration(DatabaseWriter writer) {
    return createDatabase(prepareGeneration(), writer);
  }

  /** Returns the new subdirectory {@code target}, which a crash leaves complete or absent. */
  Path createDatabase(Path target, DatabaseWriter writer) {
    Path copy = path.resolve(COPY_NAME);
    RocksFiles.runOnDirectory(
        path,
        () -> {
          RocksFiles.deleteDirectory(copy);
          writer.writeDatabase(copy);
          DurableFiles.renameFile(copy, target);
        });
    return target;
  }

  /** After this call, a restart finds no current generation. */
  void markGenerationsObsolete() {
    updateHighestGenerationNumber();
    for (Path generation : listGenerations()) {
      RocksFiles.runOnDirectory(generation, () -> RocksFiles.markObsolete(generation));
    }
  }

  void deleteGeneration(Path generation) {
    RocksFiles.runOnDirectory(
        generation,
        () -> {
          RocksFiles.markObsolete(generation);
          RocksFiles.deleteDirectory(generation);
        });
  }

  /**
   * Moves the highest generation to {@link #DAMAGED_NAME}, deletes the others, and returns its new
   * path.
   */
  Path quarantineGeneration() {
    List<Path> generations = listGenerations();
    generations.subList(0, generations.size() - 1).forEach(this::deleteGeneration);
    deleteSubdirectory(DAMAGED_NAME);
    Path target = path.resolve(DAMAGED_NAME);
    RocksFiles.runOnDirectory(path, () -> DurableFiles.renameFile(generations.getLast(), target));
    return target;
  }

  /**
   * Deletes what a crash left of copies and exports, whose hard links would retain deleted data
   * files.
   */
  void deleteTemporaryFiles() {
    RocksFiles.listNames(path).stream()
        .filter(name -> name.equals(COPY_NAME) || name.startsWith(EXPORT_PREFIX))
        .forEach(this::deleteSubdirectory);
  }

  /**
   * Links the files of {@code generation}, which must not change any more, into {@link
   * #DAMAGED_NAME}. It reads none of them, and does nothing if the generation is obsolete.
   */
  void retainGeneration(Path generation) {
    if (RocksFiles.isObsolete(generation)) {
      return;
    }
    Path target = path.resolve(DAMAGED_NAME);
    RocksFiles.runOnDirectory(
        path,
        () -> {
          RocksFiles.deleteDirectory(target);
          DurableFiles.createDirectories(target);
          RocksFiles.linkFiles(
              generation,
              target,
              name -> RocksFiles.isDataFile(name) || RocksFiles.isManifestFile(name));
        });
  }

  /** Deletes what an import has received, and the database that it replaces. */
  void deleteImportFiles() {
    deleteSubdirectory(IMPORT_NAME);
    deleteSubdirectory(DAMAGED_NAME);
  }

  void deleteSubdirectory(String name) {
    RocksFiles.runOnDirectory(path, () -> RocksFiles.deleteDirectory(path.resolve(name)));
  }

  private int updateHighestGenerationNumber() {
    List<Integer> numbers = RocksFiles.listNumbers(path);
    return highestGenerationNumber.accumulateAndGet(
        numbers.isEmpty() ? 0 : numbers.getLast(), Math::max);
  }

  private List<Path> listGenerations() {
    return RocksFiles.listNumbers(path).stream()
        .map(number -> path.resolve(number.toString()))
        .toList();
  }
}

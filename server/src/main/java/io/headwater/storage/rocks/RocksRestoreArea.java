package io.headwater.storage.rocks;

import io.headwater.runtime.DurableFiles;
import io.headwater.storage.EngineView;
import io.headwater.storage.Importer;
import io.headwater.storage.Mutation;
import io.headwater.storage.RestoreArea;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link RestoreArea} in a {@link RocksDirectory}. Files arrive in {@code restore-import}, and
 * a complete copy is a database of hard links to them in {@code restore-<copyId>}. Files of store
 * format 2 are migrated instead.
 */
final class RocksRestoreArea implements RestoreArea {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksRestoreArea.class);
  private static final String NAME_PREFIX = "restore-";
  static final String IMPORT_NAME = NAME_PREFIX + "import";
  private static final String UNVERIFIED_NAME = NAME_PREFIX + "unverified";
  private static final String MIGRATED_NAME = NAME_PREFIX + "migrated";

  private final RocksEngineProvider provider;
  private final RocksDirectory directory;
  private final AtomicBoolean hasFiles;
  private @Nullable Importer currentImporter;

  RocksRestoreArea(RocksEngineProvider provider, RocksDirectory directory) {
    this.provider = provider;
    this.directory = directory;
    hasFiles = new AtomicBoolean(!listSubdirectories().isEmpty());
  }

  /** Returns whether the subdirectory {@code name} is that of a complete copy. */
  static boolean isCopyName(String name) {
    return name.matches(NAME_PREFIX + "\\d+");
  }

  @Override
  public synchronized Importer openImporter(long copyId, Consumer<EngineView> verifier) {
    cancelImport();
    Path path = directory.getPath();
    RocksFiles.runOnDirectory(path, () -> DurableFiles.createDirectories(path));
    listSubdirectories().stream()
        .filter(subdirectory -> !subdirectory.endsWith(IMPORT_NAME))
        .forEach(directory::deleteGeneration);
    hasFiles.set(true);
    currentImporter = new CopyImporter(getCopyDirectory(copyId), verifier);
    return currentImporter;
  }

  @Override
  public boolean containsCopy(long copyId) {
    return RocksFiles.containsDatabase(getCopyDirectory(copyId));
  }

  @Override
  public void deleteCopies() {
    if (hasFiles.getAndSet(false)) {
      provider.runInBackground(this::deleteSubdirectories);
    }
  }

  /** Creates the database {@code target} from a copy and the mutations of {@code editor}. */
  void writeEditedCopy(long copyId, Function<EngineView, List<Mutation>> editor, Path target)
      throws IOException {
    RocksFiles.linkDatabase(getCopyDirectory(copyId), target);
    try (RocksDatabase copy = provider.openDatabase(target, RocksOptions.Mode.NO_COMPACTION);
        WriteBatch batch = RocksRedoLog.encodeBatch(editor.apply(copy), copy)) {
      // RocksDB stalls writes for a compaction backlog only if compactions are enabled.
      if (!copy.tryWrite(batch)) {
        throw new IOException("the database in %s stalled its first write".formatted(target));
      }
      copy.flushMemtables();
    }
  }

  private Path getCopyDirectory(long copyId) {
    return directory.getPath().resolve(NAME_PREFIX + copyId);
  }

  /** Waits for the importer's running call, and makes its later calls fail. */
  synchronized void cancelImport() {
    if (currentImporter != null) {
      currentImporter.cancelImport();
    }
    currentImporter = null;
  }

  private synchronized void deleteSubdirectories() {
    cancelImport();
    try {
      listSubdirectories().forEach(directory::deleteGeneration);
    } catch (UncheckedIOException exception) {
      hasFiles.set(true);
      LOGGER.warn("Cannot delete the files of a restore: {}", exception.getMessage());
    }
  }

  private List<Path> listSubdirectories() {
    return RocksFiles.listNames(directory.getPath()).stream()
        .filter(name -> name.startsWith(NAME_PREFIX))
        .map(directory.getPath()::resolve)
        .toList();
  }

  private final class CopyImporter implements Importer {
    private final RocksImporter files = new RocksImporter(directory.getPath().resolve(IMPORT_NAME));
    private final Path copyDirectory;
    private final Consumer<EngineView> verifier;
    private final Path linkedDirectory = directory.getPath().resolve(UNVERIFIED_NAME);

    /**
     * Completes with the unverified copy in the current format. Null until all files are linked.
     */
    private volatile @Nullable CompletableFuture<Path> preparedCopy;

    private volatile @Nullable RocksFormat2Migration migration;

    CopyImporter(Path copyDirectory, Consumer<EngineView> verifier) {
      this.copyDirectory = copyDirectory;
      this.verifier = verifier;
    }

    @Override
    public byte[] createResumeToken() {
      return files.createResumeToken();
    }

    @Override
    public void writeChunk(byte[] chunk) {
      runIfCurrent(() -> files.writeChunk(chunk));
    }

    @Override
    public void finishImport() {
      tryFinishImport(ChronoUnit.CENTURIES.getDuration());
    }

    @Override
    public boolean tryFinishImport(Duration timeout) {
      if (preparedCopy == null) {
        runIfCurrent(this::prepareCopy);
      }
      Path unverified = awaitPreparedCopy(timeout);
      if (unverified == null) {
        return false;
      }
      runIfCurrent(
          () -> {
            try (RocksDatabase copy =
                provider.openDatabase(unverified, RocksOptions.Mode.READ_ONLY)) {
              verifier.accept(copy);
            }
            DurableFiles.renameFile(unverified, copyDirectory);
            if (migration != null) {
              directory.deleteGeneration(linkedDirectory);
              directory.deleteSubdirectory(IMPORT_NAME);
            }
          });
      return true;
    }

    @Override
    public void cancelImport() {
      files.cancelImport();
      RocksFormat2Migration running = migration;
      CompletableFuture<Path> result = preparedCopy;
      if (running != null && result != null) {
        running.cancelMigration();
        var _ = result.handle((_, _) -> true).join();
      }
    }

    private void prepareCopy() throws IOException {
      files.linkDatabase(linkedDirectory);
      preparedCopy =
          LegacyDatabase.hasLegacyFamilies(linkedDirectory)
              ? startMigration()
              : CompletableFuture.completedFuture(linkedDirectory);
    }

    /** A restore runs several copies on each node, so one takes half of the threads. */
    private CompletableFuture<Path> startMigration() {
      ThreadFactory threads = Thread.ofPlatform().name("storage-migration-", 0).daemon().factory();
      int threadCount = RocksFormat2Migration.computeThreadCount(provider.getConfig().coreCount());
      ExecutorService executor =
          Executors.newFixedThreadPool(Math.ceilDiv(threadCount, 2), threads);
      var started =
          new RocksFormat2Migration(linkedDirectory, directory.getGroupId(), executor, _ -> {});
      migration = started;
      Path target = directory.getPath().resolve(MIGRATED_NAME);
      return CompletableFuture.supplyAsync(
          () -> {
            try (executor) {
              started.writeDatabase(provider, target);
              return target;
            }
          },
          task -> threads.newThread(task).start());
    }

    /** Returns null after {@code timeout}, and throws the failure of the migration. */
    private @Nullable Path awaitPreparedCopy(Duration timeout) {
      try {
        return Objects.requireNonNull(preparedCopy)
            .copy()
            .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      } catch (CompletionException exception) {
        throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
      }
    }

    private void runIfCurrent(RocksFiles.Operation operation) {
      synchronized (RocksRestoreArea.this) {
        if (!equals(currentImporter)) {
          throw new IllegalStateException(
              "the copy was canceled, because another restore has begun or the partition has received data");
        }
        RocksFiles.runOnDirectory(directory.getPath(), operation);
      }
    }
  }
}

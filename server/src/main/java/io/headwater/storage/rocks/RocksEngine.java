package io.headwater.storage.rocks;

import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.DurableFiles;
import io.headwater.runtime.WorkerPool;
import io.headwater.storage.BaseRecord;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.DatabaseExporter;
import io.headwater.storage.EmptyView;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Export;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryView;
import io.headwater.storage.Mutation;
import io.headwater.storage.RestoreArea;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Engine} of one partition: a current {@link RocksDatabase}, which the first write
 * creates.
 *
 * <p>After any failed write, flush or compaction, reads continue in the failed database and writes
 * wait. The engine repeatedly tries to open a copy of its durable files and to replay the {@link
 * RocksRedoLog} there, so recovery does not depend on the kind of error
 * (journal/decisions/storage-unit.md).
 */
final class RocksEngine implements Engine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksEngine.class);

  private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(1);

  /** With free space for fewer imports of its size, an import is compacted. */
  private static final int MIN_FREE_IMPORT_COUNT = 4;

  private final RocksEngineProvider provider;
  private final RocksDirectory directory;
  private final RocksRestoreArea restoreArea;

  /** Serializes flushes and changes of {@link #database}. Taken before this object's lock. */
  private final Object lifecycleLock = new Object();

  private final RocksRedoLog redoLog;
  private final WriteThrottle throttle = new WriteThrottle();
  private final List<Runnable> flushCallbacks = new ArrayList<>();

  /** Replaced databases, until their last snapshot or cursor is closed. */
  private final Queue<RocksDatabase> obsoleteDatabases = new ConcurrentLinkedQueue<>();

  private boolean flushScheduled;
  private boolean closed;
  private int exportCount;
  private @Nullable RocksImporter importer;
  private volatile CompletableFuture<Void> lastImportTask = CompletableFuture.completedFuture(null);
  private volatile @Nullable RocksDatabase database;

  /** The size of the batches that no scheduled or running flush covers. */
  private volatile long dirtyBytes;

  /** Why writes wait for a recovery. */
  private volatile @Nullable RuntimeException failure;

  private volatile @Nullable String damage;
  private volatile boolean uncompactedImport;

  /** Whether the next write must delete the files of an import that {@link #tryReopen} ended. */
  private volatile boolean importAbandoned;

  /**
   * Whether {@link #damage} prevents recovery, so that only new contents make the engine writable.
   */
  private boolean unrecoverable;

  /**
   * Opens the current generation of {@code directory}, if any.
   *
   * @throws DamagedDataException if damage prevents that
   */
  RocksEngine(RocksEngineProvider provider, RocksDirectory directory) {
    this.provider = provider;
    this.directory = directory;
    restoreArea = new RocksRestoreArea(provider, directory);
    redoLog = provider.createRedoLog();
    directory.deleteTemporaryFiles();
    Path generation = directory.recoverCurrentGeneration();
    if (generation != null) {
      directory.deleteImportFiles();
      try {
        database = provider.openDatabase(generation, RocksOptions.Mode.NORMAL);
      } catch (UncheckedIOException exception) {
        if (RocksErrors.isLockFailure(exception)) {
          throw exception;
        }
        // A node whose disk is full still starts, and serves reads.
        database = provider.openDatabase(generation, RocksOptions.Mode.READ_ONLY);
        recordFailure(exception);
      }
    }
  }

  @Override
  public byte @Nullable [] getValue(Family family, byte[] key) {
    return this.<byte @Nullable []>readDatabase(current -> current.getValue(family, key), null);
  }

  @Override
  public @Nullable BaseRecord getBaseRecord(byte[] key) {
    return this.<@Nullable BaseRecord>readDatabase(current -> current.getBaseRecord(key), null);
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return readDatabase(
        current -> current.openCursor(family, startKey, endKey), EmptyView.INSTANCE);
  }

  @Override
  public Snapshot openSnapshot() {
    return readDatabase(RocksDatabase::openSnapshot, EmptyView.INSTANCE);
  }

  @Override
  public void runReads(int count, IntConsumer read) {
    provider.getParallelReader().runReads(count, read);
  }

  @Override
  public MemoryView getMemoryView() {
    return (family, key) ->
        this.<byte @Nullable []>readDatabase(current -> current.getCachedValue(family, key), null);
  }

  @Override
  public CompletableFuture<Void> startReads(int count, IntConsumer read) {
    return provider.getParallelReader().startReads(count, read);
  }

  @Override
  public void runInBackground(Runnable task) {
    provider.runInBackground(task);
  }

  @Override
  public @Nullable String getDamage() {
    RocksDatabase current = database;
    return damage != null || current == null ? damage : current.getDamage();
  }

  @Nullable RuntimeException getFailure() {
    return failure;
  }

  long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Applies {@code reader} to the current database; returns {@code emptyResult} without one. */
  <T extends @Nullable Object> T readDatabase(Function<RocksDatabase, T> reader, T emptyResult) {
    for (RocksDatabase current; (current = database) != null; ) {
      try {
        return reader.apply(current);
      } catch (RocksDatabase.ClosedException exception) {
        if (current.equals(database)) {
          throw exception;
        }
      }
    }
    return emptyResult;
  }

  @Override
  public void writeBatch(List<Mutation> mutations) {
    RocksRedoLog.PreparedBatch batch = RocksRedoLog.prepareBatch(mutations);
    provider.retryWrite(() -> provider.hasWriteMemory() && tryWrite(batch));
    provider.limitDirtyBytes();
  }

  @Override
  public void throttleCommit(long byteCount) {
    long delayNanos = throttle.chargeBytes(byteCount);
    if (delayNanos > 0) {
      WorkerPool.runBlocking(() -> provider.stallWriter(delayNanos));
    }
  }

  /** Adapts the throttle to the current backlog, and returns that. One thread calls this. */
  CompactionBacklog updateThrottle() {
    CompactionBacklog backlog =
        readDatabase(current -> current.getCompactor().measureBacklog(), CompactionBacklog.NONE);
    // Without compactions, slower writes would not shorten the backlog.
    throttle.setPressure(readDatabase(RocksDatabase::isCompacting, false) ? backlog.pressure() : 0);
    return backlog;
  }

  @Override
  public synchronized void flush(Runnable callback) {
    flushCallbacks.add(callback);
    scheduleFlush();
  }

  /** Flushes in the background, or recovers after a failure. */
  synchronized void scheduleFlush() {
    provider.addDirtyBytes(-dirtyBytes);
    dirtyBytes = 0;
    if (!flushScheduled && !closed) {
      flushScheduled = true;
      provider.scheduleFlush(
          failure == null ? Duration.ZERO : RECOVERY_INTERVAL,
          () -> runFlush().forEach(Runnable::run));
    }
  }

  @Override
  public long getFileBytes() {
    return readDatabase(RocksDatabase::getFileBytes, 0L);
  }

  @Override
  public long estimateStateBytes(byte[] startKey, byte[] endKey) {
    return readDatabase(current -> current.estimateBytes(Family.STATE, startKey, endKey), 0L);
  }

  @Override
  public void requestCompaction(long liveBytes) {
    callCompactor(compactor -> compactor.requestCompaction(liveBytes));
  }

  @Override
  public void requestStateCompaction(byte[] startKey, byte[] endKey) {
    callCompactor(compactor -> compactor.requestStateCompaction(startKey, endKey));
  }

  private void callCompactor(Consumer<DatabaseCompactor> call) {
    var _ =
        readDatabase(
            current -> {
              call.accept(current.getCompactor());
              return true;
            },
            false);
  }

  @Override
  public void clear() {
    provider.retryWrite(() -> tryClear(/* retainCopy= */ false));
  }

  @Override
  public void replaceRows(List<Mutation> mutations) {
    provider.retryWrite(() -> tryReplace(target -> writeDatabase(target, mutations)));
  }

  @Override
  public boolean tryReopen() {
    synchronized (lifecycleLock) {
      RocksDatabase current = database;
      Path retained = directory.getPath().resolve(RocksDirectory.DAMAGED_NAME);
      if (current == null && !Files.isDirectory(retained)) {
        return true;
      }
      try {
        stopBackgroundWork();
        Path generation =
            directory.createGeneration(
                current != null
                    ? current::linkFiles
                    : target -> RocksFiles.linkDatabase(retained, target));
        replaceContents(openGeneration(generation, RocksOptions.Mode.NORMAL, /* replay= */ false));
      } catch (UncheckedIOException | DamagedDataException | MalformedDataException exception) {
        LOGGER.warn("Storage cannot be reopened: {}", exception.getMessage());
        if (current != null) {
          markUnrecoverable(exception);
        }
        return false;
      }
      cancelImport();
      importAbandoned = true;
      LOGGER.info("Storage was reopened in {}", directory.getPath());
      return true;
    }
  }

  private void writeDatabase(Path target, List<Mutation> mutations) {
    try (RocksDatabase created = provider.openDatabase(target, RocksOptions.Mode.NO_COMPACTION);
        WriteBatch batch = RocksRedoLog.encodeBatch(mutations, created)) {
      if (!created.tryWrite(batch)) {
        throw new IllegalStateException("the new database in %s refused a write".formatted(target));
      }
      created.flushMemtables();
    }
  }

  @Override
  public Export openExport(BiFunction<EngineView, DatabaseExporter, Export> describer) {
    synchronized (lifecycleLock) {
      RocksDatabase current = database;
      if (current == null) {
        throw new IllegalStateException("the engine in %s is empty".formatted(directory.getPath()));
      }
      Path target = directory.getExportDirectory(exportCount++);
      try {
        current.linkFiles(target);
        try (RocksDatabase copy = provider.openDatabase(target, RocksOptions.Mode.READ_ONLY)) {
          return describer.apply(copy, new RocksExporter(provider, target, copy.listLiveFiles()));
        }
      } catch (RuntimeException exception) {
        RocksFiles.runOnDirectory(target, () -> RocksFiles.deleteDirectory(target));
        throw exception;
      }
    }
  }

  @Override
  public byte[] beginImport() {
    provider.retryWrite(() -> tryClear(/* retainCopy= */ true));
    importer = new RocksImporter(directory.getPath().resolve(RocksDirectory.IMPORT_NAME));
    return importer.createResumeToken();
  }

  @Override
  public CompletableFuture<Void> importChunk(byte[] chunk) {
    RocksImporter current = Objects.requireNonNull(importer);
    return submitImportTask(() -> writeChunk(current, chunk));
  }

  /** Tasks of one engine run in order; those of other engines need not wait for their syncs. */
  private CompletableFuture<Void> submitImportTask(Runnable task) {
    CompletableFuture<Void> result =
        lastImportTask.thenRunAsync(task, provider.getImportExecutor());
    lastImportTask = result.exceptionally(_ -> null);
    return result;
  }

  /** The files of an import that has filled the disk would block the log and all other imports. */
  private void writeChunk(RocksImporter target, byte[] chunk) {
    try {
      target.writeChunk(chunk);
    } catch (UncheckedIOException exception) {
      if (RocksErrors.isDiskFull(exception)) {
        directory.deleteSubdirectory(RocksDirectory.IMPORT_NAME);
        provider.compactImports();
      }
      throw exception;
    }
  }

  @Override
  public void finishImport() {
    synchronized (lifecycleLock) {
      replaceDatabase(
          openGeneration(
              directory.createGeneration(Objects.requireNonNull(importer)::linkDatabase)));
      importer = null;
      directory.deleteImportFiles();
    }
    uncompactedImport = true;
    if (directory.getPath().toFile().getUsableSpace() < MIN_FREE_IMPORT_COUNT * getFileBytes()) {
      provider.compactImports();
    }
  }

  /** Closes the file of an unfinished import after its queued chunks, without waiting for them. */
  private void cancelImport() {
    if (importer != null) {
      var _ = submitImportTask(importer::cancelImport);
      importer = null;
    }
  }

  /** Imported files include the sender's overwritten rows, whose space later imports may need. */
  void compactImport() {
    if (readDatabase(current -> current.getCompactor().hasCompletedRequest(), false)) {
      uncompactedImport = false;
    }
    if (uncompactedImport) {
      requestCompaction(Long.MAX_VALUE);
    }
  }

  @Override
  public RestoreArea getRestoreArea() {
    return restoreArea;
  }

  @Override
  public void installRestoredCopy(long copyId, Function<EngineView, List<Mutation>> editor) {
    provider.retryWrite(
        () ->
            failure == null
                && tryReplace(target -> restoreArea.writeEditedCopy(copyId, editor, target)));
  }

  /**
   * Detects a failed compaction, which no write or flush may report. Does not wait for the disk.
   */
  void checkBackgroundWork() {
    RocksDatabase current = database;
    if (current != null && failure == null) {
      try {
        current.checkBackgroundWork();
      } catch (UncheckedIOException | DamagedDataException exception) {
        synchronized (this) {
          if (current.equals(database) && !closed && !unrecoverable) {
            recordFailure(exception);
          }
        }
      } catch (RocksDatabase.ClosedException exception) {
        // The database was replaced meanwhile.
      }
    }
  }

  boolean hasDatabase() {
    return database != null;
  }

  void limitOpenFiles(int fileCount) {
    RocksDatabase current = database;
    if (current != null && failure == null) {
      try {
        current.limitOpenFiles(fileCount);
      } catch (UncheckedIOException
          | DamagedDataException
          | RocksDatabase.ClosedException exception) {
        // RocksDB could not write its options file, or was replaced. The next call repeats this.
      }
    }
  }

  void deleteObsoleteDatabases() {
    for (RocksDatabase obsolete : List.copyOf(obsoleteDatabases)) {
      if (obsolete.closeIfUnused()) {
        directory.deleteGeneration(obsolete.getDirectory());
        obsoleteDatabases.remove(obsolete);
      }
    }
  }

  /** Flushes if possible. Later calls, on cursors and snapshots too, throw an exception. */
  void close() {
    restoreArea.cancelImport();
    synchronized (lifecycleLock) {
      cancelImport();
      runFlush();
      synchronized (this) {
        closed = true;
        redoLog.releaseFirstBatches(redoLog.getBatchCount());
      }
      obsoleteDatabases.forEach(RocksDatabase::close);
      RocksDatabase current = database;
      if (current != null) {
        current.close();
      }
    }
    lastImportTask.join();
  }

  private synchronized boolean tryWrite(RocksRedoLog.PreparedBatch batch) {
    if (closed) {
      throw new RocksDatabase.ClosedException(directory.getPath());
    }
    if (unrecoverable) {
      throw new DamagedDataException(String.valueOf(damage));
    }
    if (failure != null) {
      return false;
    }
    try {
      RocksDatabase current = database;
      if (current == null) {
        directory.deleteSubdirectory(RocksDirectory.IMPORT_NAME);
        current = openGeneration(directory.prepareGeneration());
        database = current;
      }
      if (importAbandoned) {
        directory.deleteImportFiles();
        importAbandoned = false;
      }
      if (!redoLog.tryWrite(batch, current)) {
        return false;
      }
    } catch (UncheckedIOException | DamagedDataException exception) {
      recordFailure(exception);
      return false;
    }
    if (!flushScheduled) {
      dirtyBytes += batch.byteCount();
      provider.addDirtyBytes(batch.byteCount());
    }
    return true;
  }

  private boolean tryReplace(RocksDirectory.DatabaseWriter writer) {
    synchronized (lifecycleLock) {
      try {
        Path generation = directory.createGeneration(writer);
        replaceContents(openGeneration(generation, RocksOptions.Mode.NORMAL, /* replay= */ false));
        return true;
      } catch (UncheckedIOException exception) {
        recordFailure(exception);
        return false;
      }
    }
  }

  /** With {@code retainCopy}, the files remain until an import has proved another copy intact. */
  private boolean tryClear(boolean retainCopy) {
    synchronized (lifecycleLock) {
      cancelImport();
      try {
        stopBackgroundWork();
        RocksDatabase current = database;
        if (!retainCopy) {
          directory.deleteImportFiles();
        } else if (current != null) {
          directory.retainGeneration(current.getDirectory());
        }
        directory.markGenerationsObsolete();
      } catch (UncheckedIOException exception) {
        recordFailure(exception);
        return false;
      }
      replaceContents(null);
      return true;
    }
  }

  /** Makes all batches durable, and returns the callbacks that are due. */
  private List<Runnable> runFlush() {
    synchronized (lifecycleLock) {
      int batchCount;
      int callbackCount;
      synchronized (this) {
        flushScheduled = false;
        if (closed || unrecoverable) {
          return List.of();
        }
        batchCount = redoLog.getBatchCount();
        callbackCount = flushCallbacks.size();
      }
      try {
        if (failure != null) {
          recoverDatabase();
        } else if (batchCount > 0) {
          Objects.requireNonNull(database).flushMemtables();
          synchronized (this) {
            redoLog.releaseFirstBatches(batchCount);
          }
        }
      } catch (UncheckedIOException | DamagedDataException exception) {
        recordFailure(exception);
        return List.of();
      }
      synchronized (this) {
        List<Runnable> dueCallbacks = List.copyOf(flushCallbacks.subList(0, callbackCount));
        flushCallbacks.subList(0, callbackCount).clear();
        return dueCallbacks;
      }
    }
  }

  private synchronized void recordFailure(RuntimeException exception) {
    if (unrecoverable) {
      return;
    }
    if (exception instanceof DamagedDataException) {
      damage = exception.getMessage();
    }
    RocksDatabase current = database;
    if (failure == null) {
      LOGGER.warn("Storage failed, and its writes wait: {}", exception.getMessage());
      failure = exception;
      if (current != null) {
        current.stopBackgroundWork(false);
      }
    }
    scheduleFlush();
  }

  /** No write changes the redo log meanwhile, because {@link #failure} is set. */
  private void recoverDatabase() {
    RocksDatabase failed = database;
    stopBackgroundWork();
    damage = getDamage();
    try {
      replaceDatabase(
          openGeneration(
              failed == null
                  ? directory.prepareGeneration()
                  : directory.createGeneration(failed::linkFiles)));
      LOGGER.info("Storage resumed in {}", directory.getPath());
    } catch (DamagedDataException exception) {
      LOGGER.error("Storage cannot recover: {}", exception.getMessage());
      markUnrecoverable(exception);
      throw exception;
    }
  }

  private synchronized void markUnrecoverable(RuntimeException cause) {
    damage = cause.getMessage();
    unrecoverable = true;
    failure = null;
    redoLog.releaseFirstBatches(redoLog.getBatchCount());
  }

  /** Opens {@code generation} and makes the redo log durable in it; deletes it if that fails. */
  private RocksDatabase openGeneration(Path generation) {
    // The next compaction would fail on the same damage.
    RocksOptions.Mode mode =
        damage == null ? RocksOptions.Mode.NORMAL : RocksOptions.Mode.NO_COMPACTION;
    return openGeneration(generation, mode, /* replay= */ true);
  }

  private RocksDatabase openGeneration(Path generation, RocksOptions.Mode mode, boolean replay) {
    RocksDatabase opened = null;
    try {
      opened = provider.openDatabase(generation, mode);
      // RocksDB does not sync the parent of a directory that it creates.
      RocksFiles.runOnDirectory(generation, () -> DurableFiles.syncDirectory(directory.getPath()));
      if (replay) {
        replayBatches(opened);
      }
      return opened;
    } catch (RuntimeException exception) {
      if (opened != null) {
        opened.close();
      }
      directory.deleteGeneration(generation);
      throw exception;
    }
  }

  private void replayBatches(RocksDatabase target) {
    for (RocksRedoLog.Batch batch : redoLog.findMissingBatches(target)) {
      provider.retryWrite(
          () -> {
            target.checkBackgroundWork();
            return target.tryWrite(batch.nativeBatch());
          });
    }
    target.flushMemtables();
  }

  private void stopBackgroundWork() {
    RocksDatabase current = database;
    if (current != null) {
      current.stopBackgroundWork(true);
    }
  }

  /** Ends the damage of the current database, and discards its unflushed batches. */
  private synchronized void replaceContents(@Nullable RocksDatabase next) {
    replaceDatabase(next);
    damage = null;
    unrecoverable = false;
    importAbandoned = false;
    scheduleFlush();
  }

  private synchronized void replaceDatabase(@Nullable RocksDatabase next) {
    RocksDatabase previous = database;
    database = next;
    failure = null;
    redoLog.releaseFirstBatches(redoLog.getBatchCount());
    if (previous != null) {
      obsoleteDatabases.add(previous);
    }
  }
}

package io.headwater.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ordered key-value store of one partition, without a log of its own. After a crash it holds a
 * prefix of its writes, across all families, that includes every flushed write. Thread-safe.
 */
public interface Engine extends EngineView {
  /** An immutable view. No read may run during or after {@link #close}. */
  interface Snapshot extends EngineView, AutoCloseable {
    @Override
    void close();
  }

  /**
   * Applies {@code mutations} atomically and in order. Takes ownership of their arrays. Waits while
   * the disk fails or flushes lag.
   *
   * @throws DamagedDataException if damage prevents all writes until {@link #clear}
   */
  void writeBatch(List<Mutation> mutations);

  /**
   * Sleeps briefly while compactions are behind. The partition's thread calls this after each
   * commit, with the {@code byteCount} that the commit adds to a later {@link #writeBatch}.
   */
  default void throttleCommit(long byteCount) {}

  Snapshot openSnapshot();

  /** Returns the description of a corrupt file that the engine holds, or null. Never blocks. */
  default @Nullable String getDamage() {
    return null;
  }

  /** Returns the size of the data files. Never blocks. */
  default long getFileBytes() {
    return 0;
  }

  /** Returns the size of a key range of {@link Family#STATE} in the files, with deleted rows. */
  default long estimateStateBytes(byte[] startKey, byte[] endKey) {
    return 0;
  }

  /**
   * Frees the space of the overwritten and deleted rows, in the background. Each step waits until
   * the disk has space for its output, which has at most {@code liveBytes}.
   */
  default void requestCompaction(long liveBytes) {}

  /** Frees the space of the deleted rows in a key range of {@link Family#STATE}, likewise. */
  default void requestStateCompaction(byte[] startKey, byte[] endKey) {}

  /** Deletes all rows and files, durably. Open snapshots and cursors keep their contents. */
  void clear();

  /** Replaces all rows and files with {@code mutations}, atomically and durably. Ends damage. */
  void replaceRows(List<Mutation> mutations);

  /**
   * Opens the durable rows again or, if there are none, those that damage or {@link #beginImport}
   * has set aside. Ends damage. Returns false if that fails; no file is lost then.
   */
  boolean tryReopen();

  /** Starts a copy of the durable rows, which {@code describer} may read before it returns. */
  Export openExport(BiFunction<EngineView, DatabaseExporter, Export> describer);

  /** See {@link PartitionStore#beginImport}. One thread calls this and the next two methods. */
  byte[] beginImport();

  CompletableFuture<Void> importChunk(byte[] chunk);

  /** Makes the imported rows current and durable. */
  void finishImport();

  RestoreArea getRestoreArea();

  /**
   * Replaces all rows, atomically and durably, with those of a copy in the {@link RestoreArea}
   * after the mutations that {@code editor} returns for it. Waits while the disk fails.
   */
  void installRestoredCopy(long copyId, Function<EngineView, List<Mutation>> editor);

  /** Runs {@code callback}, on any thread, once all earlier writes are durable. Does not block. */
  void flush(Runnable callback);

  /** Runs {@code task}, on another thread if the engine has any. Nobody waits for its result. */
  default void runInBackground(Runnable task) {
    task.run();
  }

  MemoryView getMemoryView();

  /** Like {@link #runReads}, but on other threads only. */
  CompletableFuture<Void> startReads(int count, IntConsumer read);
}

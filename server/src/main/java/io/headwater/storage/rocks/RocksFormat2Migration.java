package io.headwater.storage.rocks;

import io.headwater.record.Key;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import io.headwater.storage.migration.Format2Converter;
import io.headwater.storage.migration.LegacyPartition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Rewrites one database of store format 2 as a new database, and leaves the old one unchanged. Its
 * methods throw {@link DamagedDataException} if the old one is damaged.
 */
final class RocksFormat2Migration {
  /** A smaller database gets one file per family, to save descriptors; a larger, one per group. */
  static final long MIN_DIVIDED_BYTES = 128L << 20;

  /** A thread holds up to three records of the largest size, and an array for a fourth. */
  private static final long HEAP_BYTES_PER_THREAD = 96L << 20;

  private static final int STATE_BATCH_BYTES = 1 << 20;
  private static final int STATE_BATCHES_PER_FLUSH = 16;

  private final Path source;
  private final int partition;
  private final long sourceBytes;
  private final Executor executor;
  private final LongConsumer progress;
  private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();

  /**
   * @param executor converts the keys; the caller's thread must not be one of its threads
   * @param progress gets the share of the old files' bytes of each finished slot group
   */
  RocksFormat2Migration(Path source, int partition, Executor executor, LongConsumer progress) {
    this.source = source;
    this.partition = partition;
    this.executor = executor;
    this.progress = progress;
    sourceBytes = RocksFiles.measureDataFiles(source);
  }

  /** Returns the number of threads that may convert keys on a node with {@code coreCount} cores. */
  static int computeThreadCount(int coreCount) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, coreCount);
  }

  /** Reads what {@link #writeDatabase} would read. */
  void verifyRows() {
    readPartition(
        converter -> {
          runFileTasks(firstGroup -> convertGroups(converter, firstGroup, _ -> {}));
          converter.convertState(_ -> {});
        });
  }

  /** Creates the durable database {@code target}, which is empty if the old one has no header. */
  void writeDatabase(RocksEngineProvider provider, Path target) {
    try (RocksDatabase database = provider.openDatabase(target, RocksOptions.Mode.NO_COMPACTION)) {
      readPartition(
          converter -> {
            runFileTasks(firstGroup -> writeFiles(converter, firstGroup, database));
            var stateWriter = new StateWriter(database);
            converter.convertState(stateWriter::addRow);
            stateWriter.finishWrites();
          });
    }
  }

  /** Makes a running or later call throw at its next row. Thread-safe. */
  void cancelMigration() {
    firstFailure.compareAndSet(null, new CancellationException("the migration was canceled"));
  }

  private void readPartition(Consumer<Format2Converter> reader) {
    try (var database = new LegacyDatabase(source, false)) {
      LegacyPartition stored = LegacyPartition.openPartition(database, partition);
      if (stored == null) {
        progress.accept(sourceBytes);
      } else {
        reader.accept(new Format2Converter(stored));
      }
    }
  }

  private int getGroupsPerFile() {
    return sourceBytes < MIN_DIVIDED_BYTES ? Key.SLOT_GROUP_COUNT : 1;
  }

  /** Calls {@code task} with the first slot group of each file, and waits for all calls. */
  private void runFileTasks(IntConsumer task) {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (int group = 0; group < Key.SLOT_GROUP_COUNT; group += getGroupsPerFile()) {
      int firstGroup = group;
      tasks.add(CompletableFuture.runAsync(() -> runFileTask(task, firstGroup), executor));
    }
    try {
      CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException exception) {
      throwFirstFailure();
      throw exception;
    }
  }

  private void runFileTask(IntConsumer task, int firstGroup) {
    try {
      task.accept(firstGroup);
    } catch (RuntimeException failure) {
      firstFailure.compareAndSet(null, failure);
      throw failure;
    }
  }

  private void writeFiles(Format2Converter converter, int firstGroup, RocksDatabase target) {
    try (var metadata = new TableFileWriter(target, Family.METADATA, firstGroup);
        var records = new TableFileWriter(target, Family.RECORDS, firstGroup)) {
      convertGroups(
          converter,
          firstGroup,
          row ->
              (row.family() == Family.RECORDS ? records : metadata).putRow(row.key(), row.value()));
      metadata.ingestFile();
      records.ingestFile();
    }
  }

  private void convertGroups(
      Format2Converter converter, int firstGroup, Consumer<Mutation.Put> output) {
    for (int group = firstGroup; group < firstGroup + getGroupsPerFile(); group++) {
      converter.convertSlotGroup(
          group,
          row -> {
            throwFirstFailure();
            output.accept(row);
          });
      progress.accept(
          sourceBytes * (group + 1) / Key.SLOT_GROUP_COUNT
              - sourceBytes * group / Key.SLOT_GROUP_COUNT);
    }
  }

  private void throwFirstFailure() {
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Writes STATE through the memtable, which sorts the index rows whose order has changed. */
  private final class StateWriter {
    private final RocksDatabase target;
    private final List<Mutation> rows = new ArrayList<>();
    private long rowBytes;
    private int batchCount;

    StateWriter(RocksDatabase target) {
      this.target = target;
    }

    void addRow(Mutation.Put row) {
      throwFirstFailure();
      rows.add(row);
      rowBytes += row.key().length + row.value().length;
      if (rowBytes >= STATE_BATCH_BYTES) {
        // Without the format row, successive files barely overlap, so compactions only move them.
        writeBatch(new RocksBatchEncoder(rows).createBatch(target));
        if (++batchCount % STATE_BATCHES_PER_FLUSH == 0) {
          target.flushMemtables();
        }
      }
    }

    void finishWrites() {
      writeBatch(RocksRedoLog.encodeBatch(rows, target));
      target.flushMemtables();
    }

    private void writeBatch(WriteBatch batch) {
      try (batch) {
        while (!target.tryWrite(batch)) {
          target.flushMemtables();
        }
      }
      rows.clear();
      rowBytes = 0;
    }
  }
}

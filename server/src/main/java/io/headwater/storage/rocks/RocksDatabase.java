package io.headwater.storage.rocks;

import io.headwater.runtime.WorkerPool;
import io.headwater.storage.BaseRecord;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine.Snapshot;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryView;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One open RocksDB database with a column family per {@link Family}, without a write-ahead log and
 * with atomic flushes. Reads continue after a flush or a compaction has failed. Thread-safe.
 */
final class RocksDatabase implements Snapshot {
  /** A call came after {@link #close}. */
  static final class ClosedException extends IllegalStateException {
    ClosedException(Path directory) {
      super("the database in %s is closed".formatted(directory));
    }
  }

  interface NativeCall<T extends @Nullable Object> {
    T runCall() throws RocksDBException;
  }

  private static final int RECORD_READS_PER_FILL = 16;

  private final Path directory;
  private final RocksOptions.Mode mode;
  private final boolean readOnly;
  private final RocksOptions.DatabaseOptions options;
  private final ParallelReader parallelReader;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();

  /** A write that waits inside RocksDB can wait forever after a failed compaction. */
  private final WriteOptions writeOptions =
      new WriteOptions().setDisableWAL(true).setNoSlowdown(true);

  private final ReadOptions readOptions = new ReadOptions();
  private final ReadOptions uncachedReadOptions = new ReadOptions().setFillCache(false);
  private final ReadOptions memoryReadOptions =
      new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);

  /** Native calls hold it shared, because a call on a closed database would crash the process. */
  private final StampedLock closeLock = new StampedLock();

  private final Set<NativeResource> openResources = ConcurrentHashMap.newKeySet();
  private final DatabaseCompactor compactor;
  private boolean closed;
  private volatile int maxOpenFiles;
  private volatile @Nullable String damage;

  /**
   * Opens or creates the database in {@code directory}.
   *
   * @throws DamagedDataException if a file is corrupt, unreadable or missing
   * @throws java.io.UncheckedIOException for other failures, such as a full disk
   */
  RocksDatabase(
      Path directory,
      RocksOptions sharedOptions,
      RocksOptions.Mode mode,
      ParallelReader parallelReader,
      CompactionScheduler compactionScheduler,
      CompactionSpace compactionSpace) {
    this.directory = directory;
    this.mode = mode;
    readOnly = mode == RocksOptions.Mode.READ_ONLY;
    this.parallelReader = parallelReader;
    options = sharedOptions.createDatabaseOptions(mode);
    maxOpenFiles = options.options().maxOpenFiles();
    List<ColumnFamilyDescriptor> families = options.families();
    try {
      database =
          readOnly
              ? RocksDB.openReadOnly(options.options(), directory.toString(), families, handles)
              : RocksDB.open(options.options(), directory.toString(), families, handles);
    } catch (RocksDBException exception) {
      closeOptions();
      throw RocksErrors.translateException(directory, exception);
    }
    compactor =
        new DatabaseCompactor(
            this, sharedOptions.createPolicies(), compactionScheduler, compactionSpace);
  }

  /** Throws unless each family has the identifier that {@link RocksBatchEncoder} assumes. */
  @SuppressWarnings("EnumOrdinal")
  void checkFamilyIds() {
    for (Family family : Family.values()) {
      int familyId = getHandle(family).getID();
      if (familyId != family.ordinal()) {
        throw new DamagedDataException(
            "database in %s: column family %s has id=%d; expected %d"
                .formatted(directory, family, familyId, family.ordinal()));
      }
    }
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the last damage that a call has found in this database's files, if any. */
  @Nullable String getDamage() {
    return damage;
  }

  RocksDB getNativeDatabase() {
    return database;
  }

  @SuppressWarnings("EnumOrdinal")
  ColumnFamilyHandle getHandle(Family family) {
    return handles.get(family.ordinal());
  }

  /** Returns the sum of the numeric RocksDB property {@code name} over all families. */
  long getPropertySum(String name) {
    return callDatabase(() -> database.getAggregatedLongProperty(name));
  }

  long getFileBytes() {
    return callDatabase(() -> options.fileManager().getTotalSize());
  }

  /** Returns the size of a key range in the table files. May read their indexes. */
  long estimateBytes(Family family, byte[] startKey, byte[] endKey) {
    return callDatabase(
        () -> {
          try (var start = new Slice(startKey);
              var end = new Slice(endKey)) {
            return database
                .getApproximateSizes(
                    getHandle(family),
                    List.of(new Range(start, end)),
                    SizeApproximationFlag.INCLUDE_FILES)[0];
          }
        });
  }

  DatabaseCompactor getCompactor() {
    return compactor;
  }

  /** Returns whether this database was opened with compactions. */
  boolean isCompacting() {
    return mode == RocksOptions.Mode.NORMAL;
  }

  @Override
  public byte @Nullable [] getValue(Family family, byte[] key) {
    return this.<byte @Nullable []>callDatabase(
        () -> readValue(family, selectReadOptions(family), key));
  }

  @Override
  public @Nullable BaseRecord getBaseRecord(byte[] key) {
    return this.<@Nullable BaseRecord>callDatabase(
        () -> {
          byte[] storedValue =
              database.get(getHandle(Family.RECORDS), selectReadOptions(Family.RECORDS), key);
          return storedValue == null ? null : ValueCompressor.decodeBaseRecord(storedValue);
        });
  }

  /** See {@link MemoryView}. The block cache holds too few records to be worth a lookup. */
  byte @Nullable [] getCachedValue(Family family, byte[] key) {
    if (family == Family.RECORDS) {
      throw new MemoryView.UncachedRowException();
    }
    return this.<byte @Nullable []>callInMemory(
        () -> {
          try {
            return readValue(family, memoryReadOptions, key);
          } catch (RocksDBException exception) {
            if (RocksErrors.hasCode(exception, Status.Code.Incomplete)) {
              throw new MemoryView.UncachedRowException();
            }
            throw exception;
          }
        });
  }

  private byte @Nullable [] readValue(Family family, ReadOptions options, byte[] key)
      throws RocksDBException {
    byte[] storedValue = database.get(getHandle(family), options, key);
    return storedValue == null ? null : ValueCompressor.decodeValue(family, storedValue);
  }

  /**
   * The record cache keeps the records that are read, so their blocks would only displace metadata.
   * A few record reads still fill the block cache, because only those cache index partitions.
   */
  private ReadOptions selectReadOptions(Family family) {
    return family != Family.RECORDS
            || ThreadLocalRandom.current().nextInt(RECORD_READS_PER_FILL) == 0
        ? readOptions
        : uncachedReadOptions;
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return callDatabase(() -> new RocksCursor(family, startKey, endKey, null));
  }

  @Override
  public void runReads(int count, IntConsumer read) {
    parallelReader.runReads(count, read);
  }

  Snapshot openSnapshot() {
    return callInMemory(RocksSnapshot::new);
  }

  /** Changes the limit on this database's descriptors. One thread calls this. */
  void limitOpenFiles(int fileCount) {
    if (fileCount != maxOpenFiles) {
      callDatabase(
          () -> {
            database.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(fileCount).build());
            return true;
          });
      maxOpenFiles = fileCount;
    }
  }

  /** Returns false during a write stall. Throws the error of a failed flush or compaction. */
  boolean tryWrite(WriteBatch batch) {
    return callDatabase(
        () -> {
          try {
            database.write(writeOptions, batch);
            return true;
          } catch (RocksDBException exception) {
            if (RocksErrors.hasCode(exception, Status.Code.Incomplete)) {
              return false;
            }
            throw exception;
          }
        });
  }

  /** Returns once all earlier writes are durable. */
  void flushMemtables() {
    callDatabase(
        () -> {
          try (FlushOptions flushOptions = new FlushOptions().setAllowWriteStall(true)) {
            database.flush(flushOptions, handles);
          }
          options.updateDeletionRate();
          return true;
        });
    compactor.checkFiles();
  }

  /**
   * Throws if a flush or a compaction has ever failed. RocksJava's event listener cannot report
   * this: it does not know the error reason of a flush without a write-ahead log.
   */
  void checkBackgroundWork() {
    RuntimeException compactionFailure = compactor.getFailure();
    if (compactionFailure != null) {
      throw compactionFailure;
    }
    if (getPropertySum("rocksdb.background-errors") > 0) {
      try (WriteBatch emptyBatch = new WriteBatch()) {
        tryWrite(emptyBatch);
      }
      // Only a lack of space leaves the database writable.
      throw RocksErrors.createNoSpaceException(directory);
    }
  }

  /** Creates the directory {@code target} with the durable contents, sharing the data files. */
  void linkFiles(Path target) {
    callDatabase(
        () -> {
          // A read-only database deletes no file, and refuses both calls.
          if (!readOnly) {
            database.disableFileDeletions();
          }
          try {
            RocksFiles.runOnDirectory(target, () -> RocksFiles.linkDatabase(directory, target));
          } finally {
            if (!readOnly) {
              database.enableFileDeletions();
            }
          }
          return true;
        });
  }

  /** Returns the names of the files that opening this database needs. */
  List<String> listLiveFiles() {
    return callDatabase(() -> database.getLiveFiles(false)).files.stream()
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .filter(name -> RocksFiles.isDataFile(name) || RocksFiles.isManifestFile(name))
        .sorted()
        .toList();
  }

  /** Ends flushes and compactions permanently; a waiting {@link #flushMemtables} then fails. */
  void stopBackgroundWork(boolean waitForJobs) {
    compactor.stopJobs();
    callDatabase(
        () -> {
          database.cancelAllBackgroundWork(waitForJobs);
          return true;
        });
  }

  /**
   * Ends all compactions, and closes the database unless it has an open snapshot or cursor. Returns
   * whether it is closed.
   */
  boolean closeIfUnused() {
    cancelJobs();
    return openResources.isEmpty() && closeDatabase(false);
  }

  /** Discards unflushed writes. Later calls, on cursors and snapshots too, throw an exception. */
  @Override
  public void close() {
    cancelJobs();
    closeDatabase(true);
  }

  /** A running job holds {@link #closeLock}. */
  private void cancelJobs() {
    try {
      stopBackgroundWork(false);
    } catch (ClosedException exception) {
      // No job is left.
    }
  }

  private boolean closeDatabase(boolean releaseResources) {
    long stamp = closeLock.writeLock();
    try {
      if (!closed && (releaseResources || openResources.isEmpty())) {
        closed = true;
        openResources.forEach(NativeResource::releaseResource);
        handles.forEach(ColumnFamilyHandle::close);
        database.close();
        closeOptions();
      }
      return closed;
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  private void closeOptions() {
    readOptions.close();
    uncachedReadOptions.close();
    memoryReadOptions.close();
    writeOptions.close();
    options.close();
  }

  /** Runs {@code call} unless the database is closed, and translates its exception. */
  <T extends @Nullable Object> T callDatabase(NativeCall<T> call) {
    return WorkerPool.<T>callBlocking(() -> callInMemory(call));
  }

  /** Like {@link #callDatabase}, for a {@code call} that needs no disk. */
  private <T extends @Nullable Object> T callInMemory(NativeCall<T> call) {
    long stamp = closeLock.readLock();
    try {
      if (closed) {
        throw new ClosedException(directory);
      }
      return call.runCall();
    } catch (RocksDBException exception) {
      RuntimeException failure = RocksErrors.translateException(directory, exception);
      if (failure instanceof DamagedDataException) {
        damage = failure.getMessage();
      }
      throw failure;
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Native objects that are released once, by their user or when the database closes. */
  private abstract class NativeResource implements AutoCloseable {
    private boolean released;

    abstract void releaseResource();

    final <T extends @Nullable Object> T callResource(NativeCall<T> call) {
      if (released) {
        throw new IllegalStateException(getClass().getSimpleName() + " is closed");
      }
      return callDatabase(call);
    }

    @Override
    public final void close() {
      long stamp = closeLock.readLock();
      try {
        if (!closed && openResources.remove(this)) {
          released = true;
          releaseResource();
        }
      } finally {
        closeLock.unlockRead(stamp);
      }
    }
  }

  private final class RocksSnapshot extends NativeResource implements Snapshot {
    private final org.rocksdb.Snapshot snapshot = database.getSnapshot();
    private final ReadOptions snapshotOptions = new ReadOptions().setSnapshot(snapshot);

    RocksSnapshot() {
      openResources.add(this);
    }

    /**
     * Fills the block cache with records too. A snapshot does not fill the record cache, and
     * fullsync reads neighboring keys, once for each sink.
     */
    @Override
    public byte @Nullable [] getValue(Family family, byte[] key) {
      return this.<byte @Nullable []>callResource(() -> readValue(family, snapshotOptions, key));
    }

    @Override
    public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
      return callResource(() -> new RocksCursor(family, startKey, endKey, snapshot));
    }

    @Override
    public void runReads(int count, IntConsumer read) {
      parallelReader.runReads(count, read);
    }

    @Override
    void releaseResource() {
      snapshotOptions.close();

      database.releaseSnapshot(snapshot);
    }
  }

  private final class RocksCursor extends NativeResource implements Cursor {
    private static final byte[] NO_BYTES = {};

    private final Family family;
    private final Slice upperBound;
    private final ReadOptions cursorOptions;
    private final RocksIterator iterator;
    private byte @Nullable [] pendingSeekKey;
    private boolean exhausted;
    private byte[] key = NO_BYTES;
    private byte[] value = NO_BYTES;

    RocksCursor(
        Family family, byte[] startKey, byte[] endKey, org.rocksdb.@Nullable Snapshot snapshot) {
      this.family = family;
      upperBound = new Slice(endKey);
      cursorOptions =
          new ReadOptions()
              .setFillCache(false)
              .setIterateUpperBound(upperBound)
              .setSnapshot(snapshot);
      iterator = database.newIterator(getHandle(family), cursorOptions);
      pendingSeekKey = startKey;
      openResources.add(this);
    }

    @Override
    public boolean advanceRow() {
      return !exhausted && callResource(this::readNextRow);
    }

    @Override
    public byte[] getKey() {
      return key;
    }

    @Override
    public byte[] getValue() {
      return value;
    }

    @Override
    void releaseResource() {
      iterator.close();
      cursorOptions.close();
      upperBound.close();
    }

    private boolean readNextRow() throws RocksDBException {
      if (pendingSeekKey == null) {
        iterator.next();
      } else {
        iterator.seek(pendingSeekKey);
        pendingSeekKey = null;
      }
      if (!iterator.isValid()) {
        exhausted = true;
        iterator.status();
        return false;
      }
      key = iterator.key();
      value = ValueCompressor.decodeValue(family, iterator.value());
      return true;
    }
  }
}

package io.headwater.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB database with a column family per {@link Family}, without a write-ahead log and with
 * atomic flushes. While the disk is full, reads continue, and writes and flushes wait for space.
 */
public final class RocksEngine implements Engine {
  /** Learns that a flush or a compaction failed for a reason other than a full disk. */
  public interface FailureListener {
    /**
     * The engine accepts no more writes. Called once, on any thread; must not block or close the
     * engine.
     *
     * @param failure a {@link DamagedDataException} means that the next {@link #openEngine}
     *     disables compactions. It throws one too if they were disabled already, or after {@link
     *     #abandonDatabase}.
     */
    void onEngineFailed(RuntimeException failure);
  }

  private interface NativeCall<T extends @Nullable Object> {
    T runCall() throws RocksDBException;
  }

  private static final Duration FULL_DISK_RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int RECORD_READS_PER_FILL = 16;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

  private final MemoryBudget budget;
  private final RocksHealth health;
  private final RocksOptions options;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final int[] familyIds;
  private final WriteOptions writeOptions;
  private final ReadOptions readOptions;
  private final ReadOptions uncachedReadOptions;
  private final FlushCoalescer flushCoalescer;
  private final ParallelReader parallelReader = new ParallelReader();

  /** Native calls hold it shared, because a call on a closed database would crash the process. */
  private final StampedLock closeLock = new StampedLock();

  private final Set<NativeResource> openResources = ConcurrentHashMap.newKeySet();
  private boolean closed;

  RocksEngine(
      Path directory,
      MemoryBudget budget,
      FailureListener listener,
      RocksOptions.Adjuster optionsAdjuster) {
    RocksDirectory.prepareDirectory(directory);
    this.budget = budget;
    health = new RocksHealth(directory, listener);
    options = new RocksOptions(budget, optionsAdjuster);
    if (health.isCompactionDisabled()) {
      options
          .getDescriptors()
          .forEach(family -> family.getOptions().setDisableAutoCompactions(true));
    }
    try {
      database =
          RocksDB.open(
              options.getDatabaseOptions(),
              directory.toString(),
              options.getDescriptors(),
              handles);
    } catch (RocksDBException exception) {
      options.close();
      throw health.translateOpenException(exception);
    }
    familyIds = handles.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
    writeOptions = new WriteOptions().setDisableWAL(true);
    readOptions = new ReadOptions();
    uncachedReadOptions = new ReadOptions().setFillCache(false);
    ScheduledExecutorService maintenanceExecutor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("storage-flush").daemon().factory());
    flushCoalescer = new FlushCoalescer(maintenanceExecutor, this::flushMemtables);
    // The exception of a failed engine ends the probes; the listener has received it by then.
    var _ =
        maintenanceExecutor.scheduleWithFixedDelay(
            this::probeHealth, 0, PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Opens or creates the database in {@code directory}.
   *
   * @param memoryBytes the limit on all of storage's memory outside the Java heap; at least 32 MiB
   * @throws DamagedDataException if the database is beyond use; see {@link #quarantineDirectory}
   * @throws java.io.UncheckedIOException for other failures, such as a directory in use
   */
  public static RocksEngine openEngine(Path directory, long memoryBytes, FailureListener listener) {
    return new RocksEngine(
        directory, new MemoryBudget(memoryBytes), listener, RocksOptions.Adjuster.NONE);
  }

  /**
   * Renames a closed, damaged database, so that {@link #openEngine} creates an empty one. Replaces
   * the database that an earlier call left. Returns the new path.
   */
  public static Path quarantineDirectory(Path directory) {
    return RocksDirectory.quarantineDirectory(directory);
  }

  /** Returns whether writes are waiting for disk space. */
  public boolean isDiskFull() {
    return health.isDiskFull();
  }

  /**
   * Returns the sum of a numeric RocksDB property, such as {@code rocksdb.total-sst-files-size}.
   */
  public long getPropertySum(String name) {
    return callDatabase(() -> database.getAggregatedLongProperty(name));
  }

  @Override
  public boolean hasCorruptFile() {
    return health.getCorruption() != null;
  }

  /** If {@link #hasCorruptFile}, marks the database as beyond use and tells the listener. */
  public void abandonDatabase() {
    RocksDBException corruption = health.getCorruption();
    if (corruption != null) {
      health.reportFailure(corruption, RocksDirectory.DAMAGE_MARKER);
    }
  }

  @Override
  public long getRecordCacheBytes() {
    return budget.getRecordCacheBytes();
  }

  @Override
  public double getFlushPhase() {
    return ThreadLocalRandom.current().nextDouble();
  }

  @Override
  public void runInBackground(Runnable task) {
    var _ = CompletableFuture.runAsync(task);
  }

  RocksDB getDatabase() {
    return database;
  }

  @SuppressWarnings("EnumOrdinal")
  ColumnFamilyHandle getHandle(Family family) {
    return handles.get(family.ordinal());
  }

  @Override
  public byte @Nullable [] getValue(Family family, byte[] key) {
    ReadOptions options = shouldFillCache(family) ? readOptions : uncachedReadOptions;
    return this.<byte @Nullable []>callDatabase(
        () -> database.get(getHandle(family), options, key));
  }

  /**
   * The record cache keeps the records that are read, so their blocks would only displace metadata.
   * A few record reads still fill the block cache, because only those cache index partitions.
   */
  private static boolean shouldFillCache(Family family) {
    return family != Family.RECORDS
        || ThreadLocalRandom.current().nextInt(RECORD_READS_PER_FILL) == 0;
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return callDatabase(() -> new RocksCursor(family, startKey, endKey, null));
  }

  @Override
  public void runReads(int count, IntConsumer read) {
    parallelReader.runReads(count, read);
  }

  @Override
  public void writeBatch(List<Mutation> mutations) {
    try (WriteBatch batch = new WriteBatch(RocksBatchEncoder.encodeBatch(mutations, familyIds))) {
      while (!callDatabase(() -> tryWrite(writeOptions, batch))) {
        LockSupport.parkNanos(FULL_DISK_RETRY_INTERVAL.toNanos());
        if (Thread.currentThread().isInterrupted()) {
          throw new IllegalStateException("interrupted while a write waited for disk space");
        }
      }
    }
  }

  @Override
  public Snapshot openSnapshot() {
    return callDatabase(RocksSnapshot::new);
  }

  @Override
  public void flush(Runnable callback) {
    flushCoalescer.requestFlush(callback);
  }

  /** Flushes and closes. Later calls, on cursors and snapshots too, throw an exception. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    flushCoalescer.close();
    parallelReader.close();
    // Flushes, then ends the waits of stalled writes and of flushes, which hold the lock.
    database.cancelAllBackgroundWork(false);
    long stamp = closeLock.writeLock();
    try {
      closed = true;
      openResources.forEach(NativeResource::releaseResource);
      handles.forEach(ColumnFamilyHandle::close);
      database.close();
      readOptions.close();
      uncachedReadOptions.close();
      writeOptions.close();
      options.close();
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  /** Returns false if the disk is full. RocksDB polls for space and then resumes by itself. */
  private boolean tryWrite(WriteOptions options, WriteBatch batch) throws RocksDBException {
    try {
      database.write(options, batch);
      health.onWriteSucceeded();
      return true;
    } catch (RocksDBException exception) {
      if (health.onWriteFailed(exception)) {
        return false;
      }
      throw exception;
    }
  }

  /** Writes an empty batch, so that an idle node also learns of a background error. */
  private void probeHealth() {
    try (WriteOptions options = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
        WriteBatch batch = new WriteBatch()) {
      callDatabase(() -> tryWrite(options, batch));
    }
  }

  private boolean flushMemtables() {
    if (health.isDiskFull()) {
      return false;
    }
    return callDatabase(
        () -> {
          try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            database.flush(flushOptions, handles);
            return true;
          } catch (RocksDBException exception) {
            // The next write or probe reports the cause.
            return false;
          }
        });
  }

  private <T extends @Nullable Object> T callDatabase(NativeCall<T> call) {
    long stamp = closeLock.readLock();
    try {
      if (closed) {
        throw new IllegalStateException("the storage engine is closed");
      }
      return call.runCall();
    } catch (RocksDBException exception) {
      throw health.translateException(exception);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Native objects that are released once, by their user or when the engine closes. */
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

    private final ReadOptions uncachedOptions =
        new ReadOptions(snapshotOptions).setFillCache(false);

    RocksSnapshot() {
      openResources.add(this);
    }

    @Override
    public byte @Nullable [] getValue(Family family, byte[] key) {
      ReadOptions options = shouldFillCache(family) ? snapshotOptions : uncachedOptions;
      return this.<byte @Nullable []>callResource(
          () -> database.get(getHandle(family), options, key));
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
      uncachedOptions.close();
      database.releaseSnapshot(snapshot);
    }
  }

  private final class RocksCursor extends NativeResource implements Cursor {
    private static final byte[] NO_BYTES = {};

    private final Slice upperBound;
    private final ReadOptions cursorOptions;
    private final RocksIterator iterator;
    private byte @Nullable [] pendingSeekKey;
    private boolean exhausted;
    private byte[] key = NO_BYTES;
    private byte[] value = NO_BYTES;

    RocksCursor(
        Family family, byte[] startKey, byte[] endKey, org.rocksdb.@Nullable Snapshot snapshot) {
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
      value = iterator.value();
      return true;
    }
  }
}

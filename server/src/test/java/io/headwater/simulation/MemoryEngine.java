package io.headwater.simulation;

import io.headwater.binary.ZstdFrames;
import io.headwater.record.Key;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.DatabaseExporter;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Export;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryView;
import io.headwater.storage.Mutation;
import io.headwater.storage.PersistentMap;
import io.headwater.storage.RestoreArea;
import io.headwater.storage.RowKeys;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * A deterministic engine for one run of a process. Its state is immutable, so snapshots, flushes,
 * crashes and copies take constant time. To restart after a crash, pass {@link #getDurableImage} to
 * a new engine; to roll a disk back, pass an image that was taken earlier.
 */
public final class MemoryEngine implements Engine {
  /** The immutable contents of an engine. */
  public static final class Image {
    public static final Image EMPTY = new Image(new EnumMap<>(Family.class), List.of());

    private final Map<Family, PersistentMap> families;

    /** The arrays with a flipped bit. They stand for blocks that fail their checksum. */
    private final List<byte[]> damagedValues;

    private Image(Map<Family, PersistentMap> families, List<byte[]> damagedValues) {
      this.damagedValues = damagedValues;
      this.families = families;
    }

    private PersistentMap getRows(Family family) {
      return families.getOrDefault(family, PersistentMap.EMPTY);
    }

    private Image applyMutations(List<Mutation> mutations) {
      Image next = new Image(new EnumMap<>(families), damagedValues);
      for (Mutation mutation : mutations) {
        PersistentMap rows = next.getRows(mutation.family());
        next.families.put(
            mutation.family(),
            switch (mutation) {
              case Mutation.Put put ->
                  rows.putRow(
                      put.key(),
                      put.compressed() ? ZstdFrames.decompressFrame(put.value()) : put.value());
              case Mutation.Delete delete -> rows.deleteRow(delete.key());
              case Mutation.DeleteRange range -> {
                if (Arrays.compareUnsigned(range.startKey(), range.endKey()) >= 0) {
                  throw new IllegalArgumentException("startKey must be below endKey");
                }
                yield rows.deleteRange(range.startKey(), range.endKey());
              }
            });
      }
      return next;
    }

    private Image flipBit(Family family, byte[] rowKey, int bitSelector) {
      byte[] value = getRows(family).getValue(rowKey);
      if (value == null) {
        return this;
      }
      byte[] damaged = value.clone();
      int bitIndex = bitSelector % (value.length * Byte.SIZE);
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      return new Image(families, Stream.concat(damagedValues.stream(), Stream.of(damaged)).toList())
          .applyMutations(List.of(new Mutation.Put(family, rowKey, damaged)));
    }
  }

  private static final int MEAN_BATCHES_PER_FLUSH = 64;

  private final SplittableRandom random;
  private final Executor flushExecutor;
  private final LongAdder keyReadCount = new LongAdder();
  private final LongAdder snapshotStateReadCount = new LongAdder();
  private final LongAdder recordReadCount = new LongAdder();
  private final LongAdder pointReadCount = new LongAdder();
  private final MemoryRestoreArea restoreArea = new MemoryRestoreArea();
  private volatile Image current;
  private Image durable;
  private Image imported;
  private Image retained = Image.EMPTY;
  private volatile boolean unreadable;
  private volatile long fileBytes;
  private int openSnapshotCount;
  private boolean readingFromDevice;
  private boolean prefetchesBlocked;

  /**
   * Creates an engine that holds {@code image}.
   *
   * @param seed selects the batches after which the engine flushes by itself
   * @param flushExecutor runs prefetches, checkpoints, requested flushes and their callbacks
   */
  public MemoryEngine(Image image, long seed, Executor flushExecutor) {
    this.random = new SplittableRandom(seed);
    this.flushExecutor = flushExecutor;
    current = image;
    durable = image;
  }

  /** Returns what a crash at this moment would leave. */
  public synchronized Image getDurableImage() {
    return durable;
  }

  public synchronized int getOpenSnapshotCount() {
    return openSnapshotCount;
  }

  /**
   * Flips a bit in the row that holds the record of {@code key}; returns false if there is none.
   */
  public boolean damageRecord(Key key) {
    return damageRow(Family.RECORDS, RowKeys.encodeKey(key)) || damageMetadata(key);
  }

  /** Flips a bit in the metadata row of {@code key}; returns false if there is none. */
  public boolean damageMetadata(Key key) {
    return damageRow(Family.METADATA, RowKeys.encodeKey(key));
  }

  /** Flips a bit in a value and in its durable version; returns false if there is no such row. */
  public synchronized boolean damageRow(Family family, byte[] rowKey) {
    if (getValue(family, rowKey) == null) {
      return false;
    }
    int bitSelector = random.nextInt(Integer.MAX_VALUE);
    current = current.flipBit(family, rowKey, bitSelector);
    durable = durable.flipBit(family, rowKey, bitSelector);
    return true;
  }

  public void setFileBytes(long byteCount) {
    fileBytes = byteCount;
  }

  @Override
  public long getFileBytes() {
    return fileBytes;
  }

  /** Makes point reads fail, as with {@code EIO}. */
  public void setUnreadable(boolean value) {
    unreadable = value;
  }

  private void checkReadable() {
    if (unreadable) {
      throw DamagedDataException.createReadError("injected read error");
    }
  }

  @Override
  public byte[] getValue(Family family, byte[] key) {
    checkReadable();
    pointReadCount.increment();
    recordReadCount.add(family == Family.RECORDS ? 1 : 0);
    keyReadCount.add(family == Family.STATE ? 0 : 1);
    return current.getRows(family).getValue(key);
  }

  /** Counts the point reads of all families outside snapshots. */
  public long getPointReadCount() {
    return pointReadCount.sum();
  }

  /** Counts the point reads of METADATA and RECORDS, in snapshots too. */
  public long getKeyReadCount() {
    return keyReadCount.sum();
  }

  /** Counts the point reads of the STATE family in snapshots. */
  public long getSnapshotStateReadCount() {
    return snapshotStateReadCount.sum();
  }

  /** Counts the point reads of the RECORDS family outside snapshots. */
  public long getRecordReadCount() {
    return recordReadCount.sum();
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return current.getRows(family).openCursor(startKey, endKey);
  }

  @Override
  public synchronized void writeBatch(List<Mutation> mutations) {
    current = current.applyMutations(mutations);
    if (random.nextInt(MEAN_BATCHES_PER_FLUSH) == 0) {
      durable = current;
    }
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    openSnapshotCount++;
    return new Snapshot() {
      private Image image = current;

      @Override
      public byte[] getValue(Family family, byte[] key) {
        checkReadable();
        keyReadCount.add(family == Family.STATE ? 0 : 1);
        snapshotStateReadCount.add(family == Family.STATE ? 1 : 0);
        return getRows(family).getValue(key);
      }

      @Override
      public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
        return getRows(family).openCursor(startKey, endKey);
      }

      @Override
      public void close() {
        synchronized (MemoryEngine.this) {
          openSnapshotCount -= image == null ? 0 : 1;
          image = null;
        }
      }

      private PersistentMap getRows(Family family) {
        if (image == null) {
          throw new IllegalStateException("the snapshot is closed");
        }
        return image.getRows(family);
      }
    };
  }

  @Override
  public synchronized void clear() {
    current = Image.EMPTY;
    durable = current;
    retained = current;
  }

  @Override
  public synchronized boolean tryReopen() {
    if (!unreadable) {
      current = durable.families.isEmpty() ? retained : durable;
      durable = current;
    }
    return !unreadable;
  }

  @Override
  public synchronized void replaceRows(List<Mutation> mutations) {
    current = Image.EMPTY.applyMutations(mutations);
    durable = current;
  }

  @Override
  public MemoryView getMemoryView() {
    return (family, key) -> {
      if (readingFromDevice) {
        throw new MemoryView.UncachedRowException();
      }
      return getValue(family, key);
    };
  }

  /** Makes later calls of {@link #startReads} never complete. */
  public void blockPrefetches() {
    prefetchesBlocked = true;
  }

  public void setReadingFromDevice(boolean reading) {
    readingFromDevice = reading;
  }

  @Override
  public CompletableFuture<Void> startReads(int count, IntConsumer read) {
    if (prefetchesBlocked) {
      return new CompletableFuture<>();
    }
    return count == 0
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> runReads(count, read), flushExecutor);
  }

  @Override
  public void runInBackground(Runnable task) {
    flushExecutor.execute(task);
  }

  @Override
  public void flush(Runnable callback) {
    flushExecutor.execute(
        () -> {
          makeDurable();
          callback.run();
        });
  }

  @Override
  public Export openExport(BiFunction<EngineView, DatabaseExporter, Export> describer) {
    Image image = getDurableImage();
    var copy = new MemoryEngine(image, 0, flushExecutor);
    return describer.apply(copy, new MemoryExporter(copy, image.damagedValues));
  }

  @Override
  public synchronized byte[] beginImport() {
    Image former = durable.families.isEmpty() ? retained : durable;
    clear();
    retained = former;
    imported = Image.EMPTY;
    return new byte[0];
  }

  @Override
  public CompletableFuture<Void> importChunk(byte[] chunk) {
    imported = imported.applyMutations(MemoryExporter.decodeChunk(chunk));
    return CompletableFuture.runAsync(() -> {}, flushExecutor);
  }

  @Override
  public synchronized void finishImport() {
    retained = Image.EMPTY;
    current = imported;
    durable = imported;
  }

  @Override
  public RestoreArea getRestoreArea() {
    return restoreArea;
  }

  @Override
  public synchronized void installRestoredCopy(
      long copyId, Function<EngineView, List<Mutation>> editor) {
    MemoryEngine copy = restoreArea.getCopy(copyId);
    current = copy.current.applyMutations(editor.apply(copy));
    durable = current;
  }

  synchronized void makeDurable() {
    durable = current;
  }
}

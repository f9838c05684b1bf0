package io.headwater.storage;

import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.cache.CacheShard;
import io.headwater.storage.cache.CacheShard.CachedMetadata;
import io.headwater.storage.cache.RecordCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the states of a partition's keys from their METADATA and RECORDS rows, through the record
 * cache.
 *
 * <p>The cache never contradicts the published batches. A commit appends to the write buffer,
 * invalidates its keys, publishes the batch, and then stores the new entries. A reader stores what
 * it read only if the buffer has no later change of the key. Reads are thread-safe; the other
 * methods run on the partition's thread.
 */
final class KeyRows {
  /**
   * The result of a read.
   *
   * @param patch null unless this read has verified it against the base and the hash
   * @param baseFrame see {@link BaseRecord#frame}
   */
  private record LoadedState(
      KeyState state, @Nullable BasePatch patch, byte @Nullable [] baseFrame) {}

  private final WriteBuffer buffer;
  private final RecordCache cache;
  private volatile int cacheOwner;

  /** Set before the first load. Until then, as at most followers, no change looks in the cache. */
  private volatile boolean cacheInUse;

  KeyRows(WriteBuffer buffer, RecordCache cache) {
    this.buffer = buffer;
    this.cache = cache;
    cacheOwner = cache.createOwner();
  }

  @Nullable KeyState getState(Key key) {
    return getState(key, /* memoryOnly= */ false);
  }

  /** With {@code memoryOnly}, this reads through the engine's {@link MemoryView}. */
  @Nullable KeyState getState(Key key, boolean memoryOnly) {
    KeyState state = useCachedState(key);
    if (state != null) {
      return state;
    }
    CachedMetadata prefetched = getShard(key).getPrefetchedMetadata(cacheOwner, key);
    if (prefetched == null || hasRecord(prefetched.metadata())) {
      return loadState(key, /* absenceCached= */ false, memoryOnly);
    }
    return prefetched.metadata() == null ? null : new KeyState(prefetched.metadata(), null);
  }

  byte @Nullable [] findCachedRecord(Key key) {
    return getShard(key).tryGetRecord(cacheOwner, key);
  }

  @Nullable KeyMetadata findCachedMetadata(Key key) {
    return getShard(key).tryGetMetadata(cacheOwner, key);
  }

  byte @Nullable [] getRecord(Key key) {
    byte[] record = getShard(key).getRecord(cacheOwner, key);
    if (record != null || getShard(key).isMissing(cacheOwner, key)) {
      return record;
    }
    KeyState state = loadState(key, /* absenceCached= */ true, /* memoryOnly= */ false);
    return state == null ? null : state.record();
  }

  /** See {@link PartitionStore#getBasePatch}. */
  BasePatch getBasePatch(Key key) {
    BasePatch patch = getShard(key).getBasePatch(cacheOwner, key);
    if (patch != null) {
      return patch;
    }
    LoadedState loaded =
        loadRows(key, /* absenceCached= */ false, /* cacheUsed= */ false, /* memoryOnly= */ false);
    if (loaded == null) {
      throw new DamagedDataException("key=%s has lost its record".formatted(key));
    }
    return Objects.requireNonNull(loaded.patch);
  }

  @Nullable KeyMetadata getMetadata(Key key) {
    return getMetadata(key, /* memoryOnly= */ false);
  }

  @Nullable KeyMetadata getMetadata(Key key, boolean memoryOnly) {
    CachedMetadata cached = getShard(key).getMetadata(cacheOwner, key);
    return cached != null ? cached.metadata() : getView(memoryOnly).getMetadata(key);
  }

  private BufferedView getView(boolean memoryOnly) {
    return memoryOnly ? buffer.getCurrentMemoryView() : buffer.getCurrentView();
  }

  /**
   * Returns whether the reads of {@code key} through this object since {@code snapshot} was opened
   * have returned its state in that snapshot.
   */
  boolean isUnchangedSince(WriteBuffer.Snapshot snapshot, Key key) {
    return buffer.isUnchangedSince(snapshot.view.changes(), key);
  }

  /** Caches the keys of {@code reads} that need no disk, and returns a task for each other one. */
  List<Runnable> prefetchFromMemory(KeyReads reads) {
    List<Runnable> loads = new ArrayList<>(0);
    reads.recordKeys().forEach(key -> prefetchKey(key, /* recordRead= */ true, loads));
    reads.metadataKeys().forEach(key -> prefetchKey(key, /* recordRead= */ false, loads));
    return loads;
  }

  private void prefetchKey(Key key, boolean recordRead, List<Runnable> loads) {
    if (getShard(key).containsState(cacheOwner, key)) {
      return;
    }
    CachedMetadata prefetched = getShard(key).getPrefetchedMetadata(cacheOwner, key);
    if (prefetched == null || (recordRead && isPrefetchable(prefetched.metadata()))) {
      var prefetch = new Prefetch(key, recordRead);
      if (!prefetch.tryLoadKey(buffer.getCurrentMemoryView())) {
        loads.add(prefetch::loadFromDisk);
      }
    }
  }

  /**
   * For a follower or a repair. Unlike {@link #useCachedState}, it does not keep the key cached.
   */
  @Nullable KeyState findCachedState(Key key) {
    return readCachedState(key, /* used= */ false);
  }

  @Nullable KeyState useCachedState(Key key) {
    return readCachedState(key, /* used= */ true);
  }

  private @Nullable KeyState readCachedState(Key key, boolean used) {
    KeyState state = cacheInUse ? getShard(key).getState(cacheOwner, key, used) : null;
    return state == null || state.record() != null ? state : findLargeState(state.metadata());
  }

  /** Returns the cached state of {@code key} if it has {@code metadata}. */
  private @Nullable KeyState findCachedState(Key key, KeyMetadata metadata) {
    KeyState state = findCachedState(key);
    return state != null && state.metadata().equals(metadata) ? state : null;
  }

  /** Takes the record from the cache if that holds the version in {@code view}. */
  @Nullable KeyState readState(EngineView view, Key key) {
    LoadedState loaded = readRows(view, key, /* cacheUsed= */ true);
    return loaded == null ? null : loaded.state;
  }

  /** Runs {@code publication}, which shows {@code writes}. Keys that were cached stay cached. */
  void commitWrites(List<KeyWrite> writes, Runnable publication) {
    Map<Key, KeyWrite> cachedKeys = new LinkedHashMap<>();
    for (KeyWrite write : writes) {
      // Another thread may have evicted the entry since an earlier write of the same key.
      if (cacheInUse
          && (getShard(write.key()).invalidateEntry(cacheOwner, write.key())
              || cachedKeys.containsKey(write.key()))) {
        cachedKeys.put(write.key(), write);
      }
      if (write.previous() != null
          && isLarge(write.previous().recordBytes())
          && cache.getLargeRecords().removeValue(write.previous().hash())
          && write.next() != null) {
        cacheIfLarge(write.next(), write.record());
      }
    }
    publication.run();
    cachedKeys.forEach(
        (key, write) -> {
          if (write.next() != null && write.record() != null && write.patch() != null) {
            getShard(key)
                .updateRecord(
                    cacheOwner,
                    key,
                    write.next(),
                    write.record(),
                    write.patch(),
                    write.baseFrame());
          }
        });
  }

  /** Call this after any key may have changed without {@link #commitWrites}. */
  void abandonCachedEntries() {
    cacheOwner = cache.createOwner();
  }

  private @Nullable KeyState loadState(Key key, boolean absenceCached, boolean memoryOnly) {
    LoadedState loaded = loadRows(key, absenceCached, /* cacheUsed= */ true, memoryOnly);
    return loaded == null ? null : loaded.state;
  }

  private @Nullable LoadedState loadRows(
      Key key, boolean absenceCached, boolean cacheUsed, boolean memoryOnly) {
    int owner = startLoad();
    BooleanSupplier unchanged = buffer.watchKey(key);
    LoadedState loaded;
    try {
      loaded = readRows(getView(memoryOnly), key, cacheUsed);
    } catch (DamagedDataException exception) {
      // A checkpoint during the read looks like damage. In a snapshot only real damage does.
      try (WriteBuffer.Snapshot snapshot = buffer.openSnapshot()) {
        loaded = readRows(snapshot.view, key, cacheUsed);
      }
    }
    if (loaded != null && loaded.state.record() != null) {
      cacheRecord(owner, key, loaded, unchanged);
    } else if (absenceCached) {
      getShard(key).putAbsence(owner, key, unchanged);
    }
    return loaded;
  }

  /** Returns the owner under which a load that starts now may store its result. */
  private int startLoad() {
    if (!cacheInUse) {
      cacheInUse = true;
    }
    return cacheOwner;
  }

  private void cacheRecord(int owner, Key key, LoadedState loaded, BooleanSupplier unchanged) {
    byte[] record = loaded.state.record();
    if (record != null && loaded.patch != null) {
      getShard(key)
          .putRecord(
              owner,
              key,
              loaded.state.metadata(),
              record,
              loaded.patch,
              loaded.baseFrame,
              unchanged);
    }
  }

  private CacheShard getShard(Key key) {
    return cache.getShard(key.getHash());
  }

  private @Nullable LoadedState readRows(EngineView view, Key key, boolean cacheUsed) {
    // The row of a buffered change is composed of its patches, which a cached record replaces.
    KeyChangeLog.Entry entry =
        cacheUsed && view instanceof BufferedView buffered ? buffered.findBufferedEntry(key) : null;
    KeyMetadata bufferedMetadata = entry == null ? null : entry.readMetadata();
    KeyState cachedState = bufferedMetadata == null ? null : findLargeState(bufferedMetadata);
    if (cachedState != null) {
      return new LoadedState(cachedState, null, null);
    }
    MetadataRow row = readMetadataRow(view, key);
    return row == null ? null : readRecord(view, key, row, cacheUsed);
  }

  private static @Nullable MetadataRow readMetadataRow(EngineView view, Key key) {
    byte[] rowKey = RowKeys.encodeKey(key);
    byte[] value = view.getValue(Family.METADATA, rowKey);
    return value == null ? null : MetadataRow.decodeRow(rowKey, value);
  }

  private LoadedState readRecord(EngineView view, Key key, MetadataRow row, boolean cacheUsed) {
    KeyMetadata metadata = row.metadata();
    KeyState cachedState = null;
    if (cacheUsed) {
      cachedState =
          isLarge(metadata.recordBytes())
              ? findLargeState(metadata)
              : findCachedState(key, metadata);
    }
    if (cachedState != null) {
      return new LoadedState(cachedState, null, null);
    }
    RequestBudget.getCurrent().reserveBytes(metadata.recordBytes());
    BaseRecord base =
        MetadataRow.hasRecordRow(metadata) ? view.getBaseRecord(RowKeys.encodeKey(key)) : null;
    KeyState state = row.assembleState(key, base == null ? null : base.value());
    cacheIfLarge(metadata, state.record());
    return new LoadedState(state, row.getBasePatch(), base == null ? null : base.frame());
  }

  private @Nullable KeyState findLargeState(KeyMetadata metadata) {
    byte[] record =
        isLarge(metadata.recordBytes()) ? cache.getLargeRecords().getValue(metadata.hash()) : null;
    return record == null ? null : new KeyState(metadata, record);
  }

  private void cacheIfLarge(KeyMetadata metadata, byte @Nullable [] record) {
    if (record != null && isLarge(record.length)) {
      cache.getLargeRecords().putValue(metadata.hash(), record);
    }
  }

  private static boolean isLarge(int recordBytes) {
    return recordBytes >= Records.MIN_LARGE_BYTES;
  }

  private static boolean hasRecord(@Nullable KeyMetadata metadata) {
    return metadata != null && !metadata.isTombstone();
  }

  /** No {@link RequestBudget} bounds concurrent prefetches, so they omit the records it counts. */
  private static boolean isPrefetchable(@Nullable KeyMetadata metadata) {
    return metadata != null
        && hasRecord(metadata)
        && metadata.recordBytes() < RequestBudget.MIN_COUNTED_BYTES;
  }

  /** The load of one key, which starts in memory and may continue on a thread that can wait. */
  private final class Prefetch {
    private final Key key;
    private final boolean recordRead;
    private final int owner = startLoad();
    private final BooleanSupplier unchanged;
    private @Nullable MetadataRow row;

    Prefetch(Key key, boolean recordRead) {
      this.key = key;
      this.recordRead = recordRead;
      unchanged = buffer.watchKey(key);
    }

    /** Starts over once if a checkpoint or a change of the key may have outdated the result. */
    void loadFromDisk() {
      var _ = unchanged.getAsBoolean() && tryLoadKey(buffer.getCurrentView());
      if (!unchanged.getAsBoolean() && !getShard(key).containsState(cacheOwner, key)) {
        var _ = new Prefetch(key, recordRead).tryLoadKey(buffer.getCurrentView());
      }
    }

    /** Returns false if {@code view} is a memory view that lacks a row. */
    boolean tryLoadKey(BufferedView view) {
      try {
        loadKey(view);
      } catch (MemoryView.UncachedRowException _) {
        return false;
      } catch (RuntimeException _) {
        // The read that follows meets the same failure, and reports it.
      }
      return true;
    }

    private void loadKey(BufferedView view) {
      if (!recordRead) {
        getShard(key).putMetadata(owner, key, view.getMetadata(key), unchanged);
        return;
      }
      row = row != null ? row : readMetadataRow(view, key);
      if (row != null && isPrefetchable(row.metadata())) {
        cacheRecord(owner, key, readRecord(view, key, row, /* cacheUsed= */ true), unchanged);
      } else {
        getShard(key).putMetadata(owner, key, row == null ? null : row.metadata(), unchanged);
      }
    }
  }
}

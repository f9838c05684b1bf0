package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.cache.CacheShard;
import io.headwater.storage.cache.RecordCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /** See {@link StoreBatch#changeKey}. */
  record Update(Key key, @Nullable KeyMetadata previous, @Nullable KeyState next) {}

  private final WriteBuffer buffer;
  private final RecordCache cache;
  private volatile int cacheOwner;

  KeyRows(WriteBuffer buffer, RecordCache cache) {
    this.buffer = buffer;
    this.cache = cache;
    cacheOwner = cache.createOwner();
  }

  @Nullable KeyState getState(Key key) {
    KeyState state = findCachedState(key);
    return state != null ? state : loadState(key, false);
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
    KeyState state = loadState(key, true);
    return state == null ? null : state.record();
  }

  @Nullable KeyMetadata getMetadata(Key key) {
    KeyMetadata metadata = getShard(key).getMetadata(cacheOwner, key);
    return metadata != null ? metadata : buffer.getCurrentView().getMetadata(key);
  }

  /** Returns tasks that load the uncached keys of {@code reads}. */
  List<Runnable> createLoads(KeyReads reads) {
    List<Runnable> loads = new ArrayList<>();
    for (Key key : reads.recordKeys()) {
      if (!getShard(key).containsState(cacheOwner, key)) {
        loads.add(() -> loadUnlessLarge(key));
      }
    }
    for (Key key : reads.metadataKeys()) {
      if (!getShard(key).containsState(cacheOwner, key)) {
        loads.add(() -> getMetadata(key));
      }
    }
    return loads;
  }

  @Nullable KeyState findCachedState(Key key) {
    return getShard(key).getState(cacheOwner, key);
  }

  /** Returns the cached state of {@code key} if it has {@code metadata}. */
  @Nullable KeyState findCachedState(Key key, KeyMetadata metadata) {
    KeyState state = findCachedState(key);
    return state != null && state.metadata().equals(metadata) ? state : null;
  }

  /** Takes the record from the cache if that holds the version in {@code view}. */
  @Nullable KeyState readState(EngineView view, Key key) {
    // The row of a buffered change is composed of all its patches, which a cached record replaces.
    KeyChangeLog.Entry entry =
        view instanceof BufferedView buffered ? buffered.findBufferedEntry(key) : null;
    KeyMetadata metadata = entry == null ? null : entry.readMetadata();
    KeyState largeState = metadata == null ? null : findLargeState(metadata);
    if (largeState != null) {
      return largeState;
    }
    byte[] rowKey = RowKeys.encodeKey(key);
    byte[] value = view.getValue(Family.METADATA, rowKey);
    if (value == null) {
      return null;
    }
    MetadataRow row = MetadataRow.decodeRow(rowKey, value);
    KeyState state = findCachedState(key, row.metadata());
    return state != null ? state : assembleState(view, key, rowKey, row);
  }

  /** Runs {@code publication}, which shows {@code updates}. Keys that were cached stay cached. */
  void commitUpdates(List<Update> updates, Runnable publication) {
    Map<Key, @Nullable KeyState> cachedKeys = new LinkedHashMap<>();
    for (Update update : updates) {
      // Another thread may have evicted the entry since an earlier update of the same key.
      if (getShard(update.key).invalidateEntry(cacheOwner, update.key)
          || cachedKeys.containsKey(update.key)) {
        cachedKeys.put(update.key, update.next);
      }
      if (update.previous != null
          && isLarge(update.previous.recordBytes())
          && cache.getLargeRecords().removeValue(update.previous.hash())
          && update.next != null) {
        cacheIfLarge(update.next);
      }
    }
    publication.run();
    cachedKeys.forEach(
        (key, state) -> {
          if (state != null && fitsShard(state)) {
            getShard(key).putState(cacheOwner, key, state, () -> true);
          }
        });
  }

  /** Call this after any key may have changed without {@link #commitUpdates}. */
  void abandonCachedEntries() {
    cacheOwner = cache.createOwner();
  }

  /** Many threads that each hold a large record could fill the heap. */
  private void loadUnlessLarge(Key key) {
    KeyMetadata metadata = getMetadata(key);
    if (metadata != null && !isLarge(metadata.recordBytes())) {
      getState(key);
    }
  }

  private @Nullable KeyState loadState(Key key, boolean absenceCached) {
    int owner = cacheOwner;
    BooleanSupplier unchanged = buffer.watchKey(key);
    KeyState state;
    try {
      state = readState(buffer.getCurrentView(), key);
    } catch (DamagedDataException exception) {
      // A checkpoint during the read looks like damage. In a snapshot only real damage does.
      try (WriteBuffer.Snapshot snapshot = buffer.openSnapshot()) {
        state = readState(snapshot.view, key);
      }
    }
    if (state != null && fitsShard(state)) {
      getShard(key).putState(owner, key, state, unchanged);
    } else if (absenceCached && (state == null || state.record() == null)) {
      getShard(key).putState(owner, key, null, unchanged);
    }
    return state;
  }

  private CacheShard getShard(Key key) {
    return cache.getShard(key.getLookupHash());
  }

  private KeyState assembleState(EngineView view, Key key, byte[] rowKey, MetadataRow row) {
    KeyMetadata metadata = row.metadata();
    KeyState cachedState = findLargeState(metadata);
    if (cachedState != null) {
      return cachedState;
    }
    RequestBudget.getCurrent().reserveBytes(metadata.recordBytes());
    boolean hasRecordRow = MetadataRow.hasRecordRow(metadata);
    KeyState state =
        row.assembleState(key, hasRecordRow ? view.getValue(Family.RECORDS, rowKey) : null);
    cacheIfLarge(state);
    return state;
  }

  private @Nullable KeyState findLargeState(KeyMetadata metadata) {
    byte[] record =
        isLarge(metadata.recordBytes()) ? cache.getLargeRecords().getValue(metadata.hash()) : null;
    return record == null ? null : new KeyState(metadata, record);
  }

  private void cacheIfLarge(KeyState state) {
    byte[] record = state.record();
    if (record != null && isLarge(record.length)) {
      cache.getLargeRecords().putValue(state.metadata().hash(), record);
    }
  }

  private static boolean isLarge(int recordBytes) {
    return recordBytes >= Records.MIN_LARGE_BYTES;
  }

  private static boolean fitsShard(KeyState state) {
    return state.record() != null && !isLarge(state.metadata().recordBytes());
  }
}

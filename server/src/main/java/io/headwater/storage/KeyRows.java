package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.codec.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the METADATA and RECORDS rows of a partition's keys, through the record cache. A
 * write with a small delta changes only the patch in the metadata row; the base record is rewritten
 * once the patch passes a fraction of it (see journal/storage-layout.md).
 *
 * <p>The cache never contradicts the engine. A commit invalidates its keys, writes the engine, and
 * then stores the new entries. A reader stores what it read only if no commit overlapped the read.
 * Reads are thread-safe; the other methods run on the partition's thread.
 */
final class KeyRows {
  /**
   * The state of a key after a batch.
   *
   * @param row the encoded metadata row; null if the key is removed
   * @param record null for a tombstone too
   */
  record Update(Key key, byte @Nullable [] row, byte @Nullable [] record) {}

  /** The base record is rewritten when the patch exceeds the record's length divided by this. */
  static final int DEFAULT_PATCH_DIVISOR = 4;

  /** Bounds the metadata row, which every write and every leaf scan handles in full. */
  private static final int MAX_PATCH_BYTES = 16 << 10;

  private final Engine engine;
  private final RowKeys rowKeys;
  private final RecordCache cache;
  private final int patchDivisor;
  private volatile int cacheOwner;

  /** Incremented before and after each commit, so it is odd during one. */
  private volatile long commitStamp;

  KeyRows(Engine engine, RowKeys rowKeys, RecordCache cache, int patchDivisor) {
    this.engine = engine;
    this.rowKeys = rowKeys;
    this.cache = cache;
    this.patchDivisor = patchDivisor;
    cacheOwner = cache.createOwner();
  }

  @Nullable KeyState getState(Key key) {
    CacheShard.Entry entry = getShard(key).getEntry(cacheOwner, key);
    return entry == null
        ? loadState(key)
        : new KeyState(decodeCachedMetadata(entry.row()), entry.record());
  }

  byte @Nullable [] findCachedRecord(Key key) {
    return getShard(key).getRecord(cacheOwner, key);
  }

  byte @Nullable [] getRecord(Key key) {
    byte[] record = findCachedRecord(key);
    if (record != null || getShard(key).isMissing(cacheOwner, key)) {
      return record;
    }
    long stamp = commitStamp;
    KeyState state = loadState(key);
    if (state == null || state.record() == null) {
      cacheUnlessChanged(key, CacheShard.Entry.MISSING, stamp);
      return null;
    }
    return state.record();
  }

  @Nullable KeyMetadata getMetadata(Key key) {
    byte[] row = getShard(key).getRow(cacheOwner, key);
    return row == null ? readMetadata(engine, key) : decodeCachedMetadata(row);
  }

  @Nullable KeyMetadata readMetadata(EngineView view, Key key) {
    byte[] rowKey = rowKeys.encodeKey(key);
    byte[] row = view.getValue(Family.METADATA, rowKey);
    return row == null ? null : MetadataRow.decodeMetadata(rowKey, row);
  }

  /** Takes the record from the cache if the key has not changed since {@code snapshot}. */
  @Nullable KeyState readState(Engine.Snapshot snapshot, Key key) {
    byte[] rowKey = rowKeys.encodeKey(key);
    byte[] row = snapshot.getValue(Family.METADATA, rowKey);
    if (row == null) {
      return null;
    }
    MetadataRow decodedRow = MetadataRow.decodeRow(rowKey, row);
    CacheShard.Entry entry = getShard(key).getEntry(cacheOwner, key);
    return entry != null && decodeCachedMetadata(entry.row()).equals(decodedRow.metadata())
        ? new KeyState(decodedRow.metadata(), entry.record())
        : assembleState(snapshot, key, rowKey, decodedRow);
  }

  /**
   * Adds the mutations of {@link StoreBatch#changeKey} to {@code mutations}.
   *
   * @param earlier the last update of {@code key} in the same batch, if any
   */
  Update prepareUpdate(
      Key key,
      @Nullable KeyMetadata previous,
      @Nullable KeyState next,
      byte @Nullable [] delta,
      @Nullable Update earlier,
      List<Mutation> mutations) {
    byte[] rowKey = rowKeys.encodeKey(key);
    byte[] record = next == null ? null : next.record();
    if (previous != null
        && isLarge(previous.recordBytes())
        && cache.getLargeRecords().removeValue(previous.hash())
        && next != null) {
      cacheIfLarge(next);
    }
    byte[] payload = record == null ? MetadataRow.NO_PAYLOAD : record;
    if (record != null && record.length > MetadataRow.MAX_INLINE_BYTES) {
      byte[] patch =
          previous != null && delta != null
              ? composePatch(key, rowKey, previous, delta, record, earlier)
              : null;
      payload = patch == null ? MetadataRow.NO_PAYLOAD : patch;
      if (patch == null) {
        mutations.add(new Mutation.Put(Family.RECORDS, rowKey, record));
      }
    } else if (MetadataRow.hasRecordRow(previous)) {
      mutations.add(new Mutation.Delete(Family.RECORDS, rowKey));
    }
    if (next == null) {
      mutations.add(new Mutation.Delete(Family.METADATA, rowKey));
      return new Update(key, null, null);
    }
    byte[] row = new MetadataRow(next.metadata(), payload).encodeRow(rowKey);
    mutations.add(new Mutation.Put(Family.METADATA, rowKey, row));
    return new Update(key, row, record);
  }

  /** Writes {@code mutations}, which contain {@code updates}. Keys that were cached stay cached. */
  void commitUpdates(Collection<Update> updates, List<Mutation> mutations) {
    long stamp = commitStamp;
    commitStamp = stamp + 1;
    boolean[] cached = new boolean[updates.size()];
    int index = 0;
    for (Update update : updates) {
      cached[index++] = getShard(update.key).invalidateEntry(cacheOwner, update.key);
    }
    engine.writeBatch(mutations);
    index = 0;
    for (Update update : updates) {
      if (cached[index++]
          && update.row != null
          && update.record != null
          && !isLarge(update.record.length)) {
        CacheShard.Entry entry = new CacheShard.Entry(update.row, update.record);
        getShard(update.key).putEntry(cacheOwner, update.key, entry, () -> true);
      }
    }
    commitStamp = stamp + 2;
  }

  void clearEngine() {
    long stamp = commitStamp;
    commitStamp = stamp + 1;
    cacheOwner = cache.createOwner();
    engine.clear();
    commitStamp = stamp + 2;
  }

  private @Nullable KeyState loadState(Key key) {
    long stamp = commitStamp;

    byte[] rowKey = rowKeys.encodeKey(key);
    byte[] row = engine.getValue(Family.METADATA, rowKey);
    if (row == null) {
      return null;
    }
    KeyState state;
    try {
      state = assembleState(engine, key, rowKey, MetadataRow.decodeRow(rowKey, row));
    } catch (DamagedDataException exception) {
      // A commit between the two reads looks like damage. In a snapshot only real damage does.
      try (Engine.Snapshot snapshot = engine.openSnapshot()) {
        return readState(snapshot, key);
      }
    }
    byte[] record = state.record();
    if (record != null && !isLarge(record.length)) {
      cacheUnlessChanged(key, new CacheShard.Entry(row, record), stamp);
    }
    return state;
  }

  /** Caches the result of a read that began at {@code stamp}, unless a commit overlapped it. */
  private void cacheUnlessChanged(Key key, CacheShard.Entry entry, long stamp) {
    if (stamp % 2 == 0) {
      getShard(key).putEntry(cacheOwner, key, entry, () -> commitStamp == stamp);
    }
  }

  /** Returns the key's next patch, or null if its base record must be rewritten. */
  private byte @Nullable [] composePatch(
      Key key,
      byte[] rowKey,
      KeyMetadata previous,
      byte[] delta,
      byte[] record,
      @Nullable Update earlier) {
    int maxPatchBytes = Math.min(record.length / patchDivisor, MAX_PATCH_BYTES);
    if (!MetadataRow.hasRecordRow(previous) || delta.length > maxPatchBytes) {
      return null;
    }
    byte[] row = earlier != null ? earlier.row : getShard(key).getRow(cacheOwner, key);
    if (row == null && earlier == null) {
      row = engine.getValue(Family.METADATA, rowKey);
    }
    MetadataRow previousRow = row == null ? null : MetadataRow.decodeRow(rowKey, row);
    if (previousRow == null || !previousRow.metadata().equals(previous)) {
      throw new DamagedDataException(
          "key=%s does not hold its previous version=%s".formatted(key, previous.version()));
    }
    byte[] patch =
        Patches.composePatch(previousRow.payload(), previous.recordBytes(), delta, record);
    return patch != null && patch.length <= maxPatchBytes ? patch : null;
  }

  private CacheShard getShard(Key key) {
    return cache.getShard(key.getHash());
  }

  private KeyState assembleState(EngineView view, Key key, byte[] rowKey, MetadataRow row) {
    KeyMetadata metadata = row.metadata();
    byte[] cachedRecord =
        isLarge(metadata.recordBytes()) ? cache.getLargeRecords().getValue(metadata.hash()) : null;
    if (cachedRecord != null) {
      return new KeyState(metadata, cachedRecord);
    }
    boolean hasRecordRow = MetadataRow.hasRecordRow(metadata);
    KeyState state =
        row.assembleState(key, hasRecordRow ? view.getValue(Family.RECORDS, rowKey) : null);
    cacheIfLarge(state);
    return state;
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

  private static KeyMetadata decodeCachedMetadata(byte[] row) {
    return KeyMetadata.readFrom(new ByteReader(row));
  }
}

package io.headwater.storage.cache;

import static io.headwater.storage.cache.EntryStore.ABSENT;
import static io.headwater.storage.cache.EntryStore.COMPRESSED_FLAG;
import static io.headwater.storage.cache.EntryStore.INCOMPRESSIBLE_FLAG;
import static io.headwater.storage.cache.EntryStore.LARGE_FLAG;
import static io.headwater.storage.cache.EntryStore.METADATA_FLAG;
import static io.headwater.storage.cache.EntryStore.MISSING_FLAG;
import static io.headwater.storage.cache.EntryStore.TRANSIENT_FLAG;
import static io.headwater.storage.cache.EntryStore.VALID_FLAG;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.ZstdFrames;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.storage.cache.EntryStore.Part;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One lock's share of the {@link RecordCache}. Once it is nearly full, it compresses the records
 * that are not among its hottest (journal/decisions/compressed-cache.md). Compression and
 * decompression run outside the lock.
 */
public final class CacheShard {
  private static final byte[] NO_BYTES = {};

  /** {@code metadata} is null if the key has neither a record nor a tombstone. */
  public record CachedMetadata(@Nullable KeyMetadata metadata) {}

  /** A copy of an entry. {@code hot} is true if a compressed one should no longer be. */
  private record Copy(KeyMetadata metadata, byte[] body, @Nullable BasePatch patch, boolean hot) {}

  private final ReentrantLock lock = new ReentrantLock();
  private final EntryStore entries;

  CacheShard(MemorySegment memory) {
    entries = new EntryStore(memory);
  }

  /** See {@link EntryStore#setUnusedBytes}. */
  MemorySegment setUnusedBytes(long unusedBytes) {
    lock.lock();
    try {
      return entries.setUnusedBytes(unusedBytes);
    } finally {
      lock.unlock();
    }
  }

  /**
   * The result has no record if that is large; see {@link RecordCache#getLargeRecords}.
   *
   * @param used false for a follower or a repair, whose accesses must not keep an entry cached
   */
  public @Nullable KeyState getState(int owner, Key key, boolean used) {
    Copy copy = readEntry(owner, key, VALID_FLAG | LARGE_FLAG, used, this::copyEntry);
    if (copy == null) {
      return null;
    }
    if (copy.patch == null) {
      return new KeyState(copy.metadata, copy.body.length == 0 ? null : copy.body);
    }
    byte[] record = assembleRecord(owner, key, copy, copy.patch);
    return record == null ? null : new KeyState(copy.metadata, record);
  }

  public @Nullable BasePatch getBasePatch(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | LARGE_FLAG, /* used= */ false, this::readPatch);
  }

  public @Nullable CachedMetadata getMetadata(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | METADATA_FLAG, /* used= */ true, this::copyMetadata);
  }

  /** Returns what {@link #putMetadata} has stored, if that is still current. */
  public @Nullable CachedMetadata getPrefetchedMetadata(int owner, Key key) {
    return readEntry(owner, key, METADATA_FLAG, /* used= */ false, this::copyMetadata);
  }

  /**
   * Like {@link #getRecord}, but misses instead of waiting for the lock, and returns an empty array
   * if the key {@link #isMissing}.
   */
  public byte @Nullable [] tryGetRecord(int owner, Key key) {
    return lock.tryLock() ? readRecordAndUnlock(owner, key, VALID_FLAG | MISSING_FLAG) : null;
  }

  /** Returns the metadata of a cached record. Misses instead of waiting for the lock. */
  public @Nullable KeyMetadata tryGetMetadata(int owner, Key key) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      return readEntry(owner, key, VALID_FLAG, /* used= */ true, this::readMetadata);
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry")
  public byte @Nullable [] getRecord(int owner, Key key) {
    lock.lock();
    return readRecordAndUnlock(owner, key, VALID_FLAG);
  }

  public boolean containsState(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | LARGE_FLAG, /* used= */ false, _ -> NO_BYTES) != null;
  }

  /** Returns whether {@code key} is known to have no record. */
  public boolean isMissing(int owner, Key key) {
    return readEntry(owner, key, MISSING_FLAG, /* used= */ true, _ -> NO_BYTES) != null;
  }

  /**
   * Hides the entry of {@code key} but keeps its space; returns whether the key should stay cached.
   */
  public boolean invalidateEntry(int owner, Key key) {
    lock.lock();
    try {
      int offset = entries.findEntry(computeIndexKey(owner, key));
      if (entries.hasAnyFlag(offset, TRANSIENT_FLAG)) {
        entries.removeFromIndex(offset);
        return false;
      }
      if (offset != ABSENT) {
        entries.invalidateEntry(offset);
      }
      return offset != ABSENT;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Stores a loaded record with its {@code metadata} and {@code patch}, if {@code condition} holds
   * under this shard's lock. A large record itself is omitted.
   *
   * @param baseFrame if not null, a Zstandard frame of the base of {@code patch}
   */
  public void putRecord(
      int owner,
      Key key,
      KeyMetadata metadata,
      byte[] record,
      BasePatch patch,
      byte @Nullable [] baseFrame,
      BooleanSupplier condition) {
    storeRecord(owner, key, metadata, record, patch, baseFrame, /* update= */ false, condition);
  }

  /** Like {@link #putRecord}, for the result of a write. */
  public void updateRecord(
      int owner,
      Key key,
      KeyMetadata metadata,
      byte[] record,
      BasePatch patch,
      byte @Nullable [] baseFrame) {
    storeRecord(owner, key, metadata, record, patch, baseFrame, /* update= */ true, () -> true);
  }

  /** Like {@link #putRecord}, but states that {@code key} has none. See {@link #isMissing}. */
  public void putAbsence(int owner, Key key, BooleanSupplier condition) {
    lock.lock();
    try {
      if (condition.getAsBoolean()) {
        entries.writeEntry(
            computeIndexKey(owner, key),
            MISSING_FLAG,
            /* update= */ false,
            /* baseId= */ 0,
            key.encodeKey(),
            NO_BYTES,
            NO_BYTES,
            NO_BYTES);
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Like {@link #putRecord}, for a write that needs only {@code metadata}. It is null if the key
   * has no row. The result of that write is cached only if the key had an entry before this call.
   */
  public void putMetadata(
      int owner, Key key, @Nullable KeyMetadata metadata, BooleanSupplier condition) {
    long indexKey = computeIndexKey(owner, key);
    byte[] encodedMetadata = metadata == null ? NO_BYTES : encodeMetadata(metadata);
    lock.lock();
    try {
      int offset = entries.findEntry(indexKey);
      if (entries.hasAnyFlag(offset, VALID_FLAG | LARGE_FLAG) || !condition.getAsBoolean()) {
        return;
      }
      int flags = METADATA_FLAG;
      if (offset == ABSENT || entries.hasAnyFlag(offset, TRANSIENT_FLAG)) {
        flags |= TRANSIENT_FLAG;
      } else if (metadata == null || metadata.isTombstone()) {
        flags |= MISSING_FLAG;
      }
      entries.writeEntry(
          indexKey,
          flags,
          /* update= */ false,
          /* baseId= */ 0,
          key.encodeKey(),
          encodedMetadata,
          NO_BYTES,
          NO_BYTES);
    } finally {
      lock.unlock();
    }
  }

  private void storeRecord(
      int owner,
      Key key,
      KeyMetadata metadata,
      byte[] record,
      BasePatch patch,
      byte @Nullable [] baseFrame,
      boolean update,
      BooleanSupplier condition) {
    long indexKey = computeIndexKey(owner, key);
    int flags = VALID_FLAG;
    byte[] body = record;
    lock.lock();
    try {
      int offset = entries.findEntry(indexKey);
      if (record.length >= Records.MIN_LARGE_BYTES) {
        flags = LARGE_FLAG;
        body = NO_BYTES;
      } else if (!ZstdFrames.isCompressibleSize(record.length)
          || (update && entries.hasAnyFlag(offset, INCOMPRESSIBLE_FLAG))) {
        flags |= INCOMPRESSIBLE_FLAG;
      } else if (update
          && entries.hasAnyFlag(offset, COMPRESSED_FLAG)
          && entries.getBaseId(offset) == patch.baseId()) {
        flags |= COMPRESSED_FLAG;
        body = entries.copyPart(offset, Part.BODY);
      } else if (entries.isCrowded() && !entries.isHot(offset)) {
        byte[] frame = baseFrame != null ? baseFrame : compressWithoutLock(record, patch);
        flags |= frame == null ? INCOMPRESSIBLE_FLAG : COMPRESSED_FLAG;
        body = frame == null ? record : frame;
      }
      if (condition.getAsBoolean()) {
        writeEntry(indexKey, flags, update, key, metadata, body, patch);
      }
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry")
  private byte @Nullable [] compressWithoutLock(byte[] record, BasePatch patch) {
    lock.unlock();
    try {
      return CompressedBases.tryCompressBase(record, patch.bytes());
    } finally {
      lock.lock();
    }
  }

  private void writeEntry(
      long indexKey,
      int flags,
      boolean update,
      Key key,
      KeyMetadata metadata,
      byte[] body,
      BasePatch patch) {
    entries.writeEntry(
        indexKey,
        flags,
        update,
        patch.baseId(),
        key.encodeKey(),
        encodeMetadata(metadata),
        body,
        patch.bytes());
  }

  private byte @Nullable [] readRecordAndUnlock(int owner, Key key, int typeFlags) {
    Copy copy;
    try {
      int offset = findEntry(owner, key, typeFlags, /* used= */ true);
      if (!entries.hasAnyFlag(offset, COMPRESSED_FLAG)) {
        return offset == ABSENT ? null : entries.copyPart(offset, Part.BODY);
      }
      copy = copyEntry(offset);
    } finally {
      lock.unlock();
    }
    return assembleRecord(owner, key, copy, Objects.requireNonNull(copy.patch));
  }

  /** Also stores a hot record without compression, unless it has changed or the lock is taken. */
  private byte @Nullable [] assembleRecord(int owner, Key key, Copy copy, BasePatch patch) {
    byte[] record = CompressedBases.tryAssembleRecord(key, copy.metadata, copy.body, patch.bytes());
    if (record != null && copy.hot && lock.tryLock()) {
      try {
        int offset = findEntry(owner, key, VALID_FLAG, /* used= */ false);
        if (offset != ABSENT && readMetadata(offset).equals(copy.metadata)) {
          writeEntry(
              computeIndexKey(owner, key),
              VALID_FLAG,
              /* update= */ false,
              key,
              copy.metadata,
              record,
              readPatch(offset));
        }
      } finally {
        lock.unlock();
      }
    }
    return record;
  }

  /** Applies {@code reader} to the offset of the key's entry; returns null without one. */
  private <T> @Nullable T readEntry(
      int owner, Key key, int typeFlags, boolean used, IntFunction<T> reader) {
    lock.lock();
    try {
      int offset = findEntry(owner, key, typeFlags, used);
      return offset == ABSENT ? null : reader.apply(offset);
    } finally {
      lock.unlock();
    }
  }

  /** Equal keys of different owners differ in this value, so the owner need not be stored. */
  private static long computeIndexKey(int owner, Key key) {
    return key.getHash() + owner;
  }

  private int findEntry(int owner, Key key, int typeFlags, boolean used) {
    int offset = entries.findEntry(computeIndexKey(owner, key));
    if (!entries.hasAnyFlag(offset, typeFlags)) {
      return ABSENT;
    }
    byte[] keyBytes = entries.copyPart(offset, Part.KEY);
    if (!key.matchesEncoding(keyBytes, 0, keyBytes.length)) {
      return ABSENT;
    }
    if (used) {
      entries.recordUse(offset);
    }
    return offset;
  }

  /** The result has a patch only if its body is compressed. */
  private Copy copyEntry(int offset) {
    return new Copy(
        readMetadata(offset),
        entries.copyPart(offset, Part.BODY),
        entries.hasAnyFlag(offset, COMPRESSED_FLAG) ? readPatch(offset) : null,
        entries.isHot(offset));
  }

  private static byte[] encodeMetadata(KeyMetadata metadata) {
    var writer = new ByteWriter();
    metadata.writeTo(writer);
    return writer.toByteArray();
  }

  private CachedMetadata copyMetadata(int offset) {
    byte[] encoded = entries.copyPart(offset, Part.METADATA);
    return new CachedMetadata(
        encoded.length == 0 ? null : KeyMetadata.readFrom(new ByteReader(encoded)));
  }

  private KeyMetadata readMetadata(int offset) {
    return KeyMetadata.readFrom(new ByteReader(entries.copyPart(offset, Part.METADATA)));
  }

  private BasePatch readPatch(int offset) {
    return new BasePatch(entries.getBaseId(offset), entries.copyPart(offset, Part.PATCH));
  }
}

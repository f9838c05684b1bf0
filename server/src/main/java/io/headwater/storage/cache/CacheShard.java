package io.headwater.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One lock's share of the {@link RecordCache}, with S3-FIFO eviction. A new entry starts in a small
 * probation ring, and moves to the main ring if it is used again there or soon after its eviction.
 * So keys that are used once displace little (journal/record-cache-eviction.md). A record that
 * still fits its entry is overwritten in place, so steady writes to a working set evict nothing.
 *
 * <pre>
 * 8 bytes  index key: the key's lookup hash combined with the owner
 * 4 each   entry size, flags, key length, metadata length, record length, patch length,
 *          base identifier
 * rest     encoded key, metadata, record, patch, slack
 * </pre>
 */
public final class CacheShard {
  private static final int SIZE_OFFSET = 8;
  private static final int FLAGS_OFFSET = 12;
  private static final int KEY_LENGTH_OFFSET = 16;
  private static final int METADATA_LENGTH_OFFSET = 20;
  private static final int RECORD_LENGTH_OFFSET = 24;
  private static final int PATCH_LENGTH_OFFSET = 28;
  private static final int BASE_ID_OFFSET = 32;
  private static final int HEADER_BYTES = 36;

  private static final int INDEXED_FLAG = 1;
  private static final int VALID_FLAG = 2;

  /** Replaces {@link #VALID_FLAG} in an entry that only states that its key has no record. */
  private static final int MISSING_FLAG = 4;

  /** Replaces {@link #VALID_FLAG} in an entry that has all but its large record. */
  private static final int LARGE_FLAG = 8;

  private static final int TYPE_FLAGS = VALID_FLAG | MISSING_FLAG | LARGE_FLAG;

  /**
   * Two further bits of the flags count an entry's uses. Each buys a pass through the main ring.
   */
  private static final int USE_UNIT = 16;

  private static final int USE_MASK = 3 * USE_UNIT;
  private static final int PROBATION_DIVISOR = 10;

  /**
   * One request accesses its entry several times, so uses in this part of the probation do not
   * count.
   */
  private static final int CORRELATION_DIVISOR = 8;

  /** While this part of the main ring holds nothing, it takes new entries directly. */
  private static final int SPARE_DIVISOR = 8;

  private static final int BYTES_PER_GHOST = 2048;

  /** Keeps the index, which is on the heap, below an eighth of the capacity. */
  private static final int MIN_ENTRY_BYTES = 256;

  /** Bounds the time of one insertion when every entry is in use. */
  private static final int MAX_SECOND_CHANCES = 32;

  private static final int ABSENT = -1;
  private static final byte[] NO_BYTES = {};
  private static final BasePatch NO_PATCH = new BasePatch(0, NO_BYTES);

  private final ReentrantLock lock = new ReentrantLock();
  private final MemorySegment memory;
  private final int capacity;
  private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();
  private final EntryRing mainRing;
  private final EntryRing probationRing;

  /** Fingerprints of the keys that have recently left the probation ring unused. */
  private final int[] ghosts;

  private int indexedMainBytes;
  private int secondChanceCount;

  CacheShard(MemorySegment memory) {
    this.memory = memory;
    capacity = Math.toIntExact(memory.byteSize());
    int mainBytes = (capacity - capacity / PROBATION_DIVISOR) & -Long.BYTES;
    mainRing = new EntryRing(0, mainBytes, this::evictFromMain);
    probationRing = new EntryRing(mainBytes, capacity, this::evictFromProbation);
    ghosts = new int[capacity / BYTES_PER_GHOST + 1];
    offsets.defaultReturnValue(ABSENT);
  }

  /** The result has no record if that is large; see {@link RecordCache#getLargeRecords}. */
  public @Nullable KeyState getState(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | LARGE_FLAG, this::readState);
  }

  public @Nullable BasePatch getBasePatch(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | LARGE_FLAG, this::readPatch);
  }

  public @Nullable KeyMetadata getMetadata(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG, this::readMetadata);
  }

  /**
   * Like {@link #getRecord}, but misses instead of waiting for the lock, and returns an empty array
   * if the key {@link #isMissing}.
   */
  public byte @Nullable [] tryGetRecord(int owner, Key key) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      int offset = findEntry(owner, key, VALID_FLAG | MISSING_FLAG);
      return offset == ABSENT ? null : copyRecord(offset);
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #getMetadata}, but misses instead of waiting for the lock. */
  public @Nullable KeyMetadata tryGetMetadata(int owner, Key key) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      return getMetadata(owner, key);
    } finally {
      lock.unlock();
    }
  }

  public byte @Nullable [] getRecord(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG, this::copyRecord);
  }

  public boolean containsState(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG | LARGE_FLAG, _ -> NO_BYTES) != null;
  }

  /** Returns whether {@code key} is known to have no record. */
  public boolean isMissing(int owner, Key key) {
    return readEntry(owner, key, MISSING_FLAG, _ -> NO_BYTES) != null;
  }

  /** Hides the entry of {@code key} but keeps its space; returns whether there was one. */
  public boolean invalidateEntry(int owner, Key key) {
    lock.lock();
    try {
      int offset = offsets.get(computeIndexKey(owner, key));
      if (offset != ABSENT) {
        setFlags(offset, getField(offset, FLAGS_OFFSET) & ~TYPE_FLAGS);
      }
      return offset != ABSENT;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Stores a record with its {@code metadata} and {@code patch}, if {@code condition} holds under
   * this shard's lock. A large record itself is omitted.
   */
  public void putRecord(
      int owner,
      Key key,
      KeyMetadata metadata,
      byte[] record,
      BasePatch patch,
      BooleanSupplier condition) {
    ByteWriter encodedMetadata = new ByteWriter();
    metadata.writeTo(encodedMetadata);
    boolean large = record.length >= Records.MIN_LARGE_BYTES;
    lock.lock();
    try {
      if (condition.getAsBoolean()) {
        writeEntry(
            owner,
            key,
            large ? LARGE_FLAG : VALID_FLAG,
            encodedMetadata.toByteArray(),
            large ? NO_BYTES : record,
            patch);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #putRecord}, but states that {@code key} has none. See {@link #isMissing}. */
  public void putAbsence(int owner, Key key, BooleanSupplier condition) {
    lock.lock();
    try {
      if (condition.getAsBoolean()) {
        writeEntry(owner, key, MISSING_FLAG, NO_BYTES, NO_BYTES, NO_PATCH);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Applies {@code reader} to the offset of the key's entry; returns null without one. */
  private <T> @Nullable T readEntry(int owner, Key key, int typeFlag, IntFunction<T> reader) {
    lock.lock();
    try {
      int offset = findEntry(owner, key, typeFlag);
      return offset == ABSENT ? null : reader.apply(offset);
    } finally {
      lock.unlock();
    }
  }

  private void writeEntry(
      int owner, Key key, int typeFlag, byte[] metadata, byte[] record, BasePatch patch) {
    byte[] keyBytes = key.encodeKey();
    int usedBytes =
        HEADER_BYTES + keyBytes.length + metadata.length + record.length + patch.bytes().length;

    long indexKey = computeIndexKey(owner, key);
    int offset = offsets.get(indexKey);

    int uses = offset == ABSENT ? 0 : addUse(offset, getField(offset, FLAGS_OFFSET)) & USE_MASK;
    if (offset == ABSENT || getField(offset, SIZE_OFFSET) < usedBytes) {
      // A changed number may gain a digit. An entry that has outgrown its space may grow further.
      int slackBytes = usedBytes / (offset == ABSENT ? 64 : 8);
      boolean reused =
          mainRing.containsOffset(offset) || ghosts[getGhostIndex(indexKey)] == (int) indexKey;
      if (offset != ABSENT) {
        removeFromIndex(offset);
      }
      int size = Math.max(MIN_ENTRY_BYTES, (usedBytes + slackBytes + Long.BYTES - 1) & -Long.BYTES);
      if (size > capacity / 4) {
        return;
      }
      offset = allocateEntry(size, reused);
      offsets.put(indexKey, offset);
      memory.set(JAVA_LONG, offset, indexKey);
      memory.set(JAVA_INT, offset + SIZE_OFFSET, size);
    }
    setFlags(offset, INDEXED_FLAG | typeFlag | uses);
    memory.set(JAVA_INT, offset + KEY_LENGTH_OFFSET, keyBytes.length);
    memory.set(JAVA_INT, offset + METADATA_LENGTH_OFFSET, metadata.length);
    memory.set(JAVA_INT, offset + RECORD_LENGTH_OFFSET, record.length);
    memory.set(JAVA_INT, offset + PATCH_LENGTH_OFFSET, patch.bytes().length);
    memory.set(JAVA_INT, offset + BASE_ID_OFFSET, patch.baseId());
    int recordOffset = writeBytes(metadata, writeBytes(keyBytes, offset + HEADER_BYTES));
    writeBytes(patch.bytes(), writeBytes(record, recordOffset));
  }

  /** Equal keys of different owners differ in this value, so the owner need not be stored. */
  private static long computeIndexKey(int owner, Key key) {
    return key.getHash() + owner;
  }

  private int findEntry(int owner, Key key, int typeFlags) {
    int offset = offsets.get(computeIndexKey(owner, key));
    int flags = offset == ABSENT ? 0 : getField(offset, FLAGS_OFFSET);
    if ((flags & typeFlags) == 0) {
      return ABSENT;
    }
    byte[] keyBytes = copyBytes(offset + HEADER_BYTES, getField(offset, KEY_LENGTH_OFFSET));
    if (!key.matchesEncoding(keyBytes, 0, keyBytes.length)) {
      return ABSENT;
    }
    setFlags(offset, addUse(offset, flags));
    return offset;
  }

  /** Returns the {@code flags} of the entry at {@code offset} after a use. */
  private int addUse(int offset, int flags) {
    boolean ignored =
        (flags & USE_MASK) == USE_MASK
            || (probationRing.containsOffset(offset)
                && probationRing.getAgeBytes(offset)
                    < probationRing.getCapacity() / CORRELATION_DIVISOR);
    return ignored ? flags : flags + USE_UNIT;
  }

  private int allocateEntry(int size, boolean reused) {
    secondChanceCount = 0;
    boolean spare =
        mainRing.getCapacity() - indexedMainBytes > mainRing.getCapacity() / SPARE_DIVISOR;
    return reused || spare || size > probationRing.getCapacity() / CORRELATION_DIVISOR
        ? allocateMainEntry(size)
        : probationRing.allocateEntry(size);
  }

  private int allocateMainEntry(int size) {
    indexedMainBytes += size;
    return mainRing.allocateEntry(size);
  }

  private int evictFromMain(int offset) {
    int size = getField(offset, SIZE_OFFSET);
    int flags = getField(offset, FLAGS_OFFSET);
    if (tryKeepEntry(flags)) {
      moveEntry(offset, mainRing.claimHead(size), flags - USE_UNIT);
    } else if ((flags & INDEXED_FLAG) != 0) {
      removeFromIndex(offset);
    }
    return size;
  }

  private int evictFromProbation(int offset) {
    int size = getField(offset, SIZE_OFFSET);
    int flags = getField(offset, FLAGS_OFFSET);
    if (tryKeepEntry(flags)) {
      moveEntry(offset, allocateMainEntry(size), flags & ~USE_MASK);
    } else if ((flags & INDEXED_FLAG) != 0) {
      long indexKey = memory.get(JAVA_LONG, offset);
      ghosts[getGhostIndex(indexKey)] = (int) indexKey;
      removeFromIndex(offset);
    }
    return size;
  }

  private boolean tryKeepEntry(int flags) {
    return (flags & USE_MASK) != 0
        && (flags & TYPE_FLAGS) != 0
        && secondChanceCount++ < MAX_SECOND_CHANCES;
  }

  private void moveEntry(int offset, int newOffset, int newFlags) {
    MemorySegment.copy(memory, offset, memory, newOffset, getField(offset, SIZE_OFFSET));
    setFlags(newOffset, newFlags);
    offsets.put(memory.get(JAVA_LONG, newOffset), newOffset);
  }

  private void removeFromIndex(int offset) {
    offsets.remove(memory.get(JAVA_LONG, offset));
    setFlags(offset, 0);
    if (mainRing.containsOffset(offset)) {
      indexedMainBytes -= getField(offset, SIZE_OFFSET);
    }
  }

  private int getGhostIndex(long indexKey) {
    return Math.floorMod(HashCommon.mix(indexKey), ghosts.length);
  }

  private void setFlags(int offset, int flags) {
    memory.set(JAVA_INT, offset + FLAGS_OFFSET, flags);
  }

  private KeyMetadata readMetadata(int offset) {
    int metadataOffset = offset + HEADER_BYTES + getField(offset, KEY_LENGTH_OFFSET);
    return KeyMetadata.readFrom(
        new ByteReader(copyBytes(metadataOffset, getField(offset, METADATA_LENGTH_OFFSET))));
  }

  private KeyState readState(int offset) {
    boolean large = (getField(offset, FLAGS_OFFSET) & LARGE_FLAG) != 0;
    return new KeyState(readMetadata(offset), large ? null : copyRecord(offset));
  }

  private BasePatch readPatch(int offset) {
    int patchOffset = getRecordOffset(offset) + getField(offset, RECORD_LENGTH_OFFSET);
    return new BasePatch(
        getField(offset, BASE_ID_OFFSET),
        copyBytes(patchOffset, getField(offset, PATCH_LENGTH_OFFSET)));
  }

  private byte[] copyRecord(int offset) {
    return copyBytes(getRecordOffset(offset), getField(offset, RECORD_LENGTH_OFFSET));
  }

  private int getRecordOffset(int offset) {
    return offset
        + HEADER_BYTES
        + getField(offset, KEY_LENGTH_OFFSET)
        + getField(offset, METADATA_LENGTH_OFFSET);
  }

  private int getField(int offset, int fieldOffset) {
    return memory.get(JAVA_INT, offset + fieldOffset);
  }

  private byte[] copyBytes(int offset, int length) {
    byte[] bytes = new byte[length];
    MemorySegment.copy(memory, JAVA_BYTE, offset, bytes, 0, length);
    return bytes;
  }

  /** Returns the offset after the copy. */
  private int writeBytes(byte[] bytes, int offset) {
    MemorySegment.copy(bytes, 0, memory, JAVA_BYTE, offset, bytes.length);
    return offset + bytes.length;
  }
}

package io.headwater.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.headwater.record.Key;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One lock's share of the {@link RecordCache}: a ring of variable-size entries with second-chance
 * eviction. A record that still fits its entry is overwritten in place, so steady writes to a
 * working set evict nothing. Entries lie in [0, head) and [tail, limit); the rest is free.
 *
 * <p>The lock's holder may wait milliseconds for a core. So only an invalidation waits for it
 * without a timeout; a lookup then misses, and an insertion is dropped.
 *
 * <pre>
 * 8 bytes  index key: the key's hash combined with the owner
 * 4 each   entry size, flags, key length, row length, record length
 * rest     key, metadata row, record, slack
 * </pre>
 */
final class CacheShard {
  /** An encoded {@link MetadataRow} and the record that it describes. */
  record Entry(byte[] row, byte[] record) {
    /** States that a key has no record. Only {@link #isMissing} finds it. */
    static final Entry MISSING = new Entry(new byte[0], new byte[0]);
  }

  private static final int SIZE_OFFSET = 8;
  private static final int FLAGS_OFFSET = 12;
  private static final int KEY_LENGTH_OFFSET = 16;
  private static final int ROW_LENGTH_OFFSET = 20;
  private static final int RECORD_LENGTH_OFFSET = 24;
  private static final int HEADER_BYTES = 28;

  private static final int INDEXED_FLAG = 1;
  private static final int VALID_FLAG = 2;
  private static final int REFERENCED_FLAG = 4;

  /** Replaces {@link #VALID_FLAG} in an entry that only states that its key has no record. */
  private static final int MISSING_FLAG = 8;

  /** Keeps the index, which is on the heap, below an eighth of the ring's size. */
  private static final int MIN_ENTRY_BYTES = 256;

  /** Bounds the time of one insertion when every entry is in use. */
  private static final int MAX_SECOND_CHANCES = 16;

  /** Tens of microseconds; a running holder needs about one. */
  private static final int MAX_LOCK_ATTEMPTS = 30_000;

  private static final int ABSENT = -1;
  private static final int HUGE_PAGE_BYTES = 2 << 20;

  private final ReentrantLock lock = new ReentrantLock();
  private final MemorySegment ring;
  private final Executor prefaultExecutor;
  private final int capacity;
  private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();
  private int head;
  private int tail;
  private int limit;
  private long prefaultOffset;

  CacheShard(MemorySegment ring, Executor prefaultExecutor) {
    this.prefaultExecutor = prefaultExecutor;
    this.ring = ring;
    capacity = Math.toIntExact(ring.byteSize());
    offsets.defaultReturnValue(ABSENT);
    prefaultPages();
  }

  @Nullable Entry getEntry(int owner, Key key) {
    return readEntry(
        owner, key, VALID_FLAG, offset -> new Entry(copyRow(offset), copyRecord(offset)));
  }

  byte @Nullable [] getRow(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG, this::copyRow);
  }

  byte @Nullable [] getRecord(int owner, Key key) {
    return readEntry(owner, key, VALID_FLAG, this::copyRecord);
  }

  /** Returns whether {@code key} is known to have no record. */
  boolean isMissing(int owner, Key key) {
    return readEntry(owner, key, MISSING_FLAG, _ -> Entry.MISSING) != null;
  }

  /** Hides the entry of {@code key} but keeps its space; returns whether there was one. */
  boolean invalidateEntry(int owner, Key key) {
    lock.lock();
    try {
      int offset = offsets.get(computeIndexKey(owner, key));
      if (offset != ABSENT) {
        ring.set(JAVA_INT, offset + FLAGS_OFFSET, INDEXED_FLAG);
      }
      return offset != ABSENT;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Stores {@code entry} if this shard's lock is available and {@code condition} holds under it.
   */
  void putEntry(int owner, Key key, Entry entry, BooleanSupplier condition) {
    if (tryLockBriefly()) {
      try {
        if (condition.getAsBoolean()) {
          writeEntry(owner, key, entry);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private boolean tryLockBriefly() {
    for (int attempt = 0; attempt < MAX_LOCK_ATTEMPTS; attempt++) {
      if (lock.tryLock()) {
        return true;
      }
    }
    return false;
  }

  /** Applies {@code reader} to the offset of the key's entry; returns null without one. */
  private <T> @Nullable T readEntry(int owner, Key key, int typeFlag, IntFunction<T> reader) {
    if (!tryLockBriefly()) {
      return null;
    }
    try {
      int offset = findEntry(owner, key, typeFlag);
      return offset == ABSENT ? null : reader.apply(offset);
    } finally {
      lock.unlock();
    }
  }

  private void writeEntry(int owner, Key key, Entry entry) {
    byte[] keyBytes = key.getBytes();
    int usedBytes = HEADER_BYTES + keyBytes.length + entry.row.length + entry.record.length;

    long indexKey = computeIndexKey(owner, key);
    int offset = offsets.get(indexKey);
    int typeFlag = entry.row.length == 0 ? MISSING_FLAG : VALID_FLAG;
    int flags = INDEXED_FLAG | typeFlag | (offset == ABSENT ? 0 : REFERENCED_FLAG);
    if (offset == ABSENT || getField(offset, SIZE_OFFSET) < usedBytes) {
      // An entry that has outgrown its space probably grows again, as its patch does.
      int slackBytes = offset == ABSENT ? 0 : usedBytes / 8;
      if (offset != ABSENT) {
        ring.set(JAVA_INT, offset + FLAGS_OFFSET, 0);
        offsets.remove(indexKey);
      }
      int size = Math.max(MIN_ENTRY_BYTES, (usedBytes + slackBytes + Long.BYTES - 1) & -Long.BYTES);
      if (size > capacity / 4) {
        return;
      }
      offset = allocateEntry(size);
      offsets.put(indexKey, offset);
      ring.set(JAVA_LONG, offset, indexKey);
      ring.set(JAVA_INT, offset + SIZE_OFFSET, size);
    }
    ring.set(JAVA_INT, offset + FLAGS_OFFSET, flags);
    ring.set(JAVA_INT, offset + KEY_LENGTH_OFFSET, keyBytes.length);
    ring.set(JAVA_INT, offset + ROW_LENGTH_OFFSET, entry.row.length);
    ring.set(JAVA_INT, offset + RECORD_LENGTH_OFFSET, entry.record.length);
    writeBytes(entry.record, writeBytes(entry.row, writeBytes(keyBytes, offset + HEADER_BYTES)));
  }

  /** Equal keys of different owners differ in this value, so the owner need not be stored. */
  private static long computeIndexKey(int owner, Key key) {
    return key.getHash() + owner;
  }

  private int findEntry(int owner, Key key, int typeFlag) {
    int offset = offsets.get(computeIndexKey(owner, key));
    if (offset == ABSENT
        || (getField(offset, FLAGS_OFFSET) & typeFlag) == 0
        || !Arrays.equals(
            key.getBytes(),
            copyBytes(offset + HEADER_BYTES, getField(offset, KEY_LENGTH_OFFSET)))) {
      return ABSENT;
    }
    ring.set(JAVA_INT, offset + FLAGS_OFFSET, INDEXED_FLAG | typeFlag | REFERENCED_FLAG);
    return offset;
  }

  private int allocateEntry(int size) {
    int secondChanceCount = 0;
    while ((tail == limit ? capacity : tail) - head < size) {
      if (tail == limit) {
        limit = head;
        head = 0;
        tail = 0;
        continue;
      }
      int tailSize = getField(tail, SIZE_OFFSET);
      int flags = getField(tail, FLAGS_OFFSET);
      long indexKey = ring.get(JAVA_LONG, tail);
      if ((flags & REFERENCED_FLAG) != 0 && secondChanceCount++ < MAX_SECOND_CHANCES) {
        MemorySegment.copy(ring, tail, ring, head, tailSize);
        ring.set(JAVA_INT, head + FLAGS_OFFSET, flags & ~REFERENCED_FLAG);
        offsets.put(indexKey, head);
        head += tailSize;
      } else if ((flags & INDEXED_FLAG) != 0) {
        offsets.remove(indexKey);
      }
      tail += tailSize;
    }
    head += size;
    prefaultPages();
    return head - size;
  }

  /**
   * The first write to a huge page can take milliseconds, so another thread makes it in advance.
   */
  private void prefaultPages() {
    while (capacity >= 2 * HUGE_PAGE_BYTES
        && prefaultOffset < Math.min(capacity, head + 2L * HUGE_PAGE_BYTES)) {
      long offset = prefaultOffset;
      prefaultOffset += HUGE_PAGE_BYTES;
      // Adding zero atomically changes nothing. It throws only if the cache has been closed.
      prefaultExecutor.execute(() -> JAVA_INT.varHandle().getAndAdd(ring, offset, 0));
    }
  }

  private byte[] copyRow(int offset) {
    int rowOffset = offset + HEADER_BYTES + getField(offset, KEY_LENGTH_OFFSET);
    return copyBytes(rowOffset, getField(offset, ROW_LENGTH_OFFSET));
  }

  private byte[] copyRecord(int offset) {
    int rowOffset = offset + HEADER_BYTES + getField(offset, KEY_LENGTH_OFFSET);
    return copyBytes(
        rowOffset + getField(offset, ROW_LENGTH_OFFSET), getField(offset, RECORD_LENGTH_OFFSET));
  }

  private int getField(int offset, int fieldOffset) {
    return ring.get(JAVA_INT, offset + fieldOffset);
  }

  private byte[] copyBytes(int offset, int length) {
    byte[] bytes = new byte[length];
    MemorySegment.copy(ring, JAVA_BYTE, offset, bytes, 0, length);
    return bytes;
  }

  /** Returns the offset after the copy. */
  private int writeBytes(byte[] bytes, int offset) {
    MemorySegment.copy(bytes, 0, ring, JAVA_BYTE, offset, bytes.length);
    return offset + bytes.length;
  }
}

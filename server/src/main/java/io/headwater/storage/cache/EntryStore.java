package io.headwater.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.foreign.MemorySegment;

/**
 * The memory of one {@link CacheShard}, with S3-FIFO eviction. A new entry starts in a small
 * probation ring, and moves to the main ring if it is used again there or soon after its eviction.
 * So keys that are used once displace little (journal/decisions/record-cache-eviction.md). Contents
 * that still fit their entry are overwritten in place, so steady writes to a working set evict
 * nothing. Not thread-safe.
 *
 * <pre>
 * 8 bytes  index key
 * 4 each   entry size, flags, {@link #useCount} at the last use, base identifier,
 *          the length of each {@link Part}
 * rest     the parts, slack
 * </pre>
 */
final class EntryStore {
  /** In the order of the layout. The body is the record or its compressed base. */
  enum Part {
    KEY(0),
    METADATA(1),
    BODY(2),
    PATCH(3);

    private final int lengthOffset;

    Part(int index) {
      lengthOffset = LENGTHS_OFFSET + index * Integer.BYTES;
    }
  }

  static final int ABSENT = -1;

  // An entry has a type, which is this flag, one of the next two or METADATA_FLAG, or none after it
  // was invalidated.
  static final int VALID_FLAG = 1;

  /** The entry only states that its key has no record. */
  static final int MISSING_FLAG = 2;

  /** The entry has all but its large record. */
  static final int LARGE_FLAG = 4;

  /** The body is a result of {@link CompressedBases#tryCompressBase}. */
  static final int COMPRESSED_FLAG = 8;

  /** The body is a record that is not worth an attempt to compress it. */
  static final int INCOMPRESSIBLE_FLAG = 16;

  /**
   * The entry has only its key's metadata, which is empty if the key has no row. It may also have
   * {@link #MISSING_FLAG}.
   */
  static final int METADATA_FLAG = 64;

  /** The entry exists only for one write. It displaces nothing in the main ring. */
  static final int TRANSIENT_FLAG = 128;

  private static final int INDEXED_FLAG = 32;
  private static final int TYPE_FLAGS = VALID_FLAG | MISSING_FLAG | LARGE_FLAG | METADATA_FLAG;

  /** Two bits of the flags count an entry's uses. Each buys a pass through the main ring. */
  private static final int USE_UNIT = 1 << 8;

  private static final int USE_MASK = 3 * USE_UNIT;

  /** Further bits count its last uses that each came within {@link #hotUseDistance} uses. */
  private static final int STREAK_UNIT = 1 << 12;

  private static final int STREAK_MASK = 7 * STREAK_UNIT;
  private static final int HOT_STREAK = 4 * STREAK_UNIT;
  private static final int BYTES_PER_HOT_USE = 4096;

  /** An uncompressed record gets no second chance after this many {@link #hotUseDistance}s. */
  private static final int COLD_DISTANCE_MULTIPLE = 16;

  private static final int SIZE_OFFSET = 8;
  private static final int FLAGS_OFFSET = 12;
  private static final int LAST_USE_OFFSET = 16;
  private static final int BASE_ID_OFFSET = 20;
  private static final int LENGTHS_OFFSET = 24;
  private static final int HEADER_BYTES = 40;

  private static final int PROBATION_DIVISOR = 10;

  /**
   * One request accesses its entry several times, so uses in this part of the probation do not
   * count.
   */
  private static final int CORRELATION_DIVISOR = 8;

  /**
   * While this part of the main ring holds nothing, it takes new entries directly, and moves old
   * ones over the gaps instead of evicting them.
   */
  private static final int SPARE_DIVISOR = 8;

  /** The store {@link #isCrowded} unless this part of the main ring holds nothing. */
  private static final int UNCROWDED_DIVISOR = 4;

  private static final int BYTES_PER_GHOST = 1024;

  /** Keeps the index, which is on the heap, below an eighth of the capacity. */
  private static final int MIN_ENTRY_BYTES = 256;

  /** Bounds the time of one insertion when every entry is in use. */
  private static final int MAX_SECOND_CHANCES = 32;

  private final MemorySegment memory;
  private final int capacity;
  private final int maxMainBytes;
  private final int hotUseDistance;
  private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();
  private final EntryRing mainRing;
  private final EntryRing probationRing;

  /** Fingerprints of the keys that have recently been evicted before their time. */
  private final int[] ghosts;

  private int indexedMainBytes;
  private int secondChanceCount;

  /** The uses of all entries. It may overflow. */
  private int useCount;

  EntryStore(MemorySegment memory) {
    this.memory = memory;
    capacity = Math.toIntExact(memory.byteSize());
    hotUseDistance = capacity / BYTES_PER_HOT_USE;
    maxMainBytes = (capacity - capacity / PROBATION_DIVISOR) & -Long.BYTES;
    mainRing = new EntryRing(0, maxMainBytes, this::evictFromMain);
    probationRing = new EntryRing(maxMainBytes, capacity, this::evictFromProbation);
    ghosts = new int[capacity / BYTES_PER_GHOST + 1];
    offsets.defaultReturnValue(ABSENT);
  }

  /**
   * Evicts the entries in the last {@code unusedBytes} of the main ring, and returns that memory.
   * The store does not access it until a call with a lower value, and then ignores its contents.
   * The ring keeps room for the largest entry.
   */
  MemorySegment setUnusedBytes(long unusedBytes) {
    int mainBytes = Math.clamp(maxMainBytes - unusedBytes, getMaxEntryBytes(), maxMainBytes);
    mainRing.setEnd(
        mainBytes,
        offset -> getField(offset, SIZE_OFFSET),
        offset -> {
          if (hasAnyFlag(offset, INDEXED_FLAG)) {
            removeFromIndex(offset);
          }
        });
    return memory.asSlice(mainBytes, maxMainBytes - mainBytes);
  }

  private int getMaxEntryBytes() {
    return capacity / 4;
  }

  /** Returns the offset of an entry, which is valid until the next {@link #writeEntry}. */
  int findEntry(long indexKey) {
    return offsets.get(indexKey);
  }

  /** Returns false for {@link #ABSENT}. */
  boolean hasAnyFlag(int offset, int flags) {
    return offset != ABSENT && (getField(offset, FLAGS_OFFSET) & flags) != 0;
  }

  int getBaseId(int offset) {
    return getField(offset, BASE_ID_OFFSET);
  }

  byte[] copyPart(int offset, Part part) {
    int partOffset = offset + HEADER_BYTES;
    for (int field = LENGTHS_OFFSET; field < part.lengthOffset; field += Integer.BYTES) {
      partOffset += getField(offset, field);
    }
    byte[] bytes = new byte[getField(offset, part.lengthOffset)];
    MemorySegment.copy(memory, JAVA_BYTE, partOffset, bytes, 0, bytes.length);
    return bytes;
  }

  /** Returns whether space is worth the CPU time of compression. */
  boolean isCrowded() {
    return mainRing.getCapacity() - indexedMainBytes < mainRing.getCapacity() / UNCROWDED_DIVISOR;
  }

  /** Returns whether an entry is used too often for compression; false for {@link #ABSENT}. */
  boolean isHot(int offset) {
    return offset != ABSENT
        && (getField(offset, FLAGS_OFFSET) & STREAK_MASK) == HOT_STREAK
        && getUseDistance(offset) < hotUseDistance;
  }

  /** Records that a client's request has needed the entry. Nothing else keeps an entry cached. */
  void recordUse(int offset) {
    int flags = getField(offset, FLAGS_OFFSET);
    boolean ignored =
        (flags & USE_MASK) == USE_MASK
            || (probationRing.containsOffset(offset)
                && probationRing.getAgeBytes(offset)
                    < probationRing.getCapacity() / CORRELATION_DIVISOR);
    int streak =
        getUseDistance(offset) < hotUseDistance
            ? Math.min(HOT_STREAK, (flags & STREAK_MASK) + STREAK_UNIT)
            : 0;
    setFlags(offset, ((ignored ? flags : flags + USE_UNIT) & ~STREAK_MASK) | streak);
    memory.set(JAVA_INT, offset + LAST_USE_OFFSET, ++useCount);
  }

  /** Removes the type of an entry, but keeps its space and its contents. */
  void invalidateEntry(int offset) {
    setFlags(offset, getField(offset, FLAGS_OFFSET) & ~TYPE_FLAGS);
  }

  /**
   * Creates or replaces the entry of {@code indexKey}, unless it is too large.
   *
   * @param update whether the entry is only kept current. If it has to move and was not used, it is
   *     then removed, so that the writes which a former leader follows keep nothing cached.
   * @param parts one array for each {@link Part}
   */
  void writeEntry(long indexKey, int flags, boolean update, int baseId, byte[]... parts) {
    int usedBytes = HEADER_BYTES;
    for (byte[] part : parts) {
      usedBytes += part.length;
    }
    int offset = offsets.get(indexKey);
    int oldFlags = offset == ABSENT ? 0 : getField(offset, FLAGS_OFFSET);
    int counts = oldFlags & (USE_MASK | STREAK_MASK);
    boolean shrinking = (flags & ~oldFlags & COMPRESSED_FLAG) != 0;
    if (offset == ABSENT || shrinking || getField(offset, SIZE_OFFSET) < usedBytes) {
      // A leader has just used or loaded the entry.
      if (update && mainRing.containsOffset(offset) && getUseDistance(offset) > hotUseDistance) {
        if ((counts & USE_MASK) == 0) {
          removeFromIndex(offset);
          return;
        }
        counts -= USE_UNIT;
      }
      offset = replaceEntry(indexKey, offset, usedBytes, flags);
      if (offset == ABSENT) {
        return;
      }
    }
    setFlags(offset, INDEXED_FLAG | flags | counts);
    memory.set(JAVA_INT, offset + BASE_ID_OFFSET, baseId);
    int partOffset = offset + HEADER_BYTES;
    for (int index = 0; index < parts.length; index++) {
      memory.set(JAVA_INT, offset + LENGTHS_OFFSET + index * Integer.BYTES, parts[index].length);
      MemorySegment.copy(parts[index], 0, memory, JAVA_BYTE, partOffset, parts[index].length);
      partOffset += parts[index].length;
    }
  }

  /** Returns the offset of an indexed entry without flags or contents, or {@link #ABSENT}. */
  private int replaceEntry(long indexKey, int oldOffset, int usedBytes, int flags) {
    // A changed number may gain a digit. An entry that has outgrown its space may grow further.
    int slackBytes = usedBytes / (oldOffset == ABSENT ? 64 : 8);
    boolean reused =
        mainRing.containsOffset(oldOffset) || ghosts[getGhostIndex(indexKey)] == (int) indexKey;
    int lastUse = oldOffset == ABSENT ? useCount : getField(oldOffset, LAST_USE_OFFSET);
    if (oldOffset != ABSENT) {
      removeFromIndex(oldOffset);
    }
    int size = Math.max(MIN_ENTRY_BYTES, (usedBytes + slackBytes + Long.BYTES - 1) & -Long.BYTES);
    if (size > getMaxEntryBytes()) {
      return ABSENT;
    }
    int offset = allocateEntry(size, (flags & TRANSIENT_FLAG) == 0 && (reused || hasSpareSpace()));
    offsets.put(indexKey, offset);
    memory.set(JAVA_LONG, offset, indexKey);
    memory.set(JAVA_INT, offset + SIZE_OFFSET, size);
    memory.set(JAVA_INT, offset + LAST_USE_OFFSET, lastUse);
    return offset;
  }

  private long getUseDistance(int offset) {
    return Integer.toUnsignedLong(useCount - getField(offset, LAST_USE_OFFSET));
  }

  private int allocateEntry(int size, boolean probationSkipped) {
    secondChanceCount = 0;
    return probationSkipped || size > probationRing.getCapacity() / CORRELATION_DIVISOR
        ? allocateMainEntry(size)
        : probationRing.allocateEntry(size);
  }

  private boolean hasSpareSpace() {
    return mainRing.getCapacity() - indexedMainBytes > mainRing.getCapacity() / SPARE_DIVISOR;
  }

  private int allocateMainEntry(int size) {
    indexedMainBytes += size;
    return mainRing.allocateEntry(size);
  }

  private int evictFromMain(int offset) {
    int size = getField(offset, SIZE_OFFSET);
    int flags = getField(offset, FLAGS_OFFSET);
    // Its next use loads it again, and then compresses it.
    boolean wasteful =
        (flags & (VALID_FLAG | COMPRESSED_FLAG | INCOMPRESSIBLE_FLAG)) == VALID_FLAG
            && getUseDistance(offset) > (long) COLD_DISTANCE_MULTIPLE * hotUseDistance;
    if (hasSpareSpace() && (flags & TYPE_FLAGS) != 0 && secondChanceCount++ < MAX_SECOND_CHANCES) {
      moveEntry(offset, mainRing.claimHead(size), flags);
    } else if (wasteful) {
      evictToGhost(offset);
    } else if (tryKeepEntry(flags)) {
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
      evictToGhost(offset);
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

  private void evictToGhost(int offset) {
    long indexKey = memory.get(JAVA_LONG, offset);
    ghosts[getGhostIndex(indexKey)] = (int) indexKey;
    removeFromIndex(offset);
  }

  void removeFromIndex(int offset) {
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

  private int getField(int offset, int fieldOffset) {
    return memory.get(JAVA_INT, offset + fieldOffset);
  }
}

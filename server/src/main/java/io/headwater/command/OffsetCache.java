package io.headwater.command;

import io.headwater.record.Key;
import io.headwater.record.LruCache;
import io.headwater.record.Records;
import org.jspecify.annotations.Nullable;

/**
 * The entry offsets of recently used large collections, so that a command need not parse the whole
 * record (journal/large-values.md). An entry is valid only for the array that it was computed from,
 * and records never change, so nothing has to invalidate it. Thread-safe.
 */
final class OffsetCache {
  /** {@code fingerprints} are hashes of a sorted set's members, once a search has needed them. */
  record Entry(byte[] record, int[] offsets, short @Nullable [] fingerprints) {}

  /** Most of these bytes are records that the store's cache holds too. */
  private static final LruCache<Long, Entry> ENTRIES =
      new LruCache<>(
          Runtime.getRuntime().maxMemory() / 16,
          entry ->
              entry.record.length + (long) (Integer.BYTES + Short.BYTES) * entry.offsets.length);

  private OffsetCache() {}

  static boolean isCacheable(byte[] record) {
    return record.length >= Records.MIN_LARGE_BYTES;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would read the whole record.
  static @Nullable Entry findEntry(Key key, byte[] record) {
    Entry entry = isCacheable(record) ? ENTRIES.getValue(key.getHash()) : null;
    return entry != null && entry.record == record ? entry : null;
  }

  static void putEntry(Key key, byte[] record, int[] offsets, short @Nullable [] fingerprints) {
    if (isCacheable(record)) {
      ENTRIES.putValue(key.getHash(), new Entry(record, offsets, fingerprints));
    }
  }
}

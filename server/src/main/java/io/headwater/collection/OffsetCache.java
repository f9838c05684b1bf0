package io.headwater.collection;

import io.headwater.record.Key;
import io.headwater.record.LruCache;
import io.headwater.record.Records;
import java.util.function.Supplier;

/**
 * The entry offsets of large packed collections, which earlier releases and applied lost writes
 * leave until the next write. An entry is valid only for the array that it was computed from, and
 * records never change, so nothing has to invalidate it. Thread-safe.
 */
final class OffsetCache {
  private record Entry(byte[] record, int[] offsets) {}

  /** Most of these bytes are records that the store's cache holds too. */
  private static final LruCache<Long, Entry> ENTRIES =
      new LruCache<>(
          Runtime.getRuntime().maxMemory() / 16,
          entry -> entry.record.length + (long) Integer.BYTES * entry.offsets.length);

  private OffsetCache() {}

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would read the whole record.
  static int[] getOffsets(Key key, byte[] record, Supplier<int[]> parser) {
    if (record.length < Records.MIN_LARGE_BYTES) {
      return parser.get();
    }
    Entry entry = ENTRIES.getValue(key.getHash());
    if (entry == null || entry.record != record) {
      entry = new Entry(record, parser.get());
      ENTRIES.putValue(key.getHash(), entry);
    }
    return entry.offsets;
  }
}

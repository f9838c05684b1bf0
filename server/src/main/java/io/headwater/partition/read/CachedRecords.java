package io.headwater.partition.read;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.storage.PartitionStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records of one operation's keys, copied from the cache without blocking. */
final class CachedRecords {
  /** More would delay the other connections of the caller's event loop. */
  private static final int MAX_RECORD_BYTES = 128 << 10;

  static final int MAX_KEY_COUNT = 256;

  private final PartitionStore store;
  private final byte @Nullable [] storeHeader;
  private final List<Key> keys;
  private final byte[] @Nullable [] records;
  private int lastIndex;

  private CachedRecords(
      PartitionStore store,
      byte @Nullable [] storeHeader,
      List<Key> keys,
      byte[] @Nullable [] records) {
    this.store = store;
    this.storeHeader = storeHeader;
    this.keys = keys;
    this.records = records;
  }

  /**
   * Copies the records of {@code keys}, except those in {@code committedStates}. Returns null if
   * one is not cached, or if all together are too large.
   *
   * @param storeHeader the header that {@code store} had before this call; null if it may have
   *     unpublished pages
   */
  static @Nullable CachedRecords tryLoadRecords(
      PartitionStore store,
      byte @Nullable [] storeHeader,
      List<Key> keys,
      Map<Key, KeyState> committedStates) {
    if (keys.size() > MAX_KEY_COUNT) {
      return null;
    }
    byte[] @Nullable [] records = new byte[keys.size()][];
    long byteCount = 0;
    for (int index = 0; index < records.length; index++) {
      KeyState committed = committedStates.get(keys.get(index));
      byte[] record = committed == null ? store.findCachedRecord(keys.get(index)) : null;
      if (committed != null) {
        byteCount += committed.metadata().recordBytes();
      } else if (record != null) {
        byteCount += record.length;
      } else {
        return null;
      }
      if (byteCount > MAX_RECORD_BYTES) {
        return null;
      }
      records[index] = record;
    }
    return new CachedRecords(store, storeHeader, keys, records);
  }

  /**
   * Returns {@link PartitionStore#findCachedRecord} of {@code key}, or null if it was not copied.
   */
  byte @Nullable [] findRecord(Key key) {
    // Commands mostly read their keys in order.
    for (int count = 0; count < records.length; count++) {
      if (key.equals(keys.get(lastIndex))) {
        return records[lastIndex];
      }
      lastIndex = lastIndex + 1 == records.length ? 0 : lastIndex + 1;
    }
    return null;
  }

  /**
   * Returns a page of a collection, or null if it is not cached or may be newer than its header.
   */
  @SuppressWarnings("ReferenceEquality") // Each batch has a new header array.
  byte @Nullable [] findPage(Key key) {
    byte[] page = storeHeader == null ? null : store.findCachedRecord(key);
    return page != null && page.length > 0 && store.getHeader() == storeHeader ? page : null;
  }
}

package io.headwater.replication.fullsync;

import io.headwater.record.Key;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Selects the lowest keys above a cursor from keys that arrive in any order, and repeatedly. */
final class ChangedKeyPage {
  /** A key of a metadata scan takes about as long as this many entries of the index. */
  private static final int ENTRIES_PER_SCANNED_KEY = 8;

  private final @Nullable Key previousKey;
  private final int maxKeyCount;
  private final long maxBytes;
  private final NavigableMap<Key, Integer> entryCountsByKey = new TreeMap<>();
  private long entryCount;
  private long omittedEntryCount;
  private long pageEntryCount;
  private long heapBytes;
  private @Nullable Key firstOmittedKey;

  /**
   * Creates the page after {@code previousKey}, or the first one if that is null. Only a single key
   * may exceed {@code maxBytes} of heap.
   */
  ChangedKeyPage(@Nullable Key previousKey, int maxKeyCount, long maxBytes) {
    this.previousKey = previousKey;
    this.maxKeyCount = maxKeyCount;
    this.maxBytes = maxBytes;
  }

  void addKey(Key key) {
    entryCount++;
    if (previousKey != null && key.compareTo(previousKey) <= 0) {
      return;
    }
    if (firstOmittedKey != null && key.compareTo(firstOmittedKey) >= 0) {
      omittedEntryCount++;
      return;
    }
    pageEntryCount++;
    if (entryCountsByKey.merge(key, 1, Integer::sum) == 1) {
      heapBytes += ListingMemory.estimateHeapBytes(key);
    }
    while (entryCountsByKey.size() > maxKeyCount
        || (heapBytes > maxBytes && entryCountsByKey.size() > 1)) {
      Map.Entry<Key, Integer> omitted = entryCountsByKey.pollLastEntry();
      firstOmittedKey = omitted.getKey();
      heapBytes -= ListingMemory.estimateHeapBytes(firstOmittedKey);
      pageEntryCount -= omitted.getValue();
      omittedEntryCount += omitted.getValue();
    }
  }

  /**
   * Returns whether the later pages, each of which reads all entries again, take longer than a scan
   * of {@code storedKeyCount} keys.
   */
  boolean isScanCheaper(long storedKeyCount) {
    double laterPageCount = (double) omittedEntryCount / (double) Math.max(1, pageEntryCount);
    return laterPageCount * (double) entryCount
        > (double) (ENTRIES_PER_SCANNED_KEY * storedKeyCount);
  }

  /** Returns whether {@code slotGroup} can still contribute, if the groups arrive in order. */
  boolean acceptsSlotGroup(int slotGroup) {
    return isLast() && (previousKey == null || slotGroup >= previousKey.getSlotGroup());
  }

  /** Returns the keys in ascending order. */
  List<Key> getKeys() {
    return List.copyOf(entryCountsByKey.keySet());
  }

  boolean isLast() {
    return firstOmittedKey == null;
  }
}

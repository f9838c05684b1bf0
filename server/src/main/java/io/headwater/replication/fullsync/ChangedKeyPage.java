package io.headwater.replication.fullsync;

import io.headwater.record.Key;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Selects the lowest keys above a cursor from keys that arrive in any order, and repeatedly. */
final class ChangedKeyPage {
  private final @Nullable Key previousKey;
  private final int maxKeyCount;
  private final long maxBytes;
  private final NavigableSet<Key> keys = new TreeSet<>();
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
    if ((previousKey == null || key.compareTo(previousKey) > 0)
        && (firstOmittedKey == null || key.compareTo(firstOmittedKey) < 0)
        && keys.add(key)) {
      heapBytes += ListingMemory.estimateHeapBytes(key);
      while (keys.size() > maxKeyCount || (heapBytes > maxBytes && keys.size() > 1)) {
        firstOmittedKey = keys.removeLast();
        heapBytes -= ListingMemory.estimateHeapBytes(firstOmittedKey);
      }
    }
  }

  /** Returns whether {@code slotGroup} can still contribute, if the groups arrive in order. */
  boolean acceptsSlotGroup(int slotGroup) {
    return isLast() && (previousKey == null || slotGroup >= previousKey.getSlotGroup());
  }

  /** Returns the keys in ascending order. */
  List<Key> getKeys() {
    return List.copyOf(keys);
  }

  boolean isLast() {
    return firstOmittedKey == null;
  }
}

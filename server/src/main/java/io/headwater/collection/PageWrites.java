package io.headwater.collection;

import io.headwater.record.Key;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sub-rows an operation stores. A collection whose header it leaves at no key gets a
 * {@link GarbageRow} for its stored pages, and none of the operation's changes to them.
 */
public final class PageWrites {
  /** The keys of the garbage rows, which identify collections. */
  private final Set<Key> liveCollections = new HashSet<>();

  private final Map<Key, PagedHeader> replacedHeaders = new LinkedHashMap<>();

  /**
   * Notes that the operation changes the record of {@code key} from {@code previous} to {@code
   * next}.
   */
  public void addChange(Key key, byte @Nullable [] previous, byte @Nullable [] next) {
    if (previous != null && PagedHeader.isHeader(previous)) {
      PagedHeader header = PagedHeader.decodeHeader(previous);
      replacedHeaders.put(GarbageRow.getKey(key, header), header);
    }
    if (next != null && PagedHeader.isHeader(next)) {
      liveCollections.add(GarbageRow.getKey(key, PagedHeader.decodeHeader(next)));
    }
  }

  /** Returns whether {@code key} is the counter of its slot. */
  public static boolean isCounter(Key key) {
    return key.hasSuffix() && key.getSuffix()[0] == 0;
  }

  /** Returns the key of the counter in the slot of {@code key}. */
  public static Key getCounterKey(Key key) {
    return PageKeys.getCounterKey(key);
  }

  /** Returns whether the operation leaves a header of the collection that has {@code subRow}. */
  public boolean isLive(Key subRow) {
    return liveCollections.contains(PageKeys.findCollection(subRow).getKey(0));
  }

  /** Returns the sub-rows to store instead of the operation's {@code staged} ones; null deletes. */
  public Map<Key, byte @Nullable []> selectWrites(Map<Key, byte @Nullable []> staged) {
    Map<Key, byte @Nullable []> writes = LinkedHashMap.newLinkedHashMap(staged.size());
    staged.forEach(
        (key, record) -> {
          if (isCounter(key) || isLive(key)) {
            writes.put(key, record);
          }
        });
    replacedHeaders.forEach(
        (collection, header) -> {
          if (!liveCollections.contains(collection)) {
            writes.put(collection, GarbageRow.createRecord(header));
          }
        });
    return writes;
  }
}

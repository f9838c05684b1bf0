package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Read access to one partition. Methods are thread-safe, may block on the disk, and throw {@link
 * DamagedDataException} rather than return a record that does not match its hash. A scan ends when
 * its visitor returns false.
 */
public interface PartitionView {
  /** Returns the record or tombstone of {@code key}, or null if it has neither. */
  @Nullable KeyState getState(Key key);

  /** Returns {@link #getState} for each of {@code keys}. */
  List<@Nullable KeyState> getStates(List<Key> keys);

  /** Puts {@link #getState} of each of {@code keys} into {@code states}. */
  default void loadStates(List<Key> keys, Map<Key, @Nullable KeyState> states) {
    if (keys.size() == 1) {
      states.put(keys.getFirst(), getState(keys.getFirst()));
    } else if (!keys.isEmpty()) {
      List<@Nullable KeyState> loaded = getStates(keys);
      for (int index = 0; index < keys.size(); index++) {
        states.put(keys.get(index), loaded.get(index));
      }
    }
  }

  /**
   * Returns the record of {@code key}, or null. Unlike {@link #getState}, it seeks no tombstone.
   */
  byte @Nullable [] getRecord(Key key);

  @Nullable KeyMetadata getMetadata(Key key);

  /** Visits the records and tombstones of {@code range} in key order, without reading records. */
  void scanMetadata(LeafRange range, BiPredicate<Key, KeyMetadata> visitor);

  /** Visits tombstones in ascending order of version. */
  void scanTombstones(BiPredicate<Key, KeyMetadata> visitor);

  /** Returns up to {@code limit} keys whose expiry time is at most {@code timeMillis}. */
  List<Key> findExpiredKeys(long timeMillis, int limit);

  /** Visits the rows of {@code table} from {@code firstKey}, in unsigned byte order. */
  void scanTable(Table table, byte[] firstKey, BiPredicate<byte[], byte[]> visitor);
}

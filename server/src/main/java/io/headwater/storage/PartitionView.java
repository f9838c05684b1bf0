package io.headwater.storage;

import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Read access to one partition. Methods are thread-safe, may block on the disk, and throw {@link
 * DamagedDataException} rather than return a record that does not match its hash. A scan ends when
 * its visitor returns false.
 */
public interface PartitionView {
  /** Returns the record or tombstone of {@code key}, or null if it has neither. */
  @Nullable KeyState getState(Key key);

  /**
   * Returns {@link #getState} of {@code keys}, read in parallel. The list ends with the first large
   * record that was not cached.
   */
  List<@Nullable KeyState> getStates(List<Key> keys);

  /**
   * Puts {@link #getState} of a prefix of {@code keys} into {@code states}, and returns the size of
   * their records. It stops before about {@code maxBytes}, because a few large records can fill the
   * heap.
   */
  default long loadStates(List<Key> keys, Map<Key, @Nullable KeyState> states, long maxBytes) {
    long byteCount = 0;
    for (int start = 0; start < keys.size() && byteCount < maxBytes / 4; ) {
      // Each group is a few times what has been read, so its size follows from records already
      // seen.
      List<Key> group = keys.subList(start, Math.min(keys.size(), 4 + 4 * start));
      List<@Nullable KeyState> loaded = getStates(group);
      for (int index = 0; index < loaded.size(); index++) {
        KeyState state = loaded.get(index);
        states.put(group.get(index), state);
        byteCount += state == null ? 0 : state.metadata().recordBytes();
      }
      start += loaded.size();
    }
    return byteCount;
  }

  /**
   * Returns the record of {@code key}, or null. Unlike {@link #getState}, it seeks no tombstone.
   */
  default byte @Nullable [] getRecord(Key key) {
    KeyState state = getState(key);
    return state == null ? null : state.record();
  }

  @Nullable KeyMetadata getMetadata(Key key);

  /** Returns {@link #getMetadata} for each of {@code keys}. */
  default List<@Nullable KeyMetadata> getAllMetadata(List<Key> keys) {
    List<@Nullable KeyMetadata> metadata = new ArrayList<>(keys.size());
    keys.forEach(key -> metadata.add(getMetadata(key)));
    return metadata;
  }

  /**
   * Returns {@code mapper}'s result for the row of each of {@code keys}, or null for a key without
   * one. A view that does not expose its patches presents every record as its own base.
   */
  default <T> List<@Nullable T> mapMetadataRows(List<Key> keys, Function<MetadataRow, T> mapper) {
    List<@Nullable T> results = new ArrayList<>(keys.size());
    for (KeyMetadata metadata : getAllMetadata(keys)) {
      results.add(
          metadata == null ? null : mapper.apply(MetadataRow.createUnpatched(metadata, null)));
    }
    return results;
  }

  /**
   * Returns the record to which the patch of each of {@code keys} applies, or null. The caller
   * bounds their size, and verifies what it derives from them.
   */
  default List<byte @Nullable []> getBaseRecords(List<Key> keys) {
    List<byte @Nullable []> records = new ArrayList<>(keys.size());
    keys.forEach(key -> records.add(getRecord(key)));
    return records;
  }

  /** Visits the records and tombstones of {@code range} in key order, without reading records. */
  default void scanMetadata(LeafRange range, BiPredicate<Key, KeyMetadata> visitor) {
    scanMetadata(HashRange.convertLeaves(range), visitor);
  }

  /** Like the other overload, for the keys whose hash is in {@code range}. */
  void scanMetadata(HashRange range, BiPredicate<Key, KeyMetadata> visitor);

  /**
   * Visits at least the keys of {@code slotGroup} that this replica has changed after the position
   * {@code start} and through {@code end}, in any order and possibly repeatedly. Purged tombstones
   * are no changes. Returns false if the index of recent changes does not reach back to {@code
   * start}, so that some keys may be missing.
   */
  boolean scanChangedKeys(int slotGroup, Version start, Version end, Consumer<Key> visitor);

  /** Visits the tombstones from {@code firstVersion} on, in ascending order of version. */
  default void scanTombstones(Version firstVersion, BiPredicate<Key, KeyMetadata> visitor) {
    scanTombstones(firstVersion, null, visitor);
  }

  /**
   * Like the other overload, but resumes after the tombstone of {@code previousKey} at {@code
   * firstVersion}, unless that key is null.
   */
  void scanTombstones(
      Version firstVersion, @Nullable Key previousKey, BiPredicate<Key, KeyMetadata> visitor);

  /** Returns up to {@code limit} keys whose expiry time is at most {@code timeMillis}. */
  List<Key> findExpiredKeys(long timeMillis, int limit);

  /**
   * Returns the value of one row. Unlike a scan, it does not pass the deleted rows after {@code
   * key}.
   */
  byte @Nullable [] findRow(Table table, byte[] key);

  /** Visits the rows of {@code table} from {@code firstKey}, in unsigned byte order. */
  void scanTable(Table table, byte[] firstKey, BiPredicate<byte[], byte[]> visitor);
}

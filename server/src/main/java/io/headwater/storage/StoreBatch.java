package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import org.jspecify.annotations.Nullable;

/** Changes to one partition that take effect together, in the order of the calls. */
public interface StoreBatch {
  /**
   * Replaces the state of {@code key}, and updates the hash tree, the counters and the indexes.
   *
   * @param previous the key's metadata before this change, earlier changes of the batch included
   * @param next null removes the key without a tombstone
   * @param delta if not null, the delta from the previous record to the next one
   */
  void changeKey(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyState next, byte @Nullable [] delta);

  void putRow(Table table, byte[] key, byte[] value);

  void deleteRow(Table table, byte[] key);

  /** Deletes the rows of {@code table} whose key is below {@code endKey}. */
  void deleteRowsBefore(Table table, byte[] endKey);

  /** Deletes the rows from {@code firstKey} up to the greater {@code endKey}. Not for the queue. */
  void deleteRows(Table table, byte[] firstKey, byte[] endKey);

  /**
   * Writes the changes and {@code header} atomically. They are durable after the next flush.
   *
   * @param header null marks the partition as incomplete, so that it opens empty after a restart
   */
  void commit(byte @Nullable [] header);
}

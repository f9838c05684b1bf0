package io.headwater.storage;

import io.headwater.storage.recent.EntryContext;
import org.jspecify.annotations.Nullable;

/** Changes to one partition that take effect together, in the order of the calls. */
public interface StoreBatch {
  /**
   * Attributes the next key changes to {@code entry}, for {@link PartitionView#scanChangedKeys}.
   */
  void beginEntry(EntryContext entry);

  /** Replaces the state of a key, and updates the hash tree, the counters and the indexes. */
  void changeKey(KeyWrite write);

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

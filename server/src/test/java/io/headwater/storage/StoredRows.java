package io.headwater.storage;

import io.headwater.record.Key;

/** Reads how a store holds a key, without the record cache. */
public final class StoredRows {
  private StoredRows() {}

  /** Returns the METADATA row of {@code key}, or null. */
  public static MetadataRow readRow(PartitionSnapshot snapshot, Key key) {
    byte[] rowKey = RowKeys.encodeKey(key);
    byte[] value = ((EnginePartitionSnapshot) snapshot).view.getValue(Family.METADATA, rowKey);
    return value == null ? null : MetadataRow.decodeRow(rowKey, value);
  }

  public static MetadataRow readRow(PartitionStore store, Key key) {
    try (PartitionSnapshot snapshot = store.openSnapshot()) {
      return readRow(snapshot, key);
    }
  }
}

package io.headwater.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the first row of an index that is consumed from its start. Polling then needs no engine
 * call, and a scan starts after the deleted rows. Guarded by the partition's lock.
 */
final class IndexHead {
  private final EngineView engine;

  /** No row of the index is below this key. */
  private byte[] lowerBound;

  /** The row at {@link #lowerBound}, if one is known to exist. */
  private @Nullable Row firstRow;

  IndexHead(EngineView engine, byte[] startKey) {
    this.engine = engine;
    this.lowerBound = startKey;
  }

  void onRowPut(byte[] rowKey, byte[] value) {
    if (Arrays.compareUnsigned(rowKey, lowerBound) <= 0) {
      lowerBound = rowKey;
      firstRow = new Row(rowKey, value);
    }
  }

  void onRowDeleted(byte[] rowKey) {
    if (Arrays.equals(rowKey, lowerBound)) {
      firstRow = null;
    }
  }

  /** Discards what is known about the index, which begins at {@code startKey}. */
  void resetBound(byte[] startKey) {
    lowerBound = startKey;
    firstRow = null;
  }

  /**
   * Returns the first row if it is below {@code endKey}.
   *
   * @param searchEndKey how far to search if the first row is unknown; at or above {@code endKey}
   */
  @Nullable Row findFirstRow(byte[] endKey, byte[] searchEndKey) {
    if (firstRow == null && Arrays.compareUnsigned(lowerBound, endKey) < 0) {
      try (EngineView.Cursor cursor = engine.openCursor(Family.STATE, lowerBound, searchEndKey)) {
        firstRow = cursor.advanceRow() ? new Row(cursor.getKey(), cursor.getValue()) : null;
        lowerBound = firstRow == null ? searchEndKey : firstRow.key();
      }
    }
    return Arrays.compareUnsigned(lowerBound, endKey) < 0 ? firstRow : null;
  }
}

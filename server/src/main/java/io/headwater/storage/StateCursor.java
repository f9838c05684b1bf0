package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins the METADATA and RECORDS families of a snapshot in key order, and verifies each key. */
public final class StateCursor implements AutoCloseable {
  /** A key with its verified record or its tombstone. */
  public record Entry(Key key, KeyState state) {
    public int getSizeBytes() {
      return key.getBytes().length + state.metadata().recordBytes() + METADATA_BYTES;
    }
  }

  static final int METADATA_BYTES = 48;

  private final EngineView.Cursor metadataCursor;
  private final EngineView.Cursor recordCursor;

  public StateCursor(EngineView snapshot, byte[] startKey, byte[] endKey) {
    metadataCursor = snapshot.openCursor(Family.METADATA, startKey, endKey);
    recordCursor = snapshot.openCursor(Family.RECORDS, startKey, endKey);
  }

  /** Returns the next entry, or null after the last. */
  public @Nullable Entry readEntry() {
    if (!metadataCursor.advanceRow()) {
      if (recordCursor.advanceRow()) {
        throw createOrphanException();
      }
      return null;
    }
    byte[] rowKey = metadataCursor.getKey();
    MetadataRow row = MetadataRow.decodeRow(rowKey, metadataCursor.getValue());
    byte[] recordRow = null;
    if (MetadataRow.hasRecordRow(row.metadata()) && recordCursor.advanceRow()) {
      int order = Arrays.compareUnsigned(recordCursor.getKey(), rowKey);
      if (order < 0) {
        throw createOrphanException();
      }
      recordRow = order == 0 ? recordCursor.getValue() : null;
    }
    Key key = RowKeys.decodeKey(rowKey);
    return new Entry(key, row.assembleState(key, recordRow));
  }

  @Override
  public void close() {
    metadataCursor.close();
    recordCursor.close();
  }

  private DamagedDataException createOrphanException() {
    return new DamagedDataException(
        "key=%s has a record but no metadata for it"
            .formatted(RowKeys.decodeKey(recordCursor.getKey())));
  }
}

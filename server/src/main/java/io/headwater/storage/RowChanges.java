package io.headwater.storage;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The buffered changes of the indexes and the tables, in the STATE family. Immutable.
 *
 * @param puts the rows that were put and not deleted since
 * @param deletions disjoint ranges whose stored rows are deleted, each as end key and start key
 */
record RowChanges(PersistentMap puts, PersistentMap deletions) {
  static final RowChanges NONE = new RowChanges(PersistentMap.EMPTY, PersistentMap.EMPTY);

  RowChanges putRow(byte[] key, byte[] value) {
    return new RowChanges(puts.putRow(key, value), deletions);
  }

  /** Deletes a row that no put ever overwrites, so a buffered put and this deletion cancel out. */
  RowChanges deleteSingleRow(byte[] key) {
    return puts.getValue(key) != null
        ? new RowChanges(puts.deleteRow(key), deletions)
        : new RowChanges(puts, addDeletion(key, RowKeys.getSuccessor(key)));
  }

  RowChanges deleteRange(byte[] startKey, byte[] endKey) {
    return Arrays.compareUnsigned(startKey, endKey) >= 0
        ? this
        : new RowChanges(puts.deleteRange(startKey, endKey), addDeletion(startKey, endKey));
  }

  long getHeapBytes() {
    return puts.getHeapBytes() + deletions.getHeapBytes();
  }

  void addMutations(List<Mutation> mutations) {
    deletions.visitRows(
        range ->
            mutations.add(
                Arrays.equals(RowKeys.getSuccessor(range.value()), range.key())
                    ? new Mutation.Delete(Family.STATE, range.value())
                    : new Mutation.DeleteRange(Family.STATE, range.value(), range.key())));
    puts.visitRows(row -> mutations.add(new Mutation.Put(Family.STATE, row.key(), row.value())));
  }

  /** Returns the value of {@code key} after these changes to {@code stored}. */
  byte @Nullable [] getValue(EngineView stored, byte[] key) {
    byte[] value = puts.getValue(key);
    return value != null || findDeletionEnd(key) != null
        ? value
        : stored.getValue(Family.STATE, key);
  }

  /** Opens a cursor over the result of these changes to {@code stored}. */
  EngineView.Cursor openCursor(EngineView stored, byte[] startKey, byte[] endKey) {
    EngineView.Cursor putCursor = puts.openCursor(startKey, endKey);
    return new MergingCursor(
        new RemainingRows(stored, startKey, endKey),
        () -> {
          Row row = RowCursor.readRow(putCursor);
          return row == null ? null : new MergingCursor.RowChange(row.key(), _ -> row.value());
        });
  }

  /** Merges the range with those that it overlaps or touches. */
  private PersistentMap addDeletion(byte[] startKey, byte[] endKey) {
    PersistentMap ranges = deletions;
    for (Row range = ranges.findFirstRow(startKey);
        range != null && Arrays.compareUnsigned(range.value(), endKey) <= 0;
        range = ranges.findFirstRow(startKey)) {
      startKey = Arrays.compareUnsigned(range.value(), startKey) < 0 ? range.value() : startKey;
      endKey = Arrays.compareUnsigned(range.key(), endKey) > 0 ? range.key() : endKey;
      ranges = ranges.deleteRow(range.key());
    }
    return ranges.putRow(endKey, startKey);
  }

  /** Returns the end of the deleted range that contains {@code key}, if any. */
  private byte @Nullable [] findDeletionEnd(byte[] key) {
    Row range = deletions.findFirstRow(RowKeys.getSuccessor(key));
    return range != null && Arrays.compareUnsigned(range.value(), key) <= 0 ? range.key() : null;
  }

  /** The stored rows outside the deleted ranges. */
  private final class RemainingRows extends RowCursor {
    private final EngineView stored;
    private final byte[] endKey;
    private EngineView.Cursor cursor;

    RemainingRows(EngineView stored, byte[] startKey, byte[] endKey) {
      this.stored = stored;
      this.endKey = endKey;
      cursor = stored.openCursor(Family.STATE, startKey, endKey);
    }

    @Override
    @Nullable Row readNextRow() {
      byte[] lastDeletionEnd = null;
      while (true) {
        Row row = readRow(cursor);
        byte[] deletionEnd = row == null ? null : findDeletionEnd(row.key());
        if (deletionEnd == null) {
          return row;
        }
        if (Arrays.compareUnsigned(deletionEnd, endKey) >= 0) {
          return null;
        }
        // A range with a second row may have millions, so the cursor seeks past it.
        if (Arrays.equals(deletionEnd, lastDeletionEnd)) {
          cursor.close();
          cursor = stored.openCursor(Family.STATE, deletionEnd, endKey);
        }
        lastDeletionEnd = deletionEnd;
      }
    }

    @Override
    public void close() {
      cursor.close();
    }
  }
}

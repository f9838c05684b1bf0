package io.headwater.partition.log;

import io.headwater.storage.Table;

/** A table of {@link UndoRow}s, with the keys of {@code HashOrderedRows}. The ordinal is stored. */
public enum UndoTable {
  UNDO_ROWS,
  /** See {@link UndoState#convertPublication}. */
  STAGED_CHANGES;

  public Table getTable() {
    return this == UNDO_ROWS ? Table.UNDO_ROWS : Table.STAGED_CHANGES;
  }

  public UndoRow decodeRow(byte[] value) {
    return this == UNDO_ROWS ? UndoRow.decodeRow(value) : UndoRow.decodeStagedChange(value);
  }
}

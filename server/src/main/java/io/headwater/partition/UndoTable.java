package io.headwater.partition;

import io.headwater.storage.Table;

/** A table of {@link UndoRow}s, with the keys of {@link HashOrderedRows}. The ordinal is stored. */
enum UndoTable {
  UNDO_ROWS,
  /** See {@link UndoState#convertPublication}. */
  STAGED_CHANGES;

  Table getTable() {
    return this == UNDO_ROWS ? Table.UNDO_ROWS : Table.STAGED_CHANGES;
  }

  UndoRow decodeRow(byte[] value) {
    return this == UNDO_ROWS ? UndoRow.decodeRow(value) : UndoRow.decodeStagedChange(value);
  }
}

package io.headwater.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A cursor whose subclass produces one row at a time. */
abstract class RowCursor implements EngineView.Cursor {
  private @Nullable Row row;

  /** Advances {@code cursor}, and returns its row or, after the last, null. */
  static @Nullable Row readRow(EngineView.Cursor cursor) {
    return cursor.advanceRow() ? new Row(cursor.getKey(), cursor.getValue()) : null;
  }

  /** Returns null after the last row, also when it is called again. */
  abstract @Nullable Row readNextRow();

  @Override
  public final boolean advanceRow() {
    row = readNextRow();
    return row != null;
  }

  @Override
  public final byte[] getKey() {
    return Objects.requireNonNull(row).key();
  }

  @Override
  public final byte[] getValue() {
    return Objects.requireNonNull(row).value();
  }

  @Override
  public void close() {}
}

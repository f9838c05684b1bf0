package io.headwater.storage;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies changes, which arrive in key order, to the rows of a cursor that it owns. */
final class MergingCursor extends RowCursor {
  /** Computes a row's value from its stored value. Null stands for no row. */
  interface Merger {
    byte @Nullable [] mergeValue(byte @Nullable [] storedValue);
  }

  /** The change of the row at {@code key}. */
  record RowChange(byte[] key, Merger merger) {}

  private final EngineView.Cursor storedRows;
  private final Supplier<@Nullable RowChange> changes;

  // Each of these was read from its source and is not consumed yet.
  private @Nullable Row nextStoredRow;
  private @Nullable RowChange nextChange;

  /** {@code changes} returns null after the last change. */
  MergingCursor(EngineView.Cursor storedRows, Supplier<@Nullable RowChange> changes) {
    this.storedRows = storedRows;
    this.changes = changes;
    nextChange = changes.get();
  }

  @Override
  @Nullable Row readNextRow() {
    while (true) {
      Row stored = nextStoredRow != null ? nextStoredRow : readRow(storedRows);
      RowChange change = nextChange;
      int order =
          change == null
              ? -1
              : stored == null ? 1 : Arrays.compareUnsigned(stored.key(), change.key);
      nextStoredRow = order > 0 ? stored : null;
      nextChange = order < 0 ? change : changes.get();
      if (change == null || order < 0) {
        return stored;
      }
      byte[] value = change.merger.mergeValue(stored != null && order == 0 ? stored.value() : null);
      if (value != null) {
        return new Row(change.key, value);
      }
    }
  }

  @Override
  public void close() {
    storedRows.close();
  }
}

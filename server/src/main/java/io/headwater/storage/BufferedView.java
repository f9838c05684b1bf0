package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows that result from applying {@code changes} to {@code stored}. */
record BufferedView(BufferedChanges changes, EngineView stored) implements EngineView {
  @Override
  public byte @Nullable [] getValue(Family family, byte[] rowKey) {
    return switch (family) {
      case STATE -> changes.stateRows().getValue(stored, rowKey);
      case METADATA, RECORDS -> {
        KeyChange change = changes.findChange(RowKeys.decodeKey(rowKey));
        byte[] storedValue =
            change == null || change.needsStoredValue(family)
                ? stored.getValue(family, rowKey)
                : null;
        yield change == null ? storedValue : change.mergeValue(family, rowKey, storedValue);
      }
    };
  }

  @Override
  public @Nullable BaseRecord getBaseRecord(byte[] rowKey) {
    KeyChange change = changes.findChange(RowKeys.decodeKey(rowKey));
    if (change == null || change.needsStoredValue(Family.RECORDS)) {
      return stored.getBaseRecord(rowKey);
    }
    byte[] value = change.mergeValue(Family.RECORDS, rowKey, null);
    return value == null
        ? null
        : new BaseRecord(value, change.compressedBase() ? change.baseRecord() : null);
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return switch (family) {
      case STATE -> changes.stateRows().openCursor(stored, startKey, endKey);
      case METADATA, RECORDS ->
          new MergingCursor(
              stored.openCursor(family, startKey, endKey),
              iterateKeyChanges(family, startKey, endKey));
    };
  }

  @Override
  public void runReads(int count, IntConsumer read) {
    stored.runReads(count, read);
  }

  /** Returns the metadata of {@code key}. Unlike its row, that never depends on two sources. */
  @Nullable KeyMetadata getMetadata(Key key) {
    KeyChangeLog.Entry entry = findBufferedEntry(key);
    if (entry != null) {
      return entry.readMetadata();
    }
    byte[] rowKey = RowKeys.encodeKey(key);
    byte[] row = stored.getValue(Family.METADATA, rowKey);
    return row == null ? null : MetadataRow.decodeMetadata(rowKey, row);
  }

  /** Returns the last change of {@code key} in this view or in a buffered one below it. */
  KeyChangeLog.@Nullable Entry findBufferedEntry(Key key) {
    KeyChangeLog.Entry entry = changes.keyLog().findLastEntry(key, changes.endAddress());
    return entry == null && stored instanceof BufferedView below
        ? below.findBufferedEntry(key)
        : entry;
  }

  private Supplier<MergingCursor.@Nullable RowChange> iterateKeyChanges(
      Family family, byte[] startKey, byte[] endKey) {
    byte[] prefix = Arrays.copyOf(startKey, RowKeys.KEY_OFFSET);
    long firstHash = new ByteReader(prefix, prefix.length - Long.BYTES, Long.BYTES).readLong();
    Supplier<@Nullable KeyChange> keyChanges =
        changes.keyLog().iterateChanges(firstHash, changes.endAddress());
    return () -> {
      while (true) {
        KeyChange change = keyChanges.get();
        byte[] rowKey = change == null ? endKey : RowKeys.encodeKey(change.key());
        if (change == null || Arrays.compareUnsigned(rowKey, endKey) >= 0) {
          return null;
        }
        if (Arrays.compareUnsigned(rowKey, startKey) >= 0) {
          return new MergingCursor.RowChange(
              rowKey, storedValue -> change.mergeValue(family, rowKey, storedValue));
        }
      }
    };
  }
}

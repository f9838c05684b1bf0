package io.headwater.storage.migration;

import io.headwater.binary.ByteReader;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EngineView;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.Section;
import io.headwater.storage.Table;
import io.headwater.storage.migration.LegacyView.LegacyFamily;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies one partition of store format 1 or 2, and throws {@link DamagedDataException}
 * for any mismatch. Thread-safe. A metadata row has no base identifier. The state row is:
 *
 * <pre>
 * sized bytes, twice    the queue's first row key, and its exclusive end key
 * nullable sized bytes  header
 * varint                tombstone bytes
 * see LegacyTree        the number of log rows and the latest leaves
 * </pre>
 *
 * @param leaves the stored hash tree
 */
public record LegacyPartition(
    LegacyView view,
    LegacyRowKeys rowKeys,
    byte[] queueStart,
    byte[] queueEnd,
    byte[] header,
    List<TreeSummary> leaves) {
  /** Returns null without a header: the partition is empty, or an import into it is unfinished. */
  public static @Nullable LegacyPartition openPartition(LegacyView view, int partition) {
    var rowKeys = new LegacyRowKeys(partition);
    byte[] value = view.getValue(LegacyFamily.STATE, rowKeys.getStateKey());
    if (value == null) {
      return null;
    }
    ByteReader stateRow = RowChecksums.verifyChecksum(rowKeys.getStateKey(), value);
    byte[] queueStart = stateRow.readSizedBytes();
    byte[] queueEnd = stateRow.readSizedBytes();
    byte[] header = stateRow.readNullable(ByteReader::readSizedBytes);
    var _ = stateRow.readVarint(); // A conversion recomputes the tombstone bytes.
    return header == null
        ? null
        : new LegacyPartition(
            view,
            rowKeys,
            queueStart,
            queueEnd,
            header,
            LegacyTree.loadLeaves(view, rowKeys, stateRow));
  }

  /** Visits the keys that are stored in {@code range}, in the order of their old row keys. */
  void scanStates(LeafRange range, BiConsumer<Key, KeyState> visitor) {
    byte[] startKey = rowKeys.getLeafStart(range.start());
    byte[] endKey = rowKeys.getLeafStart(range.end());
    try (EngineView.Cursor metadata = view.openCursor(LegacyFamily.METADATA, startKey, endKey);
        EngineView.Cursor records = view.openCursor(LegacyFamily.RECORDS, startKey, endKey)) {
      while (metadata.advanceRow()) {
        Key key = LegacyRowKeys.decodeKey(metadata.getKey());
        MetadataRow row = decodeRow(metadata.getKey(), metadata.getValue());
        boolean hasRecord = MetadataRow.hasRecordRow(row.metadata()) && records.advanceRow();
        if (hasRecord && !Arrays.equals(records.getKey(), metadata.getKey())) {
          throw new DamagedDataException(
              "the metadata of key=%s meets the record of key=%s"
                  .formatted(key, LegacyRowKeys.decodeKey(records.getKey())));
        }
        visitor.accept(key, row.assembleState(key, hasRecord ? records.getValue() : null));
      }
      if (records.advanceRow()) {
        throw new DamagedDataException(
            "key=%s has a record but no metadata for it"
                .formatted(LegacyRowKeys.decodeKey(records.getKey())));
      }
    }
  }

  /** Returns the state of a key that {@link #scanStates} has visited in format 2. */
  KeyState readState(Key key) {
    byte[] rowKey = rowKeys.encodeKey(key.getHash(), key.getBytes());
    return decodeRow(rowKey, Objects.requireNonNull(view.getValue(LegacyFamily.METADATA, rowKey)))
        .assembleState(key, view.getValue(LegacyFamily.RECORDS, rowKey));
  }

  /** Visits the suffix and the content of each row of an index or a table, in order. */
  void scanSection(Section section, BiConsumer<byte[], byte[]> visitor) {
    try (EngineView.Cursor cursor =
        section.equals(Table.QUEUE.getSection())
            ? view.openCursor(LegacyFamily.QUEUE, queueStart, queueEnd)
            : view.openCursor(
                LegacyFamily.INDEXES,
                rowKeys.addPrefix(section.getStartKey()),
                rowKeys.addPrefix(section.getEndKey()))) {
      while (cursor.advanceRow()) {
        ByteReader content = RowChecksums.verifyChecksum(cursor.getKey(), cursor.getValue());
        visitor.accept(
            LegacyRowKeys.getSuffix(cursor.getKey()), content.readBytes(content.getRemaining()));
      }
    }
  }

  private static MetadataRow decodeRow(byte[] rowKey, byte[] value) {
    ByteReader reader = RowChecksums.verifyChecksum(rowKey, value);
    KeyMetadata metadata = KeyMetadata.readFrom(reader);
    return new MetadataRow(metadata, 0, reader.readBytes(reader.getRemaining()));
  }
}

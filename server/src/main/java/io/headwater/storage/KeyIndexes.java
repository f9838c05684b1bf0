package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import io.headwater.storage.RowKeys.Section;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a partition's tombstone index, whose values are metadata, and its expiry index, whose
 * values are empty. Guarded by the partition's lock.
 */
final class KeyIndexes {
  private final WriteBuffer buffer;
  private final RowKeys rowKeys;
  private final IndexHead tombstoneHead;
  private final IndexHead expiryHead;

  KeyIndexes(WriteBuffer buffer, RowKeys rowKeys) {
    this.buffer = buffer;
    this.rowKeys = rowKeys;
    tombstoneHead = new IndexHead(buffer, rowKeys.getSectionStart(Section.TOMBSTONES));
    expiryHead = new IndexHead(buffer, rowKeys.getSectionStart(Section.EXPIRY));
  }

  IndexHead getHead(Section section) {
    return section == Section.EXPIRY ? expiryHead : tombstoneHead;
  }

  void changeKey(Key key, @Nullable KeyMetadata previous, @Nullable KeyMetadata next) {
    if (previous != null && previous.isTombstone()) {
      deleteRow(tombstoneHead, rowKeys.encodeTombstoneKey(previous.version(), key.getBytes()));
    }
    if (next != null && next.isTombstone()) {
      ByteWriter content = new ByteWriter();
      next.writeTo(content);
      putRow(tombstoneHead, rowKeys.encodeTombstoneKey(next.version(), key.getBytes()), content);
    }
    long previousExpiry = previous == null ? Records.NO_EXPIRY : previous.expiryMillis();
    long nextExpiry = next == null ? Records.NO_EXPIRY : next.expiryMillis();
    if (previousExpiry != nextExpiry && previousExpiry != Records.NO_EXPIRY) {
      deleteRow(expiryHead, rowKeys.encodeExpiryKey(previousExpiry, key.getBytes()));
    }
    if (previousExpiry != nextExpiry && nextExpiry != Records.NO_EXPIRY) {
      byte[] rowKey = rowKeys.encodeExpiryKey(nextExpiry, key.getBytes());
      putRow(expiryHead, rowKey, new ByteWriter(Integer.BYTES));
    }
  }

  /** Call this when the rows are replaced. */
  void resetHeads() {
    tombstoneHead.resetBound(rowKeys.getSectionStart(Section.TOMBSTONES));
    expiryHead.resetBound(rowKeys.getSectionStart(Section.EXPIRY));
  }

  private void putRow(IndexHead head, byte[] rowKey, ByteWriter content) {
    byte[] value = RowChecksums.appendChecksum(rowKey, content);
    buffer.changeRows(Family.INDEXES, rows -> rows.putRow(rowKey, value));
    head.onRowPut(rowKey, value);
  }

  private void deleteRow(IndexHead head, byte[] rowKey) {
    buffer.changeRows(Family.INDEXES, rows -> rows.deleteSingleRow(rowKey));
    head.onRowDeleted(rowKey);
  }
}

package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a partition's tombstone index, whose values are metadata, and its expiry index, whose
 * values are empty. Guarded by the partition's lock.
 */
final class KeyIndexes {
  private final WriteBuffer buffer;
  private final IndexHead tombstoneHead;
  private final IndexHead expiryHead;

  KeyIndexes(WriteBuffer buffer) {
    this.buffer = buffer;
    tombstoneHead = new IndexHead(buffer, Section.TOMBSTONES.getStartKey());
    expiryHead = new IndexHead(buffer, Section.EXPIRY.getStartKey());
  }

  IndexHead getHead(Section section) {
    return section.equals(Section.EXPIRY) ? expiryHead : tombstoneHead;
  }

  void changeKey(Key key, @Nullable KeyMetadata previous, @Nullable KeyMetadata next) {
    if (previous != null && previous.isTombstone()) {
      deleteRow(tombstoneHead, RowKeys.encodeTombstoneKey(previous.version(), key));
    }
    if (next != null && next.isTombstone()) {
      ByteWriter content = new ByteWriter();
      next.writeTo(content);
      putRow(tombstoneHead, RowKeys.encodeTombstoneKey(next.version(), key), content);
    }
    long previousExpiry = previous == null ? Records.NO_EXPIRY : previous.expiryMillis();
    long nextExpiry = next == null ? Records.NO_EXPIRY : next.expiryMillis();
    if (previousExpiry != nextExpiry && previousExpiry != Records.NO_EXPIRY) {
      deleteRow(expiryHead, RowKeys.encodeExpiryKey(previousExpiry, key));
    }
    if (previousExpiry != nextExpiry && nextExpiry != Records.NO_EXPIRY) {
      byte[] rowKey = RowKeys.encodeExpiryKey(nextExpiry, key);
      putRow(expiryHead, rowKey, new ByteWriter(Integer.BYTES));
    }
  }

  /** Call this when the rows are replaced. */
  void resetHeads() {
    tombstoneHead.resetBound(Section.TOMBSTONES.getStartKey());
    expiryHead.resetBound(Section.EXPIRY.getStartKey());
  }

  private void putRow(IndexHead head, byte[] rowKey, ByteWriter content) {
    byte[] value = RowChecksums.appendChecksum(rowKey, content);
    buffer.changeRows(rows -> rows.putRow(rowKey, value));
    head.onRowPut(rowKey, value);
  }

  private void deleteRow(IndexHead head, byte[] rowKey) {
    buffer.changeRows(rows -> rows.deleteSingleRow(rowKey));
    head.onRowDeleted(rowKey);
  }
}

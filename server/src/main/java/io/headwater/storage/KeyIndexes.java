package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import io.headwater.storage.RowKeys.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a partition's tombstone index, whose values are metadata, and its expiry index, whose
 * values are empty. Guarded by the partition's lock.
 */
final class KeyIndexes {
  private final RowKeys rowKeys;
  private final IndexHead tombstoneHead;
  private final IndexHead expiryHead;

  KeyIndexes(EngineView engine, RowKeys rowKeys) {
    this.rowKeys = rowKeys;
    tombstoneHead = new IndexHead(engine, rowKeys.getSectionStart(Section.TOMBSTONES));
    expiryHead = new IndexHead(engine, rowKeys.getSectionStart(Section.EXPIRY));
  }

  IndexHead getHead(Section section) {
    return section == Section.EXPIRY ? expiryHead : tombstoneHead;
  }

  void changeKey(
      Key key,
      @Nullable KeyMetadata previous,
      @Nullable KeyMetadata next,
      List<Mutation> mutations) {
    if (previous != null && previous.isTombstone()) {
      deleteRow(tombstoneHead, rowKeys.encodeTombstoneKey(previous.version(), key), mutations);
    }
    if (next != null && next.isTombstone()) {
      ByteWriter content = new ByteWriter();
      next.writeTo(content);
      putRow(tombstoneHead, rowKeys.encodeTombstoneKey(next.version(), key), content, mutations);
    }
    long previousExpiry = previous == null ? Records.NO_EXPIRY : previous.expiryMillis();
    long nextExpiry = next == null ? Records.NO_EXPIRY : next.expiryMillis();
    if (previousExpiry != nextExpiry && previousExpiry != Records.NO_EXPIRY) {
      deleteRow(expiryHead, rowKeys.encodeExpiryKey(previousExpiry, key.getBytes()), mutations);
    }
    if (previousExpiry != nextExpiry && nextExpiry != Records.NO_EXPIRY) {
      byte[] rowKey = rowKeys.encodeExpiryKey(nextExpiry, key.getBytes());
      putRow(expiryHead, rowKey, new ByteWriter(Integer.BYTES), mutations);
    }
  }

  /** The caller deletes the rows. */
  void clear() {
    tombstoneHead.clear(rowKeys.getSectionEnd(Section.TOMBSTONES));
    expiryHead.clear(rowKeys.getSectionEnd(Section.EXPIRY));
  }

  private static void putRow(
      IndexHead head, byte[] rowKey, ByteWriter content, List<Mutation> mutations) {
    byte[] value = RowChecksums.appendChecksum(rowKey, content);
    mutations.add(new Mutation.Put(Family.INDEXES, rowKey, value));
    head.onRowPut(rowKey, value);
  }

  private static void deleteRow(IndexHead head, byte[] rowKey, List<Mutation> mutations) {
    mutations.add(new Mutation.Delete(Family.INDEXES, rowKey));
    head.onRowDeleted(rowKey);
  }
}

package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.PartitionStore.TreeSummary;
import org.jspecify.annotations.Nullable;

/** Turns the chunks of a {@link PartitionExporter} into batches. */
final class PartitionImporter {
  private byte @Nullable [] header;
  private @Nullable HashTree exportedTree;

  void readChunk(byte[] chunk, StoreBatch batch) {
    ByteReader reader = RowChecksums.verifyChecksum(PartitionExporter.CHECKSUM_KEY, chunk);
    reader.readFormatVersion("partition export", PartitionExporter.FORMAT_VERSION);
    while (reader.getRemaining() > 0) {
      int itemType = reader.readByte();
      switch (itemType) {
        case PartitionExporter.KEY_ITEM -> {
          Key key = new Key(reader.readSizedBytes());
          KeyMetadata metadata = KeyMetadata.readFrom(reader);
          byte[] record = metadata.isTombstone() ? null : reader.readBytes(metadata.recordBytes());
          batch.changeKey(key, null, new KeyState(metadata, record), null);
        }
        case PartitionExporter.ROW_ITEM ->
            batch.putRow(
                Table.valueOf(reader.readString()),
                reader.readSizedBytes(),
                reader.readSizedBytes());
        case PartitionExporter.TRAILER_ITEM -> {
          header = reader.readNullable(ByteReader::readSizedBytes);
          exportedTree = new HashTree();
          exportedTree.readLeaves(reader);
        }
        default ->
            throw new MalformedDataException("partition export has unknown itemType=" + itemType);
      }
    }
  }

  byte @Nullable [] getHeader() {
    return header;
  }

  /** Returns the exporter's tree, after checking that it has the totals of {@code importedTree}. */
  HashTree verifyTree(HashTree importedTree) {
    if (exportedTree == null) {
      throw new DamagedDataException("partition import ended before its last chunk");
    }
    TreeSummary expected = exportedTree.summarizeLeaves(LeafRange.ALL);
    TreeSummary actual = importedTree.summarizeLeaves(LeafRange.ALL);
    if (!actual.hash().equals(expected.hash()) || actual.keyCount() != expected.keyCount()) {
      throw new DamagedDataException(
          "imported records have totals %s; expected %s".formatted(actual, expected));
    }
    return exportedTree;
  }
}

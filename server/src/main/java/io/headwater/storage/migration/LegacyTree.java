package io.headwater.storage.migration;

import io.headwater.binary.ByteReader;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.Section;
import io.headwater.storage.migration.LegacyView.LegacyFamily;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reads a hash tree of store format 1 or 2. Its rows are those of {@link
 * io.headwater.storage.HashTreeLog}, but a leaf has no count of sub-rows.
 */
final class LegacyTree {
  private static final TreeSummary EMPTY_LEAF =
      new TreeSummary(RecordHash.ZERO, 0, 0, 0, Version.ZERO);

  private LegacyTree() {}

  /** Returns all leaves, from the rows in {@code view} and from the rest of {@code stateRow}. */
  static List<TreeSummary> loadLeaves(LegacyView view, LegacyRowKeys rowKeys, ByteReader stateRow) {
    List<TreeSummary> leaves = new ArrayList<>(Collections.nCopies(Key.LEAF_COUNT, EMPTY_LEAF));
    byte[] checkpointKey = rowKeys.addPrefix(Section.TREE_CHECKPOINT.getStartKey());
    byte[] checkpoint = view.getValue(LegacyFamily.STATE, checkpointKey);
    if (checkpoint != null) {
      readLeaves(RowChecksums.verifyChecksum(checkpointKey, checkpoint), leaves);
    }
    int rowCount = stateRow.readVarintAsInt();
    for (int index = 0; index < rowCount; index++) {
      byte[] rowKey =
          rowKeys.addPrefix(
              Section.TREE_LOG.beginRowKey(Integer.BYTES).writeInt(index).getBuffer());
      byte[] row = view.getValue(LegacyFamily.STATE, rowKey);
      if (row == null) {
        throw new DamagedDataException(
            "hash tree log lacks row %d of %d".formatted(index, rowCount));
      }
      readLeaves(RowChecksums.verifyChecksum(rowKey, row), leaves);
    }
    readLeaves(stateRow, leaves);
    return leaves;
  }

  private static void readLeaves(ByteReader reader, List<TreeSummary> leaves) {
    while (reader.getRemaining() > 0) {
      int leaf = reader.readVarintAsInt();
      RecordHash hash = RecordHash.readFrom(reader);
      long keyCount = reader.readVarint();
      long recordBytes = reader.readVarint();
      leaves.set(leaf, new TreeSummary(hash, keyCount, 0, recordBytes, Version.readFrom(reader)));
    }
  }
}

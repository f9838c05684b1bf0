package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.storage.RowKeys.Section;
import java.util.List;

/**
 * Persists a {@link HashTree} with every batch, without a row per changed leaf (see
 * journal/hash-tree.md). The stored tree is a checkpoint row, then numbered log rows, then a short
 * tail in the partition's state row, which every batch writes anyway. Each is a sequence of whole
 * leaves, and later ones replace earlier ones. A checkpoint restarts the numbering, so log rows are
 * overwritten rather than deleted. Not thread-safe.
 */
final class HashTreeLog {
  private static final int MAX_TAIL_LEAVES = 8;

  /** Makes checkpoints add a quarter to the bytes logged. */
  private static final int MAX_LOGGED_LEAVES = 4 * Key.LEAF_COUNT;

  private final HashTree tree;
  private final RowKeys rowKeys;
  private final ByteWriter tail = new ByteWriter();
  private int tailLeafCount;
  private int loggedLeafCount;
  private int rowCount;

  HashTreeLog(HashTree tree, RowKeys rowKeys) {
    this.tree = tree;
    this.rowKeys = rowKeys;
  }

  /** Records the current value of {@code leaf}. */
  void appendLeaf(int leaf) {
    tree.writeLeaf(leaf, tail);
    tailLeafCount++;
  }

  /** Adds any rows that are due to {@code mutations}, and ends {@code stateRow} with the tail. */
  void writeChanges(List<Mutation> mutations, ByteWriter stateRow) {
    if (tailLeafCount > MAX_TAIL_LEAVES) {
      loggedLeafCount += tailLeafCount;
      ByteWriter row = new ByteWriter(tail.getLength() + Integer.BYTES);
      byte[] rowKey;
      if (loggedLeafCount > MAX_LOGGED_LEAVES) {
        tree.writeLeaves(row);
        rowKey = rowKeys.getSectionStart(Section.TREE_CHECKPOINT);
        loggedLeafCount = 0;
        rowCount = 0;
      } else {
        row.writeBytes(tail.getBuffer(), 0, tail.getLength());
        rowKey = rowKeys.encodeTreeLogKey(rowCount++);
      }
      mutations.add(RowChecksums.createPut(Family.STATE, rowKey, row));
      tail.clear();
      tailLeafCount = 0;
    }
    stateRow.writeVarint(rowCount).writeBytes(tail.getBuffer(), 0, tail.getLength());
  }

  /** Loads an empty tree from {@code view} and from the rest of {@code stateRow}. */
  void loadTree(EngineView view, ByteReader stateRow) {
    byte[] checkpointKey = rowKeys.getSectionStart(Section.TREE_CHECKPOINT);
    byte[] checkpoint = view.getValue(Family.STATE, checkpointKey);
    if (checkpoint != null) {
      tree.readLeaves(RowChecksums.verifyChecksum(checkpointKey, checkpoint));
    }
    int expectedRowCount = stateRow.readVarintAsInt();
    try (EngineView.Cursor cursor =
        view.openCursor(
            Family.STATE,
            rowKeys.encodeTreeLogKey(0),
            rowKeys.encodeTreeLogKey(expectedRowCount))) {
      for (; cursor.advanceRow(); rowCount++) {
        loggedLeafCount +=
            tree.readLeaves(RowChecksums.verifyChecksum(cursor.getKey(), cursor.getValue()));
      }
    }
    if (rowCount != expectedRowCount) {
      throw new DamagedDataException(
          "hash tree log has %d rows; expected %d".formatted(rowCount, expectedRowCount));
    }
    tail.writeBytes(stateRow.getBuffer(), stateRow.getOffset(), stateRow.getRemaining());
    tailLeafCount = tree.readLeaves(stateRow);
  }

  /** Empties the tree. The caller deletes the rows. */
  void clear() {
    tree.clear();
    tail.clear();
    tailLeafCount = 0;
    loggedLeafCount = 0;
    rowCount = 0;
  }
}

package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.HashTree;
import io.headwater.record.Key;
import java.util.BitSet;
import java.util.List;

/**
 * Persists a {@link HashTree} with each write to the engine, without a row per changed leaf (see
 * journal/decisions/hash-tree.md). The stored tree is a row of all leaves, then numbered log rows,
 * then a short tail in the partition's state row. Each is a sequence of whole leaves, and later
 * ones replace earlier ones. A new row of all leaves restarts the numbering, so log rows are
 * overwritten rather than deleted. Not thread-safe.
 */
public final class HashTreeLog {
  private static final int MAX_TAIL_LEAVES = 8;

  /** Makes the rows of all leaves add a quarter to the bytes logged. */
  private static final int MAX_LOGGED_LEAVES = 4 * Key.LEAF_COUNT;

  private final HashTree tree;

  /** The leaves that have changed since the last log row. */
  private final BitSet changedLeaves = new BitSet();

  private int loggedLeafCount;
  private int rowCount;

  HashTreeLog(HashTree tree) {
    this.tree = tree;
  }

  /** Returns the row of all leaves of {@code tree}, and ends {@code stateRow} without a log. */
  public static Mutation.Put writeWholeTree(HashTree tree, ByteWriter stateRow) {
    var row = new ByteWriter();
    tree.writeLeaves(row);
    stateRow.writeVarint(0);
    return RowChecksums.createPut(Family.STATE, Section.TREE_CHECKPOINT.getStartKey(), row);
  }

  void markLeafChanged(int leaf) {
    changedLeaves.set(leaf);
  }

  /** Adds any rows that are due to {@code mutations}, and ends {@code stateRow} with the tail. */
  void writeChanges(List<Mutation> mutations, ByteWriter stateRow) {
    if (changedLeaves.cardinality() > MAX_TAIL_LEAVES) {
      loggedLeafCount += changedLeaves.cardinality();
      ByteWriter row = new ByteWriter();
      byte[] rowKey;
      if (loggedLeafCount > MAX_LOGGED_LEAVES) {
        tree.writeLeaves(row);
        rowKey = Section.TREE_CHECKPOINT.getStartKey();
        loggedLeafCount = 0;
        rowCount = 0;
      } else {
        writeChangedLeaves(row);
        rowKey = RowKeys.encodeTreeLogKey(rowCount++);
      }
      mutations.add(RowChecksums.createPut(Family.STATE, rowKey, row));
      changedLeaves.clear();
    }
    writeChangedLeaves(stateRow.writeVarint(rowCount));
  }

  /** Loads an empty tree from {@code view} and from the rest of {@code stateRow}. */
  void loadTree(EngineView view, ByteReader stateRow) {
    byte[] checkpointKey = Section.TREE_CHECKPOINT.getStartKey();
    byte[] checkpoint = view.getValue(Family.STATE, checkpointKey);
    if (checkpoint != null) {
      tree.readLeaves(RowChecksums.verifyChecksum(checkpointKey, checkpoint));
    }
    int expectedRowCount = stateRow.readVarintAsInt();
    try (EngineView.Cursor cursor =
        view.openCursor(
            Family.STATE,
            RowKeys.encodeTreeLogKey(0),
            RowKeys.encodeTreeLogKey(expectedRowCount))) {
      for (; cursor.advanceRow(); rowCount++) {
        loggedLeafCount +=
            tree.readLeaves(RowChecksums.verifyChecksum(cursor.getKey(), cursor.getValue()))
                .cardinality();
      }
    }
    if (rowCount != expectedRowCount) {
      throw new DamagedDataException(
          "hash tree log has %d rows; expected %d".formatted(rowCount, expectedRowCount));
    }
    changedLeaves.or(tree.readLeaves(stateRow));
  }

  /** Empties the tree. The caller deletes the rows. */
  void clear() {
    tree.clear();
    changedLeaves.clear();
    loggedLeafCount = 0;
    rowCount = 0;
  }

  private void writeChangedLeaves(ByteWriter writer) {
    changedLeaves.stream().forEach(leaf -> tree.writeLeaf(leaf, writer));
  }
}

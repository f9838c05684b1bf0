package io.headwater.storage.rocks;

import io.headwater.binary.ByteReader;
import io.headwater.hashtree.HashTree;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Slots;
import io.headwater.storage.AbstractPartitionView;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Family;
import io.headwater.storage.HashTreeLog;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.RowKeys;
import io.headwater.storage.RowKeys.Section;
import io.headwater.storage.StateCursor;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies one partition of a format 1 store. Its rows have the current encodings, but
 * its keys are ordered, and assigned to hash tree leaves, by a hash without the slot group.
 */
final class Format1Partition {
  /** The partitions, the metadata group and the node's stored metadata. */
  private static final int GROUP_COUNT = Slots.SLOT_COUNT + 2;

  private static final int BATCH_BYTES = 1 << 20;

  private final RocksDatabase database;
  private final RowKeys rowKeys;
  private final byte[] queueStart;
  private final byte[] queueEnd;

  /** Null during an import, whose rows are then ignored. */
  private final byte @Nullable [] header;

  private final RecordHash rootHash;

  Format1Partition(RocksDatabase database, int groupId) {
    this.database = database;
    rowKeys = new RowKeys(groupId);
    byte[] stateKey = getStateKey(groupId);
    ByteReader stateRow =
        RowChecksums.verifyChecksum(
            stateKey, Objects.requireNonNull(database.getValue(Family.STATE, stateKey)));
    queueStart = stateRow.readSizedBytes();
    queueEnd = stateRow.readSizedBytes();
    header = stateRow.readNullable(ByteReader::readSizedBytes);
    stateRow.readVarint(); // The size of the tombstones, which the copy recomputes.
    var tree = new HashTree();
    new HashTreeLog(tree, rowKeys).loadTree(database, stateRow);
    rootHash = tree.summarizeLeaves(LeafRange.ALL).hash();
  }

  /** Returns the groups that have a state row, in ascending order. */
  static List<Integer> listGroupIds(RocksDatabase database) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(groupId -> database.getValue(Family.STATE, getStateKey(groupId)) != null)
        .boxed()
        .toList();
  }

  static byte[] getStateKey(int groupId) {
    return new RowKeys(groupId).getSectionStart(Section.STATE);
  }

  /** Throws {@link DamagedDataException} if {@link #copyRows} would. */
  void verifyRows() {
    readRows((_, _) -> {});
  }

  /** Writes the partition into the empty {@code store}, or throws {@link DamagedDataException}. */
  void copyRows(PartitionStore store) {
    byte[] storedHeader = header;
    if (storedHeader == null) {
      return;
    }
    var writer =
        new ObjIntConsumer<Consumer<StoreBatch>>() {
          private StoreBatch batch = store.beginBatch();
          private long batchBytes;

          @Override
          public void accept(Consumer<StoreBatch> change, int byteCount) {
            change.accept(batch);
            batchBytes += byteCount;
            if (batchBytes >= BATCH_BYTES) {
              batch.commit(null);
              batch = store.beginBatch();
              batchBytes = 0;
            }
          }
        };
    readRows(writer);
    writer.batch.commit(storedHeader);
  }

  /** Passes {@code visitor} the change that writes each key or table row, and its size. */
  private void readRows(ObjIntConsumer<Consumer<StoreBatch>> visitor) {
    if (header == null) {
      return;
    }
    readKeys(visitor);
    readTable(Table.QUEUE, queueStart, queueEnd, visitor);
    for (Table table : List.of(Table.LOST_WRITES, Table.ADOPTED_KEYS)) {
      Section section = Section.getSection(table);
      readTable(table, rowKeys.getSectionStart(section), rowKeys.getSectionEnd(section), visitor);
    }
  }

  private void readKeys(ObjIntConsumer<Consumer<StoreBatch>> visitor) {
    RecordHash actualHash = RecordHash.ZERO;
    try (Engine.Snapshot snapshot = database.openSnapshot();
        var cursor =
            new StateCursor(snapshot, rowKeys.getPartitionStart(), rowKeys.getPartitionEnd())) {
      for (StateCursor.Entry next; (next = cursor.readEntry()) != null; ) {
        StateCursor.Entry entry = next;
        actualHash = actualHash.add(entry.state().metadata().hash());
        visitor.accept(
            batch -> batch.changeKey(entry.key(), null, entry.state(), null), entry.getSizeBytes());
      }
    }
    if (!actualHash.equals(rootHash)) {
      throw new DamagedDataException(
          "the records of partition=%d sum to %s; expected %s"
              .formatted(rowKeys.getPartition(), actualHash, rootHash));
    }
  }

  private void readTable(
      Table table, byte[] startKey, byte[] endKey, ObjIntConsumer<Consumer<StoreBatch>> visitor) {
    try (EngineView.Cursor cursor =
        database.openCursor(AbstractPartitionView.getFamily(table), startKey, endKey)) {
      while (cursor.advanceRow()) {
        byte[] key =
            Arrays.copyOfRange(cursor.getKey(), RowKeys.SUFFIX_OFFSET, cursor.getKey().length);
        ByteReader content = RowChecksums.verifyChecksum(cursor.getKey(), cursor.getValue());
        byte[] value = content.readBytes(content.getRemaining());
        visitor.accept(batch -> batch.putRow(table, key, value), key.length + value.length);
      }
    }
  }
}

package io.headwater.storage.migration;

import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.HashTree;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import io.headwater.storage.HashTreeLog;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.Mutation;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.QueueRange;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.RowKeys;
import io.headwater.storage.Section;
import io.headwater.storage.StateRow;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts a partition of store format 2 to rows of the current format. Each key's current record
 * becomes its base, so replicas get equal bases whatever they had rebased before. Methods throw
 * {@link DamagedDataException} for any mismatch.
 */
public final class Format2Converter {
  /** The tables of format 2, without the change index, which is only a hint. */
  private static final Set<Table> TABLES = EnumSet.range(Table.QUEUE, Table.REPLACED_CHANGES);

  static {
    TABLES.remove(Table.CHANGE_INDEX);
  }

  private final LegacyPartition source;
  private final HashTree tree = new HashTree();
  private final long[] tombstoneBytes = new long[Key.SLOT_GROUP_COUNT];
  private QueueRange queueRange = QueueRange.EMPTY;

  public Format2Converter(LegacyPartition source) {
    this.source = source;
  }

  /**
   * Passes {@code output} the METADATA and RECORDS rows of {@code slotGroup}, in key order. Calls
   * for different groups may run concurrently.
   */
  public void convertSlotGroup(int slotGroup, Consumer<Mutation.Put> output) {
    LeafRange range = LeafRange.getSlotGroupLeaves(slotGroup);
    var sorter = new CollisionSorter(output);
    source.scanStates(range, sorter::addKey);
    sorter.writePendingKeys();
    for (int leaf = range.start(); leaf < range.end(); leaf++) {
      TreeSummary stored = source.leaves().get(leaf);
      // A purged tombstone or a rollback leaves the stored version above those of the keys.
      tree.raiseMaxVersion(leaf, stored.maxVersion());
      if (!tree.summarizeLeaf(leaf).equals(stored)) {
        throw new DamagedDataException(
            "hash tree leaf=%d is %s, but its records give %s"
                .formatted(leaf, stored, tree.summarizeLeaf(leaf)));
      }
    }
  }

  /** Passes {@code output} the rows of STATE. Call it after all groups have been converted. */
  public void convertState(Consumer<Mutation.Put> output) {
    copySection(
        Section.TOMBSTONES, key -> LegacyRowKeys.encodeTrailingKey(key, 2 * Long.BYTES), output);
    copySection(Section.EXPIRY, key -> LegacyRowKeys.encodeTrailingKey(key, Long.BYTES), output);
    for (Table table : TABLES) {
      copySection(
          table.getSection(),
          table == Table.STAGED_CHANGES ? LegacyRowKeys::convertStagedKey : key -> key,
          table == Table.QUEUE ? output.andThen(this::includeQueueRow) : output);
    }
    ByteWriter stateRow =
        new StateRow(
                source.rowKeys().partition(),
                queueRange,
                source.header(),
                Arrays.stream(tombstoneBytes).boxed().toList())
            .beginEncoding();
    output.accept(HashTreeLog.writeWholeTree(tree, stateRow));
    output.accept(RowChecksums.createPut(Family.STATE, Section.STATE.getStartKey(), stateRow));
  }

  private void includeQueueRow(Mutation.Put row) {
    queueRange = queueRange.includeRow(row.key());
  }

  private void copySection(
      Section section, UnaryOperator<byte[]> suffixConverter, Consumer<Mutation.Put> output) {
    source.scanSection(
        section,
        (suffix, content) ->
            output.accept(
                RowChecksums.createPut(
                    Family.STATE,
                    section.encodeRowKey(suffixConverter.apply(suffix)),
                    new ByteWriter(content.length + Integer.BYTES).writeBytes(content))));
  }

  private void writeKey(Key key, KeyState state, Consumer<Mutation.Put> output) {
    byte[] rowKey = RowKeys.encodeKey(key);
    MetadataRow row = MetadataRow.createUnpatched(state.metadata(), state.record());
    output.accept(new Mutation.Put(Family.METADATA, rowKey, row.encodeRow(rowKey)));
    if (MetadataRow.hasRecordRow(state.metadata())) {
      output.accept(
          new Mutation.Put(Family.RECORDS, rowKey, Objects.requireNonNull(state.record())));
    }
    tree.changeKey(key, null, state.metadata());
    if (state.metadata().isTombstone()) {
      tombstoneBytes[key.getSlotGroup()] += PartitionStore.estimateTombstoneBytes(key);
    }
  }

  /**
   * Reorders keys with equal hashes, whose order depends on their length in the current format. It
   * holds one record, and reads those of colliding keys again.
   */
  private final class CollisionSorter {
    private final Consumer<Mutation.Put> output;
    private final NavigableSet<Key> keysOfHash = new TreeSet<>();
    private @Nullable KeyState onlyState;

    CollisionSorter(Consumer<Mutation.Put> output) {
      this.output = output;
    }

    void addKey(Key key, KeyState state) {
      if (!keysOfHash.isEmpty() && keysOfHash.first().getHash() != key.getHash()) {
        writePendingKeys();
      }
      onlyState = keysOfHash.isEmpty() ? state : null;
      keysOfHash.add(key);
    }

    void writePendingKeys() {
      for (Key key : keysOfHash) {
        writeKey(key, onlyState == null ? source.readState(key) : onlyState, output);
      }
      keysOfHash.clear();
    }
  }
}

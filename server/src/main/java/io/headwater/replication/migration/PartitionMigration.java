package io.headwater.replication.migration;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationState.TableMigration;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Converts the state and the tables of an earlier release, in bounded log entries that any leader
 * continues.
 */
public final class PartitionMigration {
  private static final List<Table> OBSOLETE_TABLES =
      List.of(
          Table.ADOPTED_KEYS,
          Table.OFFERED_CHANGES,
          Table.PURGED_KEYS,
          Table.REPLAYABLE_WRITES,
          Table.EVIDENCE_INDEX,
          Table.REPLACED_CHANGES);

  private static final int MAX_ENTRY_ROWS = 256;
  private static final long MAX_ENTRY_BYTES = 1 << 20;

  private PartitionMigration() {}

  /** Returns the state of a new leader, and converts its evaluated partition state. */
  public static ReplicationState loadState(PartitionLeader leader) {
    byte[] bytes = leader.getReplica().getAppliedReplicationState();
    if (!ReplicationStateReader.isEarlierFormat(bytes)) {
      return ReplicationState.decodeState(bytes);
    }
    var earlier = new EarlierState(bytes);
    leader
        .getEntryBuilder()
        .setState(earlier.convertPartition(leader.getPendingState().getState()));
    return earlier.getState();
  }

  /** Runs {@code onFinished} once the conversion is applied. */
  public static void migrateTables(LeaderContext context, Runnable onFinished) {
    TableMigration migration = Objects.requireNonNull(context.state().tableMigration);
    if (listOfferedChanges(context, migration) || recordUnchangedWrites(context)) {
      context.commitState(() -> migrateTables(context, onFinished));
      return;
    }
    // No row key of these tables starts with 0xFF.
    OBSOLETE_TABLES.forEach(
        table ->
            context.getEntryBuilder().deleteRows(table, new byte[] {0}, new byte[] {(byte) 0xFF}));
    context.state().tableMigration = null;
    context.commitState(onFinished);
  }

  /**
   * Lists the rest of a slot that was adopted in part as conflicts, since its transactions may be
   * split. A row's key is the sink, the slot group (1), the slot (2) and the key. Its value starts
   * with a format version, the version, the origin and the optional record.
   */
  private static boolean listOfferedChanges(LeaderContext context, TableMigration migration) {
    int slot = migration.slot();
    byte[] prefix =
        new ByteWriter()
            .writeString(migration.offeringSink())
            .writeByte(slot % Key.SLOT_GROUP_COUNT)
            .writeByte(slot >>> Byte.SIZE)
            .writeByte(slot)
            .toByteArray();
    return convertRows(
        context,
        Table.OFFERED_CHANGES,
        prefix,
        (rowKey, reader) -> {
          var _ = reader.readFormatVersion("offered change", 1, 2);
          Version version = Version.readFrom(reader);
          var _ = Version.readFrom(reader);
          var key = new Key(Arrays.copyOfRange(rowKey, prefix.length, rowKey.length));
          UnresolvedWriteTable.addRow(
              context,
              context
                  .state()
                  .incidents
                  .getOrCreateIncident(UnresolvedWrite.Kind.CONFLICT, version.epoch()),
              new UnresolvedWriteTable.Content(
                  key,
                  version,
                  reader.readNullable(ByteReader::readSizedBytes),
                  /* marked= */ true,
                  /* groupId= */ 0,
                  /* superseded= */ true,
                  /* replacedBy= */ null,
                  /* quarantined= */ false,
                  /* uncertain= */ false,
                  /* fork= */ null));
        });
  }

  /**
   * Keeps a lost write from being applied over a write that changed no value. A row's value starts
   * with an index entry, an optional second one and the key.
   */
  private static boolean recordUnchangedWrites(LeaderContext context) {
    return context.getPendingState().getState().role() == PartitionRole.SOURCE
        && convertRows(
            context,
            Table.REPLAYABLE_WRITES,
            new byte[] {0},
            (_, reader) -> {
              skipIndexEntry(reader);
              if (reader.readBoolean()) {
                skipIndexEntry(reader);
              }
              MissedRemovals.recordRemoval(context, new Key(reader.readSizedBytes()));
            });
  }

  private static void skipIndexEntry(ByteReader reader) {
    var _ = Version.readFrom(reader);
    var _ = reader.readVarint();
  }

  /**
   * Converts and deletes the first rows with {@code prefix}, and returns whether there were any.
   */
  private static boolean convertRows(
      LeaderContext context, Table table, byte[] prefix, BiConsumer<byte[], ByteReader> converter) {
    List<byte[]> rowKeys = new ArrayList<>();
    RowRange.matchPrefix(prefix)
        .scanRows(
            context.getStore(),
            table,
            (rowKey, value) -> {
              converter.accept(rowKey, new ByteReader(value));
              rowKeys.add(rowKey);
              return rowKeys.size() < MAX_ENTRY_ROWS
                  && context.getEntryBuilder().getEntryBytes() < MAX_ENTRY_BYTES;
            });
    if (!rowKeys.isEmpty()) {
      context
          .getEntryBuilder()
          .deleteRows(
              table, prefix, Arrays.copyOf(rowKeys.getLast(), rowKeys.getLast().length + 1));
    }
    return !rowKeys.isEmpty();
  }
}

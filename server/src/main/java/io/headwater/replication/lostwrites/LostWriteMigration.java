package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.List;

/**
 * Moves the lost writes that release 0.1.0 stored to the {@link UnresolvedWriteTable}. That release
 * did not record transactions, so every key counts as marked.
 *
 * <p>A row of {@link Table#LOST_WRITES} has the write's version as its key. Its value is one
 * version byte, the key, the optional record, whether it was superseded, and the optional replacing
 * version.
 */
public final class LostWriteMigration {
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_ENTRY_BYTES = 1 << 20;

  private LostWriteMigration() {}

  /** Returns whether it has moved some rows. If so, the caller commits the replication state. */
  public static boolean migratePage(LeaderContext context) {
    boolean[] moved = {false};
    context
        .getStore()
        .scanTable(
            Table.LOST_WRITES,
            new byte[0],
            (rowKey, value) -> {
              migrateRow(context, Version.decodeSortable(rowKey), new ByteReader(value));
              context.getEntryBuilder().changeRow(Table.LOST_WRITES, rowKey, null);
              moved[0] = true;
              return context.getEntryBuilder().getEntryBytes() < MAX_ENTRY_BYTES;
            });
    return moved[0];
  }

  private static void migrateRow(LeaderContext context, Version version, ByteReader reader) {
    Incidents incidents = context.state().incidents;
    Incident incident = incidents.getOrCreateIncident(UnresolvedWrite.Kind.LOST, version.epoch());
    incident.coarsenGrouping(Incident.Grouping.MARKED_KEYS);
    List<History.Branch> branches = context.state().history.branches();
    if (context.state().takeover.ownEpochs.isEmpty()
        && branches.size() > 1
        && branches.get(branches.size() - 2).epoch() == version.epoch()) {
      incidents.currentEpoch = version.epoch();
    }
    reader.readFormatVersion("lost write", FORMAT_VERSION);
    UnresolvedWriteTable.addRow(
        context,
        incident,
        new UnresolvedWriteTable.Content(
            new Key(reader.readSizedBytes()),
            version,
            reader.readNullable(ByteReader::readSizedBytes),
            true,
            version.sequence(),
            reader.readBoolean(),
            reader.readNullable(Version::readFrom),
            /* quarantined= */ false,
            /* uncertain= */ false,
            /* fork= */ null));
  }
}

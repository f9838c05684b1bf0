package io.headwater.partition.leader;

import io.headwater.partition.log.PartitionEntry;
import io.headwater.storage.Table;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The newest unapplied put or delete of each row that {@link PendingState#findRow} can read. */
final class UnappliedRows {
  private static final Set<Table> INDEXED_TABLES =
      EnumSet.of(
          Table.APPLIED_GROUPS,
          Table.MISSED_REMOVALS,
          Table.SENT_GROUPS,
          Table.UNRESOLVED_WRITES,
          Table.UNDO_ROWS,
          Table.DIVERGED_KEYS,
          Table.QUARANTINED_KEYS);

  private record RowKey(Table table, ByteBuffer key) {}

  private final Map<RowKey, PartitionEntry.RowChange> changes = new HashMap<>();

  void addChange(PartitionEntry.RowChange change) {
    if (INDEXED_TABLES.contains(change.table())) {
      changes.put(new RowKey(change.table(), ByteBuffer.wrap(change.key())), change);
    }
  }

  /** Forgets the applied {@code change}, unless a newer one has replaced it. */
  void removeChange(PartitionEntry.RowChange change) {
    if (INDEXED_TABLES.contains(change.table())) {
      changes.remove(new RowKey(change.table(), ByteBuffer.wrap(change.key())), change);
    }
  }

  PartitionEntry.@Nullable RowChange findChange(Table table, byte[] key) {
    if (!INDEXED_TABLES.contains(table)) {
      throw new IllegalArgumentException("table=" + table + " is not one of " + INDEXED_TABLES);
    }
    return changes.get(new RowKey(table, ByteBuffer.wrap(key)));
  }
}

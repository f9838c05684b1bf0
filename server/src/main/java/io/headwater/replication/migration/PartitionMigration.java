package io.headwater.replication.migration;

import io.headwater.partition.Leader;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.Table;
import java.util.List;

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

  private PartitionMigration() {}

  /** Returns the state of a new leader, and converts its evaluated partition state. */
  public static ReplicationState loadState(Leader leader) {
    byte[] bytes = leader.getReplica().getAppliedReplicationState();
    if (!ReplicationStateReader.isEarlierFormat(bytes)) {
      return ReplicationState.decodeState(bytes);
    }
    var earlier = new EarlierState(bytes);
    earlier.convertGroups(leader.getState());
    return earlier.getState();
  }

  /** Runs {@code onFinished} once the conversion is applied. */
  public static void migrateTables(LeaderContext context, Runnable onFinished) {
    OBSOLETE_TABLES.forEach(
        table -> context.leader().deleteRows(table, new byte[0], new byte[] {(byte) 0xFF}));
    context.state().tableMigration = null;
    context.commitState(onFinished);
  }
}

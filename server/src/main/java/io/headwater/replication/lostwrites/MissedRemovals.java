package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;

/**
 * At the source, the keys of writes that changed neither a byte nor the version, such as a {@code
 * DEL} of an absent key or an {@code SADD} of a member. A lost write of such a key is a conflict.
 *
 * <p>A row of {@link Table#MISSED_REMOVALS} has only a key: the low bits of a key's hash. That
 * bounds the table, and a collision causes at most a needless conflict.
 */
public final class MissedRemovals {
  private static final int MAX_ROW_COUNT = 1 << 22;
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});

  private MissedRemovals() {}

  public static void recordRemoval(LeaderContext context, Key key) {

    if (mayHaveLostWrites(context.state())) {
      KeyState current = context.getPendingState().getKeyState(key);
      if (current == null || current.metadata().version().epoch() != context.state().epoch) {
        context.getEntryBuilder().changeRow(Table.MISSED_REMOVALS, encodeKey(key), new byte[0]);
      }
    }
  }

  /** Reads the evaluated state. */
  public static boolean mayContainKey(LeaderContext context, Key key) {
    return context.getPendingState().findRow(Table.MISSED_REMOVALS, encodeKey(key)) != null;
  }

  /**
   * Deletes all rows and {@link RepeatedWrites}, unless a lost write may be checked against them.
   */
  public static void releaseRows(LeaderContext context) {
    if (!mayHaveLostWrites(context.state())) {
      ALL_ROWS.deleteRows(context.leader(), Table.MISSED_REMOVALS);
      RepeatedWrites.deleteRows(context);
    }
  }

  /** Returns whether some site has lost writes, or has yet to report that it has none. */
  private static boolean mayHaveLostWrites(ReplicationState state) {
    for (SinkRecord sink : state.source.sinks.values()) {
      if (sink.lostWriteCount > 0 || !sink.tombstonesReleased) {
        return true;
      }
    }
    return state.incidents.countWrites(UnresolvedWrite.Kind.LOST) > 0;
  }

  private static byte[] encodeKey(Key key) {
    return new ByteWriter().writeInt(key.hashCode() & (MAX_ROW_COUNT - 1)).toByteArray();
  }
}

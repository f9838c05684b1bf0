package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.stream.Stream;

/**
 * At the source, the keys of writes that changed neither a byte nor the version, such as a {@code
 * DEL} of an absent key or an {@code SADD} of a member. A lost write of such a key is a conflict.
 *
 * <p>The key of a row of {@link Table#MISSED_REMOVALS} is the low bits of a key's hash. That bounds
 * the table, and a collision causes at most a needless conflict. Its value is the {@link
 * SourceTime} of the last such write, or empty from release 0.4.0. {@code FLUSHALL} has a row for
 * all keys.
 */
public final class MissedRemovals {
  private static final int MAX_ROW_COUNT = 1 << 22;
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});
  private static final byte[] FLUSH_ROW_KEY = {0};

  private MissedRemovals() {}

  public static void recordRemoval(LeaderContext context, Key key) {
    putRow(context, encodeKey(key));
  }

  public static void recordFlush(LeaderContext context) {
    putRow(context, FLUSH_ROW_KEY);
  }

  private static void putRow(LeaderContext context, byte[] rowKey) {
    if (mayHaveLostWrites(context.state())) {
      var value = new ByteWriter();
      context.readSourceTime().writeTo(value);
      context.getEntryBuilder().changeRow(Table.MISSED_REMOVALS, rowKey, value.toByteArray());
    }
  }

  /** Returns whether such a write of {@code key}, or a flush, may have followed {@code time}. */
  static boolean mayContainKeyAfter(LeaderContext context, Key key, SourceTime time) {
    return Stream.of(encodeKey(key), FLUSH_ROW_KEY)
        .map(rowKey -> context.getPendingState().findRow(Table.MISSED_REMOVALS, rowKey))
        .anyMatch(
            value ->
                value != null
                    && value.length > 0
                    && SourceTime.ORDER.compare(SourceTime.readFrom(new ByteReader(value)), time)
                        >= 0);
  }

  /** Reads the evaluated state. */
  public static boolean mayContainKey(LeaderContext context, Key key) {
    return context.getPendingState().findRow(Table.MISSED_REMOVALS, encodeKey(key)) != null;
  }

  /** Deletes all rows, unless a lost write may have to be checked against them. */
  public static void releaseRows(LeaderContext context) {
    if (!mayHaveLostWrites(context.state())) {
      ALL_ROWS.deleteRows(context.leader(), Table.MISSED_REMOVALS);
    }
  }

  /** Returns whether some site has lost writes, or has yet to report that it has none. */
  static boolean mayHaveLostWrites(ReplicationState state) {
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

package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of lost writes that this site has sent without learning the result. Only the source
 * that received such a group knows whether it has taken effect.
 *
 * <p>The key of a row of {@link Table#SENT_GROUPS} is the version and the key of the group's last
 * write; releases before 0.4.0 omitted the key. Its value is the epoch in which the group was first
 * sent, or {@link #SEVERAL_SOURCES}.
 */
final class SentGroups {
  /** No source has this epoch. */
  private static final long SEVERAL_SOURCES = -1;

  private SentGroups() {}

  /** Commit this before {@code group} is sent. */
  static void addGroup(LeaderContext context, List<Row> group) {
    ReplicationState state = context.state();
    long sentEpoch = getSentEpoch(context, group);
    if (sentEpoch == Epochs.NONE
        || !state.sourceSite.equals(state.history.findSourceSite(sentEpoch))) {
      byte[] value =
          new ByteWriter()
              .writeLong(sentEpoch == Epochs.NONE ? state.epoch : SEVERAL_SOURCES)
              .toByteArray();
      context
          .getEntryBuilder()
          .changeRow(Table.SENT_GROUPS, listRowKeys(group.getLast()).getFirst(), value);
    }
  }

  static void removeGroup(LeaderContext context, List<Row> group) {
    for (byte[] rowKey : listRowKeys(group.getLast())) {
      if (context.getPendingState().findRow(Table.SENT_GROUPS, rowKey) != null) {
        context.getEntryBuilder().changeRow(Table.SENT_GROUPS, rowKey, null);
      }
    }
  }

  /** Returns the value of the row of {@code group}, or {@link Epochs#NONE} if it has none. */
  static long getSentEpoch(LeaderContext context, List<Row> group) {
    for (byte[] rowKey : listRowKeys(group.getLast())) {
      byte[] value = context.getPendingState().findRow(Table.SENT_GROUPS, rowKey);
      if (value != null) {
        return new ByteReader(value).readLong();
      }
    }
    return Epochs.NONE;
  }

  static boolean hasRows(PartitionView view) {
    boolean[] found = {false};
    view.scanTable(
        Table.SENT_GROUPS,
        new byte[0],
        (_, _) -> {
          found[0] = true;
          return false;
        });
    return found[0];
  }

  /** Returns the key of the row of the sent group that ends with {@code write}, or null. */
  static byte @Nullable [] findRowKey(PartitionView view, Row write) {
    return listRowKeys(write).stream()
        .filter(rowKey -> view.findRow(Table.SENT_GROUPS, rowKey) != null)
        .findFirst()
        .orElse(null);
  }

  /** Returns the current form of the key first. */
  private static List<byte[]> listRowKeys(Row lastWrite) {
    byte[] version = lastWrite.content().version().encodeSortable();
    byte[] key = lastWrite.content().key().getBytes();
    return List.of(new ByteWriter().writeBytes(version).writeBytes(key).toByteArray(), version);
  }
}

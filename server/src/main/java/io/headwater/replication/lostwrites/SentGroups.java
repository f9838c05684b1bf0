package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.LeaderContext;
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
 * sent.
 */
final class SentGroups {
  private SentGroups() {}

  /** Commit this before {@code group} is sent. */
  static void addGroup(LeaderContext context, List<Row> group) {
    if (!wasSentToOtherSource(context, group)) {
      byte[] value = new ByteWriter().writeLong(context.state().epoch).toByteArray();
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

  /** A raised epoch counts as another source, which only makes an overwrite check more. */
  static boolean wasSentToOtherSource(LeaderContext context, List<Row> group) {
    return listRowKeys(group.getLast()).stream()
        .map(rowKey -> context.getPendingState().findRow(Table.SENT_GROUPS, rowKey))
        .anyMatch(
            value -> value != null && new ByteReader(value).readLong() != context.state().epoch);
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

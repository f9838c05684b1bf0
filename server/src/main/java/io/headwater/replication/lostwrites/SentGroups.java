package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.Table;
import java.util.List;

/**
 * At a former source, the groups of lost writes that it has sent without learning the result. Only
 * the source that received such a group knows whether it has taken effect.
 *
 * <p>A row of {@link Table#SENT_GROUPS} has the version of the group's last write as its key, and
 * the epoch in which the group was first sent as its value.
 */
final class SentGroups {
  private SentGroups() {}

  /** Commit this before {@code group} is sent. */
  static void addGroup(LeaderContext context, List<Row> group) {
    if (!wasSentToOtherSource(context, group)) {
      byte[] value = new ByteWriter().writeLong(context.state().epoch).toByteArray();
      context.leader().changeRow(Table.SENT_GROUPS, encodeKey(group), value);
    }
  }

  static void removeGroup(LeaderContext context, List<Row> group) {
    context.leader().changeRow(Table.SENT_GROUPS, encodeKey(group), null);
  }

  static boolean wasSentToOtherSource(LeaderContext context, List<Row> group) {
    byte[] value = context.leader().findRow(Table.SENT_GROUPS, encodeKey(group));
    return value != null
        && !Epochs.hasSameIdentifier(new ByteReader(value).readLong(), context.state().epoch);
  }

  private static byte[] encodeKey(List<Row> group) {
    return group.getLast().content().version().encodeSortable();
  }
}

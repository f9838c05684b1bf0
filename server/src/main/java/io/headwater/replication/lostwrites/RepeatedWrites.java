package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.link.Statement;
import io.headwater.record.RecordHash;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import java.util.Objects;

/**
 * At the source, the lost writes that an apply has resolved. Several sites can list the same write,
 * in different groups, and it must take effect once.
 *
 * <p>A row is in {@link Table#APPLIED_GROUPS}, under the empty site name. Its key ends with the
 * hash of the write's key, version and record, and its value is the epoch of the apply.
 */
final class RepeatedWrites {
  private static final byte[] PREFIX = new ByteWriter().writeString("").toByteArray();

  private RepeatedWrites() {}

  static void addWrite(LeaderContext context, Statement write) {
    byte[] value = new ByteWriter().writeLong(context.state().epoch).toByteArray();
    context.getEntryBuilder().changeRow(Table.APPLIED_GROUPS, encodeRowKey(write), value);
  }

  /** A takeover may have lost what this site repeated in an earlier period as the source. */
  static boolean containsWrite(LeaderContext context, Statement write) {
    byte[] value = context.getPendingState().findRow(Table.APPLIED_GROUPS, encodeRowKey(write));
    return value != null && context.state().takeover.isOwnEpoch(new ByteReader(value).readLong());
  }

  static void deleteRows(LeaderContext context) {
    RowRange.matchPrefix(PREFIX).deleteRows(context.leader(), Table.APPLIED_GROUPS);
  }

  private static byte[] encodeRowKey(Statement write) {
    byte[] record = Objects.requireNonNullElse(Statements.getWholeRecord(write), new byte[0]);
    ByteWriter writer = new ByteWriter().writeBytes(PREFIX);
    RecordHash.computeHash(Statements.getKey(write), write.version(), record).writeTo(writer);
    return writer.toByteArray();
  }
}

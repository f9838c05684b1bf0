package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteWriter;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lost writes that an apply has resolved. Several sites can list the same write, in different
 * groups, and it must take effect once. Both the source and the site that listed it keep a row,
 * until they are a source at which no site has lost writes.
 *
 * <p>A row is in {@link Table#APPLIED_GROUPS}, under the empty site name. Its key ends with the
 * hash of the write's key, version and record. Its value is a position that includes the apply.
 */
final class RepeatedWrites {
  private static final byte[] PREFIX = new ByteWriter().writeString("").toByteArray();

  private RepeatedWrites() {}

  static void addWrite(
      LeaderContext context, Key key, Version version, byte @Nullable [] record, Version position) {
    context
        .getEntryBuilder()
        .changeRow(
            Table.APPLIED_GROUPS, encodeRowKey(key, version, record), position.encodeSortable());
  }

  /** Returns false if a takeover has lost the apply of {@code write}. */
  static boolean containsWrite(LeaderContext context, Statement write) {
    Key key = Statements.getKey(write);
    byte[] rowKey = encodeRowKey(key, write.version(), Statements.getWholeRecord(write));
    byte[] value = context.getPendingState().findRow(Table.APPLIED_GROUPS, rowKey);
    return value != null
        && context
            .state()
            .history
            .containsVersion(key.getSlotGroup(), Version.decodeSortable(value));
  }

  static void deleteRows(LeaderContext context) {
    RowRange.matchPrefix(PREFIX).deleteRows(context.leader(), Table.APPLIED_GROUPS);
  }

  private static byte[] encodeRowKey(Key key, Version version, byte @Nullable [] record) {
    ByteWriter writer = new ByteWriter().writeBytes(PREFIX);
    RecordHash.computeHash(key, version, Objects.requireNonNullElse(record, new byte[0]))
        .writeTo(writer);
    return writer.toByteArray();
  }
}

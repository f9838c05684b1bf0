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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
public final class RepeatedWrites {
  /** {@code position} includes the apply of the write with {@code hash}. */
  public record Row(byte[] hash, Version position) {}

  /** Rows in the order of their hashes. Only the last page is empty. */
  public record Page(List<Row> rows) {}

  private static final int MAX_PAGE_ROW_COUNT = 512;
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

  /** Returns the applied rows after {@code lastHash}, which is empty for the first page. */
  public static Page readPage(LeaderContext context, byte[] lastHash) {
    List<Row> rows = new ArrayList<>();
    RowRange.matchPrefix(PREFIX)
        .skipThrough(encodeRowKey(lastHash))
        .scanRows(
            context.getStore(),
            Table.APPLIED_GROUPS,
            (rowKey, value) -> {
              byte[] hash = Arrays.copyOfRange(rowKey, PREFIX.length, rowKey.length);
              rows.add(new Row(hash, Version.decodeSortable(value)));
              return rows.size() < MAX_PAGE_ROW_COUNT;
            });
    return new Page(rows);
  }

  /** Adds the rows of another site. They replace only rows whose apply a takeover has lost. */
  public static void addPage(LeaderContext context, Page page) {
    for (Row row : page.rows) {
      byte[] rowKey = encodeRowKey(row.hash);
      byte[] value = context.getPendingState().findRow(Table.APPLIED_GROUPS, rowKey);
      if (value == null
          || !context.state().history.containsVersion(Version.decodeSortable(value))) {
        context
            .getEntryBuilder()
            .changeRow(Table.APPLIED_GROUPS, rowKey, row.position.encodeSortable());
      }
    }
  }

  static void deleteRows(LeaderContext context) {
    RowRange.matchPrefix(PREFIX).deleteRows(context.leader(), Table.APPLIED_GROUPS);
  }

  private static byte[] encodeRowKey(byte[] hash) {
    return new ByteWriter().writeBytes(PREFIX).writeBytes(hash).toByteArray();
  }

  private static byte[] encodeRowKey(Key key, Version version, byte @Nullable [] record) {
    ByteWriter writer = new ByteWriter().writeBytes(PREFIX);
    RecordHash.computeHash(key, version, Objects.requireNonNullElse(record, new byte[0]))
        .writeTo(writer);
    return writer.toByteArray();
  }
}

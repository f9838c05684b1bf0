package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.Leader;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unreplicated writes of a former source. Each is exported by the entry that overwrites it.
 *
 * <p>A row's key is the write's version as two big-endian longs. Its value is one version byte, the
 * key, the optional record, whether it was superseded, and the optional version of the record that
 * replaced it.
 */
final class LostWriteTable {
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_PAGE_BYTES = 1 << 20;

  /**
   * A lost write, and the version of the source's record when this site rejoined; null if it had
   * none.
   */
  record Row(ReplicationControl.LostWrite write, @Nullable Version replacedBy) {}

  private LostWriteTable() {}

  static void exportWrite(
      Leader leader, Key key, KeyState lost, KeyState replacement, boolean superseded) {
    ByteWriter value =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeSizedBytes(key.getBytes())
            .writeNullableBytes(lost.record());
    value
        .writeBoolean(superseded)
        .writeNullable(
            replacement.record() == null ? null : replacement.metadata().version(),
            Version::writeTo);
    leader.changeRow(
        Table.LOST_WRITES, lost.metadata().version().encodeSortable(), value.toByteArray());
  }

  static void deleteRow(Leader leader, Row row) {
    leader.changeRow(Table.LOST_WRITES, row.write.version().encodeSortable(), null);
  }

  /** Returns up to {@code limit} rows, and about 1 MiB, with versions above {@code after}. */
  static List<Row> readRows(PartitionView view, Version after, int limit) {
    List<Row> rows = new ArrayList<>();
    long[] byteCount = {0};
    view.scanTable(
        Table.LOST_WRITES,
        after.getNext().encodeSortable(),
        (rowKey, value) -> {
          ByteReader reader = new ByteReader(value);
          reader.readFormatVersion("lost write", FORMAT_VERSION);
          rows.add(
              new Row(
                  new ReplicationControl.LostWrite(
                      reader.readSizedBytes(),
                      Version.decodeSortable(rowKey),
                      reader.readBoolean() ? reader.readSizedBytes() : null,
                      reader.readBoolean()),
                  reader.readNullable(Version::readFrom)));
          byteCount[0] += value.length;
          return rows.size() < limit && byteCount[0] < MAX_PAGE_BYTES;
        });
    return rows;
  }
}

package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The offered changes of one sink that wait in {@link Table#OFFERED_CHANGES} for the rest of their
 * slot. No reader sees them.
 *
 * <pre>
 * key    sink name | slot group (1) | slot (2) | key
 * value  format version (1) | version | origin | optional record | lost (1) | optional row |
 *        required (1)
 * </pre>
 */
final class OfferTable {
  private static final int FORMAT_VERSION = 2;

  /** A page becomes part of one log entry, which sinks apply like one client's write. */
  private static final long MAX_PAGE_BYTES = 8 << 20;

  /** Bounds the number of keys in a page. */
  private static final int ROW_OVERHEAD_BYTES = 1024;

  /**
   * Changes of one slot.
   *
   * @param endsSlot whether the slot has no later row
   */
  record Page(int slot, List<OfferedChange> changes, long byteCount, boolean endsSlot) {}

  private final LeaderContext context;
  private final byte[] prefix;

  OfferTable(LeaderContext context, String sinkName) {
    this.context = context;
    this.prefix = new ByteWriter().writeString(sinkName).toByteArray();
  }

  /** Deletes the rows of an offer whose session has ended. */
  void clearRows() {
    RowRange.matchPrefix(prefix).deleteRows(context.leader(), Table.OFFERED_CHANGES);
  }

  void addChange(OfferedChange change) {
    ByteWriter value = new ByteWriter().writeByte(FORMAT_VERSION);
    change.version().writeTo(value);
    change.origin().writeTo(value);
    value.writeNullableBytes(change.record()).writeBoolean(change.lost());
    value.writeNullable(change.lostRow(), (row, output) -> output.writeBytes(row.encodeRow()));
    value.writeBoolean(change.required());
    context.leader().changeRow(Table.OFFERED_CHANGES, encodeKey(change.key()), value.toByteArray());
  }

  boolean containsKey(Key key) {
    return context.leader().findRow(Table.OFFERED_CHANGES, encodeKey(key)) != null;
  }

  void deleteChange(Key key) {
    context.leader().changeRow(Table.OFFERED_CHANGES, encodeKey(key), null);
  }

  /**
   * Returns the next applied rows below {@code endSlotGroup}, or null if there are none.
   *
   * @param after the key of the last row to skip, or null
   * @param extraBytes what a change adds to a log entry besides its own key and record
   */
  @Nullable Page readPage(
      @Nullable Key after, int endSlotGroup, ToIntFunction<OfferedChange> extraBytes) {
    var range =
        new RowRange(
            prefix, new ByteWriter().writeBytes(prefix).writeByte(endSlotGroup).toByteArray());
    var reader = new PageReader(extraBytes);
    (after == null ? range : range.skipThrough(encodeKey(after)))
        .scanRows(context.getStore(), Table.OFFERED_CHANGES, reader::addRow);
    return reader.changes.isEmpty()
        ? null
        : new Page(reader.slot, reader.changes, reader.byteCount, !reader.full);
  }

  private byte[] encodeKey(Key key) {
    int slot = Slots.computeSlot(key.getBytes());
    ByteWriter writer = new ByteWriter().writeBytes(prefix).writeByte(key.getSlotGroup());
    return writer
        .writeByte(slot >>> Byte.SIZE)
        .writeByte(slot)
        .writeBytes(key.getBytes())
        .toByteArray();
  }

  private final class PageReader {
    private final List<OfferedChange> changes = new ArrayList<>();
    private final ToIntFunction<OfferedChange> extraBytes;
    private int slot;
    private long byteCount;
    private boolean full;

    PageReader(ToIntFunction<OfferedChange> extraBytes) {
      this.extraBytes = extraBytes;
    }

    boolean addRow(byte[] rowKey, byte[] value) {
      var key = new Key(Arrays.copyOfRange(rowKey, prefix.length + 1 + Short.BYTES, rowKey.length));
      int rowSlot = Slots.computeSlot(key.getBytes());
      if (!changes.isEmpty() && rowSlot != slot) {
        return false;
      }
      var reader = new ByteReader(value);
      int formatVersion = reader.readFormatVersion("offered change", 1, FORMAT_VERSION);
      var change =
          new OfferedChange(
              key,
              Version.readFrom(reader),
              Version.readFrom(reader),
              reader.readNullable(ByteReader::readSizedBytes),
              reader.readBoolean(),
              formatVersion > 1 ? reader.readNullable(ReplayableRow::readFrom) : null,
              formatVersion > 1 && reader.readBoolean());
      long rowBytes =
          ROW_OVERHEAD_BYTES + (long) rowKey.length + value.length + extraBytes.applyAsInt(change);
      full = !changes.isEmpty() && byteCount + rowBytes > MAX_PAGE_BYTES;
      if (full) {
        return false;
      }
      slot = rowSlot;
      byteCount += rowBytes;
      return changes.add(change);
    }
  }
}

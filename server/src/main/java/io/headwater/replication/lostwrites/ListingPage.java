package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PagedHeader;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@code lost-writes list}. Its cursor is empty at the start. Otherwise it is the index
 * at which the collection of the last row continues, or 0 (4 bytes), and that row's key.
 */
public final class ListingPage {
  private static final int MAX_PAGE_WRITE_COUNT = 1000;
  private static final long MAX_PAGE_BYTES = 1 << 20;

  private final PartitionView view;
  private final List<UnresolvedWrite> writes = new ArrayList<>();
  private byte[] lastRowKey;
  private int nextEntryIndex;
  private long byteCount;

  /** Reads the page of {@code selected} that follows {@code cursor}. */
  public ListingPage(PartitionView view, List<Groups> selected, byte[] cursor) {
    this.view = view;
    var reader = new ByteReader(cursor);
    nextEntryIndex = cursor.length < Integer.BYTES ? 0 : reader.readInt();
    lastRowKey = reader.readBytes(reader.getRemaining());
    for (Groups groups : selected) {
      RowRange range = groups.range();
      range = nextEntryIndex == 0 ? range.skipThrough(lastRowKey) : range.skipTo(lastRowKey);
      groups.withRange(range).scanRows(view, this::addRow);
    }
  }

  public List<UnresolvedWrite> getWrites() {
    return writes;
  }

  public byte[] encodeCursor() {
    return new ByteWriter().writeInt(nextEntryIndex).writeBytes(lastRowKey).toByteArray();
  }

  private boolean addRow(Row row) {
    if (isFull()) {
      return false;
    }
    nextEntryIndex = Arrays.equals(row.rowKey(), lastRowKey) ? nextEntryIndex : 0;
    lastRowKey = row.rowKey();
    if (!LostCollections.exceedsRecordSize(row.content())) {
      addWrite(row, LostCollections.readRecord(view, row.content()));
      return true;
    }
    PagedHeader header = Objects.requireNonNull(LostCollections.findHeader(row.content()));
    do {
      PackedCollection part = LostCollections.readPart(view, row.content(), nextEntryIndex);
      addWrite(row, part.getRecord());
      nextEntryIndex = (nextEntryIndex + part.getCount()) % header.count();
    } while (nextEntryIndex > 0 && !isFull());
    return true;
  }

  private void addWrite(Row row, byte @Nullable [] record) {
    writes.add(row.describeWrite(record, /* continuation= */ nextEntryIndex > 0));
    byteCount += row.content().key().getBytes().length + (record == null ? 0L : record.length);
  }

  private boolean isFull() {
    return writes.size() >= MAX_PAGE_WRITE_COUNT || byteCount >= MAX_PAGE_BYTES;
  }
}

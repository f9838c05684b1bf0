package io.headwater.partition.changelog;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.keyspace.KeyValueService;
import io.headwater.partition.log.Change;
import io.headwater.partition.log.PartitionEntry;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.QueueCursor;
import io.headwater.record.Version;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The real-time queue of a source partition: one row per log entry that took a position, on every
 * replica.
 *
 * <p>A row's key is the position before it, as two big-endian longs. Its value is its byte offset
 * as a varint, followed by the result of {@link Change#encodeChanges}. A row of release 0.3.0 may
 * continue with the sequence number of its end, and then with attachments, which are skipped. Use
 * it on the partition's scheduler.
 */
public final class ChangeQueue {
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Covers what current sinks have not confirmed, so that streaming opens no store cursor. */
  private static final long MAX_RECENT_BYTES = 128 << 10;

  /** The objects of a decoded {@link Change}. */
  private static final long HEAP_BYTES_PER_CHANGE = 200;

  private static final long MIN_LARGE_ROW_HEAP_BYTES = 512 << 10;
  private static final int MIN_CHANGE_BYTES = 12;

  /** The changes of one log entry, which a sink applies atomically. */
  public record Row(QueueCursor start, long endSequence, List<Change> changes, int byteCount) {

    public long estimateHeapBytes() {
      return byteCount + HEAP_BYTES_PER_CHANGE * changes.size();
    }

    public boolean isLarge() {
      return estimateHeapBytes() >= MIN_LARGE_ROW_HEAP_BYTES;
    }

    public Version getEndPosition() {
      return new Version(start.position().epoch(), endSequence);
    }
  }

  private record RecentRow(Version position, byte[] value) {}

  private final PartitionView store;

  /** The queue's last rows, in order. Only a leader keeps them. */
  private final Deque<RecentRow> recentRows = new ArrayDeque<>();

  private long recentBytes;

  /**
   * The heap sizes of the large rows from {@link #observedStart} to {@link #observedEnd}, by
   * position.
   */
  private final NavigableMap<Version, Long> largeRows = new TreeMap<>();

  private Version observedStart = Version.ZERO;
  private Version observedEnd = Version.ZERO;

  public ChangeQueue(PartitionView store) {
    this.store = store;
  }

  public static int computeRowBytes(byte[] changes) {
    return ROW_OVERHEAD_BYTES + changes.length;
  }

  /** Adds the queue changes of {@code entry}, which follows {@code before}, to {@code batch}. */
  public void applyEntry(
      PartitionState before, PartitionEntry entry, StoreBatch batch, boolean leading) {
    observeRowSize(before, entry);
    if (entry.queued()) {
      byte[] value =
          ByteWriter.createGathering(ByteWriter.countBufferedBytes(entry.changes()) + 10)
              .writeVarint(before.queueEndOffset())
              .writeBytes(entry.changes())
              .toByteArray();
      batch.putRow(Table.QUEUE, before.position().encodeSortable(), value);
      if (leading) {
        recentRows.add(new RecentRow(before.position(), value));
        recentBytes += computeRowBytes(value);
      }
    }
    QueueCursor start = entry.state().queueStart();
    if (start.byteOffset() != before.queueStart().byteOffset()) {
      batch.deleteRowsBefore(Table.QUEUE, start.position().encodeSortable());
    }
    while (!recentRows.isEmpty()
        && (recentBytes > MAX_RECENT_BYTES
            || start.position().isAfter(recentRows.getFirst().position))) {
      recentBytes -= computeRowBytes(recentRows.removeFirst().value);
    }
  }

  private void observeRowSize(PartitionState before, PartitionEntry entry) {
    if (!before.position().equals(observedEnd)) {
      observedStart = before.position(); // The replica has restarted, or has installed a snapshot.
    }
    observedEnd = entry.state().position();
    long heapBytes =
        entry.changes().length
            + HEAP_BYTES_PER_CHANGE * new ByteReader(entry.changes()).readVarint();
    if (entry.queued() && heapBytes >= MIN_LARGE_ROW_HEAP_BYTES) {
      largeRows.put(before.position(), heapBytes);
    }
    if (!largeRows.isEmpty()) {
      largeRows.headMap(entry.state().queueStart().position()).clear();
    }
  }

  /**
   * Returns the heap size of the large row that a read of {@code maxBytes} at {@code position} may
   * include, or 0.
   */
  public long estimateLargeRowBytes(Version position, long maxBytes, PartitionState applied) {
    if (!knowsRowSizes(position, applied)) {
      return Math.min(
          applied.queueEndOffset() - applied.queueStart().byteOffset(),
          KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES);
    }
    Map.Entry<Version, Long> row = largeRows.ceilingEntry(position);
    return row != null
            && row.getKey().sequence() - position.sequence() <= maxBytes / MIN_CHANGE_BYTES
        ? row.getValue()
        : 0;
  }

  /** Returns false if {@link #estimateLargeRowBytes} is only the bound on any row. */
  public boolean knowsRowSizes(Version position, PartitionState applied) {
    return !observedStart.isAfter(position) && observedEnd.equals(applied.position());
  }

  /** Called when the replica stops leading. */
  public void clearRecentRows() {
    recentRows.clear();
    recentBytes = 0;
  }

  /**
   * Returns the applied rows that start at or after {@code position}, until they exceed {@code
   * maxBytes}.
   */
  public List<Row> readRows(Version position, long maxBytes) {
    if (recentRows.isEmpty() || recentRows.getFirst().position.isAfter(position)) {
      return readStoredRows(store, position, maxBytes);
    }
    Deque<RecentRow> laterRows = new ArrayDeque<>();
    for (RecentRow row : recentRows.reversed()) {
      if (position.isAfter(row.position)) {
        break;
      }
      laterRows.addFirst(row);
    }
    List<Row> rows = new ArrayList<>();
    for (RecentRow row : laterRows) {
      if (addRow(rows, decodeRow(row.position.encodeSortable(), row.value)) >= maxBytes) {
        break;
      }
    }
    return rows;
  }

  /** Like {@link #readRows}, for the queue of {@code view}. Thread-safe. */
  public static List<Row> readStoredRows(PartitionView view, Version position, long maxBytes) {
    List<Row> rows = new ArrayList<>();
    view.scanTable(
        Table.QUEUE,
        position.encodeSortable(),
        (key, value) -> addRow(rows, decodeRow(key, value)) < maxBytes);
    return rows;
  }

  /** Returns the size of {@code rows} afterwards. */
  private static long addRow(List<Row> rows, Row row) {
    rows.add(row);
    return row.start().byteOffset() + row.byteCount() - rows.getFirst().start().byteOffset();
  }

  /**
   * Returns the first row boundary at or after {@code position}, given the {@code applied} state.
   */
  public QueueCursor findCursor(Version position, PartitionState applied) {
    if (!position.isAfter(applied.queueStart().position())) {
      return applied.queueStart();
    }
    RequestBudget.getCurrent().reserveBytes(estimateLargeRowBytes(position, 0, applied));
    List<Row> rows = applied.position().isAfter(position) ? readRows(position, 0) : List.of();
    QueueCursor cursor = rows.isEmpty() ? applied.getQueueEnd() : rows.getFirst().start();
    // The boundary at which the epoch was raised has a position in each epoch.
    return cursor.position().sequence() == position.sequence()
        ? new QueueCursor(Version.min(position, cursor.position()), cursor.byteOffset())
        : cursor;
  }

  private static Row decodeRow(byte[] key, byte[] value) {
    try {
      Version position = Version.decodeSortable(key);
      ByteReader reader = new ByteReader(value);
      QueueCursor start = new QueueCursor(position, reader.readVarint());
      int byteCount = ROW_OVERHEAD_BYTES + reader.getRemaining();
      List<Change> changes = Change.decodeChanges(reader, position.epoch());
      long endSequence =
          reader.getRemaining() == 0 && !changes.isEmpty()
              ? changes.getLast().version().sequence()
              : reader.readVarint();
      return new Row(start, endSequence, changes, byteCount);
    } catch (MalformedDataException exception) {
      throw new DamagedDataException("queue row is malformed: " + exception.getMessage());
    }
  }
}

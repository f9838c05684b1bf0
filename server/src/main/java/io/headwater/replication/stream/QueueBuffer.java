package io.headwater.replication.stream;

import io.headwater.link.SiteLink;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SinkRecord;
import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.DamagedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the queue that one session has read but not sent. The backlog with which a session
 * starts is read in the background. Only the changes that shorten it are throttled, at both sites,
 * so a replay finishes at any rate limit and any write rate that the link carries.
 */
public final class QueueBuffer {
  private static final int MAX_BUFFER_BYTES = 256 << 10;
  private static final int READ_BYTES = 64 << 10;

  /** A shorter backlog is sent like new changes. */
  private static final long MIN_REPLAY_CHANGES = 1024;

  /**
   * Encoding a change costs a third of the CPU time that a sink needs to apply it, which the size
   * of its row does not reflect (journal/decisions/catch-up-control.md).
   */
  private static final long THROTTLED_BYTES_PER_CHANGE = 192;

  /** The heap size of the large row that starts at {@code position}. */
  private record RowSize(Version position, long heapBytes) {}

  /** {@code omittedRow} follows {@code rows}, and was dropped because no memory was reserved. */
  private record ReadResult(List<ChangeQueue.Row> rows, @Nullable RowSize omittedRow) {}

  private final LeaderContext context;
  private final SessionScope scope;
  private final HeapBudget.Account memory;
  private final SinkRecord record;
  private final Runnable onRowsRead;
  private final Deque<ChangeQueue.Row> rows = new ArrayDeque<>();
  private Version readPosition;
  private long byteCount;
  private long minBacklogChanges;
  private long unchargedBytes;
  private long removedHeapBytes;
  private @Nullable RowSize omittedRow;
  private boolean reading;
  private boolean waitingForMemory;

  /** {@code onRowsRead} runs after each background read. */
  QueueBuffer(
      LeaderContext context,
      SendWindow window,
      SinkRecord record,
      Version start,
      Runnable onRowsRead) {
    this.context = context;
    this.scope = window.getScope();
    this.memory = window.getMemory(SiteLink.Traffic.STREAM);
    this.record = record;
    this.onRowsRead = onRowsRead;
    this.readPosition = start;
    this.minBacklogChanges = countChangesAfter(start);
  }

  public Version getReadPosition() {
    return readPosition;
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  boolean hasRowAt(Version position) {
    return !rows.isEmpty() && rows.element().start().position().equals(position);
  }

  /** Notes that the stream has entered a raised epoch at {@code position}. */
  void enterEpoch(Version position) {
    readPosition = Version.max(readPosition, position);
  }

  boolean isReading() {
    return reading || waitingForMemory;
  }

  ChangeQueue.Row removeRow() {
    byteCount -= rows.element().byteCount();
    removedHeapBytes += rows.element().estimateHeapBytes();
    return rows.remove();
  }

  /** Call this once the packet that holds the removed rows is charged instead. */
  void releaseRemovedRows() {
    memory.releaseBytes(removedHeapBytes);
    removedHeapBytes = 0;
  }

  /** Moves an empty buffer to {@code position}, which ends a replay. */
  void skipRows(Version position) {
    readPosition = position;
    minBacklogChanges = 0;
  }

  /**
   * Notes that {@code rowBytes} through {@code sentPosition} are sent, and returns whether they are
   * throttled.
   */
  boolean recordSentRows(Version sentPosition, long rowBytes) {
    long backlogChanges = countChangesAfter(sentPosition);
    if (!isReplaying() || backlogChanges >= minBacklogChanges) {
      return false;
    }
    unchargedBytes += rowBytes + (minBacklogChanges - backlogChanges) * THROTTLED_BYTES_PER_CHANGE;
    minBacklogChanges = backlogChanges;
    return true;
  }

  /** Reads the next rows if few are left: in the background during a replay, and otherwise now. */
  void requestRows() {
    if (!isReplaying()) {
      readRows(READ_BYTES);
    } else if (!reading && needsRows() && tryReserveMemory(READ_BYTES)) {
      reading = true;
      Version position = readPosition;
      long maxHeapBytes = estimateReadBytes(READ_BYTES);
      long reservedBytes = computeReservedBytes(READ_BYTES);
      scope.readInBackground(
          unchargedBytes,
          view -> {
            RequestBudget.getCurrent().reserveBytes(maxHeapBytes - reservedBytes);
            return omitUnreservedRow(
                ChangeQueue.readStoredRows(view, position, READ_BYTES),
                reservedBytes,
                maxHeapBytes);
          },
          result -> {
            reading = false;
            if (position.equals(readPosition)) {
              addRows(result);
            }
            memory.cancelReservation();
            onRowsRead.run();
          });
      unchargedBytes = 0;
    }
  }

  /** Reads as many rows as fit now, so that they can be sent even if the queue drops them. */
  public void fillBuffer() {
    readRows(MAX_BUFFER_BYTES - byteCount);
  }

  private boolean isReplaying() {
    return minBacklogChanges >= MIN_REPLAY_CHANGES;
  }

  private long countChangesAfter(Version position) {
    return context.getAppliedState().position().sequence() - position.sequence();
  }

  private boolean needsRows() {
    PartitionState applied = context.getAppliedState();
    return byteCount < MAX_BUFFER_BYTES / 2
        && countChangesAfter(readPosition) > 0
        && !applied.queueStart().position().isAfter(readPosition);
  }

  private void readRows(long maxBytes) {
    if (needsRows() && tryReserveMemory(maxBytes)) {
      long maxHeapBytes = estimateReadBytes(maxBytes);
      RequestBudget.getCurrent().reserveBytes(maxHeapBytes);
      ReadResult result =
          omitUnreservedRow(
              context.getReplica().getQueue().readRows(readPosition, maxBytes),
              computeReservedBytes(maxBytes),
              maxHeapBytes);
      addRows(result);
      memory.cancelReservation();
      if (result.rows.isEmpty()) {
        readRows(maxBytes);
      }
    }
  }

  /** Only the last of {@code readRows} can exceed the bytes that the read has asked for. */
  private static ReadResult omitUnreservedRow(
      List<ChangeQueue.Row> readRows, long reservedBytes, long maxHeapBytes) {
    ChangeQueue.Row last = readRows.isEmpty() ? null : readRows.getLast();
    if (last == null
        || reservedBytes >= maxHeapBytes
        || !last.isLarge()
        || last.estimateHeapBytes() <= reservedBytes) {
      return new ReadResult(readRows, null);
    }
    return new ReadResult(
        List.copyOf(readRows.subList(0, readRows.size() - 1)),
        new RowSize(last.start().position(), last.estimateHeapBytes()));
  }

  /**
   * The sizes of the rows from before a restart are unknown, and the bound on a row exceeds the
   * whole pool. Such a read assumes small rows, and is repeated for a large one.
   */
  private long computeReservedBytes(long maxBytes) {
    if (context.getReplica().getQueue().knowsRowSizes(readPosition, context.getAppliedState())) {
      return estimateReadBytes(maxBytes);
    }
    return omittedRow != null && omittedRow.position.sequence() == readPosition.sequence()
        ? maxBytes + omittedRow.heapBytes
        : maxBytes;
  }

  private long estimateReadBytes(long maxBytes) {
    return maxBytes
        + context
            .getReplica()
            .getQueue()
            .estimateLargeRowBytes(readPosition, maxBytes, context.getAppliedState());
  }

  private boolean tryReserveMemory(long maxBytes) {
    waitingForMemory =
        waitingForMemory
            || !memory.tryReserve(
                computeReservedBytes(maxBytes), () -> scope.executeTask(this::resumeReading));
    return !waitingForMemory;
  }

  private void resumeReading() {
    waitingForMemory = false;
    requestRows();
    if (!isReading()) {
      memory.cancelReservation();
    }
    onRowsRead.run();
  }

  private void addRows(ReadResult result) {
    omittedRow = result.omittedRow;
    if (result.rows.isEmpty() && omittedRow == null) {
      throw new DamagedDataException("the queue has no row at position=" + readPosition);
    }
    for (ChangeQueue.Row row : result.rows) {
      checkRowStart(row.start().position());
      rows.add(row);
      memory.chargeBytes(row.estimateHeapBytes());
      byteCount += row.byteCount();
      readPosition = row.getEndPosition();
    }
    if (omittedRow != null) {
      checkRowStart(omittedRow.position);
    }
    // An entry that drops these rows may be proposed but unapplied, and then no skip follows.
    record.backlogDropped &=
        context.getPendingState().getState().queueStart().position().isAfter(readPosition);
  }

  private void checkRowStart(Version position) {
    if (position.sequence() != readPosition.sequence()) {
      throw new DamagedDataException(
          "the queue has a row at position=%s; expected %s".formatted(position, readPosition));
    }
  }
}

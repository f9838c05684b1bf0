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
      scope.readInBackground(
          unchargedBytes,
          view -> ChangeQueue.readStoredRows(view, position, READ_BYTES),
          readRows -> {
            reading = false;
            if (position.equals(readPosition)) {
              addRows(readRows);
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
      RequestBudget.getCurrent().reserveBytes(estimateReadBytes(maxBytes));
      addRows(context.getReplica().getQueue().readRows(readPosition, maxBytes));
      memory.cancelReservation();
    }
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
                estimateReadBytes(maxBytes), () -> scope.executeTask(this::resumeReading));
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

  private void addRows(List<ChangeQueue.Row> newRows) {
    if (newRows.isEmpty()) {
      throw new DamagedDataException("the queue has no row at position=" + readPosition);
    }
    for (ChangeQueue.Row row : newRows) {
      if (row.start().position().sequence() != readPosition.sequence()) {
        throw new DamagedDataException(
            "the queue has a row at position=%s; expected %s"
                .formatted(row.start().position(), readPosition));
      }
      rows.add(row);
      memory.chargeBytes(row.estimateHeapBytes());
      byteCount += row.byteCount();
      readPosition = row.getEndPosition();
    }
    // An entry that drops these rows may be proposed but unapplied, and then no skip follows.
    record.backlogDropped &=
        context.getPendingState().getState().queueStart().position().isAfter(readPosition);
  }
}

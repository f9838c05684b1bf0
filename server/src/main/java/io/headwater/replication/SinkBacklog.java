package io.headwater.replication;

import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.stream.StreamSender;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one sink of a source partition needs of the queue. */
final class SinkBacklog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkBacklog.class);

  /**
   * A former source groups its lost transactions by up to 16 MiB of its queue (see {@code
   * LostTransactions}). The rest is for changes that the sink has received but not confirmed.
   */
  private static final long MIN_DROPPED_BYTES = 24 << 20;

  /** Each check of a backlog reads the store, so the next follows its growth by this factor. */
  private static final double CHECK_GROWTH_FACTOR = 1.125;

  private final LeaderContext context;
  private final String name;
  private final SinkRecord record;
  private final Supplier<@Nullable StreamSender> currentStream;
  private long nextCheckBytes = MIN_DROPPED_BYTES;

  /** Whether the queue may be trimmed past this backlog, because fullsync will replace it. */
  private boolean released;

  SinkBacklog(
      LeaderContext context,
      String name,
      SinkRecord record,
      Supplier<@Nullable StreamSender> currentStream) {
    this.context = context;
    this.name = name;
    this.record = record;
    this.currentStream = currentStream;
  }

  /** Returns the size of the part of the queue that the sink may need. */
  long countQueuedBytes() {
    PartitionState applied = context.getAppliedState();
    return applied.queueEndOffset()
        - context
            .getReplica()
            .getQueue()
            .findCursor(getOldestQueuedPosition(), applied)
            .byteOffset();
  }

  /** Releases the backlog of a sink that is {@code absent}, if that will not be replayed. */
  void updateRetention(boolean absent) {
    if (!absent || isDropped()) {
      released = false;
      nextCheckBytes = MIN_DROPPED_BYTES;
    } else if (!released && context.getAppliedState().getQueueBytes() >= nextCheckBytes) {
      long queuedBytes = countQueuedBytes();
      if (queuedBytes >= nextCheckBytes) {
        nextCheckBytes = (long) (CHECK_GROWTH_FACTOR * queuedBytes);
        released = CatchUpPolicy.shouldDropBacklog(context, getOldestQueuedPosition());
      }
    }
  }

  /** Moves as much of the queue as fits into the session's send buffer. */
  void readQueue() {
    StreamSender stream = currentStream.get();
    if (stream != null) {
      stream.getBuffer().fillBuffer();
    }
  }

  /** Returns the position of the first change that no session has read from the queue. */
  Version getUnreadPosition() {
    StreamSender stream = currentStream.get();
    return stream != null ? stream.getBuffer().getReadPosition() : record.streamPosition;
  }

  /** Returns the position from which this sink may need the queue, or the end of the queue. */
  Version getOldestQueuedPosition() {
    return released || isDropped()
        ? context.getAppliedState().position()
        : Version.max(getQueueStart(), record.streamPosition);
  }

  /** Counts an overflow if the queue has newly lost changes that this sink needs. */
  void countOverflow() {
    if (record.backlogDropped || !isDropped()) {
      return;
    }
    record.backlogDropped = true;
    if (released) {
      LOGGER.info(
          "partition={} dropped its backlog for {} at position={}, because fullsync is cheaper",
          context.getReplica().getPartition(),
          name,
          getUnreadPosition());
      return;
    }
    record.overflowCount++;
    LOGGER.warn(
        "partition={} dropped its backlog for {} at position={}; fullsync will repair it",
        context.getReplica().getPartition(),
        name,
        getUnreadPosition());
  }

  private boolean isDropped() {
    return getQueueStart().isAfter(getUnreadPosition());
  }

  private Version getQueueStart() {
    return context.getPendingState().getState().queueStart().position();
  }
}

package io.headwater.replication;

import io.headwater.partition.log.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.stream.StreamSender;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one sink of a source partition needs of the queue. */
final class SinkBacklog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkBacklog.class);

  private final LeaderContext context;
  private final String name;
  private final SinkRecord record;
  private final Supplier<@Nullable StreamSender> currentStream;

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
    Version queueStart = context.getPendingState().getState().queueStart().position();
    if (queueStart.isAfter(getUnreadPosition())) {
      return context.getAppliedState().position();
    }
    return Version.max(queueStart, record.streamPosition);
  }

  /** Counts an overflow if the queue has newly lost changes that this sink needs. */
  void countOverflow() {
    if (!record.backlogDropped
        && context
            .getPendingState()
            .getState()
            .queueStart()
            .position()
            .isAfter(getUnreadPosition())) {
      record.backlogDropped = true;
      record.overflowCount++;
      LOGGER.warn(
          "partition={} dropped its backlog for {} at position={}; fullsync will repair it",
          context.getReplica().getPartition(),
          name,
          getUnreadPosition());
    }
  }
}

package io.headwater.replication;

import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import java.util.List;

/**
 * Decides which marks of a source name the sinks that are complete. No position proves that a sink
 * followed this source at a write that changed nothing. So a mark names them only if all have been
 * in contact after each such write that preceded the last mark that did.
 */
final class UnchangedWriteRounds {
  private final LeaderContext context;
  private Version startPosition;
  private long startNanos;

  UnchangedWriteRounds(LeaderContext context) {
    this.context = context;
    startPosition = getPosition();
    startNanos = context.getNanoTime();
  }

  /** Returns whether the mark that is requested now may name {@code sinks}. */
  boolean tryFinishRound(List<SinkConfirmations> sinks) {
    PartitionLeader leader = context.leader();
    Version position = Version.min(startPosition, leader.getUnchangedWritePosition());
    long nanos = leader.getUnchangedWriteNanos(startNanos);
    // The sinks acknowledge a later change without a request.
    boolean changed = getPosition().isAfter(position);
    boolean confirmed = true;
    for (SinkConfirmations sink : sinks) {
      confirmed &= changed ? sink.hasPassed(position) : sink.confirmContactAfter(position, nanos);
    }
    if (confirmed) {
      startPosition = getPosition();
      startNanos = context.getNanoTime();
    }
    return confirmed;
  }

  private Version getPosition() {
    return context.getPendingState().getState().position();
  }
}

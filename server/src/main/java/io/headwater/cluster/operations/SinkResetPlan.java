package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.model.OperationException;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reset of {@code sink} affects.
 *
 * @param sinkKeyCount see {@link SinkResetReport}
 * @param partitions the status of each partition of the source
 * @param adopting whether some partition has yet to adopt or list changes of the sink
 */
record SinkResetPlan(
    String sink,
    @Nullable Long sinkKeyCount,
    List<ReplicationStatus> partitions,
    boolean adopting) {
  SinkResetReport createReport(boolean paused) {
    long sourceKeyCount = partitions.stream().mapToLong(ReplicationStatus::keyCount).sum();
    return new SinkResetReport(sink, paused, sinkKeyCount, sourceKeyCount);
  }

  /** Returns whether all partitions of the sink receive data, so that a fullsync overwrites it. */
  boolean isSinkFollowing() {
    return partitions.stream()
        .allMatch(partition -> partition.sinks().stream().anyMatch(this::isFollowingTarget));
  }

  /** One partition can refuse the sink, and advise a reset, before the others have finished. */
  void requireNoAdoption() {
    if (adopting) {
      throw new OperationException(
          REFUSED,
          "the source is still adopting changes that only %s may hold; wait until it has finished, or add --force to discard them"
              .formatted(sink));
    }
  }

  private boolean isFollowingTarget(ReplicationStatus.Sink status) {
    State state = status.progress().state();
    return status.name().equals(sink) && (state == State.STREAMING || state == State.FULLSYNC);
  }
}

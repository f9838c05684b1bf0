package io.headwater.cluster.operations;

import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reset of {@code sink} affects.
 *
 * @param sinkKeyCount see {@link SinkResetReport}
 * @param partitions the status of each partition of the source
 */
record SinkResetPlan(String sink, @Nullable Long sinkKeyCount, List<ReplicationStatus> partitions) {
  SinkResetReport createReport(boolean paused) {
    long sourceKeyCount = partitions.stream().mapToLong(ReplicationStatus::keyCount).sum();
    return new SinkResetReport(sink, paused, sinkKeyCount, sourceKeyCount);
  }

  /** Returns whether all partitions of the sink receive data, so that a fullsync overwrites it. */
  boolean isSinkFollowing() {
    return partitions.stream()
        .allMatch(partition -> partition.sinks().stream().anyMatch(this::isFollowingTarget));
  }

  private boolean isFollowingTarget(ReplicationStatus.Sink status) {
    State state = status.progress().state();
    return status.name().equals(sink) && (state == State.STREAMING || state == State.FULLSYNC);
  }
}

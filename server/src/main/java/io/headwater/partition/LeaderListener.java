package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.write.WriteObserver;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a {@link PartitionLeader} takes writes, and follows its progress for one Raft
 * term.
 */
public interface LeaderListener extends WriteObserver {
  /** Returns why writes are refused now, or null if they are accepted. */
  @Nullable Failure getWriteFailure();

  void onEntriesApplied();

  /** The leadership has ended. No further callback of that leader runs. */
  void onLeadershipLost();
}

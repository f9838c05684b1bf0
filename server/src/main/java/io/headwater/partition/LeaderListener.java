package io.headwater.partition;

import io.headwater.keyspace.Failure;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Leader} takes writes, and follows its progress for one Raft term. */
public interface LeaderListener extends WriteObserver {
  /** Returns why writes are refused now, or null if they are accepted. */
  @Nullable Failure getWriteFailure();

  void onEntriesApplied();

  /** The leadership has ended. No further callback of that leader runs. */
  void onLeadershipLost();
}

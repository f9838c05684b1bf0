package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Leader} takes writes, and follows its progress for one Raft term. */
public interface LeaderListener {
  /** Returns why writes are refused now, or null if they are accepted. */
  @Nullable Failure getWriteFailure();

  /** Returns whether the delete of a missing key must leave a tombstone. */
  boolean isEveryDeleteRecorded();

  /** A write of the entry that is being collected found nothing to remove from {@code key}. */
  void onMissedRemoval(Key key);

  void onEntriesApplied();

  /** The leadership has ended. No further callback of that leader runs. */
  void onLeadershipLost();
}

package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Leader} takes writes, and follows its progress for one Raft term. */
public interface LeaderListener {
  /** Returns why writes are refused now, or null if they are accepted. */
  @Nullable Failure getWriteFailure();

  /**
   * A write of the entry that is being collected has left {@code key} and its version unchanged.
   */
  void onUnchangedWrite(Key key);

  /** The entry that is being collected begins a flush of the partition. */
  void onFlush();

  void onEntriesApplied();

  /** The leadership has ended. No further callback of that leader runs. */
  void onLeadershipLost();
}

package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Leader} takes writes, and follows its progress for one Raft term. */
public interface LeaderListener {
  /** Returns why writes are refused now, or null if they are accepted. */
  @Nullable Failure getWriteFailure();

  /** Returns whether the delete of a missing key must leave a tombstone. */
  boolean isEveryDeleteRecorded();

  /** A write of the entry that is being collected is about to give {@code key} a new version. */
  void beforeWrite(Key key);

  /**
   * A write of the entry that is being collected has left {@code key} and its version unchanged.
   */
  void onMissedRemoval(Key key);

  /**
   * {@code write} is evaluated, and the key had {@code previous} before it. Called only while
   * {@link #isEveryDeleteRecorded}.
   */
  void onReplayableWrite(Key key, @Nullable KeyMetadata previous, ReplayableWrite write);

  /** Returns the bytes that {@link #onReplayableWrite} adds to a log entry for {@code writes}. */
  long estimateEvidenceBytes(Map<Key, ReplayableWrite> writes);

  /** The entry that is being collected begins a flush of the partition. */
  void onFlush();

  void onEntriesApplied();

  /** The leadership has ended. No further callback of that leader runs. */
  void onLeadershipLost();
}

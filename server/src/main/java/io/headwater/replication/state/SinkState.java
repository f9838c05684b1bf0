package io.headwater.replication.state;

import io.headwater.record.RecordHash;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The part of {@link ReplicationState} that a sink keeps. */
public final class SinkState {
  /** Every write acknowledged before this time is present. */
  public long completeThroughMillis;

  /** The source has reported that all its sinks have the changes through this sequence number. */
  public long confirmedSequence;

  /**
   * While the partition has a gap, it may hold this many changes from histories that it has left,
   * which its sequence number does not count.
   */
  public long divergentChangeCount;

  /** The identifiers of the last stream that it started and of the last reset. */
  public long runId;

  public long resetId;

  /** What the staged changes add to the hash of each slot group that has any. */
  public final NavigableMap<Integer, RecordHash> stagedHashDifferences = new TreeMap<>();
}

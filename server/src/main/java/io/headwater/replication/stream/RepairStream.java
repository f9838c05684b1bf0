package io.headwater.replication.stream;

import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;

/** The sending end of a session, as fullsync uses it: each message is true at one position. */
public interface RepairStream {
  /** A position at which something must be sent. The stream waits there until that is known. */
  interface Insertion {
    Version getPosition();

    /** Runs {@code readyAction} when the stream is at this position, which may be now. */
    void setAction(Runnable readyAction);
  }

  /** Returns whether the session copies only some slot groups, whose state does not change. */
  boolean isFrozen();

  GapTracker getGaps();

  /**
   * Reserves the position of the applied state. The caller reads the state that it will send in the
   * same task.
   */
  Insertion reserveInsertion();

  /** Returns whether the receiver compresses a value to the same bytes as this node. */
  boolean allowsInflatedDeltas();

  /** See {@link SinkMessage.Hello#heapShareBytes}. */
  long getSinkHeapShareBytes();

  /**
   * Notes that the receiver got {@code version} of {@code key} in a repair, so later changes can
   * refer to it.
   */
  void recordRepair(Key key, Version version);
}

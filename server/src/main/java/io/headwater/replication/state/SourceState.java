package io.headwater.replication.state;

import java.util.Map;
import java.util.TreeMap;

/** The part of {@link ReplicationState} that a source keeps. */
public final class SourceState {
  /** A leader whose directive has a lower revision may have missed a drain. */
  public long drainRevision;

  /** Its sinks by name. */
  public final Map<String, SinkRecord> sinks = new TreeMap<>();

  public BarrierCause barrier = BarrierCause.NONE;

  /** What its change index covers. */
  public IndexExtent changeIndex = IndexExtent.EMPTY;

  /** Returns whether this source has lost writes that one of its sinks holds. */
  public boolean isBehindSink() {
    for (SinkRecord sink : sinks.values()) {
      if (sink.aheadOfSource) {
        return true;
      }
    }
    return false;
  }
}

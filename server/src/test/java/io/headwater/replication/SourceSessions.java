package io.headwater.replication;

import io.headwater.replication.state.ReplicationState;
import java.lang.reflect.Field;

/** Reads the volatile state of a leader, for tests in other packages. */
public final class SourceSessions {
  private SourceSessions() {}

  /**
   * Returns whether {@code partition}, which may be null, leads and accepts replies of {@code
   * sinkName} with {@code sessionId}.
   */
  public static boolean isCurrent(ReplicatedPartition partition, String sinkName, long sessionId) {
    Object replicator = partition == null ? null : readField(partition, "replicator");
    if (replicator == null || !(readField(replicator, "role") instanceof SourceRole source)) {
      return false;
    }
    SinkTracker sink = source.findSink(sinkName);
    return sink != null
        && (readField(sink, "probeId").equals(sessionId)
            || (readField(sink, "session") instanceof OutboundSession session
                && session.getSessionId() == sessionId));
  }

  /** Returns the evaluated state of {@code partition}, which must lead. */
  public static ReplicationState getLeaderState(ReplicatedPartition partition) {
    return ((PartitionReplicator) readField(partition, "replicator")).getContext().state();
  }

  private static Object readField(Object target, String fieldName) {
    try {
      Field field = target.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(target);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("cannot read fieldName=" + fieldName, failure);
    }
  }
}

package io.headwater.replication;

import io.headwater.keyspace.Failure;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SiteDirective;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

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
    return sink != null && sink.isCurrentContact(sessionId);
  }

  /** Returns the evaluated state of {@code partition}, which must lead. */
  public static ReplicationState getLeaderState(ReplicatedPartition partition) {
    return ((PartitionReplicator) readField(partition, "replicator")).getContext().state();
  }

  /** Returns the write failure of a leading source, as if {@code directives} were its site's. */
  public static Failure getWriteFailure(
      ReplicatedPartition partition, Supplier<SiteDirective> directives)
      throws ReflectiveOperationException {
    return replaceDirectives(partition, directives).getWriteFailure();
  }

  /** Shows {@code directive} to the admission check of a leading source, but not to its ticks. */
  public static void replaceDirectiveOfAdmission(
      ReplicatedPartition partition, SiteDirective directive) throws ReflectiveOperationException {
    var replicator = (PartitionReplicator) readField(partition, "replicator");
    Supplier<SiteDirective> actual = replicator.getContext().site().directive();
    replaceDirectives(partition, () -> isCalledBy("getWriteFailure") ? directive : actual.get());
  }

  private static boolean isCalledBy(String methodName) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(methodName)));
  }

  private static PartitionReplicator replaceDirectives(
      ReplicatedPartition partition, Supplier<SiteDirective> directives)
      throws ReflectiveOperationException {
    var replicator = (PartitionReplicator) readField(partition, "replicator");
    LeaderContext context = replicator.getContext();
    Object[] components =
        Arrays.stream(ReplicationContext.class.getRecordComponents())
            .map(RecordComponent::getName)
            .map(name -> name.equals("directive") ? directives : readField(context.site(), name))
            .toArray();
    var site =
        (ReplicationContext) ReplicationContext.class.getConstructors()[0].newInstance(components);
    for (Object owner : List.of(replicator, readField(replicator, "role"))) {
      Field field = owner.getClass().getDeclaredField("context");
      field.setAccessible(true);
      field.set(owner, new LeaderContext(context.leader(), context.state(), site));
    }
    return replicator;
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

package io.headwater.replication.stream;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;

/**
 * The groups of a sink that follows a stream. An equal hash publishes a group and closes its gap.
 */
public record StreamedGroups(LeaderContext context, InboundBatches batches)
    implements RepairTarget {
  @Override
  public Version getPosition() {
    return context.getPendingState().getState().position();
  }

  @Override
  public boolean hasGap(int group) {
    return context.state().coverage.hasGap(LeafRange.getSlotGroupLeaves(group).start());
  }

  @Override
  public Version getCommonPosition(int group) {
    return context.state().coverage.getGroupPosition(group, getPosition());
  }

  @Override
  public boolean containsVersion(int group, Version version) {
    return context.state().history.containsVersion(group, version)
        && !context.state().isDivergent(group, version);
  }

  @Override
  public boolean publishesOnEquality() {
    return true;
  }

  @Override
  public void recordEquality(LeafRange range) {
    ReplicationState state = context.state();
    if (!state.coverage.hasGap()) {
      return;
    }
    batches.requireEntry();
    new GroupRepairs(context).publishGroups(range.getSlotGroups());
    context.getPositions().closeGap(range);
    if (!state.coverage.hasGap()) {
      PartitionState partition = context.getPendingState().getState();
      context
          .getEntryBuilder()
          .setState(partition.withRole(PartitionRole.SINK, partition.position()));
      finishRejoining();
    }
  }

  @Override
  public void recordDifference(LeafRange range) {
    context.state().coverage.openGap(range, getPosition());
    batches.requireEntry();
  }

  /** Makes a former source without a gap an ordinary sink, with the current batch. */
  public void finishRejoining() {
    ReplicationState state = context.state();
    if (!state.takeover.ownEpochs.isEmpty() && !state.coverage.hasGap()) {
      state.takeover.ownEpochs.clear();
      batches.requireEntry();
    }
  }
}

package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.state.LeaderContext;

/**
 * The {@code groups} that a candidate copies from a donor, which is frozen at {@code position}. An
 * equal hash only holds a group: a candidate that served copied data before its fork could lose
 * that data to the next promotion.
 */
public record CopiedGroups(
    LeaderContext context, InboundBatches batches, HistoryPosition position, long groups)
    implements RepairTarget {
  @Override
  public Version getPosition() {
    return position.version();
  }

  @Override
  public boolean hasGap(int group) {
    return SlotGroups.containsGroup(groups, group);
  }

  @Override
  public Version getCommonPosition(int group) {
    return context
        .state()
        .coverage
        .getGroupPosition(group, context.getPendingState().getState().position());
  }

  @Override
  public boolean containsVersion(int group, Version version) {
    // A learner's group without a position can hold any version, and has no divergence.
    return !version.isAfter(position.version()) && !context.state().isDivergent(group, version);
  }

  @Override
  public void requireRepairable(Key key) {
    requireCopied(LeafRange.getSlotGroupLeaves(key.getSlotGroup()));
  }

  @Override
  public void recordEquality(LeafRange range) {
    requireCopied(range);
    new GroupRepairs(context).holdGroups(range.getSlotGroups(), position);
    batches.requireEntry();
  }

  @Override
  public void recordDifference(LeafRange range) {
    requireCopied(range);
    new GroupRepairs(context).releaseGroups(range.getSlotGroups());
    batches.requireEntry();
  }

  private void requireCopied(LeafRange range) {
    if ((range.getSlotGroups() & ~groups) != SlotGroups.NONE) {
      throw new MalformedDataException(
          "%s exceeds the copied groups=%016x".formatted(range, groups));
    }
  }
}

package io.headwater.replication.stream;

import io.headwater.partition.repair.UndoLog;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
import io.headwater.replication.lostwrites.DivergedKeys;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The unpublished repairs of a partition's slot groups. Reads see none of a group's repair until
 * one entry publishes all of it, so a visible group is always a state that a source had. The
 * methods change the leader's entry, which the caller commits with the replication state. Sets of
 * groups are {@link SlotGroups}.
 */
public record GroupRepairs(LeaderContext context) {
  /**
   * Returns false while entries remain that roll back a discarded repair or list the diverged keys
   * of a published one. Until then the records may differ from the published state, and no repair,
   * fork or client write may begin.
   */
  public boolean isSettled() {
    return context.isSettled();
  }

  /** Returns whether entries remain that roll back a discarded repair. */
  public boolean isRollingBack() {
    return context.getPendingState().getState().isRollingBack()
        || context.getAppliedState().isRollingBack();
  }

  /** Abandons every unpublished repair. */
  public void discardChanges() {
    discardChanges(SlotGroups.ALL);
  }

  /** Abandons the unpublished repairs of {@code groups}, which are then no longer held. */
  public void discardChanges(long groups) {
    releaseGroups(groups);
    UndoLog.discardGroups(context.leader(), groups);
  }

  /** Returns null unless the unpublished state of {@code group} has been verified by its hash. */
  public @Nullable HistoryPosition findHeldPosition(int group) {
    return context.state().sink.heldGroups.get(group);
  }

  /** Publishes all held groups. Call it while {@link #isSettled}, after their holds are applied. */
  public void publishHeldGroups() {
    long groups = SlotGroups.NONE;
    for (int group : context.state().sink.heldGroups.keySet()) {
      groups |= SlotGroups.createMask(group);
    }
    publishGroups(groups);
  }

  void publishGroups(long groups) {
    releaseGroups(groups);
    UndoLog.publishGroups(context.leader(), groups);
  }

  void holdGroups(long groups, HistoryPosition held) {
    for (int group : SlotGroups.listGroups(groups)) {
      context.state().sink.heldGroups.put(group, held);
    }
  }

  void releaseGroups(long groups) {
    context
        .state()
        .sink
        .heldGroups
        .keySet()
        .removeIf(group -> SlotGroups.containsGroup(groups, group));
  }

  /**
   * Returns whether a repair of {@code key} keeps the published state. A group that never had a
   * position has none, and is filled in place. One that deletes have emptied does have a position.
   */
  boolean keepsPublishedState(Key key) {
    return SlotGroups.containsKey(context.getPendingState().getState().getUnpublishedGroups(), key)
        || context.state().hasPosition(key.getSlotGroup());
  }

  /** Adds a change to the repair of its group, and returns the size of the state that it keeps. */
  long changeKey(Key key, KeyState next, byte @Nullable [] delta) {
    context.state().sink.heldGroups.remove(key.getSlotGroup());
    if (keepsPublishedState(key)) {
      return UndoLog.changeKey(context.leader(), key, next, delta, new DivergedKeys(context));
    }
    context.getEntryBuilder().changeKey(key, next, delta);
    return 0;
  }
}

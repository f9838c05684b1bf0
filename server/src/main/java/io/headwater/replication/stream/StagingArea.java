package io.headwater.replication.stream;

import io.headwater.partition.StagedChange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated {@link StagedChange}s of a sink, for one session. In a slot group with a gap, a
 * change that may belong to a transaction is staged. All staged changes of a group become visible
 * in one log entry, once the group's hash with them equals the source's, so no read and no
 * promotion sees part of a transaction.
 */
public final class StagingArea {
  private final LeaderContext context;
  private final InboundBatches batches;
  private final NavigableMap<Integer, RecordHash> hashDifferences;
  private final Map<Key, StagedChange> unappliedChanges = new HashMap<>();

  public StagingArea(LeaderContext context, InboundBatches batches) {
    this.context = context;
    this.batches = batches;
    this.hashDifferences = context.state().sink.stagedHashDifferences;
  }

  /** Deletes the staged changes, which no read has seen. The caller commits the entry. */
  public static void discardChanges(LeaderContext context) {
    if (!context.state().sink.stagedHashDifferences.isEmpty()) {
      context.state().sink.stagedHashDifferences.clear();
      StagedChange.deleteAllChanges(context.leader());
    }
  }

  /** Returns whether a publication has begun and its last entry is not applied. */
  public boolean isPublishing(LeafRange range) {
    long groups =
        context.leader().getState().publishingGroups()
            | context.getAppliedState().publishingGroups();
    return (groups & range.getSlotGroups()) != 0;
  }

  /**
   * Returns whether a change of {@code key}, which has no staged change, must be staged.
   *
   * @param transactional whether the change may include the effect of a transaction
   */
  boolean isStagingRequired(Key key, @Nullable KeyMetadata visible, boolean transactional) {
    ReplicationState state = context.state();
    // Neither a read nor a promotion exposes an unfinished first fullsync.
    if (!state.isPromotable() || !state.coverage.hasGap(key.getLeaf())) {
      return false;
    }
    return true;
  }

  @Nullable StagedChange findChange(Key key) {
    if (!hashDifferences.containsKey(key.getSlotGroup())) {
      return null;
    }
    StagedChange unapplied = unappliedChanges.get(key);
    return unapplied != null ? unapplied : StagedChange.findChange(context.getStore(), key);
  }

  void stageChange(Key key, KeyState next, @Nullable Version streamedBaseVersion) {
    StagedChange previous = findChange(key);
    StagedChange change =
        StagedChange.createChange(
            context.leader().getKeyState(key),
            next,
            previous == null ? streamedBaseVersion : previous.streamedBaseVersion());
    RecordHash replacedHash = previous == null ? change.visibleHash() : previous.metadata().hash();
    hashDifferences.merge(
        key.getSlotGroup(), next.metadata().hash().subtract(replacedHash), RecordHash::add);
    context
        .leader()
        .changeRow(Table.STAGED_CHANGES, StagedChange.encodeRowKey(key), change.encodeChange());
    unappliedChanges.put(key, change);
    batches.runAfterCommit(() -> unappliedChanges.remove(key, change));
  }

  public boolean hasChanges(LeafRange slotGroups) {
    return !getHashDifferences(slotGroups).isEmpty();
  }

  /**
   * Returns the hash of {@code slotGroups} with their staged changes. All entries must be applied.
   */
  public RecordHash computeHash(LeafRange slotGroups) {
    return getHashDifferences(slotGroups).values().stream()
        .reduce(context.getStore().summarizeLeaves(slotGroups).hash(), RecordHash::add);
  }

  /** Makes the staged changes of {@code slotGroups} visible, with the current batch. */
  public void publishChanges(LeafRange slotGroups) {
    getHashDifferences(slotGroups).clear();
    context.leader().setState(context.leader().getState().withPublishingGroups(context.leader().getState().publishingGroups() | slotGroups.getSlotGroups()));
    batches.requireEntry();
  }

  private Map<Integer, RecordHash> getHashDifferences(LeafRange slotGroups) {
    return hashDifferences.subMap(slotGroups.getFirstSlotGroup(), slotGroups.getEndSlotGroup());
  }
}

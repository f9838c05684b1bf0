package io.headwater.partition.repair;

import io.headwater.delta.Patches;
import io.headwater.delta.ReversePatches;
import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.log.DivergedKey;
import io.headwater.partition.log.DivergenceHook;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.partition.log.DivergenceState;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.UndoRow;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
import io.headwater.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds unpublished changes to a leader's entry. Such a change replaces the record in place, and
 * keeps the published state in an {@link UndoRow}, which reads return instead. Publishing a slot
 * group deletes its rows with one range delete, whatever their number
 * (journal/decisions/exact-groups.md).
 *
 * <p>A group's first unpublished change and its publication must be applied before the opposite
 * transition is evaluated. A leader's reads then find every pending transition by comparing the
 * evaluated state with the applied one.
 */
public final class UndoLog {
  /**
   * Every change of a key replaces its row's patch, which grows with each. A larger record is
   * therefore kept whole from its second change on, and its row is then never written again.
   */
  private static final int MAX_RECOMPOSED_RECORD_BYTES = 8 << 10;

  private UndoLog() {}

  /**
   * Like {@link EntryBuilder#changeKey}, but reads see the change only after {@link
   * #publishGroups}. Returns the size of the rows that this has added to the entry.
   */
  public static long changeKey(
      PartitionLeader leader,
      Key key,
      KeyState next,
      byte @Nullable [] delta,
      DivergenceHook hook) {
    PendingState pending = leader.getPendingState();
    EntryBuilder entry = leader.getEntryBuilder();
    PartitionState state = pending.getState();
    long group = SlotGroups.createMask(key.getSlotGroup());
    requireStableGroups(leader, group & ~state.undo().groups(), group);
    KeyState current = pending.getKeyMetadata(key) == null ? null : pending.getKeyState(key);
    UndoRow row = findRow(leader, key, current);
    KeyState published = row == null ? current : row.computeState(key, current);
    // A group that is being listed was published in this history, so it cannot diverge from it.
    Verdict verdict =
        SlotGroups.containsKey(state.divergence().listingGroups(), key)
            ? Verdict.NONE
            : hook.classifyChange(key, published, next);
    long startBytes = entry.getEntryBytes();
    byte[] rowKey = HashOrderedRows.encodeRowKey(key);
    boolean verdictChanged = verdict != (row == null ? Verdict.NONE : row.verdict());
    if (verdictChanged) {
      entry.changeRow(
          Table.DIVERGED_KEYS,
          rowKey,
          verdict == Verdict.NONE ? null : new DivergedKey(verdict, published).encodeRow());
      state = state.withDivergence(state.divergence().addKey(key, verdict));
    }
    if (row == null || row.delta() || verdictChanged) {
      UndoRow nextRow =
          UndoRow.createRow(published, createReversePatch(row, current, next, delta), verdict);
      entry.changeRow(Table.UNDO_ROWS, rowKey, nextRow.encodeRow());
    }
    long rowBytes = entry.getEntryBytes() - startBytes;
    entry.setState(
        state.withUndo(
            state
                .undo()
                .addChange(key, current == null ? null : current.metadata(), next.metadata())));
    entry.changeKey(key, next, delta);
    return rowBytes;
  }

  /** Returns whether {@link #changeKey} has changed {@code key} since its last publication. */
  public static boolean hasUnpublishedChange(PartitionLeader leader, Key key) {
    return findRow(leader, key, leader.getPendingState().getKeyState(key)) != null;
  }

  /** Returns the evaluated state of {@code key} without its unpublished changes. */
  public static @Nullable KeyState findPublishedState(PartitionLeader leader, Key key) {
    KeyState current = leader.getPendingState().getKeyState(key);
    UndoRow row = findRow(leader, key, current);
    return row == null ? current : row.computeState(key, current);
  }

  /** Makes the unpublished changes of {@code groups} visible, all with the leader's entry. */
  public static void publishGroups(PartitionLeader leader, long groups) {
    PartitionState state = leader.getPendingState().getState();
    long changedGroups = groups & state.undo().groups();
    if (changedGroups != SlotGroups.NONE) {
      requireStableGroups(leader, changedGroups, changedGroups);
      HashOrderedRows.deleteGroups(leader, Table.UNDO_ROWS, changedGroups);
      for (int group : SlotGroups.listGroups(changedGroups)) {
        leader
            .getPendingState()
            .getUnappliedChanges()
            .recordPublication(group, leader.getEntryBuilder().getPendingEntry());
      }
      leader
          .getEntryBuilder()
          .setState(
              state
                  .withUndo(state.undo().removeGroups(changedGroups))
                  .withDivergence(state.divergence().beginListing(changedGroups)));
    }
  }

  /**
   * Abandons the unpublished changes of {@code groups}. The {@link RepairFinisher} then restores
   * their records, and reads see no difference meanwhile.
   */
  public static void discardGroups(PartitionLeader leader, long groups) {
    PartitionState state = leader.getPendingState().getState();
    DivergenceState divergence = state.divergence();
    long divergedGroups = groups & divergence.groups() & ~divergence.listingGroups();
    HashOrderedRows.deleteGroups(leader, Table.DIVERGED_KEYS, divergedGroups);
    leader
        .getEntryBuilder()
        .setState(
            state
                .withUndo(state.undo().beginRollback(groups))
                .withDivergence(divergence.removeGroups(divergedGroups)));
  }

  /** Returns whether a publication of {@code leader} is not applied yet. */
  public static boolean isPublicationPending(PartitionLeader leader) {
    return (getPendingGroups(leader) & ~leader.getPendingState().getState().undo().groups())
        != SlotGroups.NONE;
  }

  /**
   * Returns the groups whose first unpublished change, or whose publication, is not applied yet.
   * Thread-safe: a transition that is applied between the two reads needs no waiting.
   */
  public static long getPendingGroups(PartitionLeader leader) {
    long evaluatedGroups = leader.getPendingState().getState().undo().groups();
    return evaluatedGroups ^ leader.getReplica().getAppliedState().undo().groups();
  }

  /**
   * Returns a patch from {@code next} to the published record, or null if that is kept whole.
   *
   * @param row the key's row before the change from {@code current}
   */
  private static byte @Nullable [] createReversePatch(
      @Nullable UndoRow row, @Nullable KeyState current, KeyState next, byte @Nullable [] delta) {
    byte[] base = current == null ? null : current.record();
    if (base == null
        || next.record() == null
        || delta == null
        || (row != null && (!row.delta() || base.length > MAX_RECOMPOSED_RECORD_BYTES))) {
      return null;
    }
    byte[] patch = ReversePatches.invertDelta(base, delta, next.record());
    return patch == null || row == null
        ? patch
        : Patches.composePatches(List.of(patch, row.payload()));
  }

  private static @Nullable UndoRow findRow(
      PartitionLeader leader, Key key, @Nullable KeyState current) {
    PendingState pending = leader.getPendingState();
    byte[] value =
        pending.getState().mayHaveUndoRow(key, current == null ? null : current.metadata())
            ? pending.findRow(Table.UNDO_ROWS, HashOrderedRows.encodeRowKey(key))
            : null;
    return value == null ? null : UndoRow.decodeRow(value);
  }

  private static void requireStableGroups(
      PartitionLeader leader, long transitionGroups, long groups) {
    long busyGroups =
        (transitionGroups & getPendingGroups(leader))
            | (groups & leader.getPendingState().getState().undo().rollbackGroups());
    if (busyGroups != SlotGroups.NONE) {
      throw new IllegalStateException(
          "partition=%d changes groups=%016x during their rollback or an unapplied transition"
              .formatted(leader.getReplica().getPartition(), busyGroups));
    }
  }
}

package io.headwater.replication.lostwrites;

import io.headwater.partition.log.PartitionState;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.ExportProgress.DivergedGroup;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.Incident.Grouping;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/**
 * Begins and ends the period in which {@link DivergedKeys} lists the lost writes of a partition.
 */
public final class LostWriteExporter {
  private LostWriteExporter() {}

  /**
   * Call this after {@link GroupPositions#followLineages} and before the queue is dropped, in the
   * same entry. No key may await its listing.
   */
  public static void beginExport(LeaderContext context) {
    ReplicationState state = context.state();
    Incidents incidents = state.incidents;
    ExportProgress earlier = incidents.export;
    PartitionState partition = context.getPendingState().getState();
    if (!state.hasDivergence()) {
      if (earlier == null && state.takeover.isOwnEpoch(partition.position().epoch())) {
        incidents.currentEpoch = Epochs.NONE;
      }
      return;
    }
    var progress =
        new ExportProgress(slotGroup -> describeGroup(context, slotGroup, earlier, false));
    if (progress.listGroups().anyMatch(group -> group.grouping() == Grouping.MARKED_KEYS)) {
      Long2LongMap groupIds = LostTransactions.computeGroups(context, progress);
      if (groupIds != null) {
        progress =
            new ExportProgress(slotGroup -> describeGroup(context, slotGroup, earlier, true));
        progress.groupIds = groupIds;
      }
    }
    long firstEpoch =
        progress.listGroups().mapToLong(group -> group.position().epoch()).min().orElseThrow();
    incidents.currentEpoch =
        earlier == null ? firstEpoch : Math.min(firstEpoch, incidents.currentEpoch);
    incidents.export = progress;
  }

  /** Ends the export in an entry of its own, if its last key is listed. */
  public static void finishExport(LeaderContext context) {
    ReplicationState state = context.state();
    if (state.incidents.export != null && !state.hasDivergence() && context.isSettled()) {
      state.incidents.endExport();
      LostTransactions.deleteGroups(context);
      context.commitState(() -> {});
    }
  }

  /** Returns whether the list may grow without a further promotion. */
  public static boolean mayHaveUnlistedWrites(LeaderContext context) {
    ReplicationState state = context.state();
    return state.incidents.export != null
        || state.hasDivergence()
        || (!state.history.isEmpty() && state.history.getLastEpoch() != state.epoch);
  }

  /**
   * Returns null unless {@code slotGroup} has diverged.
   *
   * @param transactionsKnown whether the queue holds all lost writes
   */
  private static @Nullable DivergedGroup describeGroup(
      LeaderContext context,
      int slotGroup,
      @Nullable ExportProgress earlier,
      boolean transactionsKnown) {
    GroupState state = context.state().groups.getValue(slotGroup);
    GroupState.Divergence divergence = state.divergence();
    if (divergence == null) {
      return null;
    }
    Version position = context.getPositions().getPosition(slotGroup).version();
    Version fork = divergence.commonPosition().version();
    DivergedGroup known = earlier == null ? null : earlier.findGroup(slotGroup);
    if (known != null && (state.inexact() || known.position().equals(position))) {
      // Since then the queue was dropped, and only the new history's tombstones were purged.
      if (!known.fork().isAfter(fork)) {
        return new DivergedGroup(known.position(), fork, known.grouping());
      }
      position = known.position();
    }
    Grouping grouping = transactionsKnown ? Grouping.TRANSACTIONS : Grouping.MARKED_KEYS;
    return new DivergedGroup(
        position,
        fork,
        context.getTombstoneHorizon(slotGroup).isAfter(fork)
            ? Grouping.INCOMPLETE_SLOTS
            : grouping);
  }
}

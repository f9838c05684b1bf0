package io.headwater.replication.lostwrites;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Saves the unreplicated writes of a former source, each in the entry that overwrites it. */
public final class LostWriteExporter {
  private LostWriteExporter() {}

  /**
   * Call this after {@code GroupPositions.followLineages} and before the queue is dropped, in that
   * entry.
   */
  public static void beginExport(LeaderContext context, History ownHistory) {
    ReplicationState state = context.state();
    Incidents incidents = state.incidents;
    Version fork = state.coverage.getCompletePosition(context.leader().getState().position());
    if (!state.hasDivergence()) {
      return;
    }
    if (incidents.export == null) {
      var progress = new ExportProgress(ownHistory, List.copyOf(state.takeover.ownEpochs));
      incidents.export = progress;
      incidents.currentEpoch = ownHistory.getLastEpoch();
      if (state.takeover.isOwnEpoch(fork.epoch())) {
        progress.groupIds = LostTransactions.computeGroups(context, fork);
      }
      restrictGrouping(context, fork, progress.groupIds != null);
    }
    incidents
        .getOrCreateIncident(UnresolvedWrite.Kind.LOST, incidents.currentEpoch)
        .lowerFork(fork);
  }

  private static void restrictGrouping(
      LeaderContext context, Version fork, boolean transactionsKnown) {
    Incidents incidents = context.state().incidents;
    Incident incident =
        incidents.getOrCreateIncident(UnresolvedWrite.Kind.LOST, incidents.currentEpoch);
    if (context.leader().getState().purgedThrough().isAfter(fork)) {
      incident.coarsenGrouping(Incident.Grouping.INCOMPLETE_SLOTS);
    } else if (!transactionsKnown) {
      incident.coarsenGrouping(Incident.Grouping.MARKED_KEYS);
    }
  }

  /** Call this in the entry that closes a sink's last gap. */
  public static void finishExport(LeaderContext context) {
    if (context.state().incidents.export != null) {
      context.state().incidents.export = null;
      LostTransactions.deleteGroups(context);
    }
  }

  /** Returns whether the key may be part of a transaction that {@code sourceHistory} lacks. */
  private static boolean isMarked(KeyMetadata metadata, History sourceHistory) {
    return !metadata.lastTransaction().equals(Version.ZERO)
        && !sourceHistory.containsVersion(metadata.lastTransaction());
  }

  static void exportWrite(
      LeaderContext context, Key key, KeyState lost, @Nullable KeyMetadata replacement) {
    ExportProgress progress = Objects.requireNonNull(context.state().incidents.export);
    if (progress.groupIds == null) {
      progress.groupIds = LostTransactions.loadGroups(context);
    }
    ReplicationState state = context.state();
    Version version = lost.metadata().version();
    boolean marked = isMarked(lost.metadata(), state.history);
    long groupId =
        marked
            ? progress.groupIds.getOrDefault(
                lost.metadata().lastTransaction().sequence(), version.sequence())
            : version.sequence();
    UnresolvedWriteTable.addRow(
        context,
        state.incidents.getOrCreateIncident(
            UnresolvedWrite.Kind.LOST, state.incidents.currentEpoch),
        new UnresolvedWriteTable.Content(
            key,
            version,
            lost.record(),
            marked,
            groupId,
            replacement != null && isConcurrentChange(progress, replacement),
            replacement == null || replacement.isTombstone() ? null : replacement.version()));
  }

  /** Returns whether this site made its lost writes without {@code change}. */
  private static boolean isConcurrentChange(ExportProgress progress, KeyMetadata change) {
    Version version = change.version();
    return !version.equals(Version.ZERO) && !progress.ownHistory.containsVersion(version);
  }
}

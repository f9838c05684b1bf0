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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Saves the unreplicated writes of a former source, each in the entry that overwrites it. */
public final class LostWriteExporter {
  private LostWriteExporter() {}

  /** Call this before a sink moves to {@code sourceHistory} and drops its queue, in that entry. */
  public static void beginExport(LeaderContext context, History sourceHistory) {
    ReplicationState state = context.state();
    Incidents incidents = state.incidents;
    long rootEpoch = state.history.getRootEpoch();
    // A source that was created again has acknowledged writes in a deployment of its own.
    if (rootEpoch != sourceHistory.getRootEpoch() && !state.takeover.isOwnEpoch(rootEpoch)) {
      incidents.closeCurrentIncident();
      state.takeover.forgetOwnEpochs();
    } else if (incidents.export != null) {
      History own = incidents.export.ownHistory;
      Version fork = own.findCommonPrefix(sourceHistory);
      if (own.findCommonPrefix(state.history).isAfter(fork)) {
        // This source lacks further transactions, which can link the known groups.
        restrictGrouping(context, fork, false);
      }
    } else if (!state.takeover.ownEpochs.isEmpty()) {
      List<Long> epochs =
          Stream.concat(state.takeover.unexportedEpochs.stream(), state.takeover.ownEpochs.stream())
              .toList();
      History ownHistory = findOwnHistory(state, context.leader().getState().position());
      var progress = new ExportProgress(ownHistory, epochs);
      incidents.export = progress;
      incidents.currentEpoch = epochs.getLast();
      Version fork = ownHistory.findCommonPrefix(sourceHistory);
      if (state.takeover.isOwnEpoch(fork.epoch())) {
        progress.groupIds = LostTransactions.computeGroups(context, fork);
      }
      restrictGrouping(context, fork, progress.groupIds != null);
    }
    if (incidents.export != null) {
      Incident incident =
          incidents.getOrCreateIncident(UnresolvedWrite.Kind.LOST, incidents.currentEpoch);
      incident.lowerFork(incidents.export.ownHistory.findCommonPrefix(sourceHistory));
      incident.dependsOnForeignChanges |=
          state.holdsForeignChanges(sourceHistory, context.leader().getState().position());
    }
  }

  /**
   * Returns the history in which this site was the source. Release 0.1.0 stored no copy of it, so a
   * site that was upgraded while it rejoined has only that of its source.
   */
  static History findOwnHistory(ReplicationState state, Version position) {
    long ownEpoch = state.takeover.ownEpochs.getLast();
    History history = state.history;
    if (history.containsEpoch(ownEpoch)) {
      return new History(
          history.createdMillis(),
          history.branches().stream().filter(branch -> branch.epoch() <= ownEpoch).toList());
    }
    // The leaves that are not repaired yet are complete through the fork.
    Version fork = state.coverage.getCompletePosition(position);
    return fork.epoch() < ownEpoch
        ? history.createBranch(ownEpoch, fork, history.createdMillis())
        : history;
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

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
import io.headwater.storage.PartitionView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the unreplicated writes of a former source, each in the entry that overwrites it. Fullsync
 * does not overwrite the tombstone of a key that the source lacks too, so the deletes of lost
 * transactions are saved afterwards.
 */
public final class LostWriteExporter {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 64;

  private final ExportProgress progress;

  public LostWriteExporter(ExportProgress progress) {
    this.progress = progress;
  }

  /** Call this before a sink moves to {@code sourceHistory} and drops its queue, in that entry. */
  public static void beginExport(LeaderContext context, History sourceHistory) {
    ReplicationState state = context.state();
    Incidents incidents = state.incidents;
    if (state.history.getRootEpoch() != sourceHistory.getRootEpoch()) {
      incidents.closeCurrentIncident();
    } else if (incidents.export != null && !state.takeover.ownEpochs.isEmpty()) {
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
      var progress = new ExportProgress(state.history, epochs, Version.ZERO);
      incidents.export = progress;
      incidents.currentEpoch = epochs.getLast();
      Version fork = state.history.findCommonPrefix(sourceHistory);
      if (state.takeover.isOwnEpoch(fork.epoch())) {
        progress.groupIds = LostTransactions.computeGroups(context, fork);
      }
      restrictGrouping(context, fork, progress.groupIds != null);
    }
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

  /**
   * Call this before {@code replacement} becomes the evaluated state of {@code key}, and commit the
   * replication state with it.
   *
   * @param streamedBaseVersion for a streamed change, the version that it replaced at the source
   */
  public static void exportIfLost(
      LeaderContext context, Key key, KeyState replacement, @Nullable Version streamedBaseVersion) {
    KeyMetadata metadata = context.leader().getKeyMetadata(key);
    if (metadata == null) {
      return;
    }
    ReplicationState state = context.state();
    ExportProgress progress = state.incidents.export;
    LostWriteExporter exporter = progress == null ? null : new LostWriteExporter(progress);
    if (exporter != null
        && (state.takeover.isLostWrite(metadata, state.history)
            || exporter.isPendingDelete(metadata, state.history))) {
      boolean replicated =
          metadata.origin().equals(replacement.metadata().origin())
              || metadata.version().equals(streamedBaseVersion);
      if (!replicated) {
        KeyState held = Objects.requireNonNull(context.leader().getKeyState(key));
        exporter.exportWrite(context, key, held, replacement.metadata());
      }
    } else if (state.seeded
        && isRevival(metadata, replacement)
        && !isMarked(metadata, state.history)) {
      // The source had no record to delete when this site rejoined, and has adopted one since.
      Version version = metadata.version();
      UnresolvedWriteTable.addRow(
          context,
          state.incidents.getOrCreateIncident(UnresolvedWrite.Kind.LOST, version.epoch()),
          new UnresolvedWriteTable.Content(
              key,
              version,
              null,
              false,
              version.sequence(),
              false,
              replacement.metadata().version()));
    }
  }

  /** Returns whether {@link #exportDeletes} has work. No tombstone may be purged meanwhile. */
  public static boolean isExportingDeletes(ReplicationState state) {
    return state.incidents.export != null && state.takeover.ownEpochs.isEmpty();
  }

  /**
   * After the rejoin, saves one page of the remaining deletes of lost transactions, and ends the
   * export after the last. Runs {@code onCommitted} once that is applied.
   */
  public void exportDeletes(LeaderContext context, Runnable onCommitted) {
    ReplicationState state = context.state();
    History sourceHistory = state.history;
    context
        .leader()
        .readInBackground(
            0,
            view -> findPendingDeletes(view, sourceHistory),
            deletes -> {
              if (progress.equals(state.incidents.export)) {
                exportPage(context, deletes);
              }
              context.commitState(onCommitted);
            });
  }

  private Map<Key, KeyMetadata> findPendingDeletes(PartitionView view, History sourceHistory) {
    Map<Key, KeyMetadata> deletes = new LinkedHashMap<>();
    long[] byteCount = {0};
    view.scanTombstones(
        (key, metadata) -> {
          if (isPendingDelete(metadata, sourceHistory)) {
            deletes.put(key, metadata);
            byteCount[0] += key.getBytes().length + ROW_OVERHEAD_BYTES;
          }
          return byteCount[0] < MAX_PAGE_BYTES
              && metadata.version().epoch() <= progress.ownEpochs.getLast();
        });
    return deletes;
  }

  private void exportPage(LeaderContext context, Map<Key, KeyMetadata> deletes) {
    context.leader().prefetchKeys(List.copyOf(deletes.keySet()));
    deletes.forEach(
        (key, metadata) -> {
          KeyState held = context.leader().getKeyState(key);
          // A change that has replaced the tombstone since the read has exported it.
          if (held != null && held.metadata().equals(metadata)) {
            exportWrite(context, key, held, null);
          }
          progress.exportedThrough = metadata.version();
        });
    if (deletes.isEmpty()) {
      context.state().incidents.export = null;
      LostTransactions.deleteGroups(context);
    }
  }

  private boolean isPendingDelete(KeyMetadata metadata, History sourceHistory) {
    Version version = metadata.version();
    return metadata.isTombstone()
        && metadata.origin().equals(version)
        && progress.ownEpochs.contains(version.epoch())
        && version.isAfter(progress.exportedThrough)
        && !sourceHistory.containsVersion(version)
        && isMarked(metadata, sourceHistory);
  }

  /** Returns whether the key may be part of a transaction that {@code sourceHistory} lacks. */
  private static boolean isMarked(KeyMetadata metadata, History sourceHistory) {
    return !metadata.lastTransaction().equals(Version.ZERO)
        && !sourceHistory.containsVersion(metadata.lastTransaction());
  }

  private void exportWrite(
      LeaderContext context, Key key, KeyState lost, @Nullable KeyMetadata replacement) {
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
            replacement != null && isConcurrentChange(replacement.origin()),
            replacement == null || replacement.isTombstone() ? null : replacement.version()));
  }

  /** Returns whether this site made its lost writes without the change from {@code origin}. */
  private boolean isConcurrentChange(Version origin) {
    return origin.epoch() > progress.ownEpochs.getLast()
        || (!origin.equals(Version.ZERO)
            && !progress.ownEpochs.contains(origin.epoch())
            && !progress.ownHistory.containsVersion(origin));
  }

  /**
   * Returns whether an older record replaces a delete, which only an unreplicated delete permits.
   */
  private static boolean isRevival(KeyMetadata held, KeyState replacement) {
    Version origin = held.origin();
    return held.isTombstone()
        && replacement.record() != null
        && origin.equals(held.version())
        && origin.isAfter(replacement.metadata().origin());
  }
}

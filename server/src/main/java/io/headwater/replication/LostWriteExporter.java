package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.storage.PartitionView;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the unreplicated writes of a former source, each in the entry that overwrites it. Fullsync
 * does not overwrite the tombstone of a key that the source lacks too, so the deletes of lost
 * transactions are saved afterwards. An instance is the durable progress of one such export.
 */
final class LostWriteExporter {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** This site's history and its epochs as the source, before it rejoined. */
  private final History ownHistory;

  private final List<Long> ownEpochs;

  /** The deletes of transactions through this version are saved. */
  private Version exportedThrough;

  /** See {@link LostTransactions}. Loaded once per Raft term. */
  private @Nullable Long2LongMap groupIds;

  private LostWriteExporter(History ownHistory, List<Long> ownEpochs, Version exportedThrough) {
    this.ownHistory = ownHistory;
    this.ownEpochs = ownEpochs;
    this.exportedThrough = exportedThrough;
  }

  static LostWriteExporter readFrom(ByteReader reader) {
    return new LostWriteExporter(
        History.readFrom(reader), reader.readList(ByteReader::readLong), Version.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    ownHistory.writeTo(writer);
    exportedThrough.writeTo(
        writer.writeList(ownEpochs, (epoch, output) -> output.writeLong(epoch)));
  }

  /** Call this before a sink moves to {@code sourceHistory} and drops its queue, in that entry. */
  static void beginExport(LeaderContext context, History sourceHistory) {
    ReplicationState state = context.state();
    Incidents incidents = state.incidents;
    if (state.history.getRootEpoch() != sourceHistory.getRootEpoch()) {
      incidents.closeCurrentIncident();
    } else if (incidents.exporter != null && !state.ownEpochs.isEmpty()) {
      History own = incidents.exporter.ownHistory;
      Version fork = own.findCommonPrefix(sourceHistory);
      if (own.findCommonPrefix(state.history).isAfter(fork)) {
        // This source lacks further transactions, which can link the known groups.
        restrictGrouping(context, fork, false);
      }
    } else if (!state.ownEpochs.isEmpty()) {
      List<Long> epochs =
          Stream.concat(state.unexportedEpochs.stream(), state.ownEpochs.stream()).toList();
      var exporter = new LostWriteExporter(state.history, epochs, Version.ZERO);
      incidents.exporter = exporter;
      incidents.currentEpoch = epochs.getLast();
      Version fork = state.history.findCommonPrefix(sourceHistory);
      if (state.isOwnEpoch(fork.epoch())) {
        exporter.groupIds = LostTransactions.computeGroups(context, fork);
      }
      restrictGrouping(context, fork, exporter.groupIds != null);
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
  static void exportIfLost(
      LeaderContext context, Key key, KeyState replacement, @Nullable Version streamedBaseVersion) {
    KeyMetadata metadata = context.leader().getKeyMetadata(key);
    if (metadata == null) {
      return;
    }
    ReplicationState state = context.state();
    LostWriteExporter exporter = state.incidents.exporter;
    if (exporter != null
        && (state.isLostWrite(metadata, state.history)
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
  static boolean isExportingDeletes(ReplicationState state) {
    return state.incidents.exporter != null && state.ownEpochs.isEmpty();
  }

  /**
   * After the rejoin, saves one page of the remaining deletes of lost transactions, and ends the
   * export after the last. Runs {@code onCommitted} once that is applied.
   */
  void exportDeletes(LeaderContext context, Runnable onCommitted) {
    ReplicationState state = context.state();
    History sourceHistory = state.history;
    context
        .leader()
        .readInBackground(
            0,
            view -> findPendingDeletes(view, sourceHistory),
            deletes -> {
              if (equals(state.incidents.exporter)) {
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
          return byteCount[0] < MAX_PAGE_BYTES && metadata.version().epoch() <= ownEpochs.getLast();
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
          exportedThrough = metadata.version();
        });
    if (deletes.isEmpty()) {
      context.state().incidents.exporter = null;
      LostTransactions.deleteGroups(context);
    }
  }

  private boolean isPendingDelete(KeyMetadata metadata, History sourceHistory) {
    Version version = metadata.version();
    return metadata.isTombstone()
        && metadata.origin().equals(version)
        && ownEpochs.contains(version.epoch())
        && version.isAfter(exportedThrough)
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
    if (groupIds == null) {
      groupIds = LostTransactions.loadGroups(context);
    }
    ReplicationState state = context.state();
    Version version = lost.metadata().version();
    boolean marked = isMarked(lost.metadata(), state.history);
    long groupId =
        marked
            ? groupIds.getOrDefault(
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
    return origin.epoch() > ownEpochs.getLast()
        || (!origin.equals(Version.ZERO)
            && !ownEpochs.contains(origin.epoch())
            && !ownHistory.containsVersion(origin));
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

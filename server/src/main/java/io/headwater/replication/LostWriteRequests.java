package io.headwater.replication;

import io.headwater.replication.ReplicationControl.WritePage;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.LostWriteMigration;
import io.headwater.replication.lostwrites.LostWriteRestore;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code lost-writes} for one partition and Raft term. A request waits until the table is
 * migrated.
 */
final class LostWriteRequests {
  private static final int MAX_PAGE_WRITE_COUNT = 1000;
  private static final long MAX_PAGE_BYTES = 1 << 20;

  private record CountedGroups(Groups groups, long rowCount) {}

  private final LeaderContext context;
  private final Incidents incidents;
  private final Deque<Runnable> waitingRequests = new ArrayDeque<>();
  private final Supplier<@Nullable InboundSession> currentSession;
  private @Nullable LostWriteRestore restore;
  private boolean preparing;

  /** The last apply or discard. Only one runs at a time. */
  private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(true);

  LostWriteRequests(LeaderContext context, Supplier<@Nullable InboundSession> currentSession) {
    this.currentSession = currentSession;
    this.context = context;
    this.incidents = context.state().incidents;
  }

  void runTick() {
    prepareTable();
    resumeRestore();
  }

  private void resumeRestore() {
    if (restore == null) {
      return;
    }
    InboundSession session = currentSession.get();
    boolean sourceLive = session != null && session.getLiveness().isLive();
    restore.checkProgress(sourceLive);
    if (restore.isDone()) {
      restore = null;
    } else if (session != null && sourceLive && restore.needsSession()) {
      session.attachRestore(restore);
    }
  }

  /** Continues the migration, and runs the waiting requests once it has ended. */
  private void prepareTable() {
    if (preparing) {
      return;
    }
    incidents.migrated = incidents.migrated || !LostWriteMigration.migratePage(context);
    if (!incidents.migrated) {
      preparing = true;
      context.commitState(this::resumePreparation);
    }
    while (!preparing && !waitingRequests.isEmpty()) {
      waitingRequests.remove().run();
    }
  }

  private void resumePreparation() {
    preparing = false;
    prepareTable();
  }

  void listWrites(
      UnresolvedWrite.Kind kind,
      WriteSelection selection,
      byte[] cursor,
      CompletableFuture<WritePage> result) {
    submitRequest(
        result,
        () -> {
          if (kind == UnresolvedWrite.Kind.LOST && hasUnexportedWrites()) {
            throw new RequestRefusedException(LostWriteRestore.NOT_REJOINED);
          }
          List<Groups> selected = selectIncidents(selection, incident -> incident.kind == kind);
          readGroups(
              selected,
              selection,
              (view, groups) -> readPage(view, groups, cursor),
              result::complete);
        });
  }

  /** See {@link ReplicationControl#checkLostWriteChange}. */
  void checkChange(CompletableFuture<Boolean> result) {
    beginChange(result);
    requireRejoined();
    if (hasUnexportedWrites()) {
      throw new RequestRefusedException(LostWriteRestore.NOT_REJOINED);
    }
    InboundSession session = currentSession.get();
    if (session != null && session.getLiveness().isLive() && session.isAwaitingRestoreReply()) {
      throw new RequestRefusedException("the source has not answered an interrupted apply yet");
    }
    result.complete(true);
  }

  void applyWrites(
      WriteSelection selection, boolean overwrite, CompletableFuture<ApplyResult> result) {
    beginChange(result);
    submitRequest(
        result,
        () -> {
          requireRejoined();
          requireSink();
          long epoch = context.state().epoch;
          List<Groups> selected =
              selectIncidents(selection, incident -> isApplicable(incident, selection));
          readGroups(
              selected,
              selection,
              (_, groups) -> groups,
              groups -> {
                restore =
                    new LostWriteRestore(
                        context, epoch, groups, selection.keys().isEmpty(), overwrite, result);
                resumeRestore();
              });
        });
  }

  private boolean isApplicable(Incident incident, WriteSelection selection) {
    return selection.epoch() == WriteSelection.NO_EPOCH
        ? incidents.isCurrent(incident)
        : incident.kind == UnresolvedWrite.Kind.LOST;
  }

  /** Deletes the selected groups in one log entry, so that a crash leaves no part of a group. */
  void discardWrites(WriteSelection selection, CompletableFuture<UnresolvedWrite.Counts> result) {
    beginChange(result);
    tryDiscard(selection, result);
  }

  private void tryDiscard(
      WriteSelection selection, CompletableFuture<UnresolvedWrite.Counts> result) {
    UnresolvedWrite.Counts before = incidents.countWrites();
    Consumer<List<CountedGroups>> onCounted =
        counted -> {
          // Rows are only added meanwhile, so equal counts mean that the read saw all of them.
          if (before.equals(incidents.countWrites()) && incidents.export == null) {
            deleteGroups(counted, result);
          } else {
            tryDiscard(selection, result);
          }
        };
    Runnable request =
        () -> {
          requireRejoined();
          readGroups(
              selectIncidents(selection, _ -> true),
              selection,
              LostWriteRequests::countRows,
              onCounted);
        };
    context.leader().commitEntry(() -> submitRequest(result, request));
  }

  private static List<CountedGroups> countRows(PartitionView view, List<Groups> selected) {
    return selected.stream()
        .map(groups -> new CountedGroups(groups, groups.countRows(view)))
        .toList();
  }

  private void deleteGroups(
      List<CountedGroups> selected, CompletableFuture<UnresolvedWrite.Counts> result) {
    UnresolvedWrite.Counts before = incidents.countWrites();
    for (CountedGroups counted : selected) {
      counted.groups.range().deleteRows(context.leader(), Table.UNRESOLVED_WRITES);
      incidents.subtractWrites(counted.groups.kind(), counted.groups.epoch(), counted.rowCount);
    }
    UnresolvedWrite.Counts after = incidents.countWrites();
    var deleted =
        new UnresolvedWrite.Counts(
            before.lostWriteCount() - after.lostWriteCount(),
            before.conflictCount() - after.conflictCount());
    context.commitState(() -> result.complete(deleted));
  }

  private static WritePage readPage(PartitionView view, List<Groups> selected, byte[] cursor) {
    List<UnresolvedWriteTable.Row> rows = new ArrayList<>();
    long[] byteCount = {0};
    for (Groups groups : selected) {
      groups
          .withRange(groups.range().skipThrough(cursor))
          .scanRows(
              view,
              row -> {
                if (rows.size() >= MAX_PAGE_WRITE_COUNT || byteCount[0] >= MAX_PAGE_BYTES) {
                  return false;
                }
                byteCount[0] += row.content().getByteCount();
                return rows.add(row);
              });
    }
    return new WritePage(
        rows.stream().map(UnresolvedWriteTable.Row::describeWrite).toList(),
        rows.isEmpty() ? cursor : rows.getLast().rowKey());
  }

  private List<Groups> selectIncidents(WriteSelection selection, Predicate<Incident> filter) {
    return incidents.findIncidents(selection.epoch()).stream()
        .filter(filter)
        .map(Groups::selectAll)
        .toList();
  }

  /**
   * Runs {@code reader} in the background on the groups of {@code selected} that have a selected
   * key.
   */
  private <T> void readGroups(
      List<Groups> selected,
      WriteSelection selection,
      BiFunction<PartitionView, List<Groups>, T> reader,
      Consumer<T> continuation) {
    if (selected.isEmpty()) {
      continuation.accept(reader.apply(context.getStore(), selected));
    } else {
      context
          .leader()
          .readInBackground(
              0,
              view ->
                  reader.apply(
                      view, UnresolvedWriteTable.selectGroups(view, selected, selection.keys())),
              continuation);
    }
  }

  private void submitRequest(CompletableFuture<?> result, Runnable request) {
    waitingRequests.add(
        () -> {
          try {
            request.run();
          } catch (RequestRefusedException refusal) {
            result.completeExceptionally(refusal);
          }
        });
    prepareTable();
  }

  private void beginChange(CompletableFuture<?> result) {
    if (!lastChange.isDone()) {
      throw new RequestRefusedException("lost writes are already being applied or discarded");
    }
    lastChange = result;
  }

  private void requireSink() {
    if (context.state().sourceSite.equals(context.getConfig().siteName())) {
      throw new RequestRefusedException(
          "site %s is not a sink that is connected to its source"
              .formatted(context.getConfig().siteName()));
    }
    if (!context.state().takeover.ownEpochs.isEmpty()) {
      throw new RequestRefusedException(LostWriteRestore.NOT_REJOINED);
    }
  }

  /** Returns whether this is a former source whose table may still lack some lost writes. */
  private boolean hasUnexportedWrites() {
    return !context.state().sourceSite.equals(context.getConfig().siteName())
        && !context.state().takeover.ownEpochs.isEmpty();
  }

  private void requireRejoined() {
    if (incidents.export != null) {
      throw new RequestRefusedException(LostWriteRestore.NOT_REJOINED);
    }
  }
}

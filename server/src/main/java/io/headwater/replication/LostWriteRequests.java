package io.headwater.replication;

import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.ReplicationControl.WritePage;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.lostwrites.ListingPage;
import io.headwater.replication.lostwrites.LostCollections;
import io.headwater.replication.lostwrites.LostWriteDiscard;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.lostwrites.LostWriteMigration;
import io.headwater.replication.lostwrites.LostWriteReceiver;
import io.headwater.replication.lostwrites.LostWriteRestore;
import io.headwater.replication.lostwrites.OverwritePreview;
import io.headwater.replication.lostwrites.RepeatedWrites;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.replication.synchronous.PendingWrites;
import io.headwater.storage.PartitionView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code lost-writes} for one partition and Raft term. A request waits until the table is
 * migrated.
 */
final class LostWriteRequests {

  private final LeaderContext context;
  private final PendingWrites synchronousWrites;
  private final Incidents incidents;
  private final Deque<Runnable> waitingRequests = new ArrayDeque<>();
  private final Supplier<@Nullable InboundSession> currentSession;
  private @Nullable LostWriteRestore restore;

  /** That of {@link #restore}, if this site is the source. */
  private @Nullable SessionScope localScope;

  private boolean preparing;

  /** The promise at the last tick, and when this leader has first seen it. */
  private long observedEpoch;

  private long promiseNanos;
  private boolean mayHaveCollectionParts = true;

  /** The last apply or discard. Only one runs at a time. */
  private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(true);

  LostWriteRequests(
      LeaderContext context,
      PendingWrites synchronousWrites,
      Supplier<@Nullable InboundSession> currentSession) {
    this.synchronousWrites = synchronousWrites;
    this.currentSession = currentSession;
    this.context = context;
    observedEpoch = context.state().epoch;
    promiseNanos = context.getNanoTime() - SinkTracker.SILENCE_TIMEOUT.toNanos();
    this.incidents = context.state().incidents;
  }

  void runTick() {
    if (observedEpoch != context.state().epoch) {
      observedEpoch = context.state().epoch;
      promiseNanos = context.getNanoTime();
    }
    prepareTable();
    LostWriteExporter.finishExport(context);
    resumeRestore();
    boolean partsNeeded = LostCollections.areNeeded(context);
    if (mayHaveCollectionParts && !partsNeeded) {
      LostCollections.deleteParts(context);
    }
    mayHaveCollectionParts = partsNeeded;
  }

  private void resumeRestore() {
    if (restore == null) {
      return;
    }
    InboundSession session = currentSession.get();
    boolean sourceLive = session != null && session.getLiveness().isLive();
    restore.checkProgress(sourceLive || isSource());
    if (restore.isDone()) {
      restore = null;
      closeLocalScope();
    } else if (restore.needsSession() && isSource()) {
      closeLocalScope();
      localScope = new SessionScope(context);
      restore.attachLocalSource(
          LostWriteReceiver.createLocal(context, synchronousWrites), localScope);
    } else if (restore.needsSession() && session != null && sourceLive) {
      session.attachRestore(restore);
    }
  }

  private void closeLocalScope() {
    if (localScope != null) {
      localScope.closeScope();
      localScope = null;
      LostWriteReceiver.createLocal(context, synchronousWrites).releaseLocalRows();
    }
  }

  /** Releases the memory of a running apply. */
  void stopRequests() {
    if (localScope != null) {
      localScope.closeScope();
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
          if (kind == UnresolvedWrite.Kind.LOST) {
            requireCompleteList(selection);
          }
          List<Groups> selected = selectIncidents(selection, incident -> incident.kind == kind);
          UnresolvedWriteTable.readGroups(
              context,
              selected,
              selection,
              (view, groups) -> readPage(view, groups, cursor),
              result::complete);
        });
  }

  /** See {@link ReplicationControl#checkLostWriteChange}. */
  void checkChange(WriteSelection selection, CompletableFuture<Boolean> result) {
    requireNoChange();
    requireCompleteList(selection);
    InboundSession session = currentSession.get();
    if (session != null && session.getLiveness().isLive() && session.isAwaitingRestoreReply()) {
      throw new RequestRefusedException(
          "the source has not answered an interrupted apply yet", /* retryable= */ true);
    }
    result.complete(true);
  }

  /** See {@link ReplicationControl#findLastIncidentEpoch}. */
  void findLastIncidentEpoch(CompletableFuture<Long> result) {
    submitRequest(
        result,
        () -> {
          requireCompleteList(WriteSelection.DEFAULT);
          result.complete(incidents.findLastEpoch());
        });
  }

  void previewOverwrite(WriteSelection selection, CompletableFuture<OverwritePreview> result) {
    submitRequest(
        result,
        () -> {
          requireCompleteList(selection);
          Set<Long> checkedEpochs =
              incidents.findIncidents(selection.epoch()).stream()
                  .filter(incident -> incident.checked)
                  .map(incident -> incident.epoch)
                  .collect(Collectors.toSet());
          long upgradeEpoch = Math.max(incidents.upgradeEpoch, selection.upgradeEpoch());
          UnresolvedWriteTable.readGroups(
              context,
              selectIncidents(selection, incident -> isApplicable(incident, selection)),
              selection,
              (view, groups) ->
                  OverwritePreview.computePreview(view, groups, checkedEpochs, upgradeEpoch),
              result::complete);
        });
  }

  /** A limit from before the rejoin would keep every changed key. */
  void awaitOverwriteLimit(CompletableFuture<SinkMessage.OverwriteLimit> result) {
    requireCompleteList(WriteSelection.DEFAULT);
    result.complete(readOverwriteLimit());
  }

  private SinkMessage.OverwriteLimit readOverwriteLimit() {
    return new SinkMessage.OverwriteLimit(
        context.getAppliedState().position(),
        isSource() ? context.readSourceTime() : context.state().sink.lastMarkTime);
  }

  void applyWrites(
      long commandId,
      WriteSelection selection,
      boolean overwrite,
      SinkMessage.@Nullable OverwriteLimit overwriteLimit,
      CompletableFuture<ApplyResult> result) {
    beginChange(result);
    SinkMessage.OverwriteLimit start =
        overwriteLimit != null ? overwriteLimit : readOverwriteLimit();
    submitRequest(
        result,
        () -> {
          requireCompleteList(selection);
          incidents.upgradeEpoch = Math.max(incidents.upgradeEpoch, selection.upgradeEpoch());
          long epoch = context.state().epoch;
          List<Groups> selected =
              selectIncidents(selection, incident -> isApplicable(incident, selection));
          UnresolvedWriteTable.readGroups(
              context,
              selected,
              selection,
              (_, groups) -> groups,
              groups -> {
                closeLocalScope();
                restore =
                    new LostWriteRestore(
                        context, commandId, epoch, groups, selection, overwrite, start, result);
                resumeRestore();
              });
        });
  }

  RepeatedWrites.Page readRepeatedWrites(byte[] lastHash) {
    return RepeatedWrites.readPage(context, lastHash);
  }

  void addRepeatedWrites(RepeatedWrites.Page page, CompletableFuture<Boolean> result) {
    RepeatedWrites.addPage(context, page);
    context.commitState(() -> result.complete(true));
  }

  private boolean isApplicable(Incident incident, WriteSelection selection) {
    return selection.epoch() == WriteSelection.NO_EPOCH
        ? incidents.isInLastIncident(incident, selection.lastIncidentEpoch())
        : incident.kind == UnresolvedWrite.Kind.LOST;
  }

  void discardWrites(
      long commandId, WriteSelection selection, CompletableFuture<DiscardResult> result) {
    beginChange(result);
    submitRequest(
        result,
        () -> {
          requireCompleteList(selection);
          new LostWriteDiscard(context, commandId, selection, result).startDiscard();
        });
  }

  private static WritePage readPage(PartitionView view, List<Groups> selected, byte[] cursor) {
    var page = new ListingPage(view, selected, cursor);
    return new WritePage(page.getWrites(), page.encodeCursor());
  }

  private List<Groups> selectIncidents(WriteSelection selection, Predicate<Incident> filter) {
    return incidents.findIncidents(selection.epoch()).stream()
        .filter(filter)
        .map(Groups::selectAll)
        .toList();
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
    requireNoChange();
    lastChange = result;
  }

  private void requireNoChange() {
    if (!lastChange.isDone()) {
      throw new RequestRefusedException("lost writes are already being applied or discarded");
    }
  }

  private boolean isSource() {
    return context.getPendingState().getState().role() == PartitionRole.SOURCE;
  }

  /** A partial list still has whole groups, because it has only whole slot groups. */
  private void requireCompleteList(WriteSelection selection) {
    boolean listing = incidents.export != null && !context.isSettled();
    if (selection.partial() ? listing : LostWriteExporter.mayHaveUnlistedWrites(context)) {
      throw new RequestRefusedException(
          "this site has not finished rejoining its source; if no source can repair it, `list` and `discard` accept --partial",
          /* retryable= */ selection.partial() || isSourceReachable());
    }
  }

  /** A new epoch can arrive before this node has connected to its source. */
  private boolean isSourceReachable() {
    String sourceSite = context.state().sourceSite;
    return context.isSourceSite()
        || observedEpoch != context.state().epoch
        || !context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, promiseNanos)
        || (context.getDirective().findRemoteSite(sourceSite) != null
            && context.site().links().apply(sourceSite).isConnected());
  }
}

package io.headwater.replication;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.WriteSet;
import io.headwater.link.Packet;
import io.headwater.partition.LeaderListener;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.repair.RepairFinisher;
import io.headwater.record.Epochs;
import io.headwater.replication.backup.PartitionRestore;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.lostwrites.DivergedKeys;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.migration.PartitionMigration;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.state.ClockOffset;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.synchronous.PendingWrites;
import io.headwater.replication.synchronous.SynchronousGate;
import io.headwater.replication.takeover.EpochTransitions;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a partition's leader in the {@link SiteRole} of the highest epoch that its site has
 * promised.
 */
final class PartitionReplicator implements LeaderListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplicator.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  private final LeaderContext context;
  private final ReplicationState state;
  private final PartitionRestore restore;
  private final GroupRepairs repairs;
  private final RepairFinisher repairFinisher;
  private final LostWriteRequests lostWrites;
  private final PacketDispatcher dispatcher;
  private final StatusReporter status;
  private final long replicaStartNanos;
  private final Runnable onStopped;
  private final LeaderView view;
  private final PendingWrites synchronousWrites;
  private final List<CompletableFuture<?>> openRequests = new ArrayList<>();

  /** Each returns whether it has run; otherwise it is tried again after the next entry or tick. */
  private final List<BooleanSupplier> waitingRequests = new ArrayList<>();

  private SiteRole role;
  private ClockOffset storedClockOffset;

  PartitionReplicator(
      PartitionLeader leader,
      ReplicationContext site,
      long replicaStartNanos,
      SynchronousGate gate,
      Runnable onStopped) {
    this.replicaStartNanos = replicaStartNanos;
    this.state = PartitionMigration.loadState(leader);
    this.context = new LeaderContext(leader, state, site);
    this.onStopped = onStopped;
    state
        .source
        .sinks
        .values()
        .forEach(sink -> sink.closeRuns(leader.getPendingState().getState().position()));
    storedClockOffset = state.clockOffset;
    if (state.convertTimes(context.getClock(), site.peerClocks())) {
      leader.getScheduler().execute(() -> context.commitState(() -> {}));
    }
    restore = new PartitionRestore(context);
    repairs = new GroupRepairs(context);
    repairFinisher = new RepairFinisher(leader, new DivergedKeys(context), context::commitState);
    synchronousWrites =
        gate.beginLeadership(
            context,
            () -> getRole() instanceof SourceRole source ? source.listConfirmations() : List.of());
    lostWrites = new LostWriteRequests(context, synchronousWrites, this::findInboundSession);
    dispatcher = new PacketDispatcher(context, this::getRole);
    status = new StatusReporter(context, this::getRole, this);
    view = new LeaderView(context, this::getRole);
    role = createRole();
    leader.getScheduler().scheduleRepeatedly(TICK_INTERVAL, this::runTick);
  }

  @Override
  public @Nullable Failure getWriteFailure() {
    if (!state.mayServe() || context.getReplica().isWithheld()) {
      return Failure.LOADING;
    }
    Failure roleFailure =
        switch (role) {
          case PendingRole _, CandidateRole _ -> Failure.UNAVAILABLE;
          case SourceRole source -> source.isAcceptingWrites() ? null : source.getWriteFailure();
          case SinkRole _ -> Failure.READ_ONLY;
        };
    // Another thread ends a drain and raises the epoch in one directive, so the epoch is read last.
    SiteDirective directive = context.getDirective();
    boolean fenced =
        directive.epoch() > state.epoch && !EpochTransitions.isRaise(context, directive);
    return fenced ? Failure.UNAVAILABLE : roleFailure;
  }

  @Override
  public void observeWrites(WriteSet writes) {
    if (writes.beginsFlush()) {
      state.takeover.flushEpoch = state.epoch;
      MissedRemovals.recordFlush(context);
      context.addStateToEntry();
    }
    if (role instanceof SourceRole
        && writes.getMergedWriteCount() > 0
        && context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5) {
      context
          .getEntryBuilder()
          .setState(
              context.getPendingState().getState().addMergedWrites(writes.getMergedWriteCount()));
    }
    if (role instanceof SourceRole source && !writes.getConfirmedKeys().isEmpty()) {
      source.getUnchangedWriteVersions().rewriteKeyIfAtRisk(writes);
      writes.getConfirmedKeys().forEach(key -> MissedRemovals.recordRemoval(context, key));
    }
  }

  @Override
  public boolean mayMarkExpiry() {
    return context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5;
  }

  @Override
  public void onEntriesApplied() {
    repairFinisher.advanceRepairs();
    advanceRole();
    if (role instanceof SourceRole source) {
      source.enforceQueueBound();
    }
    synchronousWrites.requestConfirmations();
    view.reportProgress();
  }

  @Override
  public void onLeadershipLost() {
    openRequests.forEach(
        request ->
            request.completeExceptionally(
                new ReplicationControl.NotLeaderException(context.getReplica().getPartition())));
    role.stopRole();
    lostWrites.stopRequests();
    role = new PendingRole(PendingRole.Cause.EPOCH_CHANGE);
    onStopped.run();
    view.reportLeadershipLoss();
  }

  /** The next leader reports lag from the last checkpoint until its sessions have started. */
  void prepareLeadershipTransfer() {
    if (role instanceof SourceRole source) {
      context.getScheduler().runTask(source::commitSinkProgress);
    }
  }

  LostWriteRequests getLostWrites() {
    return lostWrites;
  }

  StatusReporter getStatusReporter() {
    return status;
  }

  /** Thread-safe. */
  LeaderView getView() {
    return view;
  }

  LeaderContext getContext() {
    return context;
  }

  SinkTracker getSink(String name) {
    if (role instanceof SourceRole source) {
      return source.getSink(name);
    }
    throw new RequestRefusedException(
        "site " + context.getConfig().siteName() + " is not the source",
        /* retryable= */ !(role instanceof SinkRole));
  }

  /**
   * Runs an operator's request, and fails {@code result} if it is refused or leadership ends first.
   */
  void serveRequest(CompletableFuture<?> result, Runnable request) {
    openRequests.removeIf(CompletableFuture::isDone);
    openRequests.add(result);
    try {
      context.getScheduler().runTask(request);
    } catch (RequestRefusedException refusal) {
      result.completeExceptionally(refusal);
    }
  }

  void receivePacket(String remoteSite, Packet packet) {
    context.getScheduler().runTask(() -> dispatcher.receivePacket(remoteSite, packet));
    context.getScheduler().runTask(synchronousWrites::confirmWrites);
    view.reportProgress();
  }

  void recordDrain(long revision, CompletableFuture<Boolean> result) {
    state.source.drainRevision = Math.max(state.source.drainRevision, revision);
    context.commitState(() -> result.complete(true));
  }

  /** See {@link ReplicationControl#probePartition}. */
  void probePartition(CompletableFuture<PartitionAnswer> result) {
    runWhen(
        () -> !isMigrating(),
        () -> context.getScheduler().confirmLeadership(() -> result.complete(status.getAnswer())));
  }

  /** See {@link ReplicationControl#promiseEpoch}. */
  void promiseEpoch(long epoch, CompletableFuture<PartitionAnswer> result) {
    requireNoRestore();
    runWhen(
        () -> !isMigrating() && Math.max(state.epoch, context.getDirective().epoch()) >= epoch,
        () -> {
          followDirective(context.getDirective());
          // A fenced source ends its period in a second entry.
          runAfterPendingEntries(
              () ->
                  runAfterPendingEntries(
                      () ->
                          runWhen(repairs::isSettled, () -> result.complete(status.getAnswer()))));
        });
  }

  /** See {@link ReplicationControl#forkEpoch}. */
  void forkEpoch(
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      CompletableFuture<ForkProgress> result) {
    requireNoRestore();
    if (state.epoch >= request.epoch() && role instanceof SourceRole) {
      result.complete(ForkProgress.FORKED);
    } else if (state.epoch > request.epoch()
        || (state.epoch == request.epoch() && !context.isSourceSite())) {
      throw new RequestRefusedException(
          "it has promised epoch %s of %s"
              .formatted(Epochs.formatEpoch(state.epoch), state.sourceSite));
    } else if (state.epoch == request.epoch() && role instanceof CandidateRole candidate) {
      ForkProgress progress = candidate.planFork(request, answers);
      advanceRole();
      runWhen(
          () -> !(role instanceof PendingRole pending) || pending.isApplied(),
          () -> result.complete(role instanceof SourceRole ? ForkProgress.FORKED : progress));
    } else {
      result.complete(
          new ForkProgress(
              false,
              role instanceof PendingRole pending
                  ? pending.getDescription()
                  : "it has not promised the epoch yet"));
    }
  }

  /** See {@link ReplicationControl#admitLearner}. */
  void admitLearner(long epoch, CompletableFuture<Boolean> result) {
    if (state.epoch == epoch
        && role instanceof SinkRole
        && context.getPositions().isExactInPromisedEpoch()) {
      state.learner = false;
    }
    boolean voter = state.hasData();
    context.commitState(() -> result.complete(voter));
  }

  /** See {@link ReplicationControl#prepareCreation}. */
  void prepareCreation(CompletableFuture<Boolean> result) {
    if (state.epoch == Epochs.NONE) {
      state.sourceSite = context.getConfig().siteName();
    }
    context.commitState(() -> result.complete(true));
  }

  /** See {@link ReplicationControl#createPartition}. */
  void createPartition(long epoch, CompletableFuture<Boolean> result) {
    requireNoRestore();
    if (epoch == Epochs.NONE || epoch < state.epoch || epoch <= state.history.getLastEpoch()) {
      state.learner &= !SlotGroupMap.listSlotGroups().allMatch(state::hasPosition);
      context.commitState(() -> result.complete(true));
      return;
    }
    var waiting = new PendingRole(PendingRole.Cause.EPOCH_CHANGE);
    replaceRole(waiting);
    repairs.discardChanges();
    context.commitState(
        () ->
            runWhen(
                repairs::isSettled,
                () -> {
                  if (role.equals(waiting)) {
                    changeRole(() -> EpochTransitions.createSource(context, epoch));
                  }
                  context.getEntryBuilder().commitEntry(() -> result.complete(true));
                }));
  }

  /** Completes {@code result}, once the step is durable, with whether the restore has finished. */
  void runRestoreStep(RestoreStep step, CompletableFuture<Boolean> result) {
    if (restore.hasFinished(step.restoreId())) {
      context.commitState(() -> result.complete(true));
      return;
    }
    switch (step) {
      case RestoreStep.Begin begin -> {
        restore.requireEmpty(begin.restoreId());
        if (!begin.dryRun()) {
          replaceRole(new PendingRole(PendingRole.Cause.RESTORE));
          restore.beginLoading(begin.restoreId());
        }
        context.commitState(() -> result.complete(false));
      }
      case RestoreStep.Install install -> {
        restore.installFiles(install);
        context.getEntryBuilder().commitEntry(() -> result.complete(false));
      }
      case RestoreStep.Load part -> {
        if (restore.loadPart(part)) {
          context.getEntryBuilder().commitEntry(() -> result.complete(false));
        } else {
          result.complete(false);
        }
      }
      case RestoreStep.Finish finish -> {
        restore.finishLoading(finish);
        changeRole(() -> {});
        context.getEntryBuilder().commitEntry(() -> result.complete(true));
      }
    }
  }

  private SiteRole getRole() {
    return role;
  }

  private @Nullable InboundSession findInboundSession() {
    return role instanceof SinkRole sink ? sink.getSession() : null;
  }

  private boolean isMigrating() {
    return role instanceof PendingRole pending && pending.getCause() == PendingRole.Cause.MIGRATION;
  }

  private void requireNoRestore() {
    if (restore.isLoading()) {
      throw new RequestRefusedException(LoadingCause.RESTORING.getDescription());
    }
  }

  private void runWhen(BooleanSupplier condition, Runnable action) {
    BooleanSupplier attempt =
        () -> {
          boolean ready = condition.getAsBoolean();
          if (ready) {
            action.run();
          }
          return ready;
        };
    if (!attempt.getAsBoolean()) {
      waitingRequests.add(attempt);
    }
  }

  private void runTick() {
    repairFinisher.advanceRepairs();
    lostWrites.runTick();
    SiteDirective directive = context.getDirective();
    // An empty partition of the source becomes one only by a creation or a promotion.
    if (!state.history.isEmpty()
        || !directive.sourceSite().equals(context.getConfig().siteName())) {
      followDirective(directive);
    }
    storeClockOffset();

    role.runTick();
    advanceRole();
    dispatcher.runTick();
    synchronousWrites.runTick(!isExposedToPromotion());
    view.runTick();
  }

  /**
   * Returns whether a promotion could lose an unconfirmed write that this partition still serves.
   */
  private boolean isExposedToPromotion() {
    InboundSession session = findInboundSession();
    if (session != null && session.isStarted()) {
      return context.getAppliedState().role() != PartitionRole.SINK || state.hasDivergence();
    }
    return !(role instanceof SourceRole) || !state.source.sinks.isEmpty();
  }

  /** Promises the epoch of {@code directive}, or raises a source to it, if it is higher. */
  private void followDirective(SiteDirective directive) {
    if (directive.epoch() <= state.epoch || restore.isLoading() || isMigrating()) {
      return;
    }
    long formerEpoch = state.epoch;
    boolean source = context.getPendingState().getState().role() == PartitionRole.SOURCE;
    if (!EpochTransitions.isRaise(context, directive)) {
      changeRole(() -> EpochTransitions.promiseEpoch(context, directive));
    } else if (role instanceof SourceRole) {
      // Later writes follow this entry in the log, so none has to wait for it.
      role.stopRole();
      EpochTransitions.raiseEpoch(context, directive);
      context.commitState(() -> {});
      role = createRole();
      logEpoch();
    }
    if (source && state.epoch > formerEpoch) {
      runAfterPendingEntries(
          () -> {
            EpochTransitions.extendClosedPeriod(context, formerEpoch);
            context.commitState(() -> {});
          });
    }
  }

  private void runAfterPendingEntries(Runnable task) {
    context.getEntryBuilder().commitEntry(() -> context.getScheduler().execute(task));
  }

  /** Takes the steps that have waited for entries. */
  private void advanceRole() {
    CandidateRole.Plan plan =
        role instanceof CandidateRole candidate ? candidate.findCompletePlan() : null;
    if (plan != null && context.getDirective().epoch() <= state.epoch) {
      changeRole(
          () -> {
            EpochTransitions.forkEpoch(context, plan.request(), plan.answers(), plan.choice());
            synchronousWrites.recordFork();
          });
    } else if (role instanceof PendingRole pending && pending.isApplied() && !isUnsettledSource()) {
      role = createRole();
    }
    if (!waitingRequests.isEmpty()) {
      List<BooleanSupplier> requests = new ArrayList<>(waitingRequests);
      waitingRequests.clear();
      requests.stream()
          .filter(request -> !request.getAsBoolean())
          .forEachOrdered(waitingRequests::add);
    }
  }

  /** Ends the role, and commits {@code transition}. The next role starts once that is applied. */
  private void changeRole(Runnable transition) {
    var pending = new PendingRole(PendingRole.Cause.EPOCH_CHANGE);
    replaceRole(pending);
    transition.run();
    context.commitState(pending::recordApplied);
    logEpoch();
  }

  private void replaceRole(SiteRole next) {
    role.stopRole();
    role = next;
  }

  private void logEpoch() {
    PartitionState partition = context.getPendingState().getState();
    LOGGER.info(
        "partition={} has promised epoch={} of {}, and has role={} at position={}",
        context.getReplica().getPartition(),
        Epochs.formatEpoch(state.epoch),
        state.sourceSite,
        partition.role(),
        partition.position());
  }

  /** The keys that a fork has replaced are listed before a client can write them. */
  private boolean isUnsettledSource() {
    return context.getPendingState().getState().role() == PartitionRole.SOURCE
        && !repairs.isSettled();
  }

  private SiteRole createRole() {
    state.compensateClockStep(context.getClock());
    if (state.tableMigration != null) {
      var migration = new PendingRole(PendingRole.Cause.MIGRATION);
      context
          .getScheduler()
          .execute(() -> PartitionMigration.migrateTables(context, migration::recordApplied));
      return migration;
    }
    if (restore.isLoading()) {
      return new PendingRole(PendingRole.Cause.RESTORE);
    }
    if (isUnsettledSource()) {
      var pending = new PendingRole(PendingRole.Cause.EPOCH_CHANGE);
      pending.recordApplied();
      return pending;
    }
    if (context.getPendingState().getState().role() == PartitionRole.SOURCE) {
      return new SourceRole(
          context, new RestartBarrier(context, replicaStartNanos), synchronousWrites);
    }
    return context.isSourceSite() && state.epoch != Epochs.NONE
        ? new CandidateRole(context)
        : new SinkRole(context);
  }

  /**
   * A disconnected sink commits nothing else, and a leader on another machine would miss a step.
   */
  private void storeClockOffset() {
    state.compensateClockStep(context.getClock());
    if (!state.history.isEmpty() && !state.clockOffset.equals(storedClockOffset)) {
      storedClockOffset = state.clockOffset;
      context.commitState(() -> {});
    }
  }
}

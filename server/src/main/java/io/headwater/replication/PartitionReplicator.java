package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.partition.Leader;
import io.headwater.partition.LeaderListener;
import io.headwater.partition.PartitionState;
import io.headwater.partition.RepairFinisher;
import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.backup.PartitionRestore;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.lostwrites.DivergedKeys;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.Probe;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.ClockOffset;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.takeover.ClaimGate;
import io.headwater.replication.takeover.EpochTransitions;
import io.headwater.replication.takeover.LossWindows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a partition's leader in the role of the highest epoch that it knows, and routes packets to
 * that role.
 */
final class PartitionReplicator implements LeaderListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplicator.class);
  static final Duration TICK_INTERVAL = Duration.ofMillis(25);
  private static final Duration EPOCH_REPORT_INTERVAL = Duration.ofMillis(200);

  /** How long a status waits for a majority, well within the timeout of its caller. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(250);

  private final LeaderContext context;
  private final ReplicationState state;
  private final PartitionRestore restore;
  private final RepairFinisher repairFinisher;

  private final LostWriteRequests lostWrites;
  private final ClaimGate gate;
  private final long replicaStartMillis;
  private final Runnable onStopped;
  private final LeaderView view;
  private final List<CompletableFuture<?>> openRequests = new ArrayList<>();

  /** Null while an epoch change is being committed or a backup is being loaded. */
  private @Nullable SiteRole role;

  private long lastEpochReportNanos;
  private ClockOffset storedClockOffset;

  PartitionReplicator(
      Leader leader, ReplicationContext site, long replicaStartMillis, Runnable onStopped) {
    this.replicaStartMillis = replicaStartMillis;
    this.state = ReplicationState.decodeState(leader.getReplica().getAppliedReplicationState());
    this.context = new LeaderContext(leader, state, site);
    this.onStopped = onStopped;
    this.lastEpochReportNanos = context.getNanoTime() - EPOCH_REPORT_INTERVAL.toNanos();
    state.source.sinks.values().forEach(sink -> sink.closeRuns(leader.getState().position()));
    storedClockOffset = state.clockOffset;
    state.clockOffset = storedClockOffset.convertOrigin(context.getClock(), site.peerClocks());
    state.compensateClockStep(context.getClock());
    if (state.discardFutureTimes(context.getClock())) {
      leader.execute(() -> context.commitState(() -> {}));
    }
    restore = new PartitionRestore(context);
    repairFinisher = new RepairFinisher(leader, new DivergedKeys(context), context::commitState);

    lostWrites = new LostWriteRequests(context, this::findInboundSession);
    gate = new ClaimGate(context);
    view = new LeaderView(context, () -> role);
    role = restore.isLoading() ? null : createRole();
    leader.scheduleRepeatedly(TICK_INTERVAL, this::runTick);
  }

  @Override
  public @Nullable Failure getWriteFailure() {
    if (!state.isReadable() || context.getReplica().isWithheld()) {
      return Failure.LOADING;
    }
    Failure roleFailure =
        switch (role) {
          case null -> Failure.UNAVAILABLE;
          case SourceRole source -> source.isAcceptingWrites() ? null : source.getWriteFailure();
          case SinkRole _ -> Failure.READ_ONLY;
        };
    // Another thread ends a drain and raises the epoch in one directive, so the epoch is read last.
    return context.getDirective().epoch() > state.epoch || state.epoch == Epochs.NONE
        ? Failure.UNAVAILABLE
        : roleFailure;
  }

  @Override
  public void onUnchangedWrite(Key key) {
    if (role instanceof SourceRole) {
      MissedRemovals.recordRemoval(context, key);
    }
  }

  @Override
  public void onFlush() {
    state.takeover.flushEpoch = state.epoch;
    context.addStateToEntry();
  }

  @Override
  public void onEntriesApplied() {
    repairFinisher.advanceRepairs();
    if (role instanceof SourceRole source) {
      source.enforceQueueBound();
    }
    view.reportProgress();
  }

  @Override
  public void onLeadershipLost() {
    openRequests.forEach(
        request ->
            request.completeExceptionally(
                new ReplicationControl.NotLeaderException(context.getReplica().getPartition())));
    stopRole();
    onStopped.run();
    view.reportLeadershipLoss();
  }

  /** The next leader reports lag from the last checkpoint until its sessions have started. */
  void prepareLeadershipTransfer() {
    if (role instanceof SourceRole source) {
      context.leader().runTask(source::commitSinkProgress);
    }
  }

  LostWriteRequests getLostWrites() {
    return lostWrites;
  }

  /** Thread-safe. */
  LeaderView getView() {
    return view;
  }

  LeaderContext getContext() {
    return context;
  }

  /**
   * Runs an operator's request, and fails {@code result} if it is refused or leadership ends first.
   */
  void serveRequest(CompletableFuture<?> result, Runnable request) {
    openRequests.removeIf(CompletableFuture::isDone);
    openRequests.add(result);
    try {
      context.leader().runTask(request);
    } catch (RequestRefusedException refusal) {
      result.completeExceptionally(refusal);
    }
  }

  void recordDrain(long revision, CompletableFuture<Boolean> result) {
    state.source.drainRevision = Math.max(state.source.drainRevision, revision);
    context.commitState(() -> result.complete(true));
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
    if (restore.isLoading()) {
      throw new RequestRefusedException(LoadingCause.RESTORING.getDescription());
    }
    state.entriesLost = false;
    if (!state.seeded && epoch > state.epoch) {
      changeEpoch(epoch, context.getConfig().siteName(), () -> {});
    }
    context.commitState(() -> result.complete(true));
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
          stopRole();
          restore.beginLoading(begin.restoreId());
        }
        context.commitState(() -> result.complete(false));
      }
      case RestoreStep.Install install -> {
        restore.installFiles(install);
        context.leader().commitEntry(() -> result.complete(false));
      }
      case RestoreStep.Load part -> {
        if (restore.loadPart(part)) {
          context.leader().commitEntry(() -> result.complete(false));
        } else {
          result.complete(false);
        }
      }
      case RestoreStep.Finish finish -> {
        restore.finishLoading(finish);
        long epoch = state.epoch;
        context.commitState(
            () -> {
              if (state.epoch == epoch) {
                role = createRole();
              }
              result.complete(true);
            });
      }
    }
  }

  SinkTracker getSink(String name) {
    if (role instanceof SourceRole source) {
      return source.getSink(name);
    }
    throw new RequestRefusedException(
        "site " + context.getConfig().siteName() + " is not the source");
  }

  private @Nullable InboundSession findInboundSession() {
    return role instanceof SinkRole sink ? sink.getSession() : null;
  }

  /** A deposed leader does not know the writes that its successor has acknowledged. */
  void reportStatus(CompletableFuture<ReplicationStatus> result) {
    if (!(role instanceof SourceRole)) {
      result.complete(getStatus(/* leadershipConfirmed= */ false));
      return;
    }
    context
        .leader()
        .confirmLeadership(() -> result.complete(getStatus(/* leadershipConfirmed= */ true)));
    context
        .getReplica()
        .getScheduler()
        .schedule(
            CONFIRMATION_TIMEOUT,
            () -> {
              if (!result.isDone()) {
                result.complete(getStatus(/* leadershipConfirmed= */ false));
              }
            });
  }

  private ReplicationStatus getStatus(boolean leadershipConfirmed) {
    PartitionState applied = context.getAppliedState();
    ReplicationState durable = readDurableState();
    ReplicationStatus.Progress upstream = null;
    List<ReplicationStatus.Sink> sinks = List.of();
    ReplicationStatus.Promotion promotion = null;
    if (role instanceof SourceRole source) {
      sinks = source.getSinkStatuses();
      promotion = LossWindows.describePromotion(durable);
    } else if (role instanceof SinkRole sink) {
      upstream = sink.getProgress(durable);
    } else {
      upstream =
          SinkRole.describeProgress(
              ReplicationStatus.State.DISCONNECTED,
              restore.isLoading() ? "a restore is loading a backup" : "the epoch is changing",
              Watermark.convertWallTime(durable.sink.completeThroughMillis, context.getClock()),
              durable.coverage,
              context.getClock(),
              null);
    }
    LoadingCause loadingCause = LoadingCause.findCause(context, durable);

    boolean writeInProgress =
        applied.role() == Role.SOURCE
            && !context.leader().getState().position().equals(applied.position())
            && (role instanceof SourceRole source
                ? source.isDraining()
                : context.getDirective().draining());
    return new ReplicationStatus(
        durable.epoch,
        durable.sourceSite,
        applied.position(),
        leadershipConfirmed,
        durable.hasData() && !context.getReplica().isWithheld(),
        loadingCause,
        getWriteFailure() == null || writeInProgress,
        context.getStore().getKeyCount(),
        applied.getQueueBytes() + context.getReplica().getRetainedSnapshot().getRetainedBytes(),
        context.getStore().getTombstoneBytes(),
        durable.incidents.countWrites(),
        upstream,
        sinks,
        promotion);
  }

  TakeoverStatus getTakeoverStatus() {
    ReplicationState durable = readDurableState();
    return new TakeoverStatus(
        getStatus(/* leadershipConfirmed= */ false),
        role == null ? List.of() : role.listPeers(),
        state.takeover.holdsOwnWrites(context.leader().getState().position()),
        durable.restorePending && durable.seeded && context.getAppliedState().role() != Role.SOURCE,
        LossWindows.forecastPromotion(context, durable, getClockStepMillis()));
  }

  /** Returns a copy of the applied state, corrected for a clock step that is not committed yet. */
  private ReplicationState readDurableState() {
    ReplicationState durable =
        ReplicationState.decodeState(context.getReplica().getAppliedReplicationState());
    durable.clockOffset =
        durable.clockOffset.convertOrigin(context.getClock(), context.site().peerClocks());
    durable.compensateClockStep(context.getClock());
    return durable;
  }

  private long getClockStepMillis() {
    return role instanceof SinkRole sink ? sink.getClockStepMillis() : 0;
  }

  void receivePacket(String remoteSite, Packet packet) {
    if (context.getDirective().findRemoteSite(remoteSite) == null || restore.isLoading()) {
      return;
    }
    context
        .leader()
        .runTask(
            () -> {
              switch (decodeMessage(remoteSite, packet)) {
                case null -> {}
                case SourceMessage.Open open -> receiveOpen(remoteSite, packet, open);
                case Probe probe -> answerProbe(remoteSite, packet, probe);
                case SinkMessage.Announce announce -> receiveAnnouncement(announce);
                case SourceMessage message -> {
                  if (role instanceof SinkRole sink) {
                    sink.receiveMessage(remoteSite, packet, message);
                  } else {
                    sendReply(remoteSite, packet, new SinkMessage.Reset());
                  }
                }
                case SinkMessage message -> {
                  if (role instanceof SourceRole source) {
                    source.receiveMessage(remoteSite, packet, message);
                  }
                }
              }
            });
    view.reportProgress();
  }

  private static @Nullable Message decodeMessage(String remoteSite, Packet packet) {
    try {
      return Message.decodeMessage(packet.control());
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} dropped a packet from {}: {}",
          packet.partition(),
          remoteSite,
          exception.getMessage());
      return null;
    }
  }

  private void runTick() {
    repairFinisher.advanceRepairs();
    SiteDirective directive = context.getDirective();
    lostWrites.runTick();
    if (directive.epoch() > state.epoch && !restore.isLoading() && !isSourceWithoutData()) {
      changeEpoch(directive.epoch(), directive.sourceSite(), () -> {});
    } else if (role != null) {
      storeClockOffset();
      reportEpoch();
      role.runTick();
      gate.runTick();
    }
    view.runTick();
  }

  /**
   * Returns whether the site is the source although this partition lacks its data. Only an operator
   * or a later source ends that state.
   */
  private boolean isSourceWithoutData() {
    return !state.isPromotable()
        && context.getDirective().sourceSite().equals(context.getConfig().siteName());
  }

  /**
   * A disconnected sink commits nothing else, and a leader on another machine would miss a step.
   */
  private void storeClockOffset() {
    state.compensateClockStep(context.getClock());
    if (state.seeded && !state.clockOffset.equals(storedClockOffset)) {
      storedClockOffset = state.clockOffset;
      context.commitState(() -> {});
    }
  }

  private void reportEpoch() {
    if (state.epoch > context.getDirective().epoch()
        && !gate.isEpochFromBackup()
        && context.hasElapsed(EPOCH_REPORT_INTERVAL, lastEpochReportNanos)) {
      lastEpochReportNanos = context.getNanoTime();
      context.site().epochListener().onEpochObserved(state.epoch, state.sourceSite);
    }
  }

  private void receiveAnnouncement(SinkMessage.Announce announce) {
    EpochClaim claim = announce.claim();
    if (announce.rootEpoch() != state.history.getRootEpoch()
        || state.history.isEmpty()
        || claim.epoch() <= state.epoch) {
      return;
    }
    if (role instanceof SourceRole source) {
      source.recordHigherEpoch();
    }
    if (claim.sourceSite().equals(context.getConfig().siteName())) {
      gate.submitClaimForLocalSite(claim);
    } else if (gate.admitClaim(claim)) {
      changeEpoch(claim.epoch(), claim.sourceSite(), () -> {});
    }
  }

  private void answerProbe(String remoteSite, Packet packet, Probe probe) {
    boolean foreign = !state.history.isEmpty() && state.history.getRootEpoch() != probe.rootEpoch();
    boolean outdated =
        probe.epoch() < state.epoch
            || (!state.history.isEmpty() && probe.epoch() < context.getDirective().epoch());
    if (!foreign && outdated && !gate.isEpochFromBackup()) {
      // Without a claim, the next probe gets the reply: a position would end the sender's wait.
      EpochClaim claim = context.findClaim();
      if (claim != null) {
        sendReply(remoteSite, packet, new SinkMessage.Announce(probe.rootEpoch(), claim));
      }
      return;
    }
    Runnable sendPosition =
        () -> {
          Version position = context.getAppliedState().position();
          sendReply(
              remoteSite,
              packet,
              foreign
                  ? new SinkMessage.ProbeReply(Version.ZERO, Version.ZERO, 0, false)
                  : new SinkMessage.ProbeReply(
                      state.coverage.getCompletePosition(position),
                      position,
                      state.sink.runId,
                      state.isLastEpochKnownTo(remoteSite, probe.epoch())));
        };
    if (role instanceof SinkRole sink && sink.isReceivingSession()) {
      // The session's replies wait for the disk. An earlier reply would blame the relay for a
      // stall.
      context.leader().commitEntry(sendPosition);
    } else {
      // A deposed leader would report less than its successor has confirmed.
      context.leader().confirmLeadership(sendPosition);
    }
  }

  private void receiveOpen(String remoteSite, Packet packet, SourceMessage.Open open) {
    long epoch = open.history().getLastEpoch();
    boolean foreign =
        !state.history.isEmpty() && state.history.getRootEpoch() != open.history().getRootEpoch();
    // A former source that was re-created empty has nothing to lose, and rejoins without an
    // operator.
    boolean unwritten =
        state.takeover.isOwnEpoch(state.history.getLastEpoch())
            && context.leader().getState().position().sequence() == 0
            && Epochs.getNumber(epoch) > Epochs.getNumber(state.history.getLastEpoch());
    boolean reset =
        (open.resetId() != 0 && open.resetId() != state.sink.resetId) || (foreign && unwritten);
    SiteDirective directive = context.getDirective();
    if (isSourceWithoutData() && epoch < directive.epoch()) {
      // A former source must not fill this partition with its stale data.
      sendReply(
          remoteSite,
          packet,
          new SinkMessage.Announce(
              open.history().getRootEpoch(),
              io.headwater.replication.protocol.EpochClaim.createFollowed(
                  directive.epoch(), directive.sourceSite())));
    } else if (foreign && !reset) {
      sendReply(
          remoteSite,
          packet,
          new SinkMessage.Refuse(
              "it holds the data of another deployment, perhaps the only copy; compare the key counts of both sites and see the runbook \"Lost data\"",
              state.epoch));
    } else if (epoch < state.epoch && gate.isEpochFromBackup()) {
      sendReply(
          remoteSite,
          packet,
          new SinkMessage.Refuse(
              "it was seeded from a backup of epoch %s, which this source has not followed; if this is the current source, seed it from one of its backups, or run `sink reset`"
                  .formatted(Epochs.formatEpoch(state.epoch)),
              state.epoch));
    } else if (!foreign && epoch < state.epoch) {
      EpochClaim claim = context.findClaim();
      sendReply(
          remoteSite,
          packet,
          claim == null
              ? new SinkMessage.Reset()
              : new SinkMessage.Announce(open.history().getRootEpoch(), claim));
    } else if (epoch < state.epoch || (reset && epoch <= state.history.getLastEpoch())) {
      sendReply(
          remoteSite,
          packet,
          new SinkMessage.Refuse("its reset needs a higher epoch", state.epoch));
    } else if (!open.claim().isFollowed()
        && (gate.lacksEpoch() || (foreign && unwritten && open.resetId() == 0))) {
      sendReply(remoteSite, packet, ClaimGate.ABSTENTION);
    } else {
      acceptOpen(remoteSite, packet, open, reset);
    }
  }

  /** Opens the session once both the partition and the site's metadata are in its epoch. */
  private void acceptOpen(
      String remoteSite, Packet packet, SourceMessage.Open open, boolean reset) {
    long epoch = open.history().getLastEpoch();
    Runnable retry = () -> receiveOpen(remoteSite, packet, open);
    SinkMessage.Refuse refusal = gate.findRefusal(open.claim());
    // Only a reset of another deployment's data has no epoch to compare the claim with.
    boolean foreignReset = reset && state.history.getRootEpoch() != open.history().getRootEpoch();
    if (epoch > state.epoch && (foreignReset || gate.admitClaim(open.claim()))) {
      changeEpoch(epoch, remoteSite, retry);
    } else if (epoch > state.epoch && refusal != null) {
      sendReply(remoteSite, packet, refusal);
    } else if (epoch > state.epoch || !gate.isRecorded(epoch)) {
      gate.deferOpen(open.claim(), retry);
    } else if (role instanceof SinkRole sink && remoteSite.equals(state.sourceSite)) {
      gate.discardDeferredOpen();
      sink.openSession(packet, open, reset);
    } else {
      sendReply(remoteSite, packet, new SinkMessage.Reset());
    }
  }

  private void sendReply(String remoteSite, Packet request, SinkMessage reply) {
    context.createChannel(remoteSite, request.sessionId()).sendMessage(reply);
  }

  private void changeEpoch(long epoch, String sourceSite, Runnable onChanged) {
    GroupRepairs repairs = new GroupRepairs(context);
    if (!repairs.isSettled() || context.leader().getState().getUnpublishedGroups() != 0) {
      // The records are restored first. The cause of this call recurs.
      if (repairs.isSettled() && role instanceof SinkRole sink) {
        sink.closeSession();
        repairs.discardChanges();
        context.commitState(() -> {});
      }
      return;
    }
    long clockStepMillis = getClockStepMillis();
    stopRole();
    EpochTransitions.changeEpoch(context, epoch, sourceSite, clockStepMillis);

    LOGGER.info(
        "partition={} enters epoch={} of source {} at position={}",
        context.getReplica().getPartition(),
        Epochs.formatEpoch(epoch),
        sourceSite,
        context.leader().getState().position());
    context.commitState(
        () -> {
          if (state.epoch == epoch && !restore.isLoading()) {
            role = createRole();
            reportEpoch();
            onChanged.run();
          }
        });
  }

  private SiteRole createRole() {
    state.compensateClockStep(context.getClock());
    return context.leader().getState().role() == Role.SOURCE
        ? new SourceRole(context, new RestartBarrier(context, replicaStartMillis))
        : new SinkRole(context);
  }

  private void stopRole() {
    if (role != null) {
      role.stopRole();
      role = null;
    }
  }
}

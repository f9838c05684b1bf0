package io.headwater.replication;

import io.headwater.partition.LeaderListener;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.takeover.LossWindows;
import io.headwater.replication.takeover.PartitionAnswer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes the applied state of a leader. */
final class StatusReporter {
  /** How long a status waits for a majority, well within the timeout of its caller. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(250);

  private final LeaderContext context;
  private final Supplier<SiteRole> role;
  private final LeaderListener writeAdmission;

  StatusReporter(LeaderContext context, Supplier<SiteRole> role, LeaderListener writeAdmission) {
    this.context = context;
    this.role = role;
    this.writeAdmission = writeAdmission;
  }

  /** A deposed leader does not know the writes that its successor has acknowledged. */
  void reportStatus(CompletableFuture<ReplicationStatus> result) {
    if (!(role.get() instanceof SourceRole)) {
      result.complete(getStatus(/* leadershipConfirmed= */ false));
      return;
    }
    context
        .getScheduler()
        .confirmLeadership(() -> result.complete(getStatus(/* leadershipConfirmed= */ true)));
    context
        .getReplica()
        .getScheduler()
        .getPriorityView()
        .schedule(
            CONFIRMATION_TIMEOUT,
            () -> {
              if (!result.isDone()) {
                result.complete(getStatus(/* leadershipConfirmed= */ false));
              }
            });
  }

  TakeoverStatus getTakeoverStatus() {
    ReplicationState durable = readDurableState();
    PartitionState applied = context.getAppliedState();
    return new TakeoverStatus(
        getStatus(/* leadershipConfirmed= */ false),
        role.get().listPeers(),
        !durable.hasData() || context.getReplica().isWithheld(),
        new GroupPositions(durable, applied).isExactInPromisedEpoch() && applied.isSettled(),
        role.get() instanceof SourceRole,
        applied.getQuarantinedKeyCount(),
        durable.history.getRootEpoch(),
        durable.sink.resetId);
  }

  PartitionAnswer getAnswer() {
    return PartitionAnswer.describePartition(context, readDurableState());
  }

  private ReplicationStatus getStatus(boolean leadershipConfirmed) {
    PartitionState applied = context.getAppliedState();
    ReplicationState durable = readDurableState();
    SourceRole source = role.get() instanceof SourceRole current ? current : null;
    boolean writeInProgress =
        applied.role() == PartitionRole.SOURCE
            && !context.getPendingState().getState().position().equals(applied.position())
            && (source != null ? source.isDraining() : context.getDirective().draining());
    return new ReplicationStatus(
        durable.epoch,
        durable.sourceSite,
        applied.position(),
        leadershipConfirmed,
        durable.mayServe() && !context.getReplica().isWithheld(),
        LoadingCause.findCause(context, durable),
        writeAdmission.getWriteFailure() == null || writeInProgress,
        context.getStore().getKeyCount() - applied.getUnpublishedKeyCount(),
        applied.getQueueBytes() + context.getReplica().getRetainedSnapshot().getRetainedBytes(),
        context.getStore().getTombstoneBytes(),
        durable.incidents.countWrites(context.getAppliedState()),
        describeUpstream(durable),
        source == null ? List.of() : source.getSinkStatuses(),
        source == null
            ? null
            : LossWindows.describePromotion(
                durable.history,
                context.state().takeover.ownEpochs.getFirst(),
                context.getDirective()::isMember,
                context.getClock().getWallTimeMillis()));
  }

  private ReplicationStatus.@Nullable Progress describeUpstream(ReplicationState durable) {
    return switch (role.get()) {
      case SourceRole _ -> null;
      case SinkRole sink -> sink.getProgress(durable);
      case CandidateRole _ ->
          describeDisconnection(durable, "this site is the candidate of a promotion");
      case PendingRole pending -> describeDisconnection(durable, pending.getDescription());
    };
  }

  private ReplicationStatus.Progress describeDisconnection(ReplicationState durable, String cause) {
    return SinkRole.describeProgress(
        ReplicationStatus.State.DISCONNECTED,
        cause,
        Watermark.convertWallTime(durable.sink.completeThroughMillis, context.getClock()),
        durable.coverage,
        context.getClock(),
        null);
  }

  /** Returns a copy of the applied state, corrected for a clock step that is not committed yet. */
  private ReplicationState readDurableState() {
    ReplicationState durable =
        ReplicationStateReader.decodeState(context.getReplica().getAppliedReplicationState());
    var _ = durable.convertTimes(context.getClock(), context.site().peerClocks());
    return durable;
  }
}

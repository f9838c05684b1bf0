package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.InflatedDeltas;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.InboundBatches;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.takeover.LossWindows;
import io.headwater.transport.ClusterVersionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sink's side of a session until its stream starts: Open and Start. */
final class InboundHandshake {
  /** With a lower free share of its disk reserve, a sink stops growing. */
  private static final double MIN_RESERVE_SHARE = 0.5;

  private static final double MIN_REJOIN_RESERVE_SHARE = 1.0 / 16;

  private final LeaderContext context;
  private final SinkRole role;
  private final SessionChannel channel;

  private final SessionScope scope;
  private final InboundBatches batches;
  private final boolean reset;
  private final ReplicationState state;
  private SourceMessage.@Nullable Open open;
  private SinkMessage.@Nullable Hello hello;
  private boolean started;

  InboundHandshake(
      LeaderContext context,
      SinkRole role,
      SessionChannel channel,
      SessionScope scope,
      InboundBatches batches,
      boolean reset) {
    this.context = context;
    this.role = role;
    this.channel = channel;

    this.scope = scope;
    this.batches = batches;
    this.reset = reset;
    this.state = context.state();
  }

  boolean isStarted() {
    return started;
  }

  /**
   * The entry proves that this replica leads, and that the previous session's entries are applied.
   */
  void evaluateOpen(SourceMessage.Open received) {
    open = received;
    if (received.joining()) {
      context.getPositions().beginJoining();
    }
    batches.requireEntry();
    batches.runAfterCommit(
        () -> {
          hello = createHello(received.history());
          channel.sendMessage(hello);
          channel.getLink().flushPackets();
        });
  }

  private SinkMessage.Hello createHello(History sourceHistory) {
    History merged = reset ? mergePeriods(sourceHistory) : mergeHistory(sourceHistory);
    return new SinkMessage.Hello(
        context.createRandomId(),
        reset ? Version.ZERO : context.getAppliedState().position(),
        reset
            ? new Coverage()
            : context.getPositions().computeCoverage(merged, _ -> merged.getHead()),
        reset ? 0 : state.sink.runId,
        merged.periods(),
        InflatedDeltas.DEFLATER_FINGERPRINT,
        scope.getHeapShareBytes(),
        isDiskFull()
            ? context.getStore().summarizeLeaves(LeafRange.ALL).recordBytes()
            : SinkMessage.Hello.NO_LIMIT,
        measureLagMillis(sourceHistory));
  }

  /** A time from the marks of another epoch says nothing about the writes of this source. */
  private long measureLagMillis(History sourceHistory) {
    Watermark completeThrough = role.getCompleteThrough();
    return !reset
            && !state.learner
            && completeThrough.wallMillis() != 0
            && state.sink.sourceTime.epoch() == sourceHistory.getLastEpoch()
            && context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5
        ? completeThrough.getAgeMillis(context.getClock())
        : SinkMessage.Hello.UNKNOWN_LAG;
  }

  /** Returns whether the source needs a new {@code Hello} to stop or to start its stream. */
  boolean isDiskStateOutdated() {
    return hello != null && (hello.isDiskFull() ? !started && !isDiskFull() : isDiskFull());
  }

  private boolean isDiskFull() {
    double freeShare = context.getConfig().freeReserveShare();
    return freeShare < MIN_RESERVE_SHARE
        && (freeShare < MIN_REJOIN_RESERVE_SHARE || !isRejoining())
        && context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5;
  }

  /** Returns whether this partition needs a stream to serve, or to list or apply lost writes. */
  private boolean isRejoining() {
    return (!state.learner
            && (context.getAppliedState().role() == PartitionRole.REJOINING
                || state.hasDivergence()))
        || state.incidents.export != null
        || state.incidents.countWrites(UnresolvedWrite.Kind.LOST) > 0
        || state.incidents.countWrites(UnresolvedWrite.Kind.CONFLICT) > 0;
  }

  /**
   * Returns the union of both histories, with the source's head and the losses that this sink
   * proves.
   */
  private History mergeHistory(History sourceHistory) {
    return LossWindows.recordPositions(
        sourceHistory
            .mergeHistory(state.history)
            .compactMarkers(context.getPositions().listReferencedBranchIds(), Version.ZERO),
        context.getPositions()::getPosition);
  }

  /** A reset keeps the periods of its deployment: only this site knows when its own have ended. */
  private History mergePeriods(History sourceHistory) {
    return state.history.getRootEpoch() == sourceHistory.getRootEpoch()
        ? sourceHistory.mergePeriods(state.history.periods())
        : sourceHistory;
  }

  /** The next session finds the changes after {@code knownThrough} diverged, and names no run. */
  void evaluateUnknownPosition(Version knownThrough) {
    if (hello == null || hello.position().epoch() != knownThrough.epoch()) {
      throw new MalformedDataException(
          "UnknownPosition with knownThrough="
              + knownThrough
              + " does not answer this session's Hello");
    }
    context.getPositions().separateChanges(knownThrough, (int) context.createRandomId());
    state.sink.runId = 0;
    batches.requireEntry();
  }

  void evaluateStart(SourceMessage.Start start) {
    if (open == null
        || hello == null
        || start.nonce() != hello.nonce()
        || hello.position().isAfter(start.position())
        || (start.position().epoch() != state.epoch
            && !(start.position().equals(hello.position()) && hello.isComplete()))) {
      throw new MalformedDataException(
          "Start at position=" + start.position() + " does not answer this session's Hello");
    }
    if (reset) {
      discardData(open);
    } else {
      History merged = mergeHistory(open.history());
      context.getPositions().followLineages(merged, _ -> merged.getHead());
      LostWriteExporter.beginExport(context);
    }
    hello.openStartGap(state.coverage, start.position());
    state.sink.runId = start.runId();
    state.takeover.formerSinks = List.of();
    PartitionState partition = context.getPendingState().getState();
    // A former source that has lost no write needs no repair.
    PartitionRole nextRole =
        reset
            ? PartitionRole.REJOINING
            : state.coverage.hasGap() ? partition.role() : PartitionRole.SINK;
    context.getEntryBuilder().setState(partition.withRole(nextRole, start.position()));
    started = true;
    finishJoining();
    batches.requireEntry();
  }

  /** A diverged group may hold changes that it has not shown, and that its repair takes back. */
  void finishJoining() {
    if (state.sink.joining && open != null && !open.joining() && !state.hasDivergence()) {
      state.sink.joining = false;
      batches.requireEntry();
    }
  }

  /**
   * Makes the partition a learner that fullsync overwrites. It lists nothing, unless it is a source
   * that was created again: only this site has the writes that it has acknowledged.
   */
  private void discardData(SourceMessage.Open resettingOpen) {
    new GroupRepairs(context).discardChanges();
    Quarantine.releaseAllKeys(context.leader());
    state.incidents.forgetQuarantinedKeys();
    long rootEpoch = state.history.getRootEpoch();
    boolean recreated =
        rootEpoch != resettingOpen.history().getRootEpoch() && state.takeover.isOwnEpoch(rootEpoch);
    HistoryPosition ownPosition = context.getPositions().getPosition(0);
    state.discardPositions();
    if (recreated && ownPosition.getSequence() > 0) {
      state.groups = SlotGroupMap.createUniform(GroupState.createForeign(ownPosition));
      LostWriteExporter.beginExport(context);
    }
    state.history = mergePeriods(resettingOpen.history());
    state.sink.resetId = resettingOpen.resetId();
    role.setCompleteThrough(Watermark.convertWallTime(0, context.getClock()));
  }
}

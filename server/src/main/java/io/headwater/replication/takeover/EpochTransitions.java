package io.headwater.replication.takeover;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.QueueCursor;
import io.headwater.record.Epochs;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkProgress;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.SiteDirective.KnownEpoch;
import io.headwater.replication.stream.GroupRepairs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The changes of a partition's role and epoch. Each changes the evaluated state, and its caller
 * commits that in one log entry.
 */
public final class EpochTransitions {
  private EpochTransitions() {}

  /** Fences all epochs below that of {@code directive}, and freezes the partition's positions. */
  public static void promiseEpoch(LeaderContext context, SiteDirective directive) {
    ReplicationState state = context.state();
    new GroupRepairs(context).discardChanges();
    state.compensateClockStep(context.getClock());
    closeUnforkedPeriods(context, directive);
    if (context.getPendingState().getState().role() == PartitionRole.SOURCE) {
      fenceSource(context, directive);
    } else if (state.learner
        || state.sink.joining
        || hasForcedEpochSinceLastMark(state, directive)) {
      // A fork that has not waited for this site may precede its time, or continue a rival's
      // branch.
      state.sink.completeThroughMillis = 0;
    }
    state.source.drainRevision = 0;
    state.epoch = directive.epoch();
    state.sourceSite = directive.sourceSite();
  }

  /**
   * Ends the period of {@code epoch} now, because writes in flight are acknowledged after its fence
   * is proposed.
   */
  public static void extendClosedPeriod(LeaderContext context, long epoch) {
    ReplicationState state = context.state();
    long nowMillis = context.getClock().getWallTimeMillis();
    state.history =
        state.history.updatePeriods(
            period ->
                period.epoch() == epoch
                    ? period.withEnd(Math.max(period.endMillis(), nowMillis))
                    : period);
  }

  /** Returns whether the partition is a source that continues in the epoch of {@code directive}. */
  public static boolean isRaise(LeaderContext context, SiteDirective directive) {
    return directive.sourceSite().equals(context.getConfig().siteName())
        && directive.sourceSinceEpoch() != Epochs.NONE
        && context.state().epoch >= directive.sourceSinceEpoch()
        && context.getPendingState().getState().role() == PartitionRole.SOURCE;
  }

  /** Continues a source in the epoch of {@code directive}, with its position and its queue. */
  public static void raiseEpoch(LeaderContext context, SiteDirective directive) {
    ReplicationState state = context.state();
    PartitionState partition = context.getPendingState().getState();
    SourceTime time = context.readSourceTime();
    var branch =
        new History.Branch(
            directive.epoch(),
            (int) context.createRandomId(),
            SlotGroupMap.computeValues(context.getPositions()::getPosition),
            time);
    closeOwnPeriod(context);
    closeUnforkedPeriods(context, directive);
    state.history =
        LossWindows.markReportedPeriods(
            LossWindows.addKnownEpochs(state.history, directive.knownEpochs())
                .appendBranch(branch)
                .mergePeriods(
                    List.of(
                        SourcePeriod.createOpen(
                            directive.epoch(), state.sourceSite, time.wallMillis()))));
    state.epoch = directive.epoch();
    state.takeover.ownEpochs.add(state.epoch);
    state.source.sinks.values().forEach(record -> record.closeRuns(partition.position()));
    enterBranch(context, branch, partition.queueStart());
  }

  /** Makes a candidate the source. All groups of {@code choice} that it has copied must be held. */
  public static void forkEpoch(
      LeaderContext context,
      PromotionRequest request,
      Map<String, PartitionAnswer> answers,
      DonorSelection.Choice choice) {
    ReplicationState state = context.state();
    GroupPositions positions = context.getPositions();
    state.compensateClockStep(context.getClock());
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              HistoryPosition fork = choice.forks().getValue(slotGroup);
              boolean copied =
                  choice.copies().stream()
                      .anyMatch(copy -> SlotGroups.containsGroup(copy.slotGroups(), slotGroup));
              // What a learner has shown before is unknown.
              return GroupState.createExact(
                  state.learner ? fork : positions.getShownPosition(slotGroup),
                  copied ? fork.version() : state.groups.getValue(slotGroup).tombstoneHorizon());
            });
    state.history =
        LossWindows.forkHistory(
            request,
            answers,
            choice,
            (int) context.createRandomId(),
            context.getClock().getWallTimeMillis());
    new GroupRepairs(context).publishHeldGroups();
    becomeSource(context);
    var progress = new InheritedProgress(state, request, answers, choice);
    for (SiteDirective.RemoteSite site : context.getDirective().remoteSites()) {
      state.source.sinks.put(site.name(), progress.createRecord(site.name()));
    }
  }

  /**
   * Makes a partition the source of {@code epoch} with whatever it holds, without asking any site.
   * No repair may be pending.
   */
  public static void createSource(LeaderContext context, long epoch) {
    ReplicationState state = context.state();
    long nowMillis = context.getClock().getWallTimeMillis();
    GroupPositions positions = context.getPositions();
    History.Branch root = state.history.findFirstBranch(state.history.getRootEpoch());
    // A group without a position derives from nothing, but stays in its deployment.
    HistoryPosition origin =
        root == null ? HistoryPosition.ZERO : new HistoryPosition(root.getStart(), root.id());
    var branch =
        new History.Branch(
            epoch,
            (int) context.createRandomId(),
            SlotGroupMap.computeValues(
                slotGroup ->
                    state.hasPosition(slotGroup) ? positions.getExactPosition(slotGroup) : origin),
            state.sink.sourceTime);
    state.epoch = epoch;
    state.sourceSite = context.getConfig().siteName();
    state.groups =
        SlotGroupMap.createUniform(
            GroupState.createExact(HistoryPosition.ZERO, state.getInheritedHorizon()));
    state.compensateClockStep(context.getClock());
    state.source.emptyThroughMillis = root == null ? nowMillis : 0;
    History base = root == null ? new History(nowMillis, List.of(), List.of()) : state.history;
    state.history =
        LossWindows.markReportedPeriods(
            base.appendBranch(branch)
                .mergePeriods(
                    List.of(SourcePeriod.createOpen(epoch, state.sourceSite, nowMillis))));
    becomeSource(context);
  }

  private static void becomeSource(LeaderContext context) {
    ReplicationState state = context.state();
    History.Branch branch = state.history.branches().getLast();
    state.learner = false;
    state.sink.joining = false;
    state.coverage.closeGap(LeafRange.ALL);
    state.source.activeMillis = context.getClock().getWallTimeMillis();
    state.takeover.ownEpochs.clear();
    state.takeover.ownEpochs.add(branch.epoch());
    state.takeover.formerSinks = List.of();
    // A sink that is at the fork continues its stream without a gap.
    Version fork = branch.forks().getValue(0).version();
    Version queueStart =
        branch.forks().isUniform() && !fork.equals(Version.ZERO) ? fork : branch.getStart();
    enterBranch(
        context,
        branch,
        new QueueCursor(queueStart, context.getPendingState().getState().queueEndOffset()));
  }

  private static void enterBranch(
      LeaderContext context, History.Branch branch, QueueCursor queueStart) {
    PartitionState source =
        context.getPendingState().getState().withRole(PartitionRole.SOURCE, branch.getStart());
    context.getEntryBuilder().setState(source.withRetention(queueStart, Version.ZERO));
  }

  /**
   * The source keeps serving reads only if the candidate is a voter that has all its writes. Any
   * later promotion without force then keeps them too.
   */
  private static void fenceSource(LeaderContext context, SiteDirective directive) {
    ReplicationState state = context.state();
    PartitionState partition = context.getPendingState().getState();
    SinkRecord candidate = state.source.sinks.get(directive.sourceSite());
    boolean drained =
        candidate != null
            && !candidate.learner
            && candidate.completePosition.equals(partition.position())
            && !hasLostWrites(context);
    SourceTime time = context.readSourceTime();
    closeOwnPeriod(context);
    // A site that learns of this epoch from one partition needs a start that holds for all.
    state.history =
        LossWindows.addKnownEpochs(
            state.history,
            directive.knownEpochs().stream()
                .filter(known -> known.epoch() == state.epoch)
                .toList());

    state.sink.completeThroughMillis =
        listLaterEpochs(state, directive)
            .mapToLong(known -> getEarliestForkMillis(state, known))
            .reduce(time.wallMillis(), Math::min);
    state.sink.sourceTime = time;
    state.sink.sourceClockLeadMillis = 0;
    state.takeover.formerSinks =
        state.source.sinks.entrySet().stream()
            .map(
                sink ->
                    new SinkProgress(
                        sink.getKey(),
                        sink.getValue().getConfirmedSequence(),
                        new SourceTime(
                            time.epoch(),
                            sink.getValue().completeThroughMillis,
                            time.backwardStepMillis(),
                            time.clockId()),
                        sink.getValue().countMergedWrites(partition)))
            .toList();
    if (hasLostWrites(context)) {
      state.learner = true;
      state.sink.discardTimes();
    }
    state.source.clearSinks();
    MissedRemovals.releaseRows(context);
    // It keeps its queue, which delimits the transactions among its lost writes.
    context
        .getEntryBuilder()
        .setState(
            drained
                ? partition.withRole(PartitionRole.SINK, partition.position())
                : partition.beginRejoining());
  }

  /**
   * Returns 0 if the time is unknown. A site forks only after its last acknowledgement, unless it
   * has been emptied since. It is then a learner, or no member knows its epoch. A later epoch of
   * this site has no record: the site may be on older disks, and other epochs may lie in between.
   */
  private static long getEarliestForkMillis(ReplicationState state, KnownEpoch known) {
    SinkRecord record = state.source.sinks.get(known.sourceSite());
    return record == null || record.learner || known.forced() ? 0 : record.completeThroughMillis;
  }

  private static boolean hasLostWrites(LeaderContext context) {
    return context.state().source.isBehindSink() || context.getReplica().isWithheld();
  }

  private static void closeOwnPeriod(LeaderContext context) {
    ReplicationState state = context.state();
    Version position = context.getPendingState().getState().position();
    History.Branch first = Objects.requireNonNull(state.history.findFirstBranch(position.epoch()));
    long lastSequence =
        position.isAfter(first.getStart()) ? position.sequence() : SourcePeriod.NO_WRITES;
    state.history =
        state.history.mergePeriods(
            List.of(
                SourcePeriod.createClosed(
                    state.sourceSite,
                    context.readSourceTime(),
                    hasLostWrites(context) ? SourcePeriod.UNKNOWN_SEQUENCE : lastSequence)));
  }

  /**
   * Records the epochs of which this site was the candidate, and which this voter has not forked.
   * Its former disks may have.
   */
  private static void closeUnforkedPeriods(LeaderContext context, SiteDirective directive) {
    ReplicationState state = context.state();
    if (state.hasData()) {
      state.history =
          state.history.mergePeriods(
              directive.knownEpochs().stream()
                  .filter(
                      known ->
                          known.sourceSite().equals(context.getConfig().siteName())
                              && known.epoch() >= state.epoch
                              && known.epoch() < directive.epoch()
                              && state.history.findFirstBranch(known.epoch()) == null)
                  .map(
                      known ->
                          SourcePeriod.createOpen(
                                  known.epoch(), known.sourceSite(), known.startMillis())
                              .withEnd(context.getClock().getWallTimeMillis())
                              .withLastSequence(
                                  known.orphaned()
                                      ? SourcePeriod.UNKNOWN_SEQUENCE
                                      : SourcePeriod.NO_WRITES))
                  .toList());
    }
  }

  /** Returns the epochs above the partition's promise, through that of {@code directive}. */
  private static Stream<KnownEpoch> listLaterEpochs(
      ReplicationState state, SiteDirective directive) {
    List<KnownEpoch> later =
        directive.knownEpochs().stream().filter(known -> known.epoch() > state.epoch).toList();
    return later.stream().anyMatch(known -> known.epoch() == directive.epoch())
        ? later.stream()
        : Stream.concat(
            later.stream(),
            Stream.of(
                new KnownEpoch(
                    directive.epoch(),
                    directive.sourceSite(),
                    0,
                    /* forced= */ true,
                    /* orphaned= */ false)));
  }

  /**
   * A forced epoch below the promise counts too: the site may have heard of it only after that
   * promise. The successor of a forced epoch may continue a rival's branch, even with the same
   * source.
   */
  private static boolean hasForcedEpochSinceLastMark(
      ReplicationState state, SiteDirective directive) {
    return Stream.concat(directive.knownEpochs().stream(), listLaterEpochs(state, directive))
        .anyMatch(known -> known.forced() && known.epoch() >= state.sink.sourceTime.epoch());
  }
}

package io.headwater.replication.takeover;

import io.headwater.config.CatchUp;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.state.ChangeIndex;
import io.headwater.replication.state.IndexExtent;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.stream.GroupRepairs;
import java.util.Set;

/** The changes of a partition's durable state when it accepts a higher epoch. */
public final class EpochTransitions {
  private EpochTransitions() {}

  /**
   * Changes the evaluated state; the caller commits it.
   *
   * @param clockStepMillis how far the wall clock has been set back since the partition was last
   *     complete. A loss window spans the readings from before and after that step.
   */
  public static void changeEpoch(
      LeaderContext context, long epoch, String sourceSite, long clockStepMillis) {
    new GroupRepairs(context).discardChanges();
    ChangeIndex.restartIndex(context, IndexExtent.EMPTY.end());
    ReplicationState state = context.state();

    state.compensateClockStep(context.getClock());
    if (context.leader().getState().role() == Role.SOURCE) {
      state.sink.coveredSites = state.source.listCoveredSites(context.getConfig().siteName());
    }
    if (!state.sink.coversAllSites(context.getDirective())) {
      state.agreementMillis = 0;
    }
    boolean promoted = sourceSite.equals(context.getConfig().siteName());
    boolean passesUnknownEpoch = passesUnknownEpoch(context, epoch, promoted);
    // A site that was filled since the last agreement has missed the earlier changes of source.
    boolean missedEpochs = promoted && !state.takeover.continuous && !state.history.isEmpty();
    boolean keepsWindow =
        promoted && context.leader().getState().role() == Role.SOURCE && !passesUnknownEpoch;
    boolean replacesSource =
        promoted && !context.isSourceSite() && !state.history.isEmpty() && !state.restorePending;
    if (promoted) {
      becomeSource(context, epoch, passesUnknownEpoch);
      state.takeover.lossEndMillis += clockStepMillis;
    } else if (context.leader().getState().role() == Role.SOURCE) {
      fenceSource(context, sourceSite);
    } else {
      // The new source may have acknowledged writes while this site still followed the old one.
      state.sink.completeThroughMillis =
          Math.min(state.sink.completeThroughMillis, state.agreementMillis);
    }
    state.source.drainRevision = 0;
    Set<String> unfencedSources = state.takeover.unfencedSources;
    if (passesUnknownEpoch || missedEpochs) {
      context.getDirective().remoteSites().forEach(site -> unfencedSources.add(site.name()));
    }
    if (!keepsWindow) {
      unfencedSources.add(state.sourceSite);
      unfencedSources.removeIf(site -> context.getDirective().findRemoteSite(site) == null);
    }
    if (replacesSource) {
      // It may still accept writes even if another source has removed it.
      unfencedSources.add(state.sourceSite);
    }
    long sinceMillis = Math.min(state.agreementMillis, state.sink.completeThroughMillis);
    unfencedSources.forEach(
        site -> state.takeover.unfencedSinceMillis.putIfAbsent(site, sinceMillis));
    if (!sourceSite.equals(state.sourceSite)) {
      state.sink.firstSourceEpoch = epoch;
    }
    state.epoch = epoch;
    state.sourceSite = sourceSite;
  }

  /**
   * Returns whether {@code epoch} shows that an epoch exists that this partition has not accepted:
   * its number skips one, or an operator has promoted the current source. Any other site may be the
   * source of that epoch. A restore's window starts at its backup instead.
   */
  private static boolean passesUnknownEpoch(LeaderContext context, long epoch, boolean promoted) {
    ReplicationState state = context.state();
    // A reset raises the epoch and keeps its identifier.
    if (state.history.isEmpty()
        || state.restorePending
        || Epochs.hasSameIdentifier(epoch, state.epoch)) {
      return false;
    }
    return Epochs.getNumber(epoch) > Epochs.getNumber(state.epoch) + 1
        || (promoted && context.leader().getState().role() == Role.SOURCE);
  }

  private static void becomeSource(LeaderContext context, long epoch, boolean passesUnknownEpoch) {
    ReplicationState state = context.state();
    PartitionState partition = context.leader().getState();
    long nowMillis = context.getClock().getWallTimeMillis();
    boolean takesOver = partition.role() != Role.SOURCE && !state.history.isEmpty();
    if (state.history.isEmpty()) {
      state.agreementMillis = nowMillis;
      state.takeover.continuous = true;
    }
    state.history =
        state.history.createBranch(
            epoch, state.coverage.getCompletePosition(partition.position()), nowMillis);
    // The count of pending writes is a difference of sequence numbers, so these changes need some.
    long startSequence = partition.position().sequence() + state.getDivergentChangeCount();
    state.coverage.closeGap(LeafRange.ALL);
    state.seeded = true;
    // An epoch that keeps its identifier is a raised one, and no sink has followed another since.
    boolean raisesEpoch =
        partition.role() == Role.SOURCE && Epochs.hasSameIdentifier(epoch, state.epoch);
    boolean keepsQueue = raisesEpoch && context.getConfig().catchUp() == CatchUp.REPLAY;
    if (!raisesEpoch) {
      state.source.activeMillis = nowMillis;
    }

    if (partition.role() != Role.SOURCE) {
      state.incidents.closeCurrentIncident();
      state.takeover.unexportedEpochs.addAll(state.takeover.ownEpochs);
      state.takeover.lastForeignPosition = partition.position();
      state.takeover.ownEpochs.clear();
    }
    state.takeover.ownEpochs.add(epoch);
    if (takesOver) {
      LossWindows.openWindow(state, state.sourceSite, state.sink.completeThroughMillis, nowMillis);
      for (SiteDirective.RemoteSite site : context.getDirective().remoteSites()) {
        SinkRecord record = new SinkRecord();
        record.resetId = site.resetId();
        if (state.sink.isProgressKnown(site.name())) {
          record.inheritedSequence =
              Math.min(
                  state.sink.confirmedSequence,
                  state.history.branches().getLast().fork().sequence());
          record.completeThroughMillis =
              Math.min(state.sink.completeThroughMillis, state.agreementMillis);
        }
        state.source.sinks.put(site.name(), record);
      }
    } else if (state.takeover.previousSource.isEmpty() && Epochs.getNumber(epoch) > 1) {
      LossWindows.openWindow(state, context.getConfig().siteName(), nowMillis, nowMillis);
    }
    if (passesUnknownEpoch) {
      // The unknown epoch began after all sites last followed one source.
      long startMillis = takesOver ? state.takeover.lossStartMillis : nowMillis;
      LossWindows.openWindow(
          state,
          state.takeover.previousSource,
          Math.min(startMillis, state.agreementMillis),
          nowMillis);
    }
    SiteDirective directive = context.getDirective();
    boolean selfPromoted = directive.epoch() == epoch;
    state.takeover.handedOver =
        takesOver && !selfPromoted && !passesUnknownEpoch && !state.restorePending;
    state.takeover.earliestRivalMillis =
        state.takeover.unreachedSites.isEmpty()
            ? state.agreementMillis
            : Math.min(state.takeover.earliestRivalMillis, state.agreementMillis);
    state.takeover.unreachedSites.addAll(state.source.sinks.keySet());
    // The predecessor can have started another epoch only after the window's start.
    state.takeover.unreachedSites.remove(state.sourceSite);

    for (SinkRecord record : state.source.sinks.values()) {

      record.backlogDropped |= !keepsQueue;
      record.closeRuns(partition.position());
    }
    PartitionState promoted = partition.withRole(Role.SOURCE, new Version(epoch, startSequence));
    context
        .leader()
        .setState(
            promoted.withRetention((keepsQueue ? partition : promoted).queueStart(), Version.ZERO));
    if (keepsQueue) {
      // The index does not span epochs.
      ChangeIndex.restartIndex(context, promoted.getQueueEnd());
    }
  }

  private static void fenceSource(LeaderContext context, String newSource) {
    ReplicationState state = context.state();
    PartitionState partition = context.leader().getState();
    SinkRecord successor = state.source.sinks.get(newSource);
    boolean lossless = successor != null && successor.completePosition.equals(partition.position());
    state.sink.completeThroughMillis = state.agreementMillis;
    state.sink.confirmedSequence =
        state.source.getConfirmedSequence(partition.position().sequence());

    if (lossless) {

      state.takeover.forgetOwnEpochs();
      state.takeover.lastForeignPosition = partition.position();
    }

    state.entriesLost |= state.source.isBehindSink();
    state.source.clearSinks();
    MissedRemovals.releaseRows(context);
    state.takeover.unreachedSites.clear();
    state.takeover.previousSource = "";
    context
        .leader()
        .setState(
            lossless
                ? partition.withRole(Role.SINK, partition.position())
                : partition.beginRejoining());
  }
}

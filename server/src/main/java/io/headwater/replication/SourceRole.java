package io.headwater.replication;

import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.partition.PartitionState;
import io.headwater.partition.QueueCursor;
import io.headwater.partition.TombstonePurger;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.BarrierCause;
import io.headwater.replication.state.ChangeIndex;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.OfferBasis;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.SourceState;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.takeover.AdoptionEvidence;
import io.headwater.replication.takeover.PurgedKeys;
import io.headwater.replication.takeover.RestoredHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader of a source partition: it serves every sink, and bounds the queue and the tombstones
 * kept for them.
 */
final class SourceRole implements SiteRole {
  private static final Duration BUSY_MARK_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_MARK_INTERVAL = Duration.ofMillis(250);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  private static final long MAX_QUEUE_MARGIN_BYTES = 8 << 20;

  private final LeaderContext context;
  private final Map<String, SinkTracker> sinks = new TreeMap<>();
  private final TombstonePurger purger;
  private final ChangeIndex changeIndex;
  private final RestartBarrier restartBarrier;
  private long lastMarkNanos;
  private Version lastMarkPosition = Version.ZERO;
  private long lastCheckpointNanos;
  private boolean stopped;

  SourceRole(LeaderContext context, RestartBarrier restartBarrier) {
    this.context = context;
    this.restartBarrier = restartBarrier;
    this.purger = PurgedKeys.createPurger(context);
    this.changeIndex = new ChangeIndex(context, this::findNeededIndexStart);
    this.lastMarkNanos = context.getNanoTime();
    this.lastCheckpointNanos = lastMarkNanos;
    updateSinks();
  }

  @Override
  public void runTick() {
    updateSinks();
    sinks.values().forEach(SinkTracker::runTick);
    changeIndex.extendIndex(
        sinks.values().stream()
            .map(SinkTracker::getSkippedThrough)
            .reduce(Version.ZERO, Version::max));
    releaseBarrier();
    restartBarrier.runTick(sinks.values());
    Version position = context.getAppliedState().position();
    if (context.hasElapsed(
        position.equals(lastMarkPosition) ? IDLE_MARK_INTERVAL : BUSY_MARK_INTERVAL,
        lastMarkNanos)) {
      lastMarkPosition = position;
      requestMark();
    }
    if (context.hasElapsed(CHECKPOINT_INTERVAL, lastCheckpointNanos)) {
      commitSinkProgress();
    }
    purger.purgeTombstones(getReleasedTombstonePosition(), position);
  }

  /**
   * Keeps this source's tombstones while a sink has lost writes to check against them. Once one of
   * them is purged, the others no longer prove that an absent key is unchanged.
   */
  private Version getReleasedTombstonePosition() {
    Version confirmed = context.getAppliedState().confirmedPosition();
    if (!context.state().takeover.isOwnEpoch(confirmed.epoch())) {
      // A sink in another site's epoch may lack a delete with a lower version than its position.
      return Version.ZERO;
    }
    var firstOwnPosition = new Version(context.state().takeover.ownEpochs.getFirst(), 0);
    boolean retained =
        firstOwnPosition.isAfter(context.getTombstoneHorizon())
            && context.state().source.sinks.values().stream().anyMatch(this::needsTombstones);
    return retained ? Version.min(confirmed, firstOwnPosition) : confirmed;
  }

  /** Until a sink is complete in an epoch of this source, the confirmed position keeps them. */
  private boolean needsTombstones(SinkRecord sink) {
    return !sink.tombstonesReleased
        && context.state().takeover.isOwnEpoch(sink.completePosition.epoch());
  }

  @Override
  public void stopRole() {
    stopped = true;
    sinks.values().forEach(sink -> sink.stopTracking("the epoch or the leader has changed"));
  }

  @Override
  public List<TakeoverStatus.Peer> listPeers() {
    return sinks.values().stream().map(SinkTracker::describePeer).toList();
  }

  /** Makes the epoch followed if all other sites are empty, since none can follow a rival. */
  void confirmUncontestedEpoch() {
    if (sinks.values().stream().allMatch(SinkTracker::isAbstaining)) {
      ReplicationState state = context.state();
      context
          .site()
          .claimListener()
          .accept(EpochClaim.createFollowed(state.epoch, state.sourceSite));
    }
  }

  void recordHigherEpoch() {
    restartBarrier.restartTimeout();
  }

  void commitSinkProgress() {
    commitCheckpoint(findQueueCursor(findOldestNeededPosition()));
  }

  boolean isAcceptingWrites() {
    return context.state().source.barrier == BarrierCause.NONE
        && !restartBarrier.isHoldingWrites()
        && !isDraining();
  }

  /** Returns why {@link #isAcceptingWrites} is false. */
  Failure getWriteFailure() {
    return context.state().source.barrier == BarrierCause.NONE && !isDraining()
        ? Failure.AWAITING_SINKS
        : Failure.UNAVAILABLE;
  }

  boolean isDraining() {
    SiteDirective directive = context.getDirective();
    return directive.draining() || directive.revision() < context.state().source.drainRevision;
  }

  /**
   * Returns whether some sink may hold a record of an earlier epoch that this source lacks. It
   * arrives by adoption or, if it is unreplicated, by a promotion of that sink.
   */
  boolean hasSinkWithUnknownRecords() {
    ReplicationState state = context.state();
    if (state.history.branches().size() == 1 && state.source.hasUnreachedInitialSink()) {
      // This source may have been created beside the sinks of an earlier deployment.
      return true;
    }
    for (SinkRecord record : state.source.sinks.values()) {
      if (record.awaitingAdoption
          || (record.completePosition.epoch() != state.epoch
              && state.history.branches().size() > 1)) {
        return true;
      }
    }
    return state.evidence.bounds.isAwaitingRemovedSink();
  }

  boolean isAwaitingRefusedSink() {
    return sinks.values().stream().anyMatch(sink -> sink.isAwaited() && sink.isRefused());
  }

  /**
   * Returns a sink from which a restored source must adopt before {@code sink}, because it is
   * further ahead or has not sent its position; or null. A replaced source is last.
   */
  @Nullable SinkTracker findPrecedingSink(SinkTracker sink) {
    Version position = sink.getOfferedPosition();
    if (position == null || !context.state().isAdoptingOverBackup()) {
      return null;
    }
    Version fork = context.state().history.getTakeoverPosition();
    for (SinkTracker other : sinks.values()) {
      Version offered = other.getOfferedPosition();
      boolean precedes;
      if (offered == null) {
        precedes = true;
      } else if (other.isReplacedSource() != sink.isReplacedSource()) {
        // The changes of a later epoch decide which lost writes can be adopted with a transaction.
        precedes = sink.isReplacedSource();
      } else {
        precedes =
            offered.isAfter(fork)
                && (offered.equals(position)
                    ? other.getName().compareTo(sink.getName()) < 0
                    : offered.isAfter(position));
      }
      if (precedes && other.isAwaited() && !other.isRefused()) {
        return other;
      }
    }
    return null;
  }

  /** Returns whether neither the history nor the offer of any sink can have a later epoch. */
  boolean isLastOfferedEpoch(long epoch) {
    for (SinkTracker sink : sinks.values()) {
      Version offered = sink.getOfferedPosition();
      if (offered == null
          ? sink.isAwaited() && !sink.isRefused()
          : sink.getOfferedEpoch() > epoch) {
        return false;
      }
    }
    // A sink that streams no longer reports the epoch of its offer.
    return epoch >= context.state().history.getTakeoverPosition().epoch()
        && context.state().takeover.receivedOffers.values().stream()
            .allMatch(offer -> epoch >= offer.basis().position().epoch());
  }

  /** See {@link RestoredHistory}. What a sink offers depends on the history that it was sent. */
  boolean adoptHistory(OfferBasis basis) {
    boolean changed = RestoredHistory.adoptHistory(context, basis);
    if (changed) {
      sinks.values().forEach(SinkTracker::restartAdoption);
      context.commitState(() -> {});
    }
    return changed;
  }

  /** A sink that returns after the release is adopted from while writes continue. */
  private void releaseBarrier() {
    ReplicationState state = context.state();
    if (state.source.barrier != BarrierCause.NONE
        && isCurrent(context.getDirective())
        && sinks.values().stream().noneMatch(SinkTracker::isAwaited)) {
      state.source.barrier = BarrierCause.NONE;
      state.restorePending = false;
      context.commitState(() -> {});
    }
  }

  @Nullable SinkTracker findSink(String name) {
    return sinks.get(name);
  }

  SinkTracker getSink(String name) {
    SinkTracker sink = sinks.get(name);
    if (sink == null) {
      throw new RequestRefusedException("sink=%s is not one of %s".formatted(name, sinks.keySet()));
    }
    return sink;
  }

  List<ReplicationStatus.Sink> getSinkStatuses() {
    return sinks.values().stream().map(SinkTracker::getStatus).toList();
  }

  void receiveMessage(String remoteSite, Packet packet, SinkMessage message) {
    SinkTracker sink = sinks.get(remoteSite);
    if (sink != null) {
      sink.receiveMessage(packet, message);
    }
  }

  /**
   * Drops the oldest rows if the queue is near its bound: first confirmed ones, then sent ones,
   * then a sink's backlog.
   */
  void enforceQueueBound() {
    // The margin is for entries that are proposed before the trim is.
    long bound = context.getConfig().queueMaxBytes();
    long maxBytes =
        bound
            - Math.min(bound / 4, MAX_QUEUE_MARGIN_BYTES)
            - CatchUpPolicy.getReservedBytes(context);
    PartitionState evaluated = context.leader().getState();
    PartitionState applied = context.getAppliedState();
    if (evaluated.getQueueBytes() <= maxBytes
        || evaluated.queueStart().byteOffset() >= applied.queueEndOffset()) {
      return;
    }
    TreeSet<Version> candidates = new TreeSet<>();
    for (SinkTracker sink : sinks.values()) {
      sink.readQueue();
      candidates.add(sink.getOldestQueuedPosition());
      candidates.add(sink.getUnreadPosition());
    }
    for (Version position : candidates.tailSet(evaluated.queueStart().position(), false)) {
      QueueCursor cursor = findQueueCursor(position);
      if (evaluated.queueEndOffset() - cursor.byteOffset() <= maxBytes) {
        commitCheckpoint(cursor);
        return;
      }
    }
    commitCheckpoint(applied.getQueueEnd());
  }

  private void updateSinks() {
    SiteDirective directive = context.getDirective();
    for (SiteDirective.RemoteSite site : directive.remoteSites()) {
      sinks.computeIfAbsent(site.name(), name -> new SinkTracker(context, name, this));
    }
    SourceState source = context.state().source;
    if (source.sinks.size() <= directive.remoteSites().size() || !isCurrent(directive)) {
      return;
    }
    for (String name : List.copyOf(source.sinks.keySet())) {
      if (directive.findRemoteSite(name) == null) {
        SinkTracker sink = sinks.remove(name);
        if (sink != null) {
          sink.stopTracking("the sink was removed");
        }
        context.state().removeSink(name, context.leader().getState().position());
      }
    }
  }

  /** Returns whether {@code directive} lacks no sink that has been added. */
  private boolean isCurrent(SiteDirective directive) {
    return directive.epoch() >= context.state().epoch
        && directive.revision() >= context.state().source.additionRevision;
  }

  /**
   * Learns a position that holds every write acknowledged before now; a deposed leader never learns
   * one.
   */
  private void requestMark() {
    lastMarkNanos = context.getNanoTime();
    Watermark time = Watermark.readClock(context.getClock());
    long agreementMillis =
        sinks.values().stream().mapToLong(SinkTracker::getAgreementMillis).min().orElse(0);
    if (agreementMillis > 0) {
      context.state().agreementMillis = agreementMillis;
      context.state().takeover.continuous = true;
    }
    List<Consumer<Version>> receivers =
        sinks.values().stream().map(sink -> sink.prepareMark(time)).toList();
    if (!receivers.isEmpty()) {
      context
          .leader()
          .confirmLeadership(
              () -> {
                if (!stopped) {
                  receivers.forEach(
                      receiver -> receiver.accept(context.getAppliedState().position()));
                }
              });
    }
  }

  /** Returns the position from which some sink needs the queue, or the end of the queue. */
  private Version findOldestNeededPosition() {
    return sinks.values().stream()
        .map(SinkTracker::getOldestQueuedPosition)
        .reduce(context.getAppliedState().position(), Version::min);
  }

  /**
   * Returns the lowest position, from {@code indexStart} on, at which a sink has or may get a gap.
   */
  private Version findNeededIndexStart(Version indexStart) {
    return sinks.values().stream()
        .map(sink -> sink.findNeededIndexStart(indexStart))
        .reduce(context.getAppliedState().position(), Version::min);
  }

  private QueueCursor findQueueCursor(Version position) {
    return context.getReplica().getQueue().findCursor(position, context.getAppliedState());
  }

  /** Stores the sinks' progress and trims the queue to {@code queueStart}. */
  private void commitCheckpoint(QueueCursor queueStart) {
    changeIndex.prepareTrim(queueStart);
    lastCheckpointNanos = context.getNanoTime();
    PartitionState evaluated = context.leader().getState();
    Version confirmed =
        context.state().source.sinks.values().stream()

            // A sink may have followed another site since it confirmed a position of an earlier
            // epoch.
            .map(record -> record.awaitingAdoption ? Version.ZERO : record.completePosition)
            .reduce(context.getAppliedState().position(), Version::min);
    context
        .leader()
        .setState(
            evaluated.withRetention(
                queueStart.byteOffset() > evaluated.queueStart().byteOffset()
                    ? queueStart
                    : evaluated.queueStart(),
                confirmed));
    sinks.values().forEach(SinkTracker::countOverflow);
    if (context.state().evidence.bounds.isRecording()) {
      AdoptionEvidence.updateRecording(context);
    }
    context.commitState(() -> {});
  }
}

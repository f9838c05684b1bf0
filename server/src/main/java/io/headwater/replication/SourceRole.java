package io.headwater.replication;

import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.QueueCursor;
import io.headwater.partition.write.TombstonePurger;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.SourceState;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.CatchUpPolicy;
import io.headwater.replication.synchronous.PendingWrites;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
  private final RestartBarrier restartBarrier;
  private final PendingWrites synchronousWrites;
  private final UnchangedWriteRounds unchangedWrites;
  private final UnchangedWriteVersions unchangedWriteVersions;
  private long lastMarkNanos;
  private Version lastMarkPosition = Version.ZERO;
  private long lastCheckpointNanos;
  private boolean stopped;

  SourceRole(
      LeaderContext context, RestartBarrier restartBarrier, PendingWrites synchronousWrites) {
    this.synchronousWrites = synchronousWrites;
    this.context = context;
    this.restartBarrier = restartBarrier;
    this.unchangedWrites = new UnchangedWriteRounds(context);
    this.unchangedWriteVersions = new UnchangedWriteVersions(context, sinks.values());
    this.purger =
        new TombstonePurger(context.leader(), () -> context.getConfig().tombstoneMaxBytes());
    this.lastMarkNanos = context.getNanoTime();
    this.lastCheckpointNanos = lastMarkNanos;
    trackAddedSinks();
  }

  @Override
  public void runTick() {
    trackAddedSinks();
    dropRemovedSinks();
    discardLeadsOfResetSinks();
    sinks.values().forEach(SinkTracker::runTick);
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
    var refusal =
        new RequestRefusedException("the epoch or the leader has changed", /* retryable= */ true);
    sinks.values().forEach(sink -> sink.stopTracking(refusal));
  }

  @Override
  public List<TakeoverStatus.Peer> listPeers() {
    return sinks.values().stream().map(SinkTracker::describePeer).toList();
  }

  UnchangedWriteVersions getUnchangedWriteVersions() {
    return unchangedWriteVersions;
  }

  void recordHigherEpoch() {
    restartBarrier.restartTimeout();
  }

  void commitSinkProgress() {
    sinks.values().forEach(SinkTracker::updateRetention);
    commitCheckpoint(findQueueCursor(findOldestNeededPosition()));
  }

  boolean isAcceptingWrites() {
    return !restartBarrier.isHoldingWrites() && !isDraining() && hasLease();
  }

  /** Returns why {@link #isAcceptingWrites} is false. */
  Failure getWriteFailure() {
    if (isDraining()) {
      return Failure.UNAVAILABLE;
    }
    return hasLease() ? Failure.AWAITING_SINKS : Failure.NO_LEASE;
  }

  private boolean hasLease() {
    return context.site().writeLease().permitsWrites(context.getDirective());
  }

  boolean isDraining() {
    SiteDirective directive = context.getDirective();
    return directive.draining() || directive.revision() < context.state().source.drainRevision;
  }

  @Nullable SinkTracker findSink(String name) {
    return sinks.get(name);
  }

  SinkTracker getSink(String name) {
    SinkTracker sink = sinks.get(name);
    if (sink == null) {
      throw new RequestRefusedException(
          "sink=%s is not one of %s".formatted(name, sinks.keySet()), /* retryable= */ true);
    }
    return sink;
  }

  List<SinkConfirmations> listConfirmations() {
    return sinks.values().stream().map(SinkTracker::getConfirmations).toList();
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
    // The margin is for entries that are proposed before the trim is. Streams keep a quarter.
    long bound = context.getConfig().queueMaxBytes();
    long maxBytes =
        Math.max(
            bound / 4,
            bound
                - Math.min(bound / 4, MAX_QUEUE_MARGIN_BYTES)
                - CatchUpPolicy.getReservedBytes(context));
    PartitionState evaluated = context.getPendingState().getState();
    PartitionState applied = context.getAppliedState();
    if (evaluated.getQueueBytes() <= maxBytes
        || evaluated.queueStart().byteOffset() >= applied.queueEndOffset()) {
      return;
    }
    TreeSet<Version> candidates = new TreeSet<>();
    for (SinkBacklog backlog : listBacklogs().toList()) {
      backlog.readQueue();
      candidates.add(backlog.getOldestQueuedPosition());
      candidates.add(backlog.getUnreadPosition());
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

  private Stream<SinkBacklog> listBacklogs() {
    return sinks.values().stream().map(SinkTracker::getBacklog);
  }

  private void trackAddedSinks() {
    for (SiteDirective.RemoteSite site : context.getDirective().remoteSites()) {
      sinks.computeIfAbsent(site.name(), name -> new SinkTracker(context, synchronousWrites, name));
    }
  }

  private void dropRemovedSinks() {
    SiteDirective directive = context.getDirective();
    SourceState source = context.state().source;
    if (source.sinks.size() <= directive.remoteSites().size() || !isCurrent(directive)) {
      return;
    }
    for (String name : List.copyOf(source.sinks.keySet())) {
      if (directive.findRemoteSite(name) == null) {
        SinkTracker sink = sinks.remove(name);
        if (sink != null) {
          sink.stopTracking(new RequestRefusedException("the sink was removed"));
        }
        boolean mayBeAhead = source.isBehindSink() || sink == null || !sink.hasAnswered();
        source.removeSink(name, context.getPendingState().getState().position());
        if (mayBeAhead) {
          restartBarrier.appendMarker(sinks.values());
        }
        // A sink that was ahead has kept replicas from serving reads.
        context.commitState(() -> {});
      }
    }
  }

  private void discardLeadsOfResetSinks() {
    for (SinkTracker sink : sinks.values()) {
      if (sink.discardLeadIfReset()) {
        restartBarrier.appendMarker(sinks.values());
        context.commitState(() -> {});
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
    boolean namesSinks = unchangedWrites.tryFinishRound(listConfirmations());
    List<Consumer<Version>> receivers =
        sinks.values().stream().map(sink -> sink.prepareMark(time, namesSinks)).toList();
    // Older disks lack writes that were acknowledged before now.
    if (!receivers.isEmpty() && !context.getReplica().isWithheld()) {
      context
          .getScheduler()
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
    return listBacklogs()
        .map(SinkBacklog::getOldestQueuedPosition)
        .reduce(context.getAppliedState().position(), Version::min);
  }

  private QueueCursor findQueueCursor(Version position) {
    return context.getReplica().getQueue().findCursor(position, context.getAppliedState());
  }

  /** Stores the sinks' progress and trims the queue to {@code queueStart}. */
  private void commitCheckpoint(QueueCursor queueStart) {
    lastCheckpointNanos = context.getNanoTime();
    PartitionState evaluated = context.getPendingState().getState();
    Version confirmed =
        context.state().source.sinks.values().stream()
            .map(record -> record.completePosition)
            .reduce(context.getAppliedState().position(), Version::min);
    context
        .getEntryBuilder()
        .setState(
            evaluated.withRetention(
                queueStart.byteOffset() > evaluated.queueStart().byteOffset()
                    ? queueStart
                    : evaluated.queueStart(),
                confirmed));
    listBacklogs().forEach(SinkBacklog::countOverflow);

    context.commitState(() -> {});
  }
}

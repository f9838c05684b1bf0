package io.headwater.replication;

import io.headwater.partition.read.RestartReadGate;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.Watermark;
import io.headwater.runtime.Clock;
import io.headwater.runtime.PauseDetector;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Holds the writes of a source partition that has been down or paused until every sink has
 * answered, because a sink may know a higher epoch or hold writes that this site's disks have lost.
 * A source must stay available without its sinks, so the wait has a timeout. An ordinary leader
 * change has none.
 */
final class RestartBarrier {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  /** The most that one tick adds to {@link #elapsed}, so that a pause does not end the wait. */
  private static final Duration MAX_TICK_DURATION = Duration.ofMillis(250);

  private final LeaderContext context;

  private Duration elapsed = Duration.ZERO;

  private boolean releasePending;
  private Watermark lastTick;

  /**
   * @param replicaStartNanos when this node opened its replica
   */
  RestartBarrier(LeaderContext context, long replicaStartNanos) {
    this.context = context;
    lastTick = Watermark.readClock(context.getClock());
    long replicaStartMillis = convertStartTime(replicaStartNanos, context.getClock());
    releasePending =
        precedesOutage(
            context.state(),
            replicaStartMillis,
            context.site().pauseDetector(),
            context.getClock());
    if (context.getDirective().remoteSites().isEmpty()) {
      // Without a sink to ask, reads need not wait for the first tick.
      runTick(List.of());
    }
  }

  /** Returns what the applied {@code state} tells a replica about its leader's barrier. */
  static RestartReadGate.BarrierStatus getStatus(
      ReplicationState state, long replicaStartNanos, PauseDetector pauseDetector, Clock clock) {
    if (state.source.activeMillis == 0) {
      return RestartReadGate.BarrierStatus.WAITING;
    }
    long replicaStartMillis = convertStartTime(replicaStartNanos, clock);
    boolean withoutSinks =
        state.source.sinks.isEmpty() && state.source.activeMillis >= replicaStartMillis;
    return withoutSinks || !precedesOutage(state, replicaStartMillis, pauseDetector, clock)
        ? RestartReadGate.BarrierStatus.RELEASED
        : RestartReadGate.BarrierStatus.UNKNOWN;
  }

  /** Uses the current wall clock, which may have been stepped since the start. */
  private static long convertStartTime(long startNanos, Clock clock) {
    return clock.getWallTimeMillis()
        - TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos);
  }

  /**
   * Returns whether no leader in {@code state} is known to have run since a restart, pause or
   * outage.
   */
  private static boolean precedesOutage(
      ReplicationState state, long replicaStartMillis, PauseDetector pauseDetector, Clock clock) {
    long activeMillis = state.source.activeMillis;
    long resumeMillis =
        Watermark.convertNanoTime(pauseDetector.getResumeNanos(), clock).wallMillis();
    return activeMillis < Math.max(replicaStartMillis, resumeMillis)
        || Math.abs(clock.getWallTimeMillis() - activeMillis)
            >= RestartReadGate.MIN_OUTAGE.toMillis();
  }

  boolean isHoldingWrites() {
    return (releasePending || wasPaused()) && !context.getDirective().remoteSites().isEmpty();
  }

  /** Extends a current wait while the site decides on a higher epoch that a sink has reported. */
  void restartTimeout() {
    elapsed = Duration.ZERO;
  }

  void runTick(Collection<SinkTracker> sinks) {
    // Ends a pause before this tick reads its time, so that its checkpoint opens the read gates.
    long _ = context.site().pauseDetector().getResumeNanos();
    Watermark now = Watermark.readClock(context.getClock());
    elapsed =
        elapsed.plusNanos(Math.min(now.nanos() - lastTick.nanos(), MAX_TICK_DURATION.toNanos()));
    if (wasPaused()) {
      // An answer from before the pause does not rule out a promotion during it.
      sinks.forEach(SinkTracker::discardAnswer);
      elapsed = Duration.ZERO;
      releasePending = true;
    }
    lastTick = now;
    if (releasePending && sinks.stream().anyMatch(this::isAwaited)) {
      context.state().source.activeMillis = 0;
      return;
    }
    // Without a majority the site can promise nothing, so its outage has already begun.
    if (releasePending || sinks.isEmpty() || context.leader().hasCurrentMajority()) {
      context.state().source.activeMillis = now.wallMillis();
    }
    if (releasePending) {
      releasePending = false;
      // Even if all sinks have answered: older disks do not list a sink that was added later.
      appendMarker(sinks);
      // Each replica delays its reads until it has applied this state.
      context.commitState(() -> {});
    }
  }

  /**
   * A silent, unlisted or reset sink may hold writes that these disks have lost, and whose versions
   * are now assigned again. The marker tells the two apart. Sinks learn it from the next session,
   * before any such write.
   */
  void appendMarker(Collection<SinkTracker> sinks) {
    ReplicationState state = context.state();
    Version position = context.getPendingState().getState().position();
    Version confirmedPosition =
        sinks.stream()
            .map(sink -> sink.getRecord().completePosition)
            .reduce(position, Version::min);
    state.history = state.history.appendMarker(position, (int) context.createRandomId());
    state.history =
        state.history.compactMarkers(
            context.getPositions().listReferencedBranchIds(), confirmedPosition);
    sinks.forEach(SinkTracker::closeSession);
  }

  /** A short stall of this thread alone does not count: the node still answers a promotion. */
  private boolean wasPaused() {
    long ageMillis = lastTick.getAgeMillis(context.getClock());
    return ageMillis >= PauseDetector.MIN_PAUSE.toMillis()
        && (ageMillis >= RestartReadGate.MIN_OUTAGE.toMillis()
            || ageMillis >= context.site().pauseDetector().getTimeSinceResume().toMillis());
  }

  private boolean isAwaited(SinkTracker sink) {
    boolean connected = context.site().links().apply(sink.getName()).isConnected();
    return !sink.hasAnswered()
        && elapsed.compareTo(connected ? ANSWER_TIMEOUT : CONNECT_TIMEOUT) < 0;
  }
}

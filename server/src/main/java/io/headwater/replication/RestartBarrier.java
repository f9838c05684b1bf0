package io.headwater.replication;

import io.headwater.replication.state.LeaderContext;
import java.time.Duration;
import java.util.Collection;

/**
 * Holds the writes of a source partition that has been down until every sink has answered, because
 * a sink may know a higher epoch or hold writes that this site's disks have lost. A source must
 * stay available without its sinks, so the wait has a timeout. An ordinary leader change has none.
 */
final class RestartBarrier {
  /** Below the 2 s for which a node holds a write, so an unreachable sink fails no request. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  /** Exceeds the checkpoint interval and an election together. */
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(5);

  private final LeaderContext context;

  /** Counted in ticks, so that a pause of this node does not end the wait. */
  private Duration elapsed = Duration.ZERO;

  private boolean holdingWrites;

  /**
   * @param replicaStartMillis when this node opened its replica
   */
  RestartBarrier(LeaderContext context, long replicaStartMillis) {
    this.context = context;
    long activeMillis = context.state().source.activeMillis;
    long outageMillis = Math.abs(context.getClock().getWallTimeMillis() - activeMillis);
    boolean wasDown = activeMillis < replicaStartMillis || outageMillis >= MIN_OUTAGE.toMillis();
    holdingWrites = wasDown && !context.getDirective().remoteSites().isEmpty();
  }

  boolean isHoldingWrites() {
    return holdingWrites;
  }

  void runTick(Collection<SinkTracker> sinks) {
    if (holdingWrites) {
      elapsed = elapsed.plus(PartitionReplicator.TICK_INTERVAL);
      holdingWrites = sinks.stream().anyMatch(this::isAwaited);
    } else {
      context.state().source.activeMillis = context.getClock().getWallTimeMillis();
    }
  }

  private boolean isAwaited(SinkTracker sink) {
    boolean connected = context.site().links().apply(sink.getName()).isConnected();
    return !sink.hasAnswered()
        && elapsed.compareTo(connected ? ANSWER_TIMEOUT : CONNECT_TIMEOUT) < 0;
  }
}

package io.headwater.cluster.status;

import io.headwater.cluster.model.SiteStatus.Diagnosis;
import io.headwater.cluster.model.SiteStatus.LagCause;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkFailure;
import io.headwater.link.TrafficTotals;
import io.headwater.replication.state.ReplicationStatus.State;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the cause of a lag, the link's rates and the time to catch up from consecutive
 * observations of each remote site. journal/decisions/overload.md compares its forecasts with real
 * runs.
 */
final class LagForecaster {
  static final long MAX_HEALTHY_LAG_MILLIS = 2000;

  /** Rates cover about this time, and are unknown until the observations span the minimum. */
  private static final long WINDOW_NANOS = 15_000_000_000L;

  private static final long MIN_SPAN_NANOS = 1_500_000_000;

  /** Bounds the history, however often status is requested. */
  private static final long MIN_SPACING_NANOS = 500_000_000;

  /** A backlogged stream takes nine tenths of the link, so one below this share is not. */
  private static final double MIN_OVERLOAD_STREAM_SHARE = 0.75;

  /**
   * The work that a sink has left.
   *
   * @param gapFraction the share of the key space with a gap
   * @param replayWriteCount the pending writes of partitions without a gap; 0 at a sink
   * @param replayLags whether one of those partitions lags
   */
  record Backlog(double gapFraction, long replayWriteCount, boolean replayLags) {}

  /**
   * The links of the nodes that answered.
   *
   * @param failure null if all of them are connected
   * @param traffic from the source to the sink
   */
  record Links(int nodeCount, LinkFailure.@Nullable Kind failure, TrafficTotals traffic) {}

  /**
   * The replication between this site and one other at {@code nanoTime}.
   *
   * @param writeCount the sum of this site's positions
   */
  record Observation(
      long nanoTime,
      boolean isSource,
      long epoch,
      State state,
      long lagMillis,
      long writeCount,
      Backlog backlog,
      Links links) {}

  private final Map<String, Deque<Observation>> histories = new HashMap<>();

  /** When each remote site was last observed without a transfer. */
  private final Map<String, Long> outageNanos = new HashMap<>();

  /** The last cost of a write that was measured without a gap, for each remote site. */
  private final Map<String, Double> unbiasedBytesPerWrite = new HashMap<>();

  /** Adds {@code current} to the history of {@code remoteSite}, and returns its diagnosis. */
  Diagnosis diagnoseLag(String remoteSite, Observation current) {
    boolean lagging = current.lagMillis > MAX_HEALTHY_LAG_MILLIS;
    Observation start = recordObservation(remoteSite, current);
    boolean catchingUp = detectCatchUp(remoteSite, start, current);
    if (start == null) {
      return new Diagnosis(
          lagging ? findCause(current, false, catchingUp) : null, null, null, null, null);
    }
    double seconds = (current.nanoTime - start.nanoTime) / 1e9;
    double linkBytesPerSecond =
        (current.links.traffic.frameBytes() - start.links.traffic.frameBytes()) / seconds;
    Double bytesPerWrite = computeBytesPerWrite(remoteSite, start, current);
    // A sink does not know the source's write rate.
    double requiredBytesPerSecond =
        bytesPerWrite != null && current.isSource
            ? bytesPerWrite * (current.writeCount - start.writeCount) / seconds
            : 0;
    boolean overloaded =
        lagging
            && current.links.traffic.bottleneck() == Bottleneck.LINK
            && requiredBytesPerSecond > linkBytesPerSecond;
    return new Diagnosis(
        lagging ? findCause(current, overloaded, catchingUp) : null,
        bytesPerWrite == null ? null : roundFigure(bytesPerWrite),
        convertToMbps(linkBytesPerSecond),
        overloaded ? convertToMbps(requiredBytesPerSecond) : null,
        lagging && !overloaded ? estimateCatchUp(start.backlog, current.backlog, seconds) : null);
  }

  /** Returns the observation from which rates are measured, or null if none is old enough. */
  private @Nullable Observation recordObservation(String remoteSite, Observation current) {
    Deque<Observation> history = histories.computeIfAbsent(remoteSite, _ -> new ArrayDeque<>());
    Observation last = history.peekLast();
    // Overlapping requests may complete in either order.
    if (last == null || current.nanoTime - last.nanoTime >= MIN_SPACING_NANOS) {
      if (last != null && !isContinuation(last, current)) {
        history.clear();
      }
      history.add(current);
    }
    while (history.size() > 2 && current.nanoTime - history.element().nanoTime > WINDOW_NANOS) {
      history.remove();
    }
    Observation start = history.element();
    return current.nanoTime - start.nanoTime >= MIN_SPAN_NANOS && isContinuation(start, current)
        ? start
        : null;
  }

  /** A restart resets a node's counters, and rates across an outage would predict nothing. */
  private static boolean isContinuation(Observation earlier, Observation later) {
    return isTransferring(earlier)
        && isTransferring(later)
        && earlier.epoch == later.epoch
        && earlier.links.nodeCount == later.links.nodeCount
        && earlier.links.traffic.frameBytes() <= later.links.traffic.frameBytes();
  }

  private static boolean isTransferring(Observation observation) {
    return observation.state == State.STREAMING || observation.state == State.FULLSYNC;
  }

  /** A replay keeps some thread busy, which is no fault of its machine while the replay gains. */
  private boolean detectCatchUp(
      String remoteSite, @Nullable Observation start, Observation current) {
    if (!isTransferring(current)) {
      outageNanos.put(remoteSite, current.nanoTime);
    }
    Long lastOutageNanos = outageNanos.get(remoteSite);
    return (lastOutageNanos != null && current.nanoTime - lastOutageNanos < WINDOW_NANOS)
        || (start != null && current.lagMillis < start.lagMillis);
  }

  private @Nullable Double computeBytesPerWrite(
      String remoteSite, Observation start, Observation current) {
    TrafficTotals before = start.links.traffic;
    TrafficTotals after = current.links.traffic;
    long statementCount = after.streamStatementCount() - before.streamStatementCount();
    long streamBytes = after.streamBytes() - before.streamBytes();
    // Fullsync withholds writes to keys that await repair, so new records dominate the streamed
    // ones.
    // That sample is used only if it fills the link, and only as an upper bound.
    // A sink cannot separate it from the repairs.
    boolean hasGap = start.state == State.FULLSYNC || current.state == State.FULLSYNC;
    boolean fillsLink =
        current.isSource
            && streamBytes
                >= MIN_OVERLOAD_STREAM_SHARE * (after.frameBytes() - before.frameBytes());
    if (statementCount <= 0 || (hasGap && !fillsLink)) {
      return null;
    }
    double measured = (double) streamBytes / statementCount;
    if (!hasGap) {
      unbiasedBytesPerWrite.put(remoteSite, measured);
    }
    return Math.min(measured, unbiasedBytesPerWrite.getOrDefault(remoteSite, measured));
  }

  private static LagCause findCause(Observation current, boolean overloaded, boolean catchingUp) {
    return switch (current.state) {
      case PAUSED -> LagCause.PAUSED;
      case DISCONNECTED ->
          switch (current.links.failure) {
            case null -> LagCause.PARTITION_UNAVAILABLE;
            case UNREACHABLE -> LagCause.LINK_DOWN;
            case CONNECTION_REFUSED -> LagCause.CONNECTION_REFUSED;
            case HANDSHAKE_REFUSED -> LagCause.HANDSHAKE_REFUSED;
          };
      case FULLSYNC -> overloaded ? LagCause.LINK_FULL : LagCause.FULLSYNC;
      case STREAMING ->
          switch (current.links.traffic.bottleneck()) {
            case LINK -> LagCause.LINK_FULL;
            case ENCODER -> catchingUp ? LagCause.CATCHING_UP : LagCause.SOURCE_SLOW;
            case DECODER, NONE -> catchingUp ? LagCause.CATCHING_UP : LagCause.SINK_SLOW;
          };
    };
  }

  /** Extrapolates fullsync and replay separately, and returns the later end. */
  private static @Nullable Double estimateCatchUp(Backlog start, Backlog current, double seconds) {
    double repairSeconds =
        current.gapFraction > 0
            ? extrapolateToZero(start.gapFraction, current.gapFraction, seconds)
            : 0;
    double replaySeconds =
        current.replayLags
            ? extrapolateToZero(
                (double) start.replayWriteCount, (double) current.replayWriteCount, seconds)
            : 0;
    // Each repaired partition adds its pending writes, so the backlog can grow during a fullsync.
    double estimate =
        current.gapFraction > 0 && !Double.isFinite(replaySeconds)
            ? repairSeconds
            : Math.max(repairSeconds, replaySeconds);
    return Double.isFinite(estimate) ? roundFigure(estimate) : null;
  }

  private static double extrapolateToZero(double before, double after, double seconds) {
    return after < before ? after * seconds / (before - after) : Double.POSITIVE_INFINITY;
  }

  private static double convertToMbps(double bytesPerSecond) {
    return roundFigure(bytesPerSecond * Byte.SIZE / 1e6);
  }

  private static double roundFigure(double value) {
    return Math.rint(value * 100) / 100;
  }
}

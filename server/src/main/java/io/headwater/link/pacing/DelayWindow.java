package io.headwater.link.pacing;

import io.headwater.binary.MalformedDataException;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;

/**
 * The congestion window of one connection. It keeps the link's queue at a target delay, so that the
 * link is full at any capacity. journal/decisions/link-pacing.md has the measurements behind each
 * rule.
 *
 * <ul>
 *   <li>Queueing delay is the one-way delay minus its recent minimum, so reverse traffic that
 *       delays acknowledgements is not mistaken for congestion. The clocks' offset cancels out.
 *   <li>The target is higher for a slower connection. Connections see the same queue, so they
 *       converge to the same rate per {@link #setWeight weight} whatever their round trips.
 *   <li>The minimum is valid only if the queue is sometimes empty; see {@link #pauseForDrain}.
 * </ul>
 */
public final class DelayWindow {
  private static final double INITIAL_BYTES = 8 << 10;

  /**
   * Used until the first acknowledgement. The handshake is no sample: a cut may have held it up.
   */
  private static final double INITIAL_ROUND_TRIP_NANOS = 100e6;

  private static final double MIN_BYTES = 2 << 10;
  private static final double MAX_BYTES = 64 << 20;

  /** An unused window shrinks to this size, because the capacity may have changed. */
  private static final double IDLE_BYTES = 32 << 10;

  private static final double IDLE_DECAY_NANOS = 2e9;

  /**
   * On a full link, a sample with fewer bytes in flight comes from an earlier, smaller window. The
   * current one may exceed the result by only this factor, or it would oscillate.
   */
  private static final double MAX_CONGESTED_EXCESS = 1.15;

  private static final double MIN_TARGET_NANOS = 30e6;
  private static final double MAX_TARGET_NANOS = 300e6;
  private static final double MIN_TARGET_BYTES_PER_SECOND = 128e6;

  /** What the target gains when the rate falls by a factor of e. */
  private static final double TARGET_SLOPE_NANOS = 25e6;

  /** Without a queue the window grows by a factor of e in this time, whatever the round trip. */
  private static final double GROWTH_NANOS = 150e6;

  /** The limits of the growth per round trip. */
  private static final double MIN_GROWTH_FACTOR = 1.5;

  private static final double MAX_GROWTH_FACTOR = 2.7;

  /** The time over which the deviation from the target is averaged, and that average's gain. */
  private static final double DEVIATION_NANOS = 2e9;

  private static final double DEVIATION_GAIN = 3;
  private static final double PACING_GAIN = 1.5;
  private static final long MAX_BURST_NANOS = 10_000_000;
  private static final long DRAIN_MARGIN_NANOS = 30_000_000;

  /** A delay further above the target is a round trip old, and has shrunk the windows since. */
  private static final double MAX_DRAINED_TARGETS = 1.5;

  private static final long MAX_DRAIN_NANOS = 800_000_000;

  /** The minimum covers one to two of these periods, and so at least one drain. */
  private static final long BASE_PERIOD_NANOS = 6_000_000_000L;

  /** A queue shrinks by most of a pause. A delay that varies by this part of it is the path's. */
  private static final int PATH_JITTER_DIVISOR = 3;

  private static final int MIN_PAUSE_SAMPLE_COUNT = 5;

  /** The limits of {@link #detectStep}. A smaller step may be another connection's queue. */
  private static final long MIN_STEP_NANOS = 240_000_000;

  private static final int MIN_STEP_SLOPE = 4;
  private static final long MIN_STEP_DURATION_NANOS = 100_000_000;
  private static final long MAX_STEP_JITTER_NANOS = 80_000_000;

  /** The time over which the delivery rate is averaged. */
  private static final double DELIVERY_AVERAGE_NANOS = 1e9;

  /** A measured capacity limits the rate for this long. */
  private static final long CAPACITY_LIFETIME_NANOS = 4_000_000_000L;

  private static final double CAPACITY_GAIN = 2;

  /** The link must have been full for this share of the time of the average delivery rate. */
  private static final double MIN_SATURATED_SHARE = 0.5;

  /** A longer interval between acknowledgements is a stall or idle time, not a full link. */
  private static final long MAX_SATURATED_INTERVAL_NANOS = 100_000_000;

  private record SentChunk(long sendNanos, int byteCount, long inFlightBytes) {}

  private final PathHistory history;
  private final String site;
  private final ArrayDeque<SentChunk> sentChunks = new ArrayDeque<>();
  private double windowBytes = INITIAL_BYTES;
  private long inFlightBytes;
  private long acknowledgedBytes;
  private double roundTripNanos = INITIAL_ROUND_TRIP_NANOS;
  private double weight = 1;
  private long queueDelayNanos;
  private double targetNanos = MAX_TARGET_NANOS;
  private double meanDeviationNanos;
  private long nextSendNanos;
  private long pauseEndNanos;

  /** Chunks sent before this time saw a drained queue, which does not mean spare capacity. */
  private long drainEndNanos;

  /**
   * The range of the delays of the chunks that were sent in the last pause, until it is evaluated.
   */
  private LongSummaryStatistics pauseDelayNanos = new LongSummaryStatistics();

  private long pauseStartNanos;

  /** The range of the delays since a step that is not evaluated yet. */
  private LongSummaryStatistics stepDelayNanos = new LongSummaryStatistics();

  private long stepStartNanos;
  private double bytesPerNanoBeforeStep;
  private long lastDelayNanos;
  private long lastSendNanos;

  /**
   * The round trip without a queue that {@link PathHistory} has implied; 0 after the first base
   * period.
   */
  private long assumedRoundTripNanos;

  private double deliveryBytesPerSecond;
  private double saturatedShare;
  private double capacityBytesPerSecond;
  private long lastAcknowledgementNanos;
  private long capacityExpiryNanos;

  private long basePeriodStartNanos;
  private long currentBaseNanos = Long.MAX_VALUE;
  private long previousBaseNanos = Long.MAX_VALUE;

  private long intervalStartNanos;
  private long intervalMinDelayNanos = Long.MAX_VALUE;
  private long intervalRoundTripNanos;
  private long intervalMaxInFlightBytes;

  public DelayWindow(PathHistory history, String site, long nowNanos) {
    this.history = history;
    this.site = site;
    nextSendNanos = nowNanos;
    pauseStartNanos = nowNanos;
    pauseEndNanos = nowNanos;
    lastAcknowledgementNanos = nowNanos;
    capacityExpiryNanos = nowNanos;
    drainEndNanos = nowNanos;
    basePeriodStartNanos = nowNanos;
    intervalStartNanos = nowNanos;
  }

  /** Sets this connection's share of a full link, relative to that of an average connection. */
  public void setWeight(double weight) {
    this.weight = weight;
  }

  /**
   * Widens the window to {@code bytesPerSecond}, unless the path has a queue. An unused window
   * shrinks again.
   */
  public void raiseRate(double bytesPerSecond) {
    if (!isCongested()) {
      windowBytes = Math.clamp(bytesPerSecond * roundTripNanos / 1e9, windowBytes, MAX_BYTES);
    }
  }

  public boolean isOpen() {
    return inFlightBytes < windowBytes;
  }

  /** Returns the time before which pacing allows no chunk. */
  public long getNextSendNanos() {
    return nextSendNanos;
  }

  /** Returns whether {@link #pauseForDrain} is in effect. */
  public boolean isPaused(long nowNanos) {
    return nowNanos < pauseEndNanos;
  }

  public long getWindowBytes() {
    return (long) windowBytes;
  }

  public long getAcknowledgedBytes() {
    return acknowledgedBytes;
  }

  /**
   * Returns the rate at which chunks are paced and senders size their queues. On a full link, the
   * window briefly allows a multiple of the capacity, and what was queued at that rate would delay
   * the stream for seconds.
   */
  public double getBytesPerSecond() {
    double bytesPerSecond = windowBytes * 1e9 / roundTripNanos;
    return lastAcknowledgementNanos < capacityExpiryNanos
        ? Math.clamp(
            CAPACITY_GAIN * Math.max(capacityBytesPerSecond, deliveryBytesPerSecond),
            MIN_BYTES * 1e9 / roundTripNanos,
            bytesPerSecond)
        : bytesPerSecond;
  }

  public double getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns when the next acknowledgement is expected, or no value if no chunk is in flight. */
  public OptionalLong findExpectedAcknowledgementNanos() {
    return sentChunks.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(sentChunks.element().sendNanos + (long) roundTripNanos);
  }

  public long getQueueDelayNanos() {
    return queueDelayNanos;
  }

  /** Returns whether the link has a standing queue. */
  public boolean isCongested() {
    return queueDelayNanos > targetNanos / 2;
  }

  public void recordChunk(int byteCount, long nowNanos) {
    inFlightBytes += byteCount;
    // The last chunk may overshoot the window. Scaling that excess would favor large chunks.
    sentChunks.add(new SentChunk(nowNanos, byteCount, Math.min(inFlightBytes, getWindowBytes())));
    nextSendNanos =
        Math.max(nextSendNanos, nowNanos - MAX_BURST_NANOS)
            + (long) (byteCount * 1e9 / (PACING_GAIN * getBytesPerSecond()));
  }

  /**
   * Acknowledges the oldest chunk, which arrived at {@code arrivalNanos} on the gateway's clock.
   */
  public void recordAcknowledgement(long arrivalNanos, long nowNanos) {
    SentChunk chunk = sentChunks.poll();
    if (chunk == null) {
      throw new MalformedDataException("acknowledgement without a chunk in flight");
    }
    inFlightBytes -= chunk.byteCount;
    acknowledgedBytes += chunk.byteCount;
    long delayNanos = arrivalNanos - chunk.sendNanos;
    updateBaseDelay(delayNanos, nowNanos);
    long sampleNanos = Math.max(1, nowNanos - chunk.sendNanos);
    if (acknowledgedBytes == chunk.byteCount) {
      roundTripNanos = (double) sampleNanos;
      long estimateNanos = history.estimateQueueDelay(site, sampleNanos, nowNanos);
      assumedRoundTripNanos = sampleNanos - estimateNanos;
      previousBaseNanos = delayNanos - estimateNanos;
      lastDelayNanos = delayNanos;
    }
    // The estimate takes all of the excess for a forward queue, so later round trips bound it.
    previousBaseNanos =
        Math.max(previousBaseNanos, delayNanos - Math.max(0, sampleNanos - assumedRoundTripNanos));
    detectLongerPath(chunk, delayNanos);
    detectStep(chunk, delayNanos, sampleNanos);
    recordDelivery(chunk, delayNanos, nowNanos);
    history.recordSample(site, sampleNanos, delayNanos - getBaseNanos(), nowNanos);
    // After a stall, roundTripNanos is seconds too high. Without this limit, one drain would last
    // until the next, and no sample would correct it.
    drainEndNanos =
        Math.min(drainEndNanos, pauseEndNanos + 2 * (sampleNanos + (long) MAX_TARGET_NANOS));
    if (chunk.sendNanos < drainEndNanos) {
      intervalStartNanos = nowNanos;
      return;
    }
    // The lowest delay of an interval ignores chunks that a descheduled thread held up.
    if (delayNanos < intervalMinDelayNanos) {
      intervalMinDelayNanos = delayNanos;
      intervalRoundTripNanos = sampleNanos;
    }
    intervalMaxInFlightBytes = Math.max(intervalMaxInFlightBytes, chunk.inFlightBytes);
    if (nowNanos - intervalStartNanos >= roundTripNanos / 4) {
      adjustWindow(nowNanos - intervalStartNanos);
      intervalStartNanos = nowNanos;
      intervalMinDelayNanos = Long.MAX_VALUE;
      intervalMaxInFlightBytes = 0;
    }
  }

  /**
   * Stops sending for as long as the queue needs to empty. All connections of the site do this at
   * the same time, so the link is idle only for the margin, and each then measures its true base
   * delay. That corrects a connection that started behind a standing queue.
   *
   * @param nodeQueueDelayNanos the highest estimate among the node's busy connections, because such
   *     a connection underestimates the queue and would resume before it is empty
   */
  public void pauseForDrain(long nodeQueueDelayNanos, long nowNanos) {
    long delayNanos = Math.max(queueDelayNanos, nodeQueueDelayNanos);
    long pauseNanos =
        Math.min(delayNanos, (long) (MAX_DRAINED_TARGETS * targetNanos)) + DRAIN_MARGIN_NANOS;
    // A longer queue has already shrunk the windows, and may be gone by now.
    if (delayNanos > DRAIN_MARGIN_NANOS && delayNanos < MAX_DRAIN_NANOS) {
      pauseStartNanos = nowNanos;
      pauseDelayNanos = new LongSummaryStatistics();
      pauseEndNanos = nowNanos + pauseNanos;
      nextSendNanos = Math.max(nextSendNanos, pauseEndNanos);
      drainEndNanos = nowNanos + pauseNanos + (long) (2 * roundTripNanos);
    }
  }

  /** Takes a delay that stayed constant through a pause as the new base delay. */
  private void detectLongerPath(SentChunk chunk, long delayNanos) {
    if (chunk.sendNanos >= pauseStartNanos && chunk.sendNanos < pauseEndNanos) {
      pauseDelayNanos.accept(delayNanos);
    } else if (pauseDelayNanos.getCount() > 0) {
      long maxJitterNanos = (pauseEndNanos - pauseStartNanos) / PATH_JITTER_DIVISOR;
      if (pauseDelayNanos.getCount() >= MIN_PAUSE_SAMPLE_COUNT
          && pauseDelayNanos.getMax() - pauseDelayNanos.getMin() < maxJitterNanos
          && pauseDelayNanos.getMin() - getBaseNanos() > DRAIN_MARGIN_NANOS) {
        currentBaseNanos = pauseDelayNanos.getMin();
        previousBaseNanos = currentBaseNanos;
        windowBytes = Math.max(windowBytes, IDLE_BYTES);
        drainEndNanos = pauseEndNanos;
        queueDelayNanos = 0;
        capacityExpiryNanos = pauseEndNanos;
      }
      pauseDelayNanos = new LongSummaryStatistics();
    }
  }

  /**
   * Takes a step of the delay on an uncongested path as a new route, unless the delay then changes:
   * it falls after a stall, and rises after a loss of capacity. The window keeps its rate, because
   * growing to a much longer round trip takes several of them
   * (journal/bugs/031-change-of-delay.md).
   */
  private void detectStep(SentChunk chunk, long delayNanos, long sampleNanos) {
    long increaseNanos = delayNanos - lastDelayNanos;
    long spacingNanos = chunk.sendNanos - lastSendNanos;
    lastDelayNanos = delayNanos;
    lastSendNanos = chunk.sendNanos;
    if (stepDelayNanos.getCount() == 0) {
      // Between chunks that are far apart, a queue can grow by as much.
      if (increaseNanos < Math.max(MIN_STEP_NANOS, MIN_STEP_SLOPE * spacingNanos)
          || isCongested()) {
        return;
      }
      stepStartNanos = chunk.sendNanos;
      bytesPerNanoBeforeStep = windowBytes / roundTripNanos;
    }
    stepDelayNanos.accept(delayNanos);
    long rangeNanos = stepDelayNanos.getMax() - stepDelayNanos.getMin();
    long durationNanos = chunk.sendNanos - stepStartNanos;
    if (rangeNanos <= MAX_STEP_JITTER_NANOS) {
      if (stepDelayNanos.getCount() < MIN_PAUSE_SAMPLE_COUNT
          || durationNanos < Math.max(MIN_STEP_DURATION_NANOS, PATH_JITTER_DIVISOR * rangeNanos)) {
        return;
      }
      currentBaseNanos = stepDelayNanos.getMin();
      previousBaseNanos = currentBaseNanos;
      assumedRoundTripNanos = sampleNanos;
      windowBytes = Math.clamp(bytesPerNanoBeforeStep * sampleNanos, MIN_BYTES, MAX_BYTES);
      roundTripNanos = (double) sampleNanos;
      queueDelayNanos = 0;
      capacityExpiryNanos = chunk.sendNanos;
    }
    stepDelayNanos = new LongSummaryStatistics();
  }

  /** The delivery rate tells the capacity only while this connection keeps a queue standing. */
  private void recordDelivery(SentChunk chunk, long delayNanos, long nowNanos) {
    long elapsedNanos = nowNanos - lastAcknowledgementNanos;
    lastAcknowledgementNanos = nowNanos;
    double decay = StrictMath.exp(-elapsedNanos / DELIVERY_AVERAGE_NANOS);
    deliveryBytesPerSecond =
        deliveryBytesPerSecond * decay + chunk.byteCount * 1e9 / DELIVERY_AVERAGE_NANOS;
    boolean saturated =
        delayNanos - getBaseNanos() > targetNanos / 2
            && chunk.inFlightBytes >= windowBytes / 2
            && elapsedNanos <= MAX_SATURATED_INTERVAL_NANOS;
    saturatedShare = saturatedShare * decay + (saturated ? 1 - decay : 0);
    if (saturated && saturatedShare >= MIN_SATURATED_SHARE) {
      capacityBytesPerSecond = deliveryBytesPerSecond;
      capacityExpiryNanos = nowNanos + CAPACITY_LIFETIME_NANOS;
    }
  }

  private long getBaseNanos() {
    return Math.min(currentBaseNanos, previousBaseNanos);
  }

  private void updateBaseDelay(long delayNanos, long nowNanos) {
    if (nowNanos - basePeriodStartNanos >= BASE_PERIOD_NANOS) {
      basePeriodStartNanos = nowNanos;
      assumedRoundTripNanos = 0;
      previousBaseNanos = currentBaseNanos;
      currentBaseNanos = delayNanos;
    }
    currentBaseNanos = Math.min(currentBaseNanos, delayNanos);
  }

  /**
   * Scales the bytes that were in flight so that the measured queueing delay becomes the target.
   */
  private void adjustWindow(long elapsedNanos) {
    queueDelayNanos = Math.max(0, intervalMinDelayNanos - getBaseNanos());
    roundTripNanos += (intervalRoundTripNanos - roundTripNanos) / 2;
    double bytesPerSecond = intervalMaxInFlightBytes * 1e9 / intervalRoundTripNanos / weight;
    targetNanos =
        Math.clamp(
            MIN_TARGET_NANOS
                + TARGET_SLOPE_NANOS * StrictMath.log(MIN_TARGET_BYTES_PER_SECOND / bytesPerSecond),
            MIN_TARGET_NANOS,
            MAX_TARGET_NANOS);
    double growthFactor =
        Math.clamp(
            StrictMath.exp(intervalRoundTripNanos / GROWTH_NANOS),
            MIN_GROWTH_FACTOR,
            MAX_GROWTH_FACTOR);
    double correctionNanos = computeCorrection(elapsedNanos);
    double factor =
        queueDelayNanos < targetNanos / 8
            ? growthFactor
            : Math.min(growthFactor, 1 + correctionNanos / intervalRoundTripNanos);
    double desiredBytes = intervalMaxInFlightBytes * factor;
    if (factor > 1 && desiredBytes < windowBytes) {
      // The sender did not fill the window.
      double decayedBytes = windowBytes / (1 + elapsedNanos / IDLE_DECAY_NANOS);
      double keptBytes = Math.max(decayedBytes, Math.min(windowBytes, IDLE_BYTES));
      if (isCongested() && intervalMaxInFlightBytes >= windowBytes / 4) {
        keptBytes = Math.min(keptBytes, MAX_CONGESTED_EXCESS * desiredBytes);
      }
      desiredBytes = Math.max(desiredBytes, keptBytes);
    } else if (intervalMaxInFlightBytes < windowBytes / 4) {
      // The delay is not this sender's, and may be a stall that has ended.
      desiredBytes = Math.max(desiredBytes, windowBytes / 2);
    }
    windowBytes = Math.clamp(desiredBytes, MIN_BYTES, MAX_BYTES);
  }

  /**
   * Returns the deviation from the target, amplified if it has lasted. The connections correct a
   * change of the common queue within a round trip, so a lasting deviation means that this one has
   * more or less than its share.
   */
  private double computeCorrection(long elapsedNanos) {
    double deviationNanos = targetNanos - queueDelayNanos;
    double sampleNanos = Math.abs(deviationNanos) < targetNanos / 2 ? deviationNanos : 0;
    meanDeviationNanos +=
        (sampleNanos - meanDeviationNanos) * Math.min(1, elapsedNanos / DEVIATION_NANOS);
    double lastingNanos =
        Math.clamp(meanDeviationNanos, Math.min(0, deviationNanos), Math.max(0, deviationNanos));
    return deviationNanos + DEVIATION_GAIN * lastingNanos;
  }
}

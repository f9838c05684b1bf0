package io.headwater.runtime;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;

/**
 * A byte rate limit that takes idle resources and yields to foreground requests
 * (journal/decisions/catch-up-control.md). Requests are <i>slow</i> above both the target latency
 * and their baseline, which is their latency without background work. A lower rate cannot improve
 * on that baseline, and would only prolong the work. The minimum rate holds at any latency: a
 * catch-up ends with its slowest node, and a large site always has one that is slow for another
 * reason (journal/decisions/repair-pace.md). Thread-safe.
 */
final class AdaptiveRateLimiter {
  static final long ADJUSTMENT_PERIOD_MILLIS = 100;

  private static final int PERIODS_PER_BASELINE_SAMPLE = 5;
  private static final long MAX_BURST_NANOS = 10_000_000;
  private static final long MAX_ADVANCE_NANOS = 2 * MAX_BURST_NANOS;

  /** How far the work may count as ahead of the minimum rate, and as behind it. */
  private static final long MAX_LEAD_NANOS = 1_000_000_000;

  private static final long MAX_LAG_NANOS = 100_000_000;

  /** The factors of one adjustment, if requests are fast, slow or very slow. */
  private record Factors(double fast, double slow, double verySlow) {}

  private static final Factors IDLE_FACTORS = new Factors(1.3, 1.1, 0.8);
  private static final Factors SATURATED_FACTORS = new Factors(1.1, 0.7, 0.5);

  /** Requests are very slow above this multiple of the latency at which they are slow. */
  private static final double VERY_SLOW_MULTIPLE = 1.25;

  private static final double MAX_LATENCY_PER_BASELINE = 1.5;

  /** Background work counts as idle below this share of the minimum rate. */
  private static final double IDLE_SHARE = 0.25;

  /**
   * New work costs several times more per byte, until its code is compiled. Beside foreground
   * requests it therefore starts at this share of the minimum rate
   * (journal/decisions/catch-up-latency.md).
   */
  private static final double INITIAL_SHARE = 0.25;

  /**
   * The busy baseline samples in which the minimum rises to its full value, and the idle ones that
   * reset it.
   */
  private static final int SLOW_START_SAMPLE_COUNT = 40;

  private final LatencyBaseline baseline = new LatencyBaseline();
  private final Limits limits;
  private final Clock clock;
  private double bytesPerSecond;
  private double measuredBytesPerSecond;
  private double meanTaskBytes;
  private long nextStartNanos;

  /** When the finished tasks would have ended at the minimum rate. */
  private long minRateEndNanos;

  private long periodStartNanos;
  private long periodBytes;
  private long periodCount;
  private long latencyNanos;
  private int busySampleCount;

  AdaptiveRateLimiter(Limits limits, Clock clock) {
    this.limits = limits;
    this.clock = clock;
    bytesPerSecond = (double) limits.maxBytesPerSecond();
    nextStartNanos = clock.getNanoTime();
    minRateEndNanos = nextStartNanos;
    periodStartNanos = nextStartNanos;
  }

  /** Returns how long the next task must wait; zero or less if it may start. */
  synchronized long getDelayNanos() {
    return nextStartNanos - clock.getNanoTime();
  }

  /**
   * Returns -1 if the next task must wait. Otherwise it charges the time of an average task in
   * advance, so that waiting threads do not all start at once, and returns that time.
   */
  synchronized long tryStartTask() {
    if (getDelayNanos() > 0) {
      return -1;
    }
    long advanceNanos = Math.min((long) (meanTaskBytes * 1e9 / bytesPerSecond), MAX_ADVANCE_NANOS);
    delayNextStart(advanceNanos);
    return advanceNanos;
  }

  /**
   * Records that a task has read {@code byteCount} bytes.
   *
   * @param advanceNanos the result of its {@link #tryStartTask}
   */
  synchronized void finishTask(long advanceNanos, long byteCount) {
    periodBytes += byteCount;
    long nowNanos = clock.getNanoTime();
    long leadNanos =
        Math.max(minRateEndNanos - nowNanos, -MAX_LAG_NANOS)
            + (long) (byteCount * 1e9 / getMinBytesPerSecond());
    minRateEndNanos = nowNanos + Math.min(leadNanos, MAX_LEAD_NANOS);
    delayNextStart((long) (byteCount * 1e9 / bytesPerSecond) - advanceNanos);
    if (byteCount > 0) {
      meanTaskBytes += (byteCount - meanTaskBytes) / 8;
    }
  }

  private void delayNextStart(long nanos) {
    nextStartNanos = Math.max(nextStartNanos, clock.getNanoTime() - MAX_BURST_NANOS) + nanos;
  }

  synchronized long getBytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** Returns the time until all tasks together fall below the minimum rate; zero or less if so. */
  synchronized long getMinRateLeadNanos() {
    return minRateEndNanos - clock.getNanoTime();
  }

  /** Returns whether requests are slow, and take over twice the target. */
  synchronized boolean isLatencyCritical() {
    return latencyNanos > 2 * limits.targetReadLatency().toNanos() && latencyNanos > getSlowNanos();
  }

  /** Returns whether the next {@link #finishPeriod} depends on the saturation. */
  synchronized boolean needsSaturation() {
    return isWorking();
  }

  /**
   * Call this every {@link #ADJUSTMENT_PERIOD_MILLIS}.
   *
   * @param periodLatencyNanos a high percentile of the period's requests, or 0 without any
   * @param saturated whether the CPUs or the disk had no capacity left
   */
  synchronized void finishPeriod(long periodLatencyNanos, boolean saturated) {
    long nowNanos = clock.getNanoTime();
    double periodRate = periodBytes * 1e9 / Math.max(1, nowNanos - periodStartNanos);
    measuredBytesPerSecond += (periodRate - measuredBytesPerSecond) / 3;
    latencyNanos = periodLatencyNanos;
    if (isWorking()) {
      adjustRate(saturated, Math.max(periodRate, measuredBytesPerSecond));
    }
    if (++periodCount % PERIODS_PER_BASELINE_SAMPLE == 0) {
      sampleBaseline();
    }
    periodStartNanos = nowNanos;
    periodBytes = 0;
  }

  private boolean isWorking() {
    return periodBytes > 0 || getDelayNanos() > 0;
  }

  private double getSlowNanos() {
    return Math.max(
        MAX_LATENCY_PER_BASELINE * baseline.getNanos(),
        (double) limits.targetReadLatency().toNanos());
  }

  private double getMinBytesPerSecond() {
    double remainingShare = 1 - (double) busySampleCount / SLOW_START_SAMPLE_COUNT;
    return (double) limits.minBytesPerSecond() * Math.pow(getInitialShare(), remainingShare);
  }

  /** A baseline of twice the target leaves no margin that a slow start could keep. */
  private double getInitialShare() {
    double excess = (double) baseline.getNanos() / limits.targetReadLatency().toNanos() - 1;
    return Math.clamp(INITIAL_SHARE + (1 - INITIAL_SHARE) * excess, INITIAL_SHARE, 1);
  }

  private void adjustRate(boolean saturated, double usedBytesPerSecond) {
    Factors factors = saturated ? SATURATED_FACTORS : IDLE_FACTORS;
    double factor =
        latencyNanos > VERY_SLOW_MULTIPLE * getSlowNanos()
            ? factors.verySlow
            : latencyNanos > getSlowNanos() ? factors.slow : factors.fast;
    // A limit above the used rate restrains nothing, so a decrease starts from the lower one.
    double rate =
        factor * (factor < 1 ? Math.min(bytesPerSecond, usedBytesPerSecond) : bytesPerSecond);
    bytesPerSecond = Math.clamp(rate, getMinBytesPerSecond(), (double) limits.maxBytesPerSecond());
  }

  private void sampleBaseline() {
    boolean idle =
        getDelayNanos() <= 0
            && measuredBytesPerSecond
                < IDLE_SHARE * Math.min(getMinBytesPerSecond(), bytesPerSecond);
    baseline.addSample(latencyNanos, idle);
    busySampleCount = Math.clamp(busySampleCount + (idle ? -1L : 1L), 0, SLOW_START_SAMPLE_COUNT);
    if (busySampleCount == 0) {
      bytesPerSecond =
          latencyNanos > 0 ? getMinBytesPerSecond() : (double) limits.maxBytesPerSecond();
    }
  }
}

package io.headwater.runtime;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * A byte rate limit that falls while foreground reads are slower than both the target and their
 * baseline, which is their latency without background work. A lower rate cannot improve on that
 * baseline, and would only prolong the work (journal/link-use.md). Thread-safe.
 */
final class AdaptiveRateLimiter {
  static final long BASELINE_PERIOD_MILLIS = 500;

  private static final long ADJUSTMENT_PERIOD_NANOS = 100_000_000;
  private static final long MAX_BURST_NANOS = 10_000_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.2;

  /** The baseline is the upper quartile of the samples of one minute. */
  private static final int BASELINE_SAMPLE_COUNT = 120;

  private static final double MAX_LATENCY_PER_BASELINE = 1.5;

  /** Background work counts as idle below this share of the minimum rate. */
  private static final double IDLE_SHARE = 0.25;

  /**
   * New work costs several times more per byte, until its code is compiled. Beside foreground
   * requests it therefore starts at this share of the minimum rate (journal/catch-up-latency.md).
   */
  private static final double INITIAL_SHARE = 0.25;

  /**
   * The busy time in which the minimum rises to its full value, and the idle time that resets it.
   */
  private static final int SLOW_START_PERIOD_COUNT = 40;

  private final long[] baselineSamples = new long[BASELINE_SAMPLE_COUNT];
  private final Limits limits;
  private final Clock clock;
  private final LongSupplier readLatencyNanos;
  private double bytesPerSecond;
  private long nextStartNanos;
  private long periodStartNanos;
  private long periodBytes;
  private int baselineIndex;
  private long baselinePeriodBytes;
  private long baselineNanos;
  private int busyPeriodCount;
  private long nextLatencyCheckNanos;
  private boolean latencyCritical;

  AdaptiveRateLimiter(Limits limits, Clock clock, LongSupplier readLatencyNanos) {
    this.limits = limits;
    this.clock = clock;
    this.readLatencyNanos = readLatencyNanos;
    bytesPerSecond = (double) limits.maxBytesPerSecond();
    nextStartNanos = clock.getNanoTime();
    periodStartNanos = nextStartNanos;
    nextLatencyCheckNanos = nextStartNanos;
  }

  /** Returns how long the next task must wait; zero or less if it may start. */
  synchronized long getDelayNanos() {
    return nextStartNanos - clock.getNanoTime();
  }

  synchronized long getBytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** Returns whether reads take over twice the target, whatever their baseline. */
  synchronized boolean isLatencyCritical() {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - nextLatencyCheckNanos >= 0) {
      nextLatencyCheckNanos = nowNanos + ADJUSTMENT_PERIOD_NANOS;
      latencyCritical = readLatencyNanos.getAsLong() > 2 * limits.targetReadLatency().toNanos();
    }
    return latencyCritical;
  }

  /** Records that a task has read {@code byteCount} bytes. */
  synchronized void chargeBytes(long byteCount) {
    long nowNanos = clock.getNanoTime();
    periodBytes += byteCount;
    baselinePeriodBytes += byteCount;
    if (nowNanos - periodStartNanos >= ADJUSTMENT_PERIOD_NANOS) {
      adjustRate(nowNanos);
    }
    nextStartNanos =
        Math.max(nextStartNanos, nowNanos - MAX_BURST_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
  }

  /** Call this every {@link #BASELINE_PERIOD_MILLIS}. A busy period can only lower the baseline. */
  synchronized void sampleBaseline() {
    boolean idle =
        getDelayNanos() <= 0
            && baselinePeriodBytes * 1000.0 / BASELINE_PERIOD_MILLIS
                < IDLE_SHARE * getMinBytesPerSecond();
    long latencyNanos = readLatencyNanos.getAsLong();
    baselineSamples[baselineIndex] = idle ? latencyNanos : Math.min(latencyNanos, baselineNanos);
    baselineIndex = (baselineIndex + 1) % BASELINE_SAMPLE_COUNT;
    baselinePeriodBytes = 0;
    busyPeriodCount = Math.clamp(busyPeriodCount + (idle ? -1L : 1L), 0, SLOW_START_PERIOD_COUNT);
    if (busyPeriodCount == 0) {
      bytesPerSecond =
          latencyNanos > 0 ? getMinBytesPerSecond() : (double) limits.maxBytesPerSecond();
    }
    baselineNanos =
        Arrays.stream(baselineSamples).sorted().toArray()[BASELINE_SAMPLE_COUNT * 3 / 4];
  }

  private double getMinBytesPerSecond() {
    double remainingShare = 1 - (double) busyPeriodCount / SLOW_START_PERIOD_COUNT;
    return (double) limits.minBytesPerSecond() * Math.pow(INITIAL_SHARE, remainingShare);
  }

  private void adjustRate(long nowNanos) {
    double maxLatencyNanos =
        Math.max(
            (double) limits.targetReadLatency().toNanos(),
            MAX_LATENCY_PER_BASELINE * baselineNanos);
    // A limit above the measured rate restrains nothing, so a decrease starts from the lower one.
    double measuredRate = periodBytes * 1e9 / (nowNanos - periodStartNanos);
    double rate =
        readLatencyNanos.getAsLong() > maxLatencyNanos
            ? Math.min(bytesPerSecond, measuredRate) * DECREASE_FACTOR
            : bytesPerSecond * INCREASE_FACTOR;
    bytesPerSecond = Math.clamp(rate, getMinBytesPerSecond(), (double) limits.maxBytesPerSecond());
    periodStartNanos = nowNanos;
    periodBytes = 0;
  }
}

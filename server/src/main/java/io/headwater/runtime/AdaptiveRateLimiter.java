package io.headwater.runtime;

import io.headwater.runtime.ThrottledBackgroundExecutor.Limits;
import java.util.function.LongSupplier;

/** A byte rate limit that falls while foreground reads are slow. Thread-safe. */
final class AdaptiveRateLimiter {
  private static final long ADJUSTMENT_PERIOD_NANOS = 100_000_000;
  private static final long MAX_BURST_NANOS = 10_000_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.2;

  private final Limits limits;
  private final Clock clock;
  private final LongSupplier readLatencyNanos;
  private double bytesPerSecond;
  private long nextStartNanos;
  private long periodStartNanos;
  private long periodBytes;

  AdaptiveRateLimiter(Limits limits, Clock clock, LongSupplier readLatencyNanos) {
    this.limits = limits;
    this.clock = clock;
    this.readLatencyNanos = readLatencyNanos;
    bytesPerSecond = (double) limits.maxBytesPerSecond();
    nextStartNanos = clock.getNanoTime();
    periodStartNanos = nextStartNanos;
  }

  /** Returns how long the next task must wait; zero or less if it may start. */
  synchronized long getDelayNanos() {
    return nextStartNanos - clock.getNanoTime();
  }

  synchronized long getBytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** Records that a task has read {@code byteCount} bytes. */
  synchronized void chargeBytes(long byteCount) {
    long nowNanos = clock.getNanoTime();
    periodBytes += byteCount;
    if (nowNanos - periodStartNanos >= ADJUSTMENT_PERIOD_NANOS) {
      adjustRate(nowNanos);
    }
    nextStartNanos =
        Math.max(nextStartNanos, nowNanos - MAX_BURST_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
  }

  private void adjustRate(long nowNanos) {
    // A limit above the measured rate restrains nothing, so a decrease starts from the lower one.
    double measuredRate = periodBytes * 1e9 / (nowNanos - periodStartNanos);
    double rate =
        readLatencyNanos.getAsLong() > limits.targetReadLatency().toNanos()
            ? Math.min(bytesPerSecond, measuredRate) * DECREASE_FACTOR
            : bytesPerSecond * INCREASE_FACTOR;
    bytesPerSecond =
        Math.clamp(rate, (double) limits.minBytesPerSecond(), (double) limits.maxBytesPerSecond());
    periodStartNanos = nowNanos;
    periodBytes = 0;
  }
}

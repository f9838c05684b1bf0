package io.headwater.storage.rocks;

import java.time.Duration;
import org.rocksdb.RateLimiter;

/**
 * Limits the write rate of flushes and compactions. A short burst gets a low rate, so that it does
 * not delay the Raft log's syncs, and lasting demand raises the rate within seconds. RocksDB's own
 * auto-tuning stayed at its minimum while writes stalled (journal/decisions/write-back.md).
 */
final class RocksWriteRate {
  static final long MIN_BYTES_PER_SECOND = 32L << 20;

  private static final long MAX_BYTES_PER_SECOND = 1L << 30;
  private static final long REFILL_PERIOD_MICROS = 10_000;
  private static final double STEP_FACTOR = 1.25;

  /** A limited writer also spends time on other work, so it never uses the whole rate. */
  private static final double TARGET_UTILIZATION = 0.6;

  private final RateLimiter limiter = new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  private long lastTotalBytes;

  /** The caller closes the result. */
  RateLimiter getLimiter() {
    return limiter;
  }

  /** Call this once per {@code interval}. */
  void adjustRate(Duration interval) {
    long totalBytes = limiter.getTotalBytesThrough();
    double usedBytesPerSecond = (totalBytes - lastTotalBytes) * 1e3 / interval.toMillis();
    lastTotalBytes = totalBytes;
    limiter.setBytesPerSecond(computeNextRate(limiter.getBytesPerSecond(), usedBytesPerSecond));
  }

  static long computeNextRate(long bytesPerSecond, double usedBytesPerSecond) {
    double nextRate =
        Math.clamp(
            usedBytesPerSecond / TARGET_UTILIZATION,
            bytesPerSecond / STEP_FACTOR,
            bytesPerSecond * STEP_FACTOR);
    return Math.clamp((long) nextRate, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
  }
}

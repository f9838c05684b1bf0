package io.headwater.storage.rocks;

import java.time.Duration;

/**
 * Slows a partition's commits while its compactions are behind. The rate falls with the backlog and
 * never reaches zero. RocksDB's own delay would apply to a whole checkpoint, for which a commit can
 * wait (journal/bugs/511-compaction-stops-writes.md).
 */
final class WriteThrottle {
  /** The rate at a {@link CompactionBacklog#pressure} of 1. */
  static final long MAX_BYTES_PER_SECOND = 256L << 20;

  /** The rate from a {@link CompactionBacklog#pressure} of 2. */
  static final long MIN_BYTES_PER_SECOND = 4L << 20;

  /** The thread also serves other partitions, and the rest of a large commit's delay is dropped. */
  static final Duration MAX_DELAY = Duration.ofMillis(100);

  /** Shorter delays accumulate, because a sleep overshoots by about 0.1 ms. */
  private static final Duration MIN_DELAY = Duration.ofMillis(1);

  private volatile double nanosPerByte;
  private long accumulatedNanos;

  void setPressure(double pressure) {
    double slowdown =
        Math.pow((double) MAX_BYTES_PER_SECOND / MIN_BYTES_PER_SECOND, Math.min(pressure, 2) - 1);
    nanosPerByte = pressure < 1 ? 0 : slowdown * 1e9 / MAX_BYTES_PER_SECOND;
  }

  /** Returns the nanoseconds to sleep after a commit of {@code byteCount}. One thread calls it. */
  long chargeBytes(long byteCount) {
    accumulatedNanos += (long) (byteCount * nanosPerByte);
    if (accumulatedNanos < MIN_DELAY.toNanos()) {
      return 0;
    }
    long delayNanos = Math.min(accumulatedNanos, MAX_DELAY.toNanos());
    accumulatedNanos = 0;
    return delayNanos;
  }
}

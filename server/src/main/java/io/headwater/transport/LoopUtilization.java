package io.headwater.transport;

import java.util.function.LongSupplier;

/**
 * Estimates how busy a polling thread is: the share of one CPU that it has recently used, or the
 * share of the time in which it could not sleep between polls, if that is higher. CPU time omits
 * what other threads and the hypervisor take. Waits for a CPU count only if they make the next poll
 * late (journal/decisions/one-worker.md).
 *
 * <p>One thread at a time records polls. Any thread may read or set the share.
 */
final class LoopUtilization {
  private static final long SAMPLE_NANOS = 25_000_000;

  private final LongSupplier cpuClock;
  private volatile double share;
  private long sampleStartNanos;
  private long sampleStartCpuNanos;
  private long lateNanos;

  /** {@code cpuClock} returns the calling thread's CPU time in nanoseconds. */
  LoopUtilization(long nowNanos, LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    sampleStartNanos = nowNanos;
  }

  double getShare() {
    return share;
  }

  void setShare(double value) {
    share = value;
  }

  /**
   * Records the start of a poll.
   *
   * @param overrunNanos the duration of the previous poll if it ended after this one was due, or 0
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // No thread sets the share during this call.
  void recordPoll(long nowNanos, long overrunNanos) {
    lateNanos += overrunNanos;
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      long cpuNanos = cpuClock.getAsLong();
      long busyNanos = Math.max(cpuNanos - sampleStartCpuNanos, lateNanos);
      share += ((double) busyNanos / (nowNanos - sampleStartNanos) - share) / 4;
      sampleStartNanos = nowNanos;
      sampleStartCpuNanos = cpuNanos;
      lateNanos = 0;
    }
  }
}

package io.headwater.link;

/** The configured limit on a node's sending rate. Confined to the I/O scheduler. */
final class BandwidthCap {
  /** Lets a connection make up for a late timer. */
  private static final long MAX_BURST_NANOS = 20_000_000;

  private final double bytesPerSecond;
  private long idleNanos;

  /** {@code maxBytesPerSecond} is 0 for no limit. */
  BandwidthCap(long maxBytesPerSecond, long nowNanos) {
    bytesPerSecond = maxBytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) maxBytesPerSecond;
    idleNanos = nowNanos;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /**
   * Charges {@code byteCount} and returns the time before which the caller must not send again.
   * Connections that wait for their own result take turns.
   */
  long chargeBytes(int byteCount, long nowNanos) {
    idleNanos =
        Math.max(idleNanos, nowNanos - MAX_BURST_NANOS) + (long) (byteCount * 1e9 / bytesPerSecond);
    return idleNanos;
  }
}

package io.headwater.link;

/** This node's share of the configured limit on the site's rate. Confined to the I/O scheduler. */
final class BandwidthCap {
  /** Lets a connection make up for a late timer. */
  private static final long MAX_BURST_NANOS = 20_000_000;

  private final double siteBytesPerSecond;
  private double bytesPerSecond;
  private long idleNanos;

  /** {@code maxBytesPerSecond} is 0 for no limit. */
  BandwidthCap(long maxBytesPerSecond, long nowNanos) {
    siteBytesPerSecond =
        maxBytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) maxBytesPerSecond;
    bytesPerSecond = siteBytesPerSecond;
    idleNanos = nowNanos;
  }

  /** Sets the number of nodes that share the limit equally, this one included. */
  void setSenderCount(int senderCount) {
    bytesPerSecond = siteBytesPerSecond / senderCount;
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

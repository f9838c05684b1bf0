package io.headwater.frontend.connection;

import java.time.Duration;

/**
 * Limits the unfinished requests of one event loop's connections. Partitions serve requests in
 * order of arrival, so this limit bounds how long deep pipelines delay other clients
 * (journal/decisions/client-overload.md). Requests beyond it stay in their sockets.
 *
 * <p>Below the limit any connection may add a request. At the limit, only one that holds less than
 * an equal share may, so a connection without unfinished requests never waits.
 *
 * <p>While partitions wait long for a worker, the limit falls to what the node completes in half a
 * second, because replication and leader changes wait in the same queue.
 */
public final class AdmissionControl {
  /** Arguments plus {@link Request#REPLY_ALLOWANCE_BYTES} each: about 2,000 small requests. */
  public static final long MAX_UNFINISHED_BYTES = 8 << 20;

  public static final Duration ADJUSTMENT_PERIOD = Duration.ofMillis(500);

  private static final long MIN_UNFINISHED_BYTES = 256 << 10;

  /** A write takes three turns on a worker, and its partition counts as stalled after 2 s. */
  private static final Duration MAX_QUEUEING_DELAY = Duration.ofMillis(200);

  private long limitBytes = MAX_UNFINISHED_BYTES;
  private long finishedBytes;
  private long totalBytes;
  private int activeShareCount;

  public Share createShare() {
    return new Share();
  }

  /**
   * Call this every {@link #ADJUSTMENT_PERIOD}. The workers' {@code queueingDelay}, unlike the
   * latency of requests, does not grow with a slow sync or link, which need many requests at once.
   */
  public void adjustLimit(Duration queueingDelay) {
    long nextBytes =
        queueingDelay.compareTo(MAX_QUEUEING_DELAY) > 0
            ? Math.clamp(finishedBytes, limitBytes / 2, limitBytes)
            : Math.max(limitBytes + limitBytes / 4, 2 * finishedBytes);
    limitBytes = Math.clamp(nextBytes, MIN_UNFINISHED_BYTES, MAX_UNFINISHED_BYTES);
    finishedBytes = 0;
  }

  /** The unfinished requests of one connection. */
  public final class Share {
    private long usedBytes;

    public boolean hasRoom() {
      return totalBytes < limitBytes || usedBytes * activeShareCount < limitBytes;
    }

    /** Charges {@code bytes}, or releases them if negative. */
    public void chargeBytes(long bytes) {
      activeShareCount += Long.signum(usedBytes + bytes) - Long.signum(usedBytes);
      usedBytes += bytes;
      totalBytes += bytes;
      finishedBytes += Math.max(0, -bytes);
    }

    void releaseAllBytes() {
      chargeBytes(-usedBytes);
    }
  }
}

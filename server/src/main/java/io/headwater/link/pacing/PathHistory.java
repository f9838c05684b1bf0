package io.headwater.link.pacing;

import java.util.HashMap;
import java.util.Map;

/**
 * What a node's connections have measured, for a new one. After a cut, the farther sink connects
 * behind the queue of the nearer one, and would take that for its base delay
 * (journal/decisions/link-pacing.md). Runs on the I/O scheduler.
 */
public final class PathHistory {
  private static final long MIN_QUEUE_DELAY_NANOS = 30_000_000;
  private static final long QUEUE_SAMPLE_LIFETIME_NANOS = 1_000_000_000;

  private final Map<String, Long> baseRoundTripNanosBySite = new HashMap<>();
  private long queueExpiryNanos;

  public PathHistory(long nowNanos) {
    queueExpiryNanos = nowNanos;
  }

  void recordSample(String site, long roundTripNanos, long queueDelayNanos, long nowNanos) {
    baseRoundTripNanosBySite.put(site, roundTripNanos - queueDelayNanos);
    if (queueDelayNanos > MIN_QUEUE_DELAY_NANOS) {
      queueExpiryNanos = nowNanos + QUEUE_SAMPLE_LIFETIME_NANOS;
    }
  }

  /**
   * Returns the queueing delay in the first {@code roundTripNanos} of a connection to {@code site}.
   * Unless another connection sees a queue, a longer round trip than before counts as a new route.
   */
  long estimateQueueDelay(String site, long roundTripNanos, long nowNanos) {
    return nowNanos < queueExpiryNanos
        ? Math.max(0, roundTripNanos - baseRoundTripNanosBySite.getOrDefault(site, roundTripNanos))
        : 0;
  }
}

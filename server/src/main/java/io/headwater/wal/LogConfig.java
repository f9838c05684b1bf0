package io.headwater.wal;

import java.time.Duration;

/**
 * Limits of the log.
 *
 * @param segmentBytes the size at which a segment is closed; its last record may exceed it
 * @param maxLogBytes the size above which the oldest segment is deleted. It bounds the memory of
 *     the entry index and how much a restart reads.
 * @param cacheBytes the memory for durable entries that a follower or state machine still needs
 * @param minSyncInterval under load, the least time between the starts of two syncs
 *     (journal/decisions/raft-and-log.md)
 */
public record LogConfig(
    int segmentBytes, long maxLogBytes, long cacheBytes, Duration minSyncInterval) {
  public static final LogConfig DEFAULT =
      new LogConfig(16 << 20, 512L << 20, 32L << 20, Duration.ofMillis(2));

  public LogConfig {
    if (segmentBytes < 256 || segmentBytes > 1 << 30 || maxLogBytes < 4L * segmentBytes) {
      throw new IllegalArgumentException(
          "segmentBytes=%d must be between 256 and 2^30, and at most a quarter of maxLogBytes=%d"
              .formatted(segmentBytes, maxLogBytes));
    }
  }
}

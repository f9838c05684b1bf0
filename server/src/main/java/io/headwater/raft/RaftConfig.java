package io.headwater.raft;

import io.headwater.wal.LogConfig;
import java.time.Duration;

/**
 * Limits of a node's Raft groups.
 *
 * @param batchInterval under load, the time between two batches of proposals and ReadIndex calls
 *     (journal/decisions/raft-and-log.md)
 * @param windowBytes the unacknowledged bytes to one peer, and the bytes queued for the state
 *     machines; each group gets an equal share
 * @param maxBacklogBytes the unapplied bytes of a group, or the unsynced bytes of the node, above
 *     which a follower refuses entries; a leader steps down at twice this
 * @param minFreeBytes the free space below which {@link RaftHost#isDiskFull} is true
 */
public record RaftConfig(
    LogConfig log,
    Duration batchInterval,
    long windowBytes,
    long maxBacklogBytes,
    long minFreeBytes) {
  public static final RaftConfig DEFAULT =
      new RaftConfig(LogConfig.DEFAULT, Duration.ofMillis(1), 16 << 20, 128 << 20, 256 << 20);

  public RaftConfig {
    if (windowBytes < 1 || maxBacklogBytes < 1) {
      throw new IllegalArgumentException(
          "windowBytes=%d and maxBacklogBytes=%d must be positive"
              .formatted(windowBytes, maxBacklogBytes));
    }
  }

  public RaftConfig withLog(LogConfig newLog) {
    return new RaftConfig(newLog, batchInterval, windowBytes, maxBacklogBytes, minFreeBytes);
  }
}

package io.headwater.replication;

import java.time.Duration;

/**
 * The replication settings of one partition.
 *
 * @param queueMaxBytes the partition's share of {@code replication.queue_max_bytes}
 * @param tombstoneMaxBytes the partition's share of {@code replication.tombstone_max_bytes}
 * @param catchUp how a backlog that the queue still holds is sent
 */
public record ReplicationConfig(
    String siteName,
    long queueMaxBytes,
    long tombstoneMaxBytes,
    Duration fullsyncInterval,
    CatchUp catchUp) {
  /** The values of {@code replication.catch_up}; journal/catch-up.md compares them. */
  public enum CatchUp {
    /** Chooses for each partition the method that sends fewer bytes. */
    AUTO,
    /**
     * Always replays the queue. Sinks then apply every write in order and every transaction
     * atomically after a cut too, but catch up more slowly when keys are written repeatedly.
     */
    REPLAY
  }
}

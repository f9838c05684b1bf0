package io.headwater.replication.state;

import io.headwater.config.CatchUp;
import io.headwater.config.SynchronousKeys;
import java.time.Duration;

/**
 * The replication settings of one partition.
 *
 * @param queueMaxBytes the partition's share of {@code replication.queue_max_bytes}, or of the
 *     spare disk space if that is lower
 * @param tombstoneMaxBytes the partition's share of {@code replication.tombstone_max_bytes},
 *     likewise
 * @param catchUp how a backlog that the queue still holds is sent
 * @param heapShareBytes the partition's share of a pool of the node's heap. It bounds each table
 *     that a session keeps for its lifetime.
 * @param freeReserveShare the share of {@code storage.min_free_bytes} that is free, from 0 to 1
 */
public record ReplicationConfig(
    String siteName,
    long queueMaxBytes,
    long tombstoneMaxBytes,
    Duration fullsyncInterval,
    CatchUp catchUp,
    long heapShareBytes,
    SynchronousKeys synchronousKeys,
    double freeReserveShare) {
  /**
   * Returns these settings with bounds of at most {@code queueBytes} and {@code tombstoneBytes}.
   */
  public ReplicationConfig withDiskLimits(
      long queueBytes, long tombstoneBytes, double reserveShare) {
    return new ReplicationConfig(
        siteName,
        Math.min(queueMaxBytes, queueBytes),
        Math.min(tombstoneMaxBytes, tombstoneBytes),
        fullsyncInterval,
        catchUp,
        heapShareBytes,
        synchronousKeys,
        reserveShare);
  }
}

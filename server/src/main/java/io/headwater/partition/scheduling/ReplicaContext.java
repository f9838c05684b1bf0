package io.headwater.partition.scheduling;

import io.headwater.raft.Consensus;
import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Clock;
import io.headwater.runtime.HeapBudget;
import io.headwater.wal.Disk;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * What the replicas of one node share.
 *
 * @param random thread-safe
 * @param readExecutor runs client reads, which may block on the disk
 * @param diskFull whether operations that store records must be refused
 * @param spillDisk has the temporary files of large writes
 * @param proposalBudget bounds the entries that leaders have evaluated and not applied
 */
public record ReplicaContext(
    Consensus consensus,
    Clock clock,
    RandomGenerator random,
    Executor readExecutor,
    BackgroundExecutor backgroundExecutor,
    HeapBudget proposalBudget,
    LeaderPermits permits,
    Disk spillDisk,
    BooleanSupplier diskFull) {
  public ReplicaContext withDiskFull(BooleanSupplier partitionDiskFull) {
    return new ReplicaContext(
        consensus,
        clock,
        random,
        readExecutor,
        backgroundExecutor,
        proposalBudget,
        permits,
        spillDisk,
        partitionDiskFull);
  }
}

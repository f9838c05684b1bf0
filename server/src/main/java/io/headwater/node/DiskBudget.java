package io.headwater.node;

import io.headwater.cluster.model.LocalNode.HostedReplica;
import io.headwater.raft.RaftHost;
import io.headwater.replication.state.ReplicationConfig;
import io.headwater.storage.NodeStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's <em>spare</em> disk space, the free space above {@code storage.min_free_bytes}.
 * The queues and the tombstones may each hold as much as remains spare, so they are released, and
 * the store compacts, before the spare space ends and writes are refused. All replicas of a
 * partition store the same, so its limits follow the disks of its voters
 * (journal/decisions/disk-budget.md). Queries are thread-safe and do not block.
 */
final class DiskBudget {
  /** The spare bytes of a full disk. */
  static final long FULL = -1;

  static final Duration UPDATE_PERIOD = Duration.ofMillis(250);

  private static final int UPDATES_PER_RECLAIM = 4;

  /** What the queues of a node keep in any case, for the changes that connected sinks await. */
  private static final long MIN_BOUND_BYTES = 32 << 20;

  private record Limits(boolean majorityFull, ReplicationConfig config) {}

  private final RaftHost raftHost;
  private final NodeStore store;
  private final long minFreeBytes;
  private final AtomicReferenceArray<@Nullable Limits> limitsByPartition;
  private volatile ReplicationConfig configuredBounds;
  private volatile int maxReplicasPerNode;
  private long updateCount;

  DiskBudget(
      RaftHost raftHost,
      NodeStore store,
      long minFreeBytes,
      int partitionCount,
      ReplicationConfig configuredBounds) {
    this.raftHost = raftHost;
    this.store = store;
    this.minFreeBytes = minFreeBytes;
    this.configuredBounds = configuredBounds;
    maxReplicasPerNode = partitionCount;
    limitsByPartition = new AtomicReferenceArray<>(partitionCount);
  }

  /** Sets a partition's bounds on large disks, and the number of partitions that share a disk. */
  void setConfiguredBounds(ReplicationConfig bounds, int replicaCount) {
    configuredBounds = bounds;
    maxReplicasPerNode = replicaCount;
  }

  /** Returns whether this node is below its reserve, or a write of it has found no space. */
  boolean isDiskFull() {
    return raftHost.isDiskFull() || store.getStatus().diskFull();
  }

  long getSpareBytes() {
    return isDiskFull() ? FULL : Math.max(FULL, raftHost.getFreeBytes() - minFreeBytes);
  }

  /** Returns whether this node or most voters of {@code partition} cannot store more data. */
  boolean shouldRefuseGrowth(int partition) {
    Limits limits = limitsByPartition.get(partition);
    return raftHost.isDiskFull()
        || store.getStatus().writeFailure() != null
        || (limits != null && limits.majorityFull);
  }

  /** Returns the settings of {@code partition}, with the bounds that its disks have space for. */
  ReplicationConfig getConfig(int partition) {
    Limits limits = limitsByPartition.get(partition);
    return limits == null ? configuredBounds : limits.config;
  }

  /**
   * One thread calls this every {@link #UPDATE_PERIOD}.
   *
   * @param spareBytesByNode returns null for a node that is unreachable
   */
  void updateLimits(
      Map<Integer, HostedReplica> replicas,
      int localNodeId,
      IntFunction<@Nullable Long> spareBytesByNode) {
    long localSpareBytes = getSpareBytes();
    replicas.forEach(
        (partition, replica) ->
            limitsByPartition.set(
                partition,
                computeLimits(
                    replica.getRaftGroup().getStatus().membership().voters(),
                    localSpareBytes,
                    nodeId -> nodeId == localNodeId ? null : spareBytesByNode.apply(nodeId))));
    if (++updateCount % UPDATES_PER_RECLAIM == 0) {
      // A quota can end before the free space does.
      store.reclaimSpace(localSpareBytes, minFreeBytes);
    }
  }

  /**
   * Fullsync replaces a queue, so the fullest disk bounds it. Tombstones also decide conflicts, so
   * a minority neither removes them nor stops the writes.
   */
  private Limits computeLimits(
      List<Integer> voters, long localSpareBytes, IntFunction<@Nullable Long> spareBytesByPeer) {
    List<Long> descendingBytes =
        Stream.concat(
                Stream.of(localSpareBytes),
                voters.stream().map(spareBytesByPeer::apply).filter(Objects::nonNull))
            .sorted(Comparator.reverseOrder())
            .toList();
    long majorityBytes =
        descendingBytes.get(Math.min(voters.size() / 2, descendingBytes.size() - 1));
    return new Limits(
        majorityBytes == FULL,
        configuredBounds.withBoundsBelow(
            computeShareBytes(descendingBytes.getLast()),
            computeShareBytes(Math.min(majorityBytes, localSpareBytes))));
  }

  private long computeShareBytes(long spareBytes) {
    return Math.max(MIN_BOUND_BYTES, spareBytes) / maxReplicasPerNode;
  }
}

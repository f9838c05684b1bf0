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
import java.util.stream.LongStream;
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
  static final Duration UPDATE_PERIOD = Duration.ofMillis(250);

  private static final int UPDATES_PER_RECLAIM = 4;

  /** What the queues of a node keep in any case, for the changes that connected sinks await. */
  private static final long MIN_TOTAL_BYTES = 32 << 20;

  private record Limits(boolean majorityFull, ReplicationConfig config) {}

  private final RaftHost raftHost;
  private final NodeStore store;
  private final long minFreeBytes;
  private final AtomicReferenceArray<@Nullable Limits> limitsByPartition;
  private volatile ReplicationConfig configuredBounds;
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
    limitsByPartition = new AtomicReferenceArray<>(partitionCount);
  }

  /** Sets a partition's bounds on large disks. */
  void setConfiguredBounds(ReplicationConfig bounds) {
    configuredBounds = bounds;
  }

  /** Returns whether this node is below its reserve, or a write of it has found no space. */
  boolean isDiskFull() {
    return getSpareBytes() < 0;
  }

  /** Returns a negative number if the disk is full. */
  long getSpareBytes() {
    // A quota can end before the free space does.
    return (store.getStatus().diskFull() ? -1 : raftHost.getFreeBytes()) - minFreeBytes;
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
    var queues =
        new Usage(
            replicas.values().stream()
                .mapToLong(
                    replica -> Math.max(0, replica.getQueueBytes() - getSavingBytes(replica))));
    var tombstones =
        new Usage(
            replicas.values().stream()
                .mapToLong(replica -> replica.getReplica().getStore().getTombstoneBytes()));
    replicas.forEach(
        (partition, replica) ->
            limitsByPartition.set(
                partition,
                computeLimits(
                    replica.getRaftGroup().getStatus().membership().voters(),
                    localSpareBytes,
                    nodeId -> nodeId == localNodeId ? null : spareBytesByNode.apply(nodeId),
                    queues,
                    getSavingBytes(replica),
                    tombstones)));
    if (++updateCount % UPDATES_PER_RECLAIM == 0) {
      store.reclaimSpace(localSpareBytes, minFreeBytes);
    }
  }

  private static long getSavingBytes(HostedReplica replica) {
    return replica.getReplica().getRetainedSnapshot().getCompressionSavingBytes();
  }

  /**
   * Fullsync replaces a queue, so the fullest disk bounds it. Nothing replaces the tombstones that
   * lost writes need, so they may use half of the reserve, and a minority does not remove them.
   *
   * @param queues their sizes on the disk
   * @param savingBytes what the partition counts toward the bound of its queue beyond that size
   */
  private Limits computeLimits(
      List<Integer> voters,
      long localSpareBytes,
      IntFunction<@Nullable Long> spareBytesByPeer,
      Usage queues,
      long savingBytes,
      Usage tombstones) {
    List<Long> descendingBytes =
        Stream.concat(
                Stream.of(localSpareBytes),
                voters.stream().map(spareBytesByPeer::apply).filter(Objects::nonNull))
            .sorted(Comparator.reverseOrder())
            .toList();
    long majorityBytes =
        descendingBytes.get(Math.min(voters.size() / 2, descendingBytes.size() - 1));
    long requiredDiskBytes = Math.min(majorityBytes, localSpareBytes);
    return new Limits(
        majorityBytes < 0,
        configuredBounds.withDiskLimits(
            Math.min(queues.computeBound(descendingBytes.getLast()), Long.MAX_VALUE - savingBytes)
                + savingBytes,
            tombstones.computeBound(Math.max(minFreeBytes / 2, requiredDiskBytes)),
            Math.clamp(1 + (double) requiredDiskBytes / Math.max(1, minFreeBytes), 0, 1)));
  }

  /** The sizes of the queues, or of the tombstones, of this node's replicas. */
  private static final class Usage {
    private final long[] ascendingBytes;

    Usage(LongStream byteCounts) {
      ascendingBytes = byteCounts.sorted().toArray();
    }

    /** Returns the highest bound per replica with which all of them fit into {@code spareBytes}. */
    long computeBound(long spareBytes) {
      long remainingBytes = Math.max(MIN_TOTAL_BYTES, spareBytes);
      for (int index = 0; index < ascendingBytes.length - 1; index++) {
        long shareBytes = remainingBytes / (ascendingBytes.length - index);
        if (ascendingBytes[index] > shareBytes) {
          return shareBytes;
        }
        remainingBytes -= ascendingBytes[index];
      }
      return remainingBytes;
    }
  }
}

package io.headwater.node;

import io.headwater.cluster.model.LocalNode;
import io.headwater.forwarding.NodeForwarder;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.raft.Membership;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.NodeStore;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The replicas that a node runs. Lookups are thread-safe; changes run on the control scheduler. */
final class HostedReplicas {
  private final NodeStore store;
  private final NodeForwarder forwarder;
  private final DiskBudget diskBudget;
  private final List<Scheduler> schedulers;
  private final ReplicaContext replicaContext;
  private final ReplicationContext replicationContext;
  private final AtomicReferenceArray<@Nullable ReplicatedPartition> partitions;
  private final SortedMap<Integer, LocalNode.HostedReplica> replicas =
      new ConcurrentSkipListMap<>();
  private final Map<Integer, Integer> schedulerIndexes = new HashMap<>();
  private final int[] replicaCountsByScheduler;

  HostedReplicas(
      int partitionCount,
      NodeResources resources,
      NodeForwarder forwarder,
      DiskBudget diskBudget,
      ReplicaContext replicaContext,
      ReplicationContext replicationContext) {
    this.store = resources.store();
    this.forwarder = forwarder;
    this.diskBudget = diskBudget;
    this.schedulers = resources.partitionSchedulers();
    this.replicaContext = replicaContext;
    this.replicationContext = replicationContext;
    partitions = new AtomicReferenceArray<>(partitionCount);
    replicaCountsByScheduler = new int[schedulers.size()];
  }

  @Nullable ReplicatedPartition findPartition(int partition) {
    return partition >= 0 && partition < partitions.length() ? partitions.get(partition) : null;
  }

  SortedMap<Integer, LocalNode.HostedReplica> getReplicas() {
    return Collections.unmodifiableSortedMap(replicas);
  }

  void startReplica(int partition, Membership initialMembership) {
    int index = 0;
    for (int candidate = 1; candidate < schedulers.size(); candidate++) {
      if (replicaCountsByScheduler[candidate] < replicaCountsByScheduler[index]) {
        index = candidate;
      }
    }
    replicaCountsByScheduler[index]++;
    schedulerIndexes.put(partition, index);
    var hosted =
        new ReplicatedPartition(
            partition,
            initialMembership,
            store.openPartition(partition),
            schedulers.get(index),
            replicaContext.withDiskFull(() -> diskBudget.shouldRefuseGrowth(partition)),
            replicationContext.withConfig(() -> diskBudget.getConfig(partition)));
    partitions.set(partition, hosted);
    replicas.put(partition, new HostedPartition(hosted, forwarder));
  }

  /** See {@link LocalNode#deleteReplica}. */
  void deleteReplica(int partition, Runnable onDeleted) {
    ReplicatedPartition hosted = partitions.getAndSet(partition, null);
    if (hosted != null) {
      replicas.remove(partition);
      replicaCountsByScheduler[Objects.requireNonNull(schedulerIndexes.remove(partition))]--;
      hosted.getReplica().deleteReplica(onDeleted);
      return;
    }
    replicaContext.consensus().removeGroup(partition);
    schedulers
        .getFirst()
        .execute(
            () -> {
              store.openPartition(partition).clear();
              onDeleted.run();
            });
  }
}

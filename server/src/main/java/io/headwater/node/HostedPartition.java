package io.headwater.node;

import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.LocalNode.ScrubTotals;
import io.headwater.forwarding.NodeForwarder;
import io.headwater.partition.Replica;
import io.headwater.raft.RaftGroup;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.ReplicationControl;
import io.headwater.storage.Scrubber;
import java.util.concurrent.CompletableFuture;

/** Presents a {@link ReplicatedPartition} to the control plane. */
record HostedPartition(ReplicatedPartition partition, NodeForwarder forwarder)
    implements LocalNode.HostedReplica {
  @Override
  public ReplicationControl getControl() {
    return partition;
  }

  @Override
  public Replica getReplica() {
    return partition.getReplica();
  }

  @Override
  public RaftGroup getRaftGroup() {
    return partition.getReplica().getRaftGroup();
  }

  @Override
  public long getQueueBytes() {
    return partition.getReplica().getRetainedSnapshot().getBytesWithQueue();
  }

  @Override
  public boolean isServing() {
    return partition.getReplica().isServing();
  }

  @Override
  public void transferLeadership(int nodeId) {
    forwarder.drainPartition(
        partition.getReplica().getPartition(), () -> partition.transferLeadership(nodeId));
  }

  @Override
  public CompletableFuture<ScrubTotals> scrubStore() {
    Replica replica = partition.getReplica();
    var result = new CompletableFuture<ScrubTotals>();
    Scrubber.startPass(
        replica.getStore(),
        0,
        replica.getContext().backgroundExecutor(),
        new Scrubber.Listener() {
          private long keysRead;

          @Override
          public void onProgress(int nextLeaf, long keyCount) {
            keysRead = keyCount;
          }

          @Override
          public void onDamageFound(String cause) {
            replica.reportDamage(cause);
            result.complete(new ScrubTotals(1, 1, keysRead));
          }

          @Override
          public void onFinished() {
            result.complete(new ScrubTotals(1, 0, keysRead));
          }
        });
    return result;
  }
}

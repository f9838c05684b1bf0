package io.headwater.cluster.model;

import io.headwater.keyspace.KeyValueService;
import io.headwater.partition.Replica;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import io.headwater.replication.ReplicationControl;
import io.headwater.storage.StoreStatus;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The data plane of this node, as the control plane sees it. Queries are thread-safe; changes run
 * on the control scheduler.
 */
public interface LocalNode {
  /** This node's replica of one partition. */
  interface HostedReplica {
    ReplicationControl getControl();

    Replica getReplica();

    RaftGroup getRaftGroup();

    /** Returns whether this replica leads and answers clients. */
    boolean isServing();

    /** Returns the uncompressed size of the queue and of the retained records. */
    long getQueueBytes();

    /** Hands leadership to {@code nodeId} once the writes in progress have finished. */
    void transferLeadership(int nodeId);

    /** Recomputes the hash tree from the stored values. A damaged replica starts its repair. */
    CompletableFuture<ScrubTotals> scrubStore();
  }

  /** What the scrubs of some replicas read and found. */
  record ScrubTotals(int replicaCount, int damagedReplicaCount, long keysRead) {
    public static final ScrubTotals ZERO = new ScrubTotals(0, 0, 0);

    public ScrubTotals add(ScrubTotals other) {
      return new ScrubTotals(
          replicaCount + other.replicaCount,
          damagedReplicaCount + other.damagedReplicaCount,
          keysRead + other.keysRead);
    }
  }

  /**
   * What the data plane takes from the site's metadata.
   *
   * @param linkAddresses for each other site; empty for a removed one
   */
  record Settings(SortedMap<String, List<String>> linkAddresses, int maxReplicasPerNode) {}

  /**
   * Mean waiting times on this node.
   *
   * @param schedulingNanos for a CPU, also of a thread without other tasks
   * @param queueingNanos for the threads that run requests
   * @param cpuLoad the share of the CPUs' time that any process used or a hypervisor withheld, or 0
   *     if it is unknown
   */
  record Delays(
      long diskReadNanos,
      long logSyncNanos,
      long schedulingNanos,
      long queueingNanos,
      double stealShare,
      double cpuLoad) {}

  void applySettings(Settings settings);

  /** Records that this data directory is now the node's current one in the site {@code siteId}. */
  void recordSiteId(long siteId);

  void startReplica(int partition, Membership initialMembership);

  /** Deletes a running or stopped replica, and then runs {@code onDeleted} on any thread. */
  void deleteReplica(int partition, Runnable onDeleted);

  /** Deletes the log of {@code partition}, which has no running replica. */
  void deleteLog(int partition);

  /** Sends a message to the control plane of {@code remoteSite}; false if it is unreachable. */
  boolean sendSiteMessage(String remoteSite, Supplier<byte[]> message);

  /** Like {@link #sendSiteMessage}, for a small message that must not wait for replicated data. */
  boolean sendPrioritySiteMessage(String remoteSite, Supplier<byte[]> message);

  /** Returns the replicas by partition. */
  SortedMap<Integer, HostedReplica> getReplicas();

  /** Returns one element for each remote site. */
  List<SiteStatus.Link> getLinks();

  /** Returns the sites that have recently dialed this node while it did not know them. */
  List<String> getUnlistedSites();

  /** Returns the number of operations that clients have submitted since the start. */
  long getOperationCount();

  /** Returns whether the node still compiles its code under a load on scratch data. */
  boolean isWarmingUp();

  /** Returns the number of requests for {@code partition} that only its leader may run. */
  long getLeaderRequestCount(int partition);

  /** Returns the uncompressed size of the local replica's records, as of a few seconds ago. */
  long getRecordBytes(int partition);

  /** Returns the keys with the most recent requests at this node, the busiest first. */
  List<HotKey> listHotKeys(int maxCount);

  /** Returns the means since the last call. */
  Delays pollDelays();

  KeyValueService getKeyValueService();

  boolean isDiskFull();

  /**
   * Returns the free space above {@code storage.min_free_bytes}, which is negative if the disk is
   * full.
   */
  long getSpareBytes();

  /** Returns why this node cannot apply writes, or null if it can. Never blocks. */
  @Nullable String findWriteFailure();

  StoreStatus getStoreStatus();

  /** Declares all recovering replicas current, and returns how many there were. */
  CompletableFuture<Integer> overrideRecovery();
}

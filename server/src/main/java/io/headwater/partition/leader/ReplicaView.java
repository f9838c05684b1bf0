package io.headwater.partition.leader;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Operation;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.changelog.RemovedKeys;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.PartitionStore;
import java.util.List;

/** What a leader and its callers may use of their replica. */
public interface ReplicaView {
  int getPartition();

  ReplicaContext getContext();

  /** Only log entries may change the result's keys and rows. */
  PartitionStore getStore();

  /** Thread-safe. */
  PartitionState getAppliedState();

  /**
   * Returns the last applied argument of {@link EntryBuilder#setReplicationState}, or an empty
   * array.
   */
  byte[] getAppliedReplicationState();

  /** See {@link KeyValueService#submitReads}. Thread-safe. */
  void submitReads(boolean followerAllowed, List<? extends Operation> operations);

  /** See {@link KeyValueService#submitWrites}. Thread-safe. */
  void submitWrites(List<? extends Operation> operations);

  ChangeQueue getQueue();

  RetainedSnapshot getRetainedSnapshot();

  RemovedKeys getRemovedKeys();

  Scheduler getScheduler();

  /**
   * Returns whether the replica has valid state, the partition's data and a role that serves reads.
   * Thread-safe.
   */
  boolean isServing();

  /** Returns whether the replica's serving guard refuses the applied state. Thread-safe. */
  boolean isWithheld();
}

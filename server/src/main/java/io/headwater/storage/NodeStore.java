package io.headwater.storage;

/** The partitions that one node stores. Thread-safe. */
public interface NodeStore extends AutoCloseable {
  /** Opens the partition of the Raft group {@code groupId} without scanning its data. */
  PartitionStore openPartition(int groupId);

  /** See {@link EngineProvider#getStatus}. */
  StoreStatus getStatus();

  @Override
  void close();
}

package io.headwater.storage;

/** The partitions that one node stores. Thread-safe. */
public interface NodeStore extends AutoCloseable {
  /** Opens the partition of the Raft group {@code groupId} without scanning its data. */
  PartitionStore openPartition(int groupId);

  /**
   * Starts to free the disk space of deleted keys, which otherwise waits for later writes. Call it
   * periodically while writes are refused because only {@code freeBytes} remain. Does not block.
   */
  void reclaimSpace(long freeBytes);

  /** Returns the number of key changes that all partitions have committed since the start. */
  long getChangeCount();

  /** See {@link EngineProvider#getStatus}. */
  StoreStatus getStatus();

  @Override
  void close();
}

package io.headwater.storage;

/** The partitions that one node stores. Thread-safe. */
public interface NodeStore extends AutoCloseable {
  /** Opens the partition of the Raft group {@code groupId} without scanning its data. */
  PartitionStore openPartition(int groupId);

  /**
   * Starts to free the disk space of obsolete rows, as far as the disk needs it. One thread calls
   * this every second. Does not block.
   *
   * @param spareBytes the free space above {@code minFreeBytes}; negative if the disk is full
   */
  void reclaimSpace(long spareBytes, long minFreeBytes);

  /** See {@link io.headwater.storage.cache.RecordCache#resizeCache}. */
  void resizeCache(long deltaBytes);

  /** Returns the number of key changes that all partitions have committed since the start. */
  long getChangeCount();

  /** See {@link EngineProvider#getStatus}. */
  StoreStatus getStatus();

  @Override
  void close();
}

package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/** An immutable view of a partition. It retains overwritten data on disk until it is closed. */
public interface PartitionSnapshot extends PartitionView, AutoCloseable {
  /** Returns what {@link PartitionStore#getHeader} was when the snapshot was opened. */
  byte @Nullable [] readHeader();

  /**
   * Returns whether the write buffer that this snapshot keeps on the heap exceeds the partition's
   * share of the node's write buffers. It grows with later commits until its checkpoint. Only for
   * the committing thread.
   */
  boolean exceedsHeapShare();

  /**
   * Opens the keys as of the last checkpoint before this snapshot. The result keeps no write
   * buffer, and has no header and no queue.
   */
  PartitionSnapshot openCheckpointSnapshot();

  /** Releases the snapshot. No read may run during or after this call. */
  @Override
  void close();
}

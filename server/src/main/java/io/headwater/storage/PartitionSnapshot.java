package io.headwater.storage;

/** An immutable view of a partition. It retains overwritten data on disk until it is closed. */
public interface PartitionSnapshot extends PartitionView, AutoCloseable {
  /** Releases the snapshot. No read may run during or after this call. */
  @Override
  void close();
}

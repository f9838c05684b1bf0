package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/** An immutable view of a partition. It retains overwritten data on disk until it is closed. */
public interface PartitionSnapshot extends PartitionView, AutoCloseable {
  /** Returns what {@link PartitionStore#getHeader} was when the snapshot was opened. */
  byte @Nullable [] readHeader();

  /** Releases the snapshot. No read may run during or after this call. */
  @Override
  void close();
}

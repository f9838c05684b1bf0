package io.headwater.storage;

/** The independent key spaces of an {@link Engine}, separated by access pattern. */
public enum Family {
  /** The format version and each partition's header and hash tree: overwritten, rarely read. */
  STATE,
  /** One small row per record or tombstone. */
  METADATA,
  /** Records that are too large for their metadata row. */
  RECORDS,
  /** The tombstone and expiry indexes, and each {@link Table} except the queue. */
  INDEXES,
  /** {@link Table#QUEUE}. */
  QUEUE
}

package io.headwater.storage;

/**
 * The independent key spaces of an {@link Engine}, separated by access pattern. The ordinal is the
 * identifier of the RocksDB column family.
 */
public enum Family {
  /** Every {@link Section}: the header, the hash tree, the indexes and the tables. */
  STATE,
  /** One small row per record or tombstone. */
  METADATA,
  /** Records that are too large for their metadata row. */
  RECORDS
}

package io.headwater.partition.log;

/** What a partition does for clients. The ordinal is part of the log and store formats. */
public enum PartitionRole {
  /** Serves reads and expires no key. */
  SINK,
  /** Serves reads and writes, and expires keys. */
  SOURCE,
  /** Serves nothing, because it may hold records that the current source does not have. */
  REJOINING
}

package io.headwater.storage;

/**
 * The division of a node's memory for storage. All of it is outside the Java heap.
 *
 * @param totalBytes what remains of the node's budget after the Java heap and network buffers
 */
record MemoryBudget(long totalBytes) {
  static final long MIN_BYTES = 32L << 20;

  /** Larger memtables would lengthen flushes and the log replay after a crash. */
  private static final long MAX_MEMTABLE_BYTES = 1L << 30;

  MemoryBudget {
    if (totalBytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "storage memoryBytes=%d must be at least %d".formatted(totalBytes, MIN_BYTES));
    }
  }

  /** Returns the size of RocksDB's cache, which memtables, indexes and filters are charged to. */
  long getBlockCacheBytes() {
    return totalBytes * 2 / 5;
  }

  /** A fifth of the total remains for compaction buffers, table readers and fragmentation. */
  long getRecordCacheBytes() {
    return totalBytes * 2 / 5;
  }

  /** Returns the size of all memtables together at which RocksDB starts a flush. */
  long getMemtableBytes() {
    return Math.min(totalBytes / 5, MAX_MEMTABLE_BYTES);
  }
}

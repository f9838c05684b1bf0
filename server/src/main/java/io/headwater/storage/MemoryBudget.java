package io.headwater.storage;

/**
 * The division of a node's memory for storage. All of it is outside the Java heap.
 *
 * @param totalBytes what remains of the node's budget after the Java heap and network buffers
 */
public record MemoryBudget(long totalBytes) {
  public static final long MIN_BYTES = 32L << 20;

  /** What an open database needs without any cached data (journal/decisions/storage-unit.md). */
  private static final long DATABASE_BYTES = 700 << 10;

  /** Beyond this size, the log's rotation of flushes leaves the memory unused. */
  private static final long MAX_MEMTABLE_BYTES = 1L << 30;

  /** Beyond this size, memtables save less in compactions than the record cache does in misses. */
  private static final long PREFERRED_MEMTABLE_BYTES = 128L << 20;

  public MemoryBudget {
    if (totalBytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "storage memoryBytes=%d must be at least %d".formatted(totalBytes, MIN_BYTES));
    }
  }

  /** Returns the budget without the fixed cost of {@code replicaCount} databases. */
  public MemoryBudget subtractDatabases(int replicaCount) {
    return new MemoryBudget(
        Math.max(MIN_BYTES, totalBytes - Math.min(totalBytes / 2, replicaCount * DATABASE_BYTES)));
  }

  /** Returns the size of RocksDB's cache, which indexes and filters are charged to. */
  public long getBlockCacheBytes() {
    return totalBytes / 5;
  }

  /** 15% remains for compaction buffers, table readers and fragmentation. */
  public long getRecordCacheBytes() {
    return totalBytes * 13 / 20 - 2 * getMemtableBytes();
  }

  /** Returns the size of all write buffers together. They alone are on the heap. */
  public long getWriteBufferBytes() {
    return totalBytes / 20;
  }

  /** Returns the limit of all memtables together. The {@link RocksRedoLog}s hold as much again. */
  public long getMemtableBytes() {
    return Math.min(
        totalBytes / 8, Math.clamp(totalBytes / 12, PREFERRED_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES));
  }
}

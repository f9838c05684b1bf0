package io.headwater.storage.rocks;

import io.headwater.storage.Family;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/**
 * The sizes of RocksDB's thread pools, which all databases of the process share. RocksDB runs each
 * compaction into a family's last level in the bottom pool, and the other ones in the low pool
 * (journal/bug-511-compaction-stops-writes.md).
 *
 * @param coreCount the node's {@code node.cores}
 */
record CompactionPools(int coreCount) {
  /** A small flush mostly waits for its syncs. */
  static final int FLUSH_THREAD_COUNT = 4;

  /**
   * A job counts toward its database's limit while it waits in the bottom pool's queue. With two
   * jobs per family, those cannot keep the database from merging its new files.
   */
  static final int MAX_JOBS_PER_DATABASE = 2 * Family.values().length;

  /** One long merge in each universal family must leave a thread for the short ones. */
  int getMergeThreadCount() {
    return Math.max(3, coreCount / 2);
  }

  /** Each running full compaction needs the disk space of a second copy of its family. */
  int getFullCompactionThreadCount() {
    return Math.max(1, coreCount / 8);
  }

  /** Call this after each opening, which grows the low pool to {@link #MAX_JOBS_PER_DATABASE}. */
  void resizePools() {
    Env.getDefault()
        .setBackgroundThreads(FLUSH_THREAD_COUNT, Priority.HIGH)
        .setBackgroundThreads(getMergeThreadCount(), Priority.LOW)
        .setBackgroundThreads(getFullCompactionThreadCount(), Priority.BOTTOM);
  }
}

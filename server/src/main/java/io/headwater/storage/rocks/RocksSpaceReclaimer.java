package io.headwater.storage.rocks;

import io.headwater.storage.Family;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Frees the space of deleted keys in one database. Universal compaction waits for a number of
 * flushes, which may never come after a mass deletion.
 */
final class RocksSpaceReclaimer implements AutoCloseable {
  private static final long NO_REQUEST = -1;
  private static final long MIN_DELETION_COUNT = 100;

  /** Bounds the rows that are rewritten per deletion. */
  private static final int MAX_ENTRIES_PER_DELETION = 4;

  private final CompactRangeOptions options = new CompactRangeOptions().setAllowWriteStall(true);

  /** The deletions that outlasted a family's last compaction, because a snapshot needed them. */
  private final Map<Family, Long> retainedDeletionCounts = new EnumMap<>(Family.class);

  /**
   * Identifies the files of each family at its last check, so that polling an idle one is cheap.
   */
  private final Map<Family, Long> checkedVersions = new EnumMap<>(Family.class);

  private final AtomicLong requestedSequence = new AtomicLong(NO_REQUEST);
  private long oldestSnapshotSequence;

  /** Asks for a compaction that drops the rows that are obsolete at {@code sequence}. */
  void requestCompaction(long sequence) {
    requestedSequence.set(sequence);
  }

  /**
   * Runs a requested compaction, once no snapshot needs the obsolete rows, and returns whether it
   * did. Blocks meanwhile.
   */
  synchronized boolean compactIfRequested(RocksDB database, List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    long sequence = requestedSequence.get();
    if (sequence == NO_REQUEST) {
      return false;
    }
    long snapshotSequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    if ((snapshotSequence == 0 || snapshotSequence >= sequence)
        && requestedSequence.compareAndSet(sequence, NO_REQUEST)) {
      for (ColumnFamilyHandle handle : handles) {
        database.compactRange(handle, null, null, options);
      }
      return true;
    }
    return false;
  }

  /** Compacts {@code family} whole if many of its entries are deletions. Blocks meanwhile. */
  synchronized void compactIfSparse(RocksDB database, Family family, ColumnFamilyHandle handle)
      throws RocksDBException {
    long snapshotSequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    if (snapshotSequence != oldestSnapshotSequence) {
      oldestSnapshotSequence = snapshotSequence;
      retainedDeletionCounts.clear();
      checkedVersions.clear();
    }
    Long version = database.getLongProperty(handle, "rocksdb.current-super-version-number");
    if (version.equals(checkedVersions.put(family, version))) {
      return;
    }
    long deletionCount =
        sumTableProperty(database, handle, "num_deletions")
            - retainedDeletionCounts.getOrDefault(family, 0L);
    if (deletionCount >= MIN_DELETION_COUNT
        && MAX_ENTRIES_PER_DELETION * deletionCount
            > sumTableProperty(database, handle, "num_entries")) {
      database.compactRange(handle, null, null, options);
      retainedDeletionCounts.put(family, sumTableProperty(database, handle, "num_deletions"));
    }
  }

  /** Makes the running compaction and all later ones fail. */
  void cancelCompactions() {
    synchronized (options) {
      if (options.isOwningHandle()) {
        options.setCanceled(true);
      }
    }
  }

  @Override
  public void close() {
    synchronized (options) {
      options.close();
    }
  }

  private static long sumTableProperty(RocksDB database, ColumnFamilyHandle handle, String name)
      throws RocksDBException {
    return Long.parseLong(
        database
            .getMapProperty(handle, "rocksdb.aggregated-table-properties")
            .getOrDefault(name, "0"));
  }
}

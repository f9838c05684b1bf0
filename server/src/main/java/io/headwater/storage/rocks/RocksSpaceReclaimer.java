package io.headwater.storage.rocks;

import io.headwater.storage.Family;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Frees the space of deleted keys in one database. Universal compaction waits for a number of
 * flushes, which may never come after a mass deletion.
 */
final class RocksSpaceReclaimer implements AutoCloseable {
  private record EntryCounts(long entryCount, long deletionCount) {}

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
    EntryCounts counts = countEntries(database.getColumnFamilyMetaData(handle));
    long deletionCount = counts.deletionCount - retainedDeletionCounts.getOrDefault(family, 0L);
    if (deletionCount >= MIN_DELETION_COUNT
        && MAX_ENTRIES_PER_DELETION * deletionCount > counts.entryCount) {
      database.compactRange(handle, null, null, options);
      retainedDeletionCounts.put(
          family, countEntries(database.getColumnFamilyMetaData(handle)).deletionCount);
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

  /**
   * Reads no file, unlike RocksDB's table properties, which do so under the database's mutex. With
   * few descriptors, RocksDB knows the counts of only its 20 newest files at first; the others are
   * assumed to have no deletions, and entries of the size that the known ones have.
   */
  private static EntryCounts countEntries(ColumnFamilyMetaData family) {
    long entryCount = 0;
    long deletionCount = 0;
    long knownBytes = 0;
    for (LevelMetaData level : family.levels()) {
      for (SstFileMetaData file : level.files()) {
        entryCount += file.numEntries();
        deletionCount += file.numDeletions();
        knownBytes += file.numEntries() > 0 ? file.size() : 0;
      }
    }
    double unknownShare = (double) (family.size() - knownBytes) / Math.max(1, knownBytes);
    return new EntryCounts(
        entryCount + (long) (unknownShare * (entryCount - deletionCount)), deletionCount);
  }
}

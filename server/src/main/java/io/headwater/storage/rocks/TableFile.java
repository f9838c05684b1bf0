package io.headwater.storage.rocks;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * What {@link CompactionPicker} knows of one live table file.
 *
 * @param firstGroup the slot group of the first row, which is the first byte of its key
 * @param lastGroup the slot group of the last row
 * @param deletionCount the deletions that no snapshot keeps a full merge from dropping
 */
record TableFile(
    String name,
    int level,
    int firstGroup,
    int lastGroup,
    long byteCount,
    long entryCount,
    long deletionCount) {
  /** With a limit on descriptors, RocksDB learns the counts of only 20 files per version. */
  private static final int ASSUMED_ENTRY_BYTES = 1024;

  /**
   * Lists the files by ascending level, and those of level 0 from newest to oldest. Reads no file,
   * unlike RocksDB's table properties, which do so under the database's mutex.
   *
   * @param oldestSnapshotSequence {@link Long#MAX_VALUE} if the database has no snapshot
   */
  static List<TableFile> listFiles(ColumnFamilyMetaData family, long oldestSnapshotSequence) {
    List<TableFile> files = new ArrayList<>();
    for (LevelMetaData level : family.levels()) {
      for (SstFileMetaData file : level.files()) {
        files.add(
            new TableFile(
                file.fileName(),
                level.level(),
                getSlotGroup(file.smallestKey()),
                getSlotGroup(file.largestKey()),
                file.size(),
                file.numEntries() > 0 ? file.numEntries() : file.size() / ASSUMED_ENTRY_BYTES,
                file.largestSeqno() <= oldestSnapshotSequence ? file.numDeletions() : 0));
      }
    }
    return files;
  }

  static long sumBytes(List<TableFile> files) {
    return files.stream().mapToLong(TableFile::byteCount).sum();
  }

  private static int getSlotGroup(byte[] rowKey) {
    return rowKey.length == 0 ? 0 : Byte.toUnsignedInt(rowKey[0]);
  }
}

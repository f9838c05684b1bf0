package io.headwater.storage.rocks;

import io.headwater.storage.Family;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * How far the compactions of a database are behind its flushes. RocksDB's own estimate covers only
 * leveled compaction.
 *
 * @param pressure the highest ratio of a family's sorted runs to the number at which {@link
 *     WriteThrottle} starts
 * @param debtBytes the bytes that overdue compactions must rewrite
 */
record CompactionBacklog(double pressure, long debtBytes) {
  static final CompactionBacklog NONE = new CompactionBacklog(0, 0);

  /**
   * @param triggerRunCount the number of sorted runs at which {@code family} is compacted
   * @param leveledDebtBytes RocksDB's {@code estimate-pending-compaction-bytes} of {@code family}
   */
  static CompactionBacklog measureFamily(
      Family family, ColumnFamilyMetaData files, int triggerRunCount, long leveledDebtBytes) {
    List<Long> runSizes = listRunSizes(files);
    boolean overdue = RocksOptions.isUniversal(family) && runSizes.size() >= triggerRunCount;
    return new CompactionBacklog(
        (double) runSizes.size() / RocksOptions.getThrottleRunCount(family),
        overdue ? files.size() - runSizes.getLast() : leveledDebtBytes);
  }

  CompactionBacklog combineWith(CompactionBacklog other) {
    return new CompactionBacklog(Math.max(pressure, other.pressure), debtBytes + other.debtBytes);
  }

  /** Each file of level 0 is a sorted run, and so is each other level. The oldest is last. */
  private static List<Long> listRunSizes(ColumnFamilyMetaData files) {
    List<Long> runSizes = new ArrayList<>();
    for (LevelMetaData level : files.levels()) {
      if (level.level() == 0) {
        level.files().stream().map(SstFileMetaData::size).forEach(runSizes::add);
      } else if (level.size() > 0) {
        runSizes.add(level.size());
      }
    }
    return runSizes;
  }
}

package io.headwater.storage.rocks;

import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;

/**
 * The databases of {@link ScaleModelBenchmark}: some of a node's 32 partitions, with the product's
 * options and their share of its memory. System properties such as {@code RECORDS.groupRuns=4}
 * override single options.
 */
public final class ScaleModelStore implements RocksOptions.Adjuster, AutoCloseable {
  /** What the flushes and compactions of one family have cost so far. */
  public record FamilyWork(double writtenBytes, double cpuSeconds) {}

  public static final int PARTITION_COUNT = Integer.getInteger("partitions", 1);

  /** The ratio between a partition of the real node and one of the model. */
  private static final int PARTITION_SCALE = Integer.getInteger("partitionScale", 16);

  /** The ratio between the real node and the model. */
  public static final int SCALE = PARTITION_SCALE * 32 / PARTITION_COUNT;

  private static final long STORAGE_MEMORY_BYTES =
      (Long.getLong("storageMiB", 38 << 10) << 20) / SCALE;

  private final RocksEngineProvider engines;
  private final NodeStore nodeStore;

  public ScaleModelStore(Path directory) {
    engines =
        new RocksEngineProvider(
            new RocksEngineProvider.Config(
                directory, STORAGE_MEMORY_BYTES, 16, PARTITION_COUNT, false),
            this);
    nodeStore = new EngineNodeStore(engines);
  }

  public List<PartitionStore> listPartitions() {
    return IntStream.range(0, PARTITION_COUNT).mapToObj(nodeStore::openPartition).toList();
  }

  /** Makes the model behave as a node whose compactions keep up. */
  public void waitForCompactions() throws InterruptedException {
    for (RocksDatabase database : listDatabases()) {
      while (database.getCompactor().measureBacklog().debtBytes() > 0) {
        Thread.sleep(1);
      }
    }
  }

  public FamilyWork measureWork(Family family) throws RocksDBException {
    double writtenBytes = 0;
    double cpuSeconds = 0;
    for (RocksDatabase database : listDatabases()) {
      Map<String, String> statistics =
          database
              .getNativeDatabase()
              .getMapProperty(database.getHandle(family), "rocksdb.cfstats");
      writtenBytes += Double.parseDouble(statistics.get("compaction.Sum.WriteGB")) * (1 << 30);
      cpuSeconds += Double.parseDouble(statistics.get("compaction.Sum.CompMergeCPU"));
    }
    return new FamilyWork(writtenBytes, cpuSeconds);
  }

  /** Returns the sum of the numeric RocksDB property {@code name} over all partitions. */
  public long getPropertySum(Family family, String name) throws RocksDBException {
    long sum = 0;
    for (RocksDatabase database : listDatabases()) {
      sum += database.getNativeDatabase().getLongProperty(database.getHandle(family), name);
    }
    return sum;
  }

  /** Returns RocksDB's table of the first partition's flushes and compactions by level. */
  public String formatStatistics(Family family) throws RocksDBException {
    RocksDatabase database = listDatabases().getFirst();
    return database
        .getNativeDatabase()
        .getProperty(database.getHandle(family), "rocksdb.cfstats-no-file-histogram");
  }

  @Override
  public void adjustDatabase(DBOptions options) {
    options.setRateLimiter(new RateLimiter(1L << 40));
    options.setUseDirectReads(Boolean.getBoolean("directReads"));
  }

  @Override
  public CompactionPolicy adjustPolicy(Family family, CompactionPolicy policy) {
    return new CompactionPolicy(
        Integer.getInteger(family + ".level0Runs", policy.level0RunLimit()),
        Integer.getInteger(family + ".groupRuns", policy.groupRunLimit()),
        policy.level0ByteLimit() / PARTITION_SCALE,
        Integer.getInteger(family + ".spacePercent", (int) (100 * policy.meanSpaceRatio())) / 100.0,
        policy.seed());
  }

  @Override
  public void adjustFamily(
      Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
    table.setBlockSize(Long.getLong(family + ".blockBytes", table.blockSize()));
  }

  @Override
  public void close() {
    nodeStore.close();
  }

  private List<RocksDatabase> listDatabases() {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(groupId -> ((RocksEngine) engines.openEngine(groupId)).hasDatabase())
        .mapToObj(groupId -> TestStores.getDatabase(engines, groupId))
        .toList();
  }
}

package io.headwater.storage.rocks;

import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import io.headwater.wal.FlushRotation;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;

/**
 * The database of {@link ScaleModelBenchmark}: the product's options with scaled sizes. System
 * properties such as {@code RECORDS.groupRuns=4} override single options.
 */
public final class ScaleModelStore implements RocksOptions.Adjuster, AutoCloseable {
  public static final int SCALE = 512;

  /** The time between two flushes at 37,500 writes/s. */
  public static final int FLUSH_SECONDS = (int) (FlushRotation.CHANGES_PER_ROTATION / 37_500);

  private static final int REPLICA_COUNT = 32;

  /** The ratio between one database of the real node and this one. */
  private static final int DATABASE_SCALE = SCALE / REPLICA_COUNT;

  private static final long STORAGE_MEMORY_BYTES = (38L << 30) / SCALE;

  /** As on the real node, a flush comes before the write buffer is full. */
  private static final long WRITE_BUFFER_BYTES = 64 << 20;

  private static final List<Family> KEY_FAMILIES = List.of(Family.METADATA, Family.RECORDS);

  private final RocksEngineProvider engines;
  private final NodeStore nodeStore;

  public ScaleModelStore(Path directory) {
    engines =
        new RocksEngineProvider(
            new RocksEngineProvider.Config(directory, STORAGE_MEMORY_BYTES, 16, 1, false), this);
    nodeStore = new EngineNodeStore(engines, engines.getRecordCacheBytes(), WRITE_BUFFER_BYTES);
  }

  public PartitionStore getPartition() {
    return nodeStore.openPartition(0);
  }

  /** Waits for the compactions too, as on a node whose compactions keep up. */
  public void flushAndCompact() throws Exception {
    TestStores.waitForFlush(getPartition());
    while (getDatabase().getCompactor().measureBacklog().debtBytes() > 0) {
      Thread.sleep(1);
    }
  }

  /** Returns what flushes and compactions have written to table and blob files. */
  public Map<Family, Long> getWrittenBytes() throws RocksDBException {
    Map<Family, Long> bytes = new EnumMap<>(Family.class);
    for (Family family : Family.values()) {
      Map<String, String> statistics =
          getDatabase()
              .getNativeDatabase()
              .getMapProperty(getDatabase().getHandle(family), "rocksdb.cfstats");
      for (String name : List.of("compaction.Sum.WriteGB", "compaction.Sum.WblobGB")) {
        bytes.merge(
            family, (long) (Double.parseDouble(statistics.get(name)) * (1 << 30)), Long::sum);
      }
    }
    return bytes;
  }

  public Map<Family, Long> getStoredMegabytes() throws RocksDBException {
    Map<Family, Long> megabytes = new EnumMap<>(Family.class);
    for (Family family : KEY_FAMILIES) {
      for (String name : List.of("rocksdb.live-sst-files-size", "rocksdb.live-blob-file-size")) {
        long bytes =
            getDatabase()
                .getNativeDatabase()
                .getLongProperty(getDatabase().getHandle(family), name);
        megabytes.merge(family, bytes / 1_000_000, Long::sum);
      }
    }
    return megabytes;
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
        policy.level0ByteLimit() / DATABASE_SCALE,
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

  private RocksDatabase getDatabase() {
    return TestStores.getDatabase(engines, 0);
  }
}

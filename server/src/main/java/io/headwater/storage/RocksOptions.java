package io.headwater.storage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WriteBufferManager;

/**
 * RocksDB's settings, and the native objects behind them. The measurements that chose them are in
 * journal/storage-layout.md.
 */
final class RocksOptions implements AutoCloseable {
  /** Lets a benchmark or a test depart from the settings. */
  interface Adjuster {
    Adjuster NONE = new Adjuster() {};

    default void adjustDatabase(DBOptions options) {}

    default void adjustFamily(
        Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {}
  }

  /** RocksDB adjusts the rate to the demand, between a twentieth of this and all of it. */
  private static final long MAX_BACKGROUND_BYTES_PER_SECOND = 512L << 20;

  private static final long RATE_LIMITER_PERIOD_MICROS = 10_000;
  private static final long DELETED_BYTES_PER_SECOND = 128L << 20;
  private static final long DELETION_CHUNK_BYTES = 4 << 20;

  /** While deleted files exceed this share of the live ones, further files are removed at once. */
  private static final double MAX_TRASH_RATIO = 1;

  private static final long QUEUE_BASE_LEVEL_BYTES = 16L << 20;

  /** Between the two values of the allocator's {@code mmap_threshold} in {@code NodeJvmOptions}. */
  private static final long ARENA_BLOCK_BYTES = 512 << 10;

  /** With fewer filter and index partitions, a lookup misses the CPU's caches less often. */
  private static final long METADATA_BLOCK_BYTES = 32 << 10;

  /**
   * The size ratio of the record levels. With RocksDB's default of 10, each merge of level 0
   * rewrites most of the last level (journal/catch-up-cpu.md).
   */
  private static final double RECORD_LEVEL_MULTIPLIER = 4;

  private static final int RECORD_SLOWDOWN_FILE_COUNT = 40;
  private static final int RECORD_STOP_FILE_COUNT = 56;

  private static final int BLOOM_BITS_PER_KEY = 10;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final MemoryBudget budget;
  private final Cache cache;
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();

  RocksOptions(MemoryBudget budget, Adjuster adjuster) {
    this.budget = budget;
    // This cache takes no lock, so a preempted reader delays no other.
    cache = addResource(new HyperClockCache(budget.getBlockCacheBytes(), 0, -1, false));
    databaseOptions =
        addResource(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            // Otherwise a write group waits until each of its threads has had a core.
            .setAllowConcurrentMemtableWrite(false)
            .setWriteBufferManager(
                addResource(new WriteBufferManager(budget.getMemtableBytes(), cache)))
            .setRateLimiter(
                addResource(
                    new RateLimiter(
                        MAX_BACKGROUND_BYTES_PER_SECOND,
                        RATE_LIMITER_PERIOD_MICROS,
                        RateLimiter.DEFAULT_FAIRNESS,
                        RateLimiterMode.WRITES_ONLY,
                        true)))
            // Without it a whole file is written back at once, ahead of the Raft log's syncs.
            .setBytesPerSync(1 << 20)
            .setSstFileManager(addResource(createFileManager()))
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 3, 4))
            .setEnableWriteThreadAdaptiveYield(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowFAllocate(false)
            .setMaxLogFileSize(16 << 20)
            .setKeepLogFileNum(4);
    adjuster.adjustDatabase(databaseOptions);
    for (Family family : Family.values()) {
      ColumnFamilyOptions options = createFamilyOptions(family, adjuster);
      byte[] name =
          family == Family.STATE
              ? RocksDB.DEFAULT_COLUMN_FAMILY
              : family.name().getBytes(StandardCharsets.US_ASCII);
      descriptors.add(new ColumnFamilyDescriptor(name, options));
    }
  }

  DBOptions getDatabaseOptions() {
    return databaseOptions;
  }

  /** Returns one descriptor per {@link Family}, in its order. */
  List<ColumnFamilyDescriptor> getDescriptors() {
    return descriptors;
  }

  @Override
  public void close() {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  /**
   * Deletes files gradually. Discarding their blocks at once delays the Raft log's syncs
   * (journal/cpu-assignment.md).
   */
  private static SstFileManager createFileManager() {
    try {
      return new SstFileManager(
          Env.getDefault(), null, DELETED_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_CHUNK_BYTES);
    } catch (RocksDBException exception) {
      throw new IllegalStateException("RocksDB refused to create its file manager", exception);
    }
  }

  private ColumnFamilyOptions createFamilyOptions(Family family, Adjuster adjuster) {
    long memtableBytes = budget.getMemtableBytes() / 2;
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setMetadataBlockSize(METADATA_BLOCK_BYTES)
            .setBlockSize(family == Family.METADATA ? 4 << 10 : 8 << 10);
    ColumnFamilyOptions options =
        addResource(createBaseOptions(family))
            .setWriteBufferSize(memtableBytes)
            .setArenaBlockSize(Math.min(memtableBytes / 16, ARENA_BLOCK_BYTES))
            // When flushes lag, writes stop at under twice the memtable limit, within the cache.
            .setMaxWriteBufferNumber(3)
            .setMaxBytesForLevelBase(Math.max(memtableBytes, 64L << 20))
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    if (family == Family.METADATA || family == Family.RECORDS) {
      table.setFilterPolicy(addResource(new BloomFilter(BLOOM_BITS_PER_KEY)));
      table.setPartitionFilters(true);
      options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.01);
      // A flush leaves small files in these families; merging more at once rewrites less.
      // Replicas get the same writes, and with equal triggers would all compact at the same time.
      options.setLevel0FileNumCompactionTrigger(ThreadLocalRandom.current().nextInt(6, 11));
      // A record row is read only if its metadata says that it exists.
      options.setOptimizeFiltersForHits(family == Family.RECORDS);
    }
    if (family == Family.RECORDS) {
      // Only a cache miss probes these files, so twice as many may wait for one merge.
      options
          .setLevel0FileNumCompactionTrigger(2 * options.level0FileNumCompactionTrigger())
          .setLevel0SlowdownWritesTrigger(RECORD_SLOWDOWN_FILE_COUNT)
          .setLevel0StopWritesTrigger(RECORD_STOP_FILE_COUNT)
          .setMaxBytesForLevelBase(4 * options.maxBytesForLevelBase())
          .setMaxBytesForLevelMultiplier(RECORD_LEVEL_MULTIPLIER);
      // The last level has most of the bytes.
      options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
      options.setBottommostCompressionOptions(
          addResource(new CompressionOptions()).setEnabled(true).setLevel(1));
    }
    if (family == Family.QUEUE) {
      // A file of one partition's rows overlaps no other, so it moves down without a rewrite.
      options.setSstPartitionerFactory(
          addResource(new SstPartitionerFixedPrefixFactory(RowKeys.SUFFIX_OFFSET)));
      options.setMaxBytesForLevelBase(QUEUE_BASE_LEVEL_BYTES);
    }
    adjuster.adjustFamily(family, options, table);
    return options.setTableFormatConfig(table);
  }

  /**
   * Each section of STATE and QUEUE is written next to its previous write. An insert hint per
   * section saves the memtable search. The option has no Java setter.
   */
  private static ColumnFamilyOptions createBaseOptions(Family family) {
    if (family != Family.STATE && family != Family.QUEUE) {
      return new ColumnFamilyOptions();
    }
    Properties properties = new Properties();
    properties.setProperty(
        "memtable_insert_with_hint_prefix_extractor", "fixed:" + RowKeys.SUFFIX_OFFSET);
    return Objects.requireNonNull(
        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties),
        "RocksDB refused the insert hint option");
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}

package io.headwater.storage.rocks;

import io.headwater.runtime.DescriptorBudget;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryBudget;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * RocksDB's settings, and the native objects that a node's databases share. The measurements that
 * chose them are in journal/storage-layout.md, journal/write-back.md and journal/storage-unit.md.
 */
final class RocksOptions implements AutoCloseable {
  /** Lets a benchmark or a test depart from the settings. */
  interface Adjuster {
    Adjuster NONE = new Adjuster() {};

    default DescriptorBudget getDescriptorBudget() {
      return DescriptorBudget.readProcessLimit();
    }

    default void adjustDatabase(DBOptions options) {}

    default void adjustFamily(
        Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {}
  }

  /** How a database is opened. */
  enum Mode {
    NORMAL,
    NO_COMPACTION,
    READ_ONLY
  }

  /**
   * The options of one database. A shared file manager could deadlock when one database closes
   * during its recovery from a full disk and another then starts one.
   *
   * @param families one descriptor per {@link Family}, in its order
   */
  record DatabaseOptions(
      DBOptions options,
      SstFileManager fileManager,
      List<ColumnFamilyDescriptor> families,
      RocksWriteRate writeRate)
      implements AutoCloseable {
    /**
     * Makes a large database delete files gradually, which costs it a thread. Discarding their
     * blocks at once delays the Raft log's syncs (journal/cpu-assignment.md). Compactions free
     * about as much as they write, so the rate stays above that of {@link RocksWriteRate}.
     */
    void updateDeletionRate() {
      if (fileManager.getTotalSize() > GRADUAL_DELETION_MIN_BYTES) {
        fileManager.setDeleteRateBytesPerSecond(
            Math.max(DELETED_BYTES_PER_SECOND, 2 * writeRate.getLimiter().getBytesPerSecond()));
      }
    }

    @Override
    public void close() {
      options.close();
      fileManager.close();
      families.forEach(family -> family.getOptions().close());
    }
  }

  /** Table files are also the format of replica transfers and backups. */
  static final int TABLE_FORMAT_VERSION = 7;

  /** The last level of the universal families, and of all families in earlier releases. */
  static final int LAST_LEVEL = 6;

  private static final long GRADUAL_DELETION_MIN_BYTES = 32L << 20;

  /** A database has 10 descriptors besides those of its data files, and RocksDB accepts no less. */
  private static final int MIN_OPEN_FILES = 20;

  /** The 10 descriptors that are not data files, and two files of the small families. */
  private static final int RESERVED_OPEN_FILES = 12;

  /** From this limit on, all files stay open, which saves each read a cache lookup. */
  private static final int UNLIMITED_OPEN_FILES = 2000;

  private static final long DELETED_BYTES_PER_SECOND = 128L << 20;
  private static final long DELETION_CHUNK_BYTES = 4 << 20;

  /**
   * While deleted files exceed this share of all files, themselves included, further files are
   * removed at once. It leaves room for the input of one full compaction.
   */
  private static final double MAX_TRASH_RATIO = 0.6;

  private static final long MIN_ARENA_BLOCK_BYTES = 8 << 10;
  private static final long MIN_BASE_LEVEL_BYTES = 4L << 20;

  /** Between the two values of the allocator's {@code mmap_threshold} in {@code NodeJvmOptions}. */
  private static final long ARENA_BLOCK_BYTES = 512 << 10;

  /** With fewer filter and index partitions, a lookup misses the CPU's caches less often. */
  private static final long METADATA_BLOCK_BYTES = 32 << 10;

  /** The size ratio at which a database is fully compacted varies by this share. */
  private static final double SPACE_RATIO_VARIATION = 0.25;

  private static final int UNLIMITED_RUN_COUNT = 1 << 20;

  private static final int BLOOM_BITS_PER_KEY = 10;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final MemoryBudget budget;
  private final int replicaCount;
  private final DescriptorBudget descriptorBudget;
  private final int maxOpenFiles;
  private final Cache cache;
  private final RocksWriteRate writeRate = new RocksWriteRate();
  private final DBOptions databaseOptions;
  private final Map<Family, ColumnFamilyOptions> familyOptions = new EnumMap<>(Family.class);

  @SuppressWarnings("deprecation") // The limit on all jobs would also raise that on flushes.
  RocksOptions(MemoryBudget budget, int replicaCount, Adjuster adjuster) {
    this.budget = budget;
    this.replicaCount = replicaCount;
    descriptorBudget = adjuster.getDescriptorBudget();
    if (replicaCount > getMaxReplicaCount()) {
      throw new IllegalStateException(
          "the limit of open files (ulimit -n) is %d; a node with %d replicas needs at least %d"
              .formatted(
                  descriptorBudget.limit(),
                  replicaCount,
                  DescriptorBudget.computeRequiredLimit(MIN_OPEN_FILES * replicaCount)));
    }
    maxOpenFiles = computeMaxOpenFiles(replicaCount);
    // This cache takes no lock, so a preempted reader delays no other.
    cache = addResource(new HyperClockCache(budget.getBlockCacheBytes(), 0, -1, false));
    databaseOptions =
        addResource(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            // Otherwise a write group waits until each of its threads has had a core.
            .setAllowConcurrentMemtableWrite(false)
            .setAvoidFlushDuringShutdown(true)
            .setMaxOpenFiles(maxOpenFiles)
            .setTableCacheNumshardbits(1)
            .setMaxFileOpeningThreads(1)
            .setRateLimiter(addResource(writeRate.getLimiter()))
            // Without it a whole file is written back at once, ahead of the Raft log's syncs.
            .setBytesPerSync(1 << 20)
            .setMaxBackgroundFlushes(1)
            .setMaxBackgroundCompactions(CompactionPools.MAX_JOBS_PER_DATABASE)
            .setEnableWriteThreadAdaptiveYield(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setMaxManifestFileSize(4 << 20)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(2);
    adjuster.adjustDatabase(databaseOptions);
    for (Family family : Family.values()) {
      familyOptions.put(family, createFamilyOptions(family, adjuster));
    }
  }

  /** Returns whether {@code family} has universal compaction; the other ones are leveled. */
  static boolean isUniversal(Family family) {
    return family == Family.METADATA || family == Family.RECORDS;
  }

  /**
   * Returns the number of sorted runs at which {@link WriteThrottle} starts. A long compaction
   * holds the runs that triggered it while as many new ones collect, twice over for a long merge.
   */
  static int getThrottleRunCount(Family family) {
    return family == Family.RECORDS ? 60 : 36;
  }

  DatabaseOptions createDatabaseOptions(Mode mode) {
    try {
      var fileManager =
          new SstFileManager(Env.getDefault(), null, 0, MAX_TRASH_RATIO, DELETION_CHUNK_BYTES);
      return new DatabaseOptions(
          new DBOptions(databaseOptions).setSstFileManager(fileManager),
          fileManager,
          Arrays.stream(Family.values()).map(family -> createDescriptor(family, mode)).toList(),
          writeRate);
    } catch (RocksDBException exception) {
      throw new IllegalStateException("RocksDB refused to create its file manager", exception);
    }
  }

  private ColumnFamilyDescriptor createDescriptor(Family family, Mode mode) {
    var options = new ColumnFamilyOptions(Objects.requireNonNull(familyOptions.get(family)));
    if (isUniversal(family)) {
      randomizeTriggers(family, options);
    }
    if (mode != Mode.NORMAL) {
      options.setDisableAutoCompactions(true);
    }
    return new ColumnFamilyDescriptor(
        family == Family.STATE
            ? RocksDB.DEFAULT_COLUMN_FAMILY
            : family.name().getBytes(StandardCharsets.US_ASCII),
        options);
  }

  RocksWriteRate getWriteRate() {
    return writeRate;
  }

  @Override
  public void close() {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  int getMaxReplicaCount() {
    return descriptorBudget.getStoreCount() / MIN_OPEN_FILES;
  }

  /**
   * Divides the store's descriptors among {@code databaseCount} databases, or the expected number
   * if that is higher; -1 means no limit.
   */
  int computeMaxOpenFiles(int databaseCount) {
    int fileCount =
        Math.max(
            MIN_OPEN_FILES,
            descriptorBudget.getStoreCount() / Math.max(replicaCount, databaseCount));
    return fileCount >= UNLIMITED_OPEN_FILES ? -1 : fileCount;
  }

  private ColumnFamilyOptions createFamilyOptions(Family family, Adjuster adjuster) {
    long memtableBytes = budget.getMemtableBytes();
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFormatVersion(TABLE_FORMAT_VERSION)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setMetadataBlockSize(METADATA_BLOCK_BYTES)
            .setBlockSize(family == Family.METADATA ? 4 << 10 : 8 << 10);
    ColumnFamilyOptions options =
        addResource(new ColumnFamilyOptions())
            .setWriteBufferSize(memtableBytes)
            // Each memtable of each partition wastes part of a block.
            .setArenaBlockSize(
                Math.clamp(
                    memtableBytes / replicaCount / 8, MIN_ARENA_BLOCK_BYTES, ARENA_BLOCK_BYTES))
            // With more, RocksDB would delay writes before it stops them.
            .setMaxWriteBufferNumber(3)
            // About the size of the flushes that one compaction of level 0 merges.
            .setMaxBytesForLevelBase(
                Math.clamp(8 * memtableBytes / replicaCount, MIN_BASE_LEVEL_BYTES, 256L << 20))
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    if (isUniversal(family)) {
      table.setFilterPolicy(addResource(new BloomFilter(BLOOM_BITS_PER_KEY)));
      table.setPartitionFilters(true);
      // A record row is read only if its metadata says that it exists.
      options.setOptimizeFiltersForHits(family == Family.RECORDS);
    } else {
      // These families never reach their last level, so they never wait in the bottom pool.
      options.setLevelCompactionDynamicLevelBytes(false).setNumLevels(LAST_LEVEL + 2);
    }
    if (family == Family.METADATA) {
      useUniversalCompaction(options, 12, 20);
    }
    if (family == Family.RECORDS) {
      // Only a cache miss of an existing key probes these runs, so more may wait for one merge.
      useUniversalCompaction(options, 20, 50);
      // The last level has most of the bytes.
      options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
      options.setBottommostCompressionOptions(
          addResource(new CompressionOptions()).setEnabled(true).setLevel(1));
    }
    adjuster.adjustFamily(family, options, table);
    // WriteThrottle replaces RocksDB's delays and stops; a limit of 0 bytes is no limit.
    return options
        .setLevel0SlowdownWritesTrigger(UNLIMITED_RUN_COUNT)
        .setLevel0StopWritesTrigger(UNLIMITED_RUN_COUNT)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
        .setTableFormatConfig(table);
  }

  /**
   * Merges several sorted runs of similar size at once, which rewrites far less than leveling.
   *
   * @param preferredRunCount the number of sorted runs that starts a merge, if {@link
   *     #maxOpenFiles} allows that many
   * @param sizeRatioPercent by how much a run may exceed the sum of the newer ones in a merge
   */
  private void useUniversalCompaction(
      ColumnFamilyOptions options, int preferredRunCount, int sizeRatioPercent) {
    // A lookup probes the runs in order. If the runs of both universal families exceeded the table
    // cache, it would reopen each file (journal/storage-unit.md).
    int runCount =
        maxOpenFiles < 0
            ? preferredRunCount
            : Math.min(preferredRunCount, (maxOpenFiles - RESERVED_OPEN_FILES) / 2);
    options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(runCount)
        .setCompactionOptionsUniversal(
            addResource(new CompactionOptionsUniversal())
                .setMinMergeWidth(Math.max(2, runCount / 3))
                .setSizeRatio(sizeRatioPercent));
  }

  /**
   * Replicas get the same writes and partitions have equal sizes, so with equal triggers all of
   * them would compact at the same time.
   */
  private static void randomizeTriggers(Family family, ColumnFamilyOptions options) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    // The size of all newer runs, relative to the oldest, at which all are merged.
    int spacePercent = family == Family.RECORDS ? 40 : 100;
    double factor = 1 + random.nextDouble(-SPACE_RATIO_VARIATION, SPACE_RATIO_VARIATION);
    CompactionOptionsUniversal shared = options.compactionOptionsUniversal();
    try (var universal = new CompactionOptionsUniversal()) {
      options
          .setLevel0FileNumCompactionTrigger(
              options.level0FileNumCompactionTrigger() + random.nextInt(-1, 2))
          .setCompactionOptionsUniversal(
              universal
                  .setMinMergeWidth(shared.minMergeWidth())
                  .setSizeRatio(shared.sizeRatio())
                  .setMaxSizeAmplificationPercent((int) (spacePercent * factor)));
    }
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}

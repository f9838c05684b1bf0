package io.headwater.storage.rocks;

import io.headwater.runtime.DescriptorBudget;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryBudget;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
import org.rocksdb.Priority;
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
   */
  record DatabaseOptions(DBOptions options, SstFileManager fileManager) implements AutoCloseable {
    /**
     * Makes a large database delete files gradually, which costs it a thread. Discarding their
     * blocks at once delays the Raft log's syncs (journal/cpu-assignment.md).
     */
    void updateDeletionRate() {
      if (fileManager.getTotalSize() > GRADUAL_DELETION_MIN_BYTES) {
        fileManager.setDeleteRateBytesPerSecond(DELETED_BYTES_PER_SECOND);
      }
    }

    @Override
    public void close() {
      options.close();
      fileManager.close();
    }
  }

  /** A small flush mostly waits for its syncs. */
  static final int FLUSH_THREAD_COUNT = 4;

  private static final long GRADUAL_DELETION_MIN_BYTES = 32L << 20;

  /** A database has 10 descriptors besides those of its data files, and RocksDB accepts no less. */
  private static final int MIN_OPEN_FILES = 20;

  /** The 10 descriptors that are not data files, and two files of the small families. */
  private static final int RESERVED_OPEN_FILES = 12;

  /** From this limit on, all files stay open, which saves each read a cache lookup. */
  private static final int UNLIMITED_OPEN_FILES = 2000;

  private static final long DELETED_BYTES_PER_SECOND = 128L << 20;
  private static final long DELETION_CHUNK_BYTES = 4 << 20;

  /** While deleted files exceed this share of the live ones, further files are removed at once. */
  private static final double MAX_TRASH_RATIO = 1;

  private static final long MIN_ARENA_BLOCK_BYTES = 8 << 10;
  private static final long MIN_BASE_LEVEL_BYTES = 4L << 20;

  /** Between the two values of the allocator's {@code mmap_threshold} in {@code NodeJvmOptions}. */
  private static final long ARENA_BLOCK_BYTES = 512 << 10;

  /** With fewer filter and index partitions, a lookup misses the CPU's caches less often. */
  private static final long METADATA_BLOCK_BYTES = 32 << 10;

  /** Writes stop at this many times the preferred number of sorted runs. */
  private static final int STOP_RUN_FACTOR = 3;

  private static final int BLOOM_BITS_PER_KEY = 10;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final MemoryBudget budget;
  private final int replicaCount;
  private final DescriptorBudget descriptorBudget;
  private final int maxOpenFiles;
  private final Cache cache;
  private final RocksWriteRate writeRate = new RocksWriteRate();
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();

  private final List<ColumnFamilyDescriptor> descriptorsWithoutCompaction = new ArrayList<>();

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
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 3, 4))
            .setEnableWriteThreadAdaptiveYield(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setMaxManifestFileSize(4 << 20)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(2);
    Env.getDefault().incBackgroundThreadsIfNeeded(FLUSH_THREAD_COUNT, Priority.HIGH);
    // Full compactions use this thread, so they delay no smaller merge and take space one by one.
    Env.getDefault().incBackgroundThreadsIfNeeded(1, Priority.BOTTOM);
    adjuster.adjustDatabase(databaseOptions);
    for (Family family : Family.values()) {
      ColumnFamilyOptions options = createFamilyOptions(family, adjuster);
      byte[] name =
          family == Family.STATE
              ? RocksDB.DEFAULT_COLUMN_FAMILY
              : family.name().getBytes(StandardCharsets.US_ASCII);
      descriptors.add(new ColumnFamilyDescriptor(name, options));
      descriptorsWithoutCompaction.add(
          new ColumnFamilyDescriptor(
              name, addResource(new ColumnFamilyOptions(options)).setDisableAutoCompactions(true)));
    }
  }

  DatabaseOptions createDatabaseOptions() {
    try {
      var fileManager =
          new SstFileManager(Env.getDefault(), null, 0, MAX_TRASH_RATIO, DELETION_CHUNK_BYTES);
      return new DatabaseOptions(
          new DBOptions(databaseOptions).setSstFileManager(fileManager), fileManager);
    } catch (RocksDBException exception) {
      throw new IllegalStateException("RocksDB refused to create its file manager", exception);
    }
  }

  RocksWriteRate getWriteRate() {
    return writeRate;
  }

  /** Returns one descriptor per {@link Family}, in its order. */
  List<ColumnFamilyDescriptor> getDescriptors(Mode mode) {
    return mode == Mode.NORMAL ? descriptors : descriptorsWithoutCompaction;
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
    if (family == Family.METADATA || family == Family.RECORDS) {
      table.setFilterPolicy(addResource(new BloomFilter(BLOOM_BITS_PER_KEY)));
      table.setPartitionFilters(true);
      // A record row is read only if its metadata says that it exists.
      options.setOptimizeFiltersForHits(family == Family.RECORDS);
    }
    if (family == Family.METADATA) {
      useUniversalCompaction(options, 12, 20, 100);
    }
    if (family == Family.RECORDS) {
      // Only a cache miss of an existing key probes these runs, so more may wait for one merge.
      useUniversalCompaction(options, 20, 50, 40);
      // The last level has most of the bytes.
      options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
      options.setBottommostCompressionOptions(
          addResource(new CompressionOptions()).setEnabled(true).setLevel(1));
    }
    adjuster.adjustFamily(family, options, table);
    // RocksDB charges each retry of a delayed write again, so writes either proceed or stop.
    return options
        .setLevel0SlowdownWritesTrigger(options.level0StopWritesTrigger())
        .setSoftPendingCompactionBytesLimit(options.hardPendingCompactionBytesLimit())
        .setTableFormatConfig(table);
  }

  /**
   * Merges several sorted runs of similar size at once, which rewrites far less than leveling.
   *
   * @param preferredRunCount the number of sorted runs that starts a merge, if {@link
   *     #maxOpenFiles} allows that many
   * @param sizeRatioPercent by how much a run may exceed the sum of the newer ones in a merge
   * @param spacePercent the size of all newer runs, relative to the oldest, at which all are merged
   */
  private void useUniversalCompaction(
      ColumnFamilyOptions options, int preferredRunCount, int sizeRatioPercent, int spacePercent) {
    // A lookup probes the runs in order. If the runs of both universal families exceeded the table
    // cache, it would reopen each file (journal/storage-unit.md).
    int runCount =
        maxOpenFiles < 0
            ? preferredRunCount
            : Math.min(preferredRunCount, (maxOpenFiles - RESERVED_OPEN_FILES) / 2);
    options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        // Replicas get the same writes, and with equal triggers would all compact at the same time.
        .setLevel0FileNumCompactionTrigger(runCount + ThreadLocalRandom.current().nextInt(-1, 2))
        .setLevel0StopWritesTrigger(STOP_RUN_FACTOR * preferredRunCount)
        .setCompactionOptionsUniversal(
            addResource(new CompactionOptionsUniversal())
                .setMinMergeWidth(Math.max(2, runCount / 3))
                .setSizeRatio(sizeRatioPercent)
                .setMaxSizeAmplificationPercent(spacePercent));
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}

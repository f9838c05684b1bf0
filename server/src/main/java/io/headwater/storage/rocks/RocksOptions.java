package io.headwater.storage.rocks;

import io.headwater.runtime.DescriptorBudget;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryBudget;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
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
import org.rocksdb.SstPartitionerFixedPrefixFactory;

/**
 * RocksDB's settings, and the native objects that a node's databases share. The measurements that
 * chose them are in journal/decisions/storage-layout.md, journal/decisions/write-back.md,
 * journal/decisions/storage-unit.md, journal/decisions/tiered-compaction.md and
 * journal/decisions/store-cost.md.
 */
final class RocksOptions implements AutoCloseable {
  /** Lets a benchmark or a test depart from the settings. */
  interface Adjuster {
    Adjuster NONE = new Adjuster() {};

    default DescriptorBudget getDescriptorBudget() {
      return DescriptorBudget.readProcessLimit();
    }

    /** With 0, the tiered families are never compacted. */
    default int getMaxJobCount(int coreCount) {
      return CompactionScheduler.computeThreadCount(coreCount);
    }

    default long readFreeBytes(Path directory) {
      return directory.toFile().getUsableSpace();
    }

    default void adjustDatabase(DBOptions options) {}

    default void adjustFamily(
        Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {}

    default CompactionPolicy adjustPolicy(Family family, CompactionPolicy policy) {
      return policy;
    }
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
     * blocks at once delays the Raft log's syncs (journal/decisions/cpu-assignment.md). Compactions
     * free about as much as they write, so the rate stays above that of {@link RocksWriteRate}.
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

  /** A small flush mostly waits for its syncs. */
  static final int FLUSH_THREAD_COUNT = 4;

  /** See {@link CompactionPolicy#level0ByteLimit}. */
  static final long LEVEL0_BYTE_LIMIT = 256L << 20;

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
   * removed at once. It leaves room for the input of a small family's full merge.
   */
  private static final double MAX_TRASH_RATIO = 0.6;

  private static final long MIN_ARENA_BLOCK_BYTES = 8 << 10;
  private static final long MIN_BASE_LEVEL_BYTES = 1L << 20;
  private static final long MIN_STATE_FILE_BYTES = 2L << 20;
  private static final int MIN_STATE_LEVEL0_RUN_LIMIT = 4;
  private static final int MAX_STATE_LEVEL0_RUN_LIMIT = 8;

  /** A block that shrinks by less than a quarter is not worth the CPU time of its compression. */
  private static final String COMPRESSION_SETTINGS =
      "max_compressed_bytes_per_kb=768;auto_skip=true";

  /** About five bits per row of a memtable that has twice its share. */
  private static final double MEMTABLE_FILTER_SHARE = 0.01;

  /** Between the two values of the allocator's {@code mmap_threshold} in {@code NodeJvmOptions}. */
  private static final long ARENA_BLOCK_BYTES = 512 << 10;

  /** With fewer filter and index partitions, a lookup misses the CPU's caches less often. */
  private static final long METADATA_BLOCK_BYTES = 32 << 10;

  /** A lookup fills the page cache with each page that its block touches: 1.6 on average. */
  private static final long LOOKUP_BLOCK_BYTES = 3 << 10;

  private static final int UNLIMITED_RUN_COUNT = 1 << 20;

  private static final int BLOOM_BITS_PER_KEY = 10;

  /**
   * The block cache per replica from which filters are not partitioned. That saves a lookup 0.3 µs
   * per run, but a filter of level 0 can have 5 MB, which a small cache would read again and again.
   */
  private static final long MIN_WHOLE_FILTER_CACHE_BYTES = 8L << 20;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final MemoryBudget budget;
  private final int replicaCount;
  private final Adjuster adjuster;
  private final DescriptorBudget descriptorBudget;
  private final int maxOpenFiles;
  private final Cache cache;
  private final RocksWriteRate writeRate = new RocksWriteRate();
  private final DBOptions databaseOptions;
  private final Map<Family, ColumnFamilyOptions> familyOptions = new EnumMap<>(Family.class);

  /** {@code maxJobCount} is that of the node's {@link CompactionScheduler}. */
  @SuppressWarnings("deprecation") // The limit on all jobs would also raise that on flushes.
  RocksOptions(MemoryBudget budget, int replicaCount, int maxJobCount, Adjuster adjuster) {
    this.adjuster = adjuster;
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
            // Each new file grows a buffer to this size, and the allocator would map a larger one.
            .setWritableFileMaxBufferSize(128 << 10)
            // A client's read can queue behind this much: 2 ms of a disk with 250 MB/s.
            .setCompactionReadaheadSize(512 << 10)
            .setMaxBackgroundFlushes(1)
            // The scheduler's jobs count toward this limit, and must leave one for STATE. Opening a
            // database grows the process's pool for STATE to the same size.
            .setMaxBackgroundCompactions(maxJobCount + 1)
            .setEnableWriteThreadAdaptiveYield(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setMaxManifestFileSize(4 << 20)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(2);
    Env.getDefault().setBackgroundThreads(FLUSH_THREAD_COUNT, Priority.HIGH);
    adjuster.adjustDatabase(databaseOptions);
    for (Family family : Family.values()) {
      familyOptions.put(family, createFamilyOptions(family));
    }
  }

  /** The oldest run of the records has most of a store's bytes. */
  static CompressionType getCompression(Family family, boolean bottommost) {
    return family == Family.RECORDS && bottommost
        ? CompressionType.ZSTD_COMPRESSION
        : CompressionType.LZ4_COMPRESSION;
  }

  /** Returns the policies of the tiered families of one database, each with a seed of its own. */
  Map<Family, CompactionPolicy> createPolicies() {
    // Only a cache miss of an existing key probes the runs of the records, so they may have more.
    return Map.of(
        Family.METADATA, createPolicy(Family.METADATA, 10, 5, 1),
        Family.RECORDS, createPolicy(Family.RECORDS, 12, 6, 0.5));
  }

  private CompactionPolicy createPolicy(
      Family family, int level0RunLimit, int groupRunLimit, double meanSpaceRatio) {
    return adjuster.adjustPolicy(
        family,
        new CompactionPolicy(
            Math.min(level0RunLimit, computeOpenRunLimit()),
            groupRunLimit,
            LEVEL0_BYTE_LIMIT,
            meanSpaceRatio,
            ThreadLocalRandom.current().nextLong()));
  }

  /**
   * A lookup probes the runs in order. If level 0 of both tiered families exceeded the table cache,
   * it would reopen each file (journal/decisions/storage-unit.md).
   */
  private int computeOpenRunLimit() {
    return maxOpenFiles < 0 ? Integer.MAX_VALUE : (maxOpenFiles - RESERVED_OPEN_FILES) / 2;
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

  private ColumnFamilyOptions createFamilyOptions(Family family) {
    long memtableBytes = budget.getMemtableBytes();
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFormatVersion(TABLE_FORMAT_VERSION)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setFilterPolicy(addResource(new BloomFilter(BLOOM_BITS_PER_KEY)))
            .setPartitionFilters(
                family == Family.STATE
                    || budget.getBlockCacheBytes() / replicaCount < MIN_WHOLE_FILTER_CACHE_BYTES)
            .setMetadataBlockSize(METADATA_BLOCK_BYTES)
            .setBlockSize(family == Family.STATE ? 16 << 10 : LOOKUP_BLOCK_BYTES)
            // A block that is half full ends before the row that would exceed its size.
            .setBlockSizeDeviation(50);
    ColumnFamilyOptions options =
        addResource(parseFamilyOptions(family))
            .setWriteBufferSize(memtableBytes)
            // Each memtable of each partition wastes part of a block.
            .setArenaBlockSize(
                Math.clamp(
                    memtableBytes / replicaCount / 8, MIN_ARENA_BLOCK_BYTES, ARENA_BLOCK_BYTES))
            // With more, RocksDB would delay writes before it stops them.
            .setMaxWriteBufferNumber(3)
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    if (family == Family.STATE) {
      // Most rows are appended to a section. Each compaction of level 0 rewrites the whole base
      // level, and each later one the files at the ends of the sections, so both are kept small.
      long baseLevelBytes = Math.max(MIN_BASE_LEVEL_BYTES, memtableBytes / replicaCount);
      options
          .setLevel0FileNumCompactionTrigger(
              Math.clamp(
                  computeOpenRunLimit() / 2,
                  MIN_STATE_LEVEL0_RUN_LIMIT,
                  MAX_STATE_LEVEL0_RUN_LIMIT))
          .setMaxBytesForLevelBase(baseLevelBytes)
          .setTargetFileSizeBase(Math.max(MIN_STATE_FILE_BYTES, baseLevelBytes / 3));
    } else {
      options
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SHARE / replicaCount)
          // Only DatabaseCompactor moves these files. Dynamic levels would move them at an opening.
          .setCompactionStyle(CompactionStyle.NONE)
          .setDisableAutoCompactions(true)
          .setLevelCompactionDynamicLevelBytes(false)
          .setNumLevels(CompactionPicker.LEVEL_COUNT)
          .setSstPartitionerFactory(addResource(new SstPartitionerFixedPrefixFactory(1)))
          // A record row is read only if its metadata says that it exists.
          .setOptimizeFiltersForHits(family == Family.RECORDS);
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

  /** Returns the options for which RocksJava has no setter. */
  private static ColumnFamilyOptions parseFamilyOptions(Family family) {
    var properties = new Properties();
    // With auto_skip, RocksDB only samples blocks while they do not shrink enough, as those of
    // ValueCompressor's frames and most patches.
    properties.setProperty("compression_opts", "{%s}".formatted(COMPRESSION_SETTINGS));
    if (family == Family.RECORDS) {
      // For zstd. As a general option, this level would select a slower variant of LZ4.
      properties.setProperty(
          "bottommost_compression_opts",
          "{enabled=true;level=1;%s}".formatted(COMPRESSION_SETTINGS));
    }
    // After each snapshot, RocksDB would rewrite the oldest files of STATE only to clear their
    // sequence numbers. Those hold queue rows that are soon deleted, and the next backup would copy
    // them again.
    properties.setProperty(
        "bottommost_file_compaction_delay", Long.toString(Duration.ofDays(1).toSeconds()));
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}

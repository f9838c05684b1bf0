package io.headwater.storage.rocks;

import io.headwater.runtime.DurableFiles;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.RowKeys;
import io.headwater.storage.migration.GrowthEstimator;
import io.headwater.storage.migration.LegacyPartition;
import io.headwater.storage.migration.MigrationHost;
import io.headwater.storage.migration.MigrationProgress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates every database of an earlier format before a store opens
 * (journal/decisions/store-format-3.md). A database of format 2 is rewritten in a temporary
 * directory, whose durable rename commits it, and is then deleted. So a crash repeats only the
 * running rewrites.
 */
final class RocksMigration {
  /** Lets a test take the image of a crash, and set the free space. */
  interface Hooks {
    Hooks NONE = new Hooks() {};

    default void onStepFinished(Step step) {}

    default long getFreeBytes(Path directory) throws IOException {
      return Files.getFileStore(directory).getUsableSpace();
    }
  }

  /** The steps of one rewrite, in order. */
  enum Step {
    SLOT_GROUP_READ,
    DATABASE_WRITTEN,
    DATABASE_COMMITTED,
    OLD_DATABASE_DELETED
  }

  /** A partition's current generation, or a copy in its {@link RocksRestoreArea}. */
  private record OldDatabase(int groupId, Path path, boolean generation, long byteCount) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RocksMigration.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  /**
   * An empty file that exists during a migration, when an unreadable database may be an old one.
   */
  private static final String MARKER_NAME = "migrating";

  /** Precedes the name of a restored copy while a new copy is written under that name. */
  private static final String REPLACED_PREFIX = "replaced-";

  /** A new database can exceed the old one, because its records include their patches. */
  private static final double SPACE_FACTOR = 1.2;

  /** Two large databases keep the threads busy while one of them writes its STATE family. */
  private static final int LARGE_DATABASE_CONCURRENCY = 2;

  private final RocksEngineProvider provider;
  private final IntFunction<PartitionStore> stores;
  private final MigrationHost host;
  private final Hooks hooks;
  private final Path directory;
  private final int threadCount;
  private final RocksFormat1Migration format1;

  /** The largest first. */
  private final List<OldDatabase> databases = new ArrayList<>();

  /** The errors that hide the format of a database, by the directory of its partition. */
  private final Map<Path, DamagedDataException> unreadableManifests = new TreeMap<>();

  RocksMigration(
      RocksEngineProvider provider,
      IntFunction<PartitionStore> stores,
      MigrationHost host,
      Hooks hooks) {
    this.provider = provider;
    this.stores = stores;
    this.host = host;
    this.hooks = hooks;
    directory = provider.getConfig().directory();
    threadCount = RocksFormat2Migration.computeThreadCount(provider.getConfig().coreCount());
    format1 = new RocksFormat1Migration(provider, stores);
    RocksFiles.listNumbers(directory).forEach(this::findOldDatabases);
    databases.sort(Comparator.comparingLong(OldDatabase::byteCount).reversed());
  }

  /** Returns the header of {@code groupId} in any format, and changes no old database. */
  byte @Nullable [] readHeader(int groupId) {
    try {
      byte[] header =
          RocksFiles.containsDatabase(directory) ? readOldHeader(directory, groupId) : null;
      if (header != null) {
        return header;
      }
      for (OldDatabase database : databases) {
        if (database.groupId == groupId && database.generation) {
          return readOldHeader(database.path, groupId);
        }
      }
    } catch (DamagedDataException damage) {
      // migrateStore meets the same damage, and handles it.
      return null;
    }
    return stores.apply(groupId).getHeader();
  }

  /** Returns once no old database remains. Only {@link #readHeader} may have opened a partition. */
  void migrateStore() {
    Path marker = directory.resolve(MARKER_NAME);
    if (!databases.isEmpty() || !host.areEarlierReleasesExcluded() || Files.exists(marker)) {
      unreadableManifests.forEach((path, error) -> provider.requireReplaceableDamage(error, path));
    }
    if (databases.isEmpty() && !format1.hasFiles()) {
      host.excludeEarlierReleases();
      RocksFiles.runOnDirectory(directory, () -> Files.deleteIfExists(marker));
      return;
    }
    int concurrency = computeConcurrency();
    long format1Bytes = RocksFiles.measureDataFiles(directory);
    long totalBytes = format1Bytes + sumLargestDatabases(databases.size());
    long startNanos = System.nanoTime();
    var progress = new MigrationProgress(totalBytes, !provider.isReplicated(), System::nanoTime);
    DoubleConsumer format1Progress = share -> progress.addReadBytes((long) (share * format1Bytes));
    host.onMigrationStarted(progress);
    var threads = Thread.ofPlatform().name("storage-migration-", 0).daemon().factory();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount, threads);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(threads)) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> LOGGER.info("{}", progress.formatProgress()),
              0,
              LOG_INTERVAL.toSeconds(),
              TimeUnit.SECONDS);
      if (!provider.isReplicated()) {
        // Damage must stop the migration while the previous release can still open the only copy.
        try {
          format1.verifyStore(format1Progress);
          visitDatabases(
              concurrency, old -> createMigration(old.path, old, executor, progress).verifyRows());
        } catch (DamagedDataException damage) {
          provider.requireOtherReplicas(damage);
        }
      }
      if (Files.notExists(marker)) {
        RocksFiles.runOnDirectory(directory, () -> Files.createFile(marker));
      }
      RocksFiles.runOnDirectory(directory, () -> DurableFiles.syncDirectory(directory));
      host.excludeEarlierReleases();
      progress.beginPass(false);
      visitDatabases(concurrency, old -> migrateDatabase(old, executor, progress));
      format1.migrateStore(format1Progress);
      RocksFiles.runOnDirectory(directory, () -> Files.deleteIfExists(marker));
    }
    LOGGER.info(
        "migrated the store in {} to format {} in {} s",
        directory,
        RowKeys.FORMAT_VERSION,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
  }

  private void findOldDatabases(int groupId) {
    RocksDirectory partition = getPartitionDirectory(groupId);
    partition.deleteTemporaryFiles();
    try {
      Path generation = partition.recoverCurrentGeneration();
      if (generation != null) {
        RocksFiles.requireReadableManifest(generation);
        if (LegacyDatabase.hasLegacyFamilies(generation)) {
          addDatabase(groupId, generation, true);
        }
      }
    } catch (DamagedDataException damage) {
      // The partition's engine meets the same damage, and handles it.
      if (damage.isReadError()) {
        unreadableManifests.put(partition.getPath(), damage);
      }
    }
    for (String name : RocksFiles.listNames(partition.getPath())) {
      Path copy = partition.getPath().resolve(name);
      if (name.startsWith(REPLACED_PREFIX) && Files.exists(getCopyPath(copy))) {
        partition.deleteGeneration(copy);
      } else if (name.startsWith(REPLACED_PREFIX)
          || (RocksRestoreArea.isCopyName(name) && isOldCopy(copy))) {
        addDatabase(groupId, copy, false);
      }
    }
  }

  private static boolean isOldCopy(Path copy) {
    try {
      return RocksFiles.containsDatabase(copy) && LegacyDatabase.hasLegacyFamilies(copy);
    } catch (DamagedDataException damage) {
      // The installation of the copy meets the same damage, and handles it.
      return false;
    }
  }

  private void addDatabase(int groupId, Path path, boolean generation) {
    databases.add(new OldDatabase(groupId, path, generation, RocksFiles.measureDataFiles(path)));
  }

  /**
   * Returns how many partitions to rewrite at once. If the disk may lack space for one, it throws,
   * unless the previous release can no longer start.
   */
  private int computeConcurrency() {
    long reservedBytes =
        host.getMinFreeBytes()
            + format1.estimateRequiredBytes(SPACE_FACTOR)
            + estimateGrowthBytes();
    long freeBytes;
    try {
      freeBytes = hooks.getFreeBytes(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the free space of " + directory, exception);
    }
    boolean large = sumLargestDatabases(1) >= RocksFormat2Migration.MIN_DIVIDED_BYTES;
    for (int count = large ? LARGE_DATABASE_CONCURRENCY : threadCount; count > 0; count--) {
      if (reservedBytes + computeRequiredBytes(count) <= freeBytes) {
        return count;
      }
    }
    String shortage =
        "migrating the store in %s to format %d needs %d MiB of free disk space, including storage.min_free_bytes = %d MiB, but %d MiB are free"
            .formatted(
                directory,
                RowKeys.FORMAT_VERSION,
                Math.ceilDiv(reservedBytes + computeRequiredBytes(1), 1 << 20),
                host.getMinFreeBytes() >> 20,
                freeBytes >> 20);
    if (!host.areEarlierReleasesExcluded()) {
      throw new IllegalStateException(shortage + "; free some space and start again");
    }
    LOGGER.warn("{}; continuing the interrupted migration as far as it fits", shortage);
    return 1;
  }

  /** The growth of all databases adds up, unlike their temporary copies. */
  private long estimateGrowthBytes() {
    var growthBytes = new AtomicLong();
    visitDatabases(
        threadCount,
        old -> {
          try (var database = new LegacyDatabase(old.path, false)) {
            growthBytes.addAndGet(GrowthEstimator.estimateGrowthBytes(database, old.groupId));
          } catch (DamagedDataException damage) {
            // migrateStore meets the same damage, and handles it.
          }
        });
    return growthBytes.get();
  }

  private long computeRequiredBytes(int concurrency) {
    return (long) (SPACE_FACTOR * sumLargestDatabases(concurrency));
  }

  private long sumLargestDatabases(int count) {
    return databases.stream().limit(count).mapToLong(OldDatabase::byteCount).sum();
  }

  /**
   * Visits the databases of one partition in turn, because they share a temporary directory. After
   * a failure, it starts no further partition.
   */
  private void visitDatabases(int concurrency, Consumer<OldDatabase> visitor) {
    Queue<Integer> groupIds =
        new ConcurrentLinkedQueue<>(
            databases.stream().map(OldDatabase::groupId).distinct().toList());
    RocksEngineProvider.runInParallel(
        IntStream.range(0, concurrency).boxed().toList(),
        _ -> {
          try {
            for (Integer next = groupIds.poll(); next != null; next = groupIds.poll()) {
              int groupId = next;
              databases.stream().filter(old -> old.groupId == groupId).forEach(visitor);
            }
          } finally {
            groupIds.clear();
          }
        });
  }

  private void migrateDatabase(
      OldDatabase old, ExecutorService executor, MigrationProgress progress) {
    RocksDirectory partition = getPartitionDirectory(old.groupId);
    Path target = old.generation ? partition.prepareGeneration() : getCopyPath(old.path);
    Path source =
        target.equals(old.path)
            ? target.resolveSibling(REPLACED_PREFIX + target.getFileName())
            : old.path;
    if (!source.equals(old.path)) {
      RocksFiles.runOnDirectory(source, () -> DurableFiles.renameFile(old.path, source));
    }
    try {
      partition.createDatabase(
          target,
          temporary -> {
            createMigration(source, old, executor, progress).writeDatabase(provider, temporary);
            hooks.onStepFinished(Step.DATABASE_WRITTEN);
          });
      hooks.onStepFinished(Step.DATABASE_COMMITTED);
    } catch (DamagedDataException damage) {
      provider.requireReplaceableDamage(damage, old.generation ? partition.getPath() : source);
      LOGGER.error(
          "partition={} is damaged; {} and will be refilled from other nodes: {}",
          old.groupId,
          old.generation
              ? "it was moved to " + partition.quarantineGeneration()
              : "it has lost the copy of a restore",
          damage.getMessage());
    } finally {
      partition.deleteTemporaryFiles();
    }
    partition.deleteGeneration(source);
    // These hard links would retain the old files.
    partition.deleteSubdirectory(RocksRestoreArea.IMPORT_NAME);
    hooks.onStepFinished(Step.OLD_DATABASE_DELETED);
  }

  private RocksFormat2Migration createMigration(
      Path source, OldDatabase old, ExecutorService executor, MigrationProgress progress) {
    return new RocksFormat2Migration(
        source,
        old.groupId,
        executor,
        byteCount -> {
          progress.addReadBytes(byteCount);
          hooks.onStepFinished(Step.SLOT_GROUP_READ);
        });
  }

  private RocksDirectory getPartitionDirectory(int groupId) {
    return new RocksDirectory(directory.resolve(Integer.toString(groupId)));
  }

  /** Returns the path of a restored copy without {@link #REPLACED_PREFIX}. */
  private static Path getCopyPath(Path copy) {
    return copy.resolveSibling(
        Objects.requireNonNull(copy.getFileName()).toString().replace(REPLACED_PREFIX, ""));
  }

  private static byte @Nullable [] readOldHeader(Path path, int groupId) {
    try (var database = new LegacyDatabase(path, false)) {
      LegacyPartition partition = LegacyPartition.openPartition(database, groupId);
      return partition == null ? null : partition.header();
    }
  }
}

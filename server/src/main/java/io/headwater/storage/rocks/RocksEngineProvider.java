package io.headwater.storage.rocks;

import io.headwater.record.Slots;
import io.headwater.runtime.DurableFiles;
import io.headwater.storage.CheckpointScheduler;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.EngineProvider;
import io.headwater.storage.MemoryBudget;
import io.headwater.storage.NodeStore;
import io.headwater.storage.StoreStatus;
import io.headwater.storage.migration.MigrationHost;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each partition in a RocksDB database of its own, in a subdirectory named after its group.
 * The databases share the block cache, the rate limit and the threads. They also share the memory
 * for unflushed writes: when most of it is used, the partition that holds the most is flushed.
 */
public final class RocksEngineProvider implements EngineProvider {
  /**
   * The settings of a node's storage.
   *
   * @param memoryBytes the limit on all of storage's memory outside the Java heap; at least 32 MiB
   * @param coreCount the number of cores that the node may use
   * @param replicaCount the expected number of partitions on this node
   * @param replicated whether other nodes have copies, so that a damaged partition may open empty
   */
  public record Config(
      Path directory, long memoryBytes, int coreCount, int replicaCount, boolean replicated) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RocksEngineProvider.class);

  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofMillis(1);
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofMillis(32);

  /** Opening and closing a database mostly waits for syncs. */
  private static final int OPEN_THREAD_COUNT = 16;

  /** One for each transfer that a node receives at once. They mostly wait for syncs. */
  private static final int IMPORT_THREAD_COUNT = 4;

  private final Config config;
  private final MemoryBudget budget;
  private final RocksOptions options;
  private final ParallelReader parallelReader = new ParallelReader();
  private final Map<Integer, RocksEngine> engines = new ConcurrentHashMap<>();
  private final ScheduledExecutorService flushExecutor =
      createExecutor("storage-flush-", RocksOptions.FLUSH_THREAD_COUNT);
  private final ExecutorService checkpointExecutor =
      createExecutor("storage-checkpoint-", CheckpointScheduler.MAX_RUNNING_CHECKPOINTS);
  private final ScheduledExecutorService monitorExecutor = createExecutor("storage-monitor-", 2);
  private final ExecutorService importExecutor =
      createExecutor("storage-import-", IMPORT_THREAD_COUNT);
  private final ExecutorService compactionExecutor;
  private final CompactionScheduler compactionScheduler;
  private final CompactionSpace compactionSpace;
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final AtomicLong dirtyBytes = new AtomicLong();
  private final LongAdder stallNanos = new LongAdder();
  private volatile boolean closing;
  private volatile boolean closed;
  private volatile StoreStatus status;
  private volatile boolean replicated;

  RocksEngineProvider(Config config, RocksOptions.Adjuster adjuster) {
    this.config = config;
    replicated = config.replicated;
    budget = new MemoryBudget(config.memoryBytes).subtractDatabases(config.replicaCount);
    RocksFiles.runOnDirectory(
        config.directory,
        () -> {
          DurableFiles.createDirectories(config.directory);
          RocksFiles.loadLibrary(config.directory);
        });
    int maxJobCount = adjuster.getMaxJobCount(config.coreCount);
    options = new RocksOptions(budget, config.replicaCount, maxJobCount, adjuster);
    compactionExecutor = createExecutor("storage-compaction-", maxJobCount);
    compactionScheduler =
        new CompactionScheduler(maxJobCount, job -> compactionExecutor.execute(() -> runTask(job)));
    compactionSpace = new CompactionSpace(() -> adjuster.readFreeBytes(config.directory));
    status = new StoreStatus(null, false, false, 0, 0, 0, 0, options.getMaxReplicaCount());
    scheduleRepeatedly(MONITOR_INTERVAL, this::updateStatus);
    scheduleRepeatedly(MONITOR_INTERVAL, compactionSpace::handleTick);
    scheduleRepeatedly(MONITOR_INTERVAL, this::divideDescriptors);
    scheduleRepeatedly(MONITOR_INTERVAL, this::deleteObsoleteDatabases);
    scheduleRepeatedly(MONITOR_INTERVAL, () -> options.getWriteRate().adjustRate(MONITOR_INTERVAL));
  }

  /**
   * Opens a node's store and its partitions, after migrating those of earlier formats. The result
   * of {@link MigrationHost#isReplicated} replaces {@link Config#replicated}.
   *
   * @throws DamagedDataException if a partition is damaged and not replicated
   * @throws io.headwater.binary.MalformedDataException if a stored format version is unknown
   */
  public static NodeStore openStore(Config config, MigrationHost host) {
    return openStore(config, host, RocksMigration.Hooks.NONE);
  }

  static NodeStore openStore(Config config, MigrationHost host, RocksMigration.Hooks hooks) {
    var provider = new RocksEngineProvider(config, RocksOptions.Adjuster.NONE);
    NodeStore store = new EngineNodeStore(provider);
    try {
      var migration = new RocksMigration(provider, store::openPartition, host, hooks);
      provider.replicated = host.isReplicated(migration.readHeader(host.getMetadataGroupId()));
      migration.migrateStore();
      List<Integer> groupIds = new ArrayList<>(RocksFiles.listNumbers(config.directory));
      groupIds.removeAll(provider.engines.keySet());
      runInParallel(
          groupIds, groupId -> provider.engines.put(groupId, provider.createEngine(groupId)));
      return store;
    } catch (RuntimeException exception) {
      store.close();
      throw exception;
    }
  }

  @Override
  public Engine openEngine(int groupId) {
    return engines.computeIfAbsent(groupId, this::createEngine);
  }

  @Override
  public StoreStatus getStatus() {
    return status;
  }

  private void updateStatus() {
    engines.values().forEach(RocksEngine::checkBackgroundWork);
    List<RuntimeException> failures =
        engines.values().stream().map(RocksEngine::getFailure).filter(Objects::nonNull).toList();
    CompactionBacklog backlog =
        engines.values().stream()
            .map(RocksEngine::updateThrottle)
            .reduce(CompactionBacklog.NONE, CompactionBacklog::combineWith);
    status =
        new StoreStatus(
            failures.isEmpty() ? null : failures.getFirst().getMessage(),
            failures.stream().anyMatch(RocksErrors::isDiskFull),
            engines.values().stream().anyMatch(engine -> engine.getDamage() != null),
            sumDatabases(RocksDatabase::getFileBytes),
            backlog.debtBytes(),
            backlog.pressure(),
            stallNanos.sum() / 1e9,
            options.getMaxReplicaCount());
  }

  @Override
  public long getRecordCacheBytes() {
    return budget.getRecordCacheBytes();
  }

  @Override
  public long getWriteBufferBytes() {
    return budget.getWriteBufferBytes();
  }

  @Override
  public void runFinalWrites(List<Runnable> writes) {
    closing = true;
    runInParallel(writes, RocksEngineProvider::runWrites);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      compactionScheduler.stopScheduling();
      runInParallel(List.copyOf(engines.values()), RocksEngine::close);
      closed = true;
      compactionExecutor.close();
      checkpointExecutor.close();
      importExecutor.close();
      flushExecutor.shutdownNow();
      monitorExecutor.close();
      parallelReader.close();
      options.close();
    }
  }

  boolean isReplicated() {
    return replicated;
  }

  Config getConfig() {
    return config;
  }

  /** Returns the sum of the numeric RocksDB property {@code name} over all partitions. */
  long getPropertySum(String name) {
    return sumDatabases(database -> database.getPropertySum(name));
  }

  Executor getImportExecutor() {
    return importExecutor;
  }

  ParallelReader getParallelReader() {
    return parallelReader;
  }

  RocksDatabase openDatabase(Path directory, RocksOptions.Mode mode) {
    var database =
        new RocksDatabase(
            directory, options, mode, parallelReader, compactionScheduler, compactionSpace);
    try {
      database.checkFamilyIds();
      RocksRedoLog.checkFormatVersion(database);
      if (database.isCompacting()) {
        database.getCompactor().startJobs();
      }
      return database;
    } catch (RuntimeException exception) {
      database.close();
      throw exception;
    }
  }

  RocksRedoLog createRedoLog() {
    return new RocksRedoLog(unflushedBytes);
  }

  boolean hasWriteMemory() {
    return unflushedBytes.get() < budget.getMemtableBytes();
  }

  void addDirtyBytes(long byteCount) {
    dirtyBytes.addAndGet(byteCount);
  }

  /** A third of the memory remains for the writes during flushes; half with a single partition. */
  void limitDirtyBytes() {
    while (dirtyBytes.get() > budget.getMemtableBytes() / 2) {
      RocksEngine largest =
          Collections.max(engines.values(), Comparator.comparingLong(RocksEngine::getDirtyBytes));
      if (3 * dirtyBytes.get() + largest.getDirtyBytes() <= 2 * budget.getMemtableBytes()) {
        return;
      }
      largest.scheduleFlush();
    }
  }

  /** Repeats {@code attempt} until it returns true, and counts the time as a write stall. */
  void retryWrite(BooleanSupplier attempt) {
    long delayNanos = MIN_RETRY_INTERVAL.toNanos();
    while (!attempt.getAsBoolean()) {
      if (closed
          || (closing
              && engines.values().stream().anyMatch(engine -> engine.getFailure() != null))) {
        throw new RocksDatabase.ClosedException(config.directory);
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("the store was stopped while a write waited");
      }
      stallWriter(delayNanos);
      delayNanos = Math.min(2 * delayNanos, MAX_RETRY_INTERVAL.toNanos());
    }
  }

  void stallWriter(long delayNanos) {
    LockSupport.parkNanos(delayNanos);
    stallNanos.add(delayNanos);
  }

  /** See {@link RocksEngine#compactImport}. */
  void compactImports() {
    engines.values().forEach(RocksEngine::compactImport);
  }

  void runInBackground(Runnable task) {
    try {
      checkpointExecutor.execute(() -> runWrites(task));
    } catch (RejectedExecutionException exception) {
      // The provider is closed.
    }
  }

  void scheduleFlush(Duration delay, Runnable flush) {
    var _ = flushExecutor.schedule(() -> runTask(flush), delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Throws unless other nodes have a copy of the data that {@code damage} affects. */
  void requireOtherReplicas(DamagedDataException damage) {
    if (!replicated) {
      throw new DamagedDataException(
          "the store in %s is damaged, and with cluster.replication_factor = 1 no node has a copy: %s"
              .formatted(config.directory, damage.getMessage()));
    }
  }

  /**
   * Throws unless a migration may set the files in {@code directory} aside. It could not reopen
   * them later, and a read error may be transient and affect all replicas.
   */
  void requireReplaceableDamage(DamagedDataException damage, Path directory) {
    requireOtherReplicas(damage);
    if (damage.isReadError()) {
      throw DamagedDataException.createReadError(
          "the migration cannot read %s, and continues at the next start; if the error persists and other nodes are healthy, delete that directory: %s"
              .formatted(directory, damage.getMessage()));
    }
  }

  /** Returns after all calls of {@code action} have ended, or then throws the exception of one. */
  static <T> void runInParallel(List<T> items, Consumer<T> action) {
    try (ExecutorService executor = createExecutor("storage-open-", OPEN_THREAD_COUNT)) {
      items.stream()
          .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private RocksEngine createEngine(int groupId) {
    var directory = new RocksDirectory(config.directory.resolve(Integer.toString(groupId)));
    try {
      return new RocksEngine(this, directory);
    } catch (DamagedDataException damage) {
      requireOtherReplicas(damage);
      LOGGER.error(
          "partition={} is damaged, and is kept in {} until another node has refilled it: {}",
          groupId,
          directory.quarantineGeneration(),
          damage.getMessage());
      return new RocksEngine(this, directory);
    }
  }

  private long sumDatabases(Function<RocksDatabase, Long> reader) {
    return engines.values().stream().mapToLong(engine -> engine.readDatabase(reader, 0L)).sum();
  }

  /** Moves can give a node more replicas than its configuration implies. */
  private void divideDescriptors() {
    long replicaCount =
        engines.entrySet().stream()
            .filter(entry -> entry.getKey() < Slots.SLOT_COUNT && entry.getValue().hasDatabase())
            .count();
    int fileCount = options.computeMaxOpenFiles((int) replicaCount);
    engines.values().forEach(engine -> engine.limitOpenFiles(fileCount));
  }

  private void deleteObsoleteDatabases() {
    try {
      engines.values().forEach(RocksEngine::deleteObsoleteDatabases);
    } catch (UncheckedIOException exception) {
      LOGGER.warn("Cannot delete an obsolete database: {}", exception.getMessage());
    }
  }

  private void scheduleRepeatedly(Duration interval, Runnable task) {
    long intervalMillis = interval.toMillis();
    var _ =
        monitorExecutor.scheduleWithFixedDelay(
            () -> runTask(task), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private static void runWrites(Runnable writes) {
    runTask(
        () -> {
          try {
            writes.run();
          } catch (DamagedDataException exception) {
            // The replica learns this from Engine.getDamage.
          }
        });
  }

  /** A scheduled executor would keep the exception of {@code task} to itself. */
  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RocksDatabase.ClosedException exception) {
      // The provider is closing.
    } catch (RuntimeException | Error failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  private static ScheduledExecutorService createExecutor(String namePrefix, int threadCount) {
    return Executors.newScheduledThreadPool(
        threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}

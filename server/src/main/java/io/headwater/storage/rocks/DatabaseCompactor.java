package io.headwater.storage.rocks;

import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import io.headwater.wal.FileDisk;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Compacts the tiered families of one database; RocksDB compacts {@link Family#STATE} by itself.
 * After a failed job it starts no other. Thread-safe.
 */
final class DatabaseCompactor implements CompactionScheduler.JobSource {
  private record FamilyJob(
      Family family, FamilyCompactor compactor, CompactionJob job, long outputBytes) {}

  /** A range of {@link Family#STATE}; null is no bound. */
  private record StateJob(byte @Nullable [] startKey, byte @Nullable [] endKey, double priority) {}

  /**
   * What a family's plan depends on, so that polling an idle family lists no files.
   *
   * @param blockedSequence the lowest sequence number of a file whose deletions a snapshot retains
   */
  private record PlanInputs(long superVersion, long blockedSequence) {}

  private static final long NO_REQUEST = -1;

  /** For this many polls, a request waits for older snapshots to close, as most soon do. */
  private static final int MAX_BLOCKED_POLL_COUNT = 4;

  /** Only a slot group with very large keys, or of a partition above 16 GiB, has several files. */
  private static final long MAX_FILE_BYTES = 256L << 20;

  private final RocksDatabase database;
  private final CompactionScheduler scheduler;
  private final CompactionSpace space;
  private final Map<Family, FamilyCompactor> families = new EnumMap<>(Family.class);
  private final Map<Family, PlanInputs> planInputs = new EnumMap<>(Family.class);

  /** The sequence number of a request that has not started, or only beside older snapshots. */
  private long requestedSequence = NO_REQUEST;

  private int blockedPollCount;
  private boolean startedBesideSnapshot;
  private long requestedLiveBytes;

  /** Bounds the output of each job of the running request. */
  private long maxRequestOutputBytes = Long.MAX_VALUE;

  private @Nullable StateJob stateJob;
  private boolean stateRunning;
  private @Nullable FamilyJob nextJob;
  private volatile double nextPriority = NO_JOB;
  private volatile boolean hasStartedRequest;
  private volatile boolean stopped;
  private volatile @Nullable RuntimeException failure;

  DatabaseCompactor(
      RocksDatabase database,
      Map<Family, CompactionPolicy> policies,
      CompactionScheduler scheduler,
      CompactionSpace space) {
    this.space = space;
    this.database = database;
    this.scheduler = scheduler;
    policies.forEach((family, policy) -> families.put(family, new FamilyCompactor(policy)));
  }

  /** Without this call, no job runs. */
  void startJobs() {
    scheduler.addSource(this);
    checkFiles();
  }

  /** Starts the jobs that new files or closed snapshots have made due. Reads no file. */
  void checkFiles() {
    synchronized (this) {
      updatePlans();
    }
    scheduler.startJobs();
  }

  /** Updates the plans as {@link #checkFiles} does, and returns the backlog of all families. */
  CompactionBacklog measureBacklog() {
    checkFiles();
    CompactionBacklog stateBacklog = database.callDatabase(this::measureStateBacklog);
    synchronized (this) {
      blockedPollCount = requestedSequence == NO_REQUEST ? 0 : blockedPollCount + 1;
      return families.values().stream()
          .map(FamilyCompactor::getBacklog)
          .reduce(stateBacklog, CompactionBacklog::combineWith);
    }
  }

  /**
   * Asks to drop all rows that are obsolete in the current files, which leaves {@code liveBytes}.
   * If a snapshot needs some of them, the request is repeated once that is closed.
   */
  synchronized void requestCompaction(long liveBytes) {
    requestedSequence =
        database.callDatabase(database.getNativeDatabase()::getLatestSequenceNumber);
    requestedLiveBytes = liveBytes;
    startedBesideSnapshot = false;
  }

  /** Asks to drop the deleted rows in a range of {@link Family#STATE}, ahead of routine jobs. */
  void requestStateCompaction(byte[] startKey, byte[] endKey) {
    synchronized (this) {
      boolean complete = stateJob != null && stateJob.endKey == null;
      stateJob =
          new StateJob(
              complete ? null : startKey,
              complete ? null : endKey,
              CompactionScheduler.URGENT_PRIORITY);
    }
    checkFiles();
  }

  /** Returns whether a {@link #requestCompaction} has been completed. */
  synchronized boolean hasCompletedRequest() {
    return hasStartedRequest && !isRequestRunning();
  }

  /** Returns the exception of a failed job, if any. */
  @Nullable RuntimeException getFailure() {
    return failure;
  }

  /** Starts no further job, and ignores the failure of those that the caller then cancels. */
  void stopJobs() {
    stopped = true;
    scheduler.removeSource(this);
  }

  @Override
  public double getNextPriority() {
    return stopped ? NO_JOB : nextPriority;
  }

  @Override
  public synchronized @Nullable Runnable claimNextJob() {
    FamilyJob claimed = nextJob;
    Runnable task = null;
    StateJob claimedState = stateRunning ? null : stateJob;
    if (claimedState != null) {
      stateJob = null;
      stateRunning = true;
      task = () -> runJob(() -> compactState(claimedState), () -> stateRunning = false);
    } else if (claimed != null
        && space.tryReserve(claimed.job.getInputBytes(), claimed.outputBytes)) {
      claimed.compactor.startJob(claimed.job);
      task = () -> runFamilyJob(claimed);
    }
    selectNextJob();
    return task;
  }

  private void runFamilyJob(FamilyJob claimed) {
    try {
      runJob(() -> compactFiles(claimed), () -> finishJob(claimed));
    } finally {
      space.measureFreeBytes();
      space.releaseBytes(claimed.outputBytes);
    }
    if (!stopped) {
      synchronized (this) {
        selectNextJob();
      }
    }
  }

  private void runJob(RocksDatabase.NativeCall<Boolean> job, Runnable completion) {
    try {
      database.callDatabase(job);
      synchronized (this) {
        completion.run();
        updatePlans();
      }
    } catch (UncheckedIOException | DamagedDataException exception) {
      if (!stopped) {
        failure = exception;
        stopJobs();
      }
    }
  }

  private void finishJob(FamilyJob finished) {
    finished.compactor.finishJob(finished.job);
    planInputs.remove(finished.family);
  }

  private boolean compactFiles(FamilyJob claimed) throws RocksDBException {
    CompactionJob job = claimed.job;
    try (var options =
        new CompactionOptions()
            .setCompression(RocksOptions.getCompression(claimed.family, job.bottommost()))
            .setOutputFileSizeLimit(MAX_FILE_BYTES)) {
      List<String> names = job.inputs().stream().map(TableFile::name).toList();
      database
          .getNativeDatabase()
          .compactFiles(
              options, database.getHandle(claimed.family), names, job.outputLevel(), 0, null);
    } catch (RocksDBException exception) {
      if (FileDisk.isDiskFull(String.valueOf(exception.getMessage()))) {
        space.recordLackOfSpace(job.getInputBytes());
      }
      throw exception;
    }
    return true;
  }

  private boolean compactState(StateJob job) throws RocksDBException {
    try (var options = new CompactRangeOptions().setAllowWriteStall(true)) {
      if (job.endKey != null) {
        // A snapshot may have kept deleted rows in the last level, which nothing else rewrites.
        options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      }
      database
          .getNativeDatabase()
          .compactRange(database.getHandle(Family.STATE), job.startKey, job.endKey, options);
    }
    return true;
  }

  private void updatePlans() {
    long snapshotSequence = database.callDatabase(this::readOldestSnapshotSequence);
    if (requestedSequence != NO_REQUEST) {
      advanceRequest(/* blocked= */ requestedSequence > snapshotSequence);
    }
    families.forEach(
        (family, compactor) ->
            database.callDatabase(() -> updatePlan(family, compactor, snapshotSequence)));
    selectNextJob();
  }

  private void advanceRequest(boolean blocked) {
    maxRequestOutputBytes = blocked ? Long.MAX_VALUE : requestedLiveBytes;
    if (isRequestRunning()
        || (blocked && (startedBesideSnapshot || blockedPollCount < MAX_BLOCKED_POLL_COUNT))) {
      return;
    }
    startedBesideSnapshot = blocked;
    blockedPollCount = 0;
    if (!blocked) {
      requestedSequence = NO_REQUEST;
      hasStartedRequest = true;
    }
    stateJob = new StateJob(null, null, CompactionScheduler.ROUTINE_PRIORITY);
    families.values().forEach(FamilyCompactor::requestFullMerge);
    planInputs.clear();
  }

  private boolean updatePlan(Family family, FamilyCompactor compactor, long snapshotSequence)
      throws RocksDBException {
    RocksDB rocks = database.getNativeDatabase();
    var handle = database.getHandle(family);
    long superVersion = rocks.getLongProperty(handle, "rocksdb.current-super-version-number");
    PlanInputs inputs = planInputs.get(family);
    if (inputs != null
        && inputs.superVersion == superVersion
        && (inputs.blockedSequence == Long.MAX_VALUE
            || inputs.blockedSequence > snapshotSequence)) {
      return true;
    }
    ColumnFamilyMetaData files = rocks.getColumnFamilyMetaData(handle);
    long blockedSequence =
        files.levels().stream()
            .flatMap(level -> level.files().stream())
            .filter(file -> file.numDeletions() > 0 && file.largestSeqno() > snapshotSequence)
            .mapToLong(SstFileMetaData::largestSeqno)
            .min()
            .orElse(Long.MAX_VALUE);
    planInputs.put(family, new PlanInputs(superVersion, blockedSequence));
    compactor.updatePlan(TableFile.listFiles(files, snapshotSequence));
    return true;
  }

  private CompactionBacklog measureStateBacklog() throws RocksDBException {
    RocksDB rocks = database.getNativeDatabase();
    var handle = database.getHandle(Family.STATE);
    return new CompactionBacklog(
        Double.parseDouble(rocks.getProperty(handle, "rocksdb.num-files-at-level0"))
            / CompactionPicker.THROTTLE_LEVEL0_RUN_COUNT,
        rocks.getLongProperty(handle, "rocksdb.estimate-pending-compaction-bytes"));
  }

  private long readOldestSnapshotSequence() throws RocksDBException {
    RocksDB rocks = database.getNativeDatabase();
    // The second property is 0 without a snapshot, but also for one of an empty database.
    return rocks.getLongProperty("rocksdb.num-snapshots") == 0
        ? Long.MAX_VALUE
        : rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
  }

  private boolean isRequestRunning() {
    return stateJob != null
        || stateRunning
        || families.values().stream().anyMatch(FamilyCompactor::hasRequest);
  }

  private void selectNextJob() {
    FamilyJob best = null;
    for (var entry : families.entrySet()) {
      FamilyCompactor compactor = entry.getValue();
      long maxOutputBytes = compactor.hasRequest() ? maxRequestOutputBytes : Long.MAX_VALUE;
      CompactionJob job =
          compactor.findNextJob(
              due -> {
                long inputBytes = due.getInputBytes();
                return space.hasSpaceFor(inputBytes, Math.min(inputBytes, maxOutputBytes));
              });
      if (job != null && (best == null || job.priority() > best.job.priority())) {
        best =
            new FamilyJob(
                entry.getKey(), compactor, job, Math.min(job.getInputBytes(), maxOutputBytes));
      }
    }
    nextJob = best;
    nextPriority =
        Math.max(
            stateJob == null || stateRunning ? NO_JOB : stateJob.priority,
            best == null ? NO_JOB : best.job.priority());
  }
}

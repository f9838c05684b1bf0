package io.headwater.partition.write;

import io.headwater.collection.PageWrites;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.OptimisticReads;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.record.Key;
import io.headwater.storage.KeyReads;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the {@link SpillFile} of one run of a large operation, and logs its {@link SpilledPages} in
 * batches. The partition's scheduler and a thread of the read pool use it in turn.
 */
final class PageSpooler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageSpooler.class);

  /** The writes of other slots wait for at most one batch. */
  private static final int BATCH_BYTES = 1 << 20;

  private final PartitionLeader leader;
  final boolean mayCopyOnWrite;
  private final long epoch;
  private @Nullable SpillFile file;

  /** Null until {@link #startLogging}. */
  private @Nullable List<SpilledPages> runs;

  private final Set<Key> guardKeys = new HashSet<>();
  private Map<Key, byte[]> batch = new LinkedHashMap<>();
  private int runIndex;
  private int pageIndex;

  PageSpooler(PartitionLeader leader, boolean mayCopyOnWrite) {
    this.leader = leader;
    this.mayCopyOnWrite = mayCopyOnWrite;
    epoch = getEpoch();
  }

  SpillFile getFile() {
    if (file == null) {
      ReplicaContext context = leader.getReplica().getContext();
      file = new SpillFile(context.spillDisk(), context.diskFull());
    }
    return file;
  }

  boolean hasStartedLogging() {
    return runs != null;
  }

  /**
   * Selects the pages of {@code keyspace}, the run's result, that {@code reads} has produced. The
   * first batch stores the slot's counter, so that their keys are never used again.
   */
  void startLogging(WriteKeyspace keyspace, OptimisticReads reads) {
    runs = keyspace.findLivePages();
    for (SpilledPages pages : runs) {
      guardKeys.add(pages.getGuardKey());
      Key counterKey = PageWrites.getCounterKey(pages.getGuardKey());
      batch.put(counterKey, Objects.requireNonNull(keyspace.getRecord(counterKey)));
      reads.ignoreChanges(counterKey);
    }
  }

  /** Returns whether the pages of the garbage row {@code key} must not be deleted yet. */
  boolean isGuard(Key key) {
    return guardKeys.contains(key);
  }

  /**
   * Returns false if the source of another epoch may have deleted the pages, or used their keys.
   */
  boolean isCurrent() {
    return runs == null || getEpoch() == epoch;
  }

  boolean hasUnreadPages() {
    return runIndex < Objects.requireNonNull(runs).size();
  }

  /** Reads the next batch from the file, or returns a failure. Not on the partition's scheduler. */
  @Nullable Failure readBatch() {
    try {
      readPages();
      return null;
    } catch (UncheckedIOException exception) {
      LOGGER.error(
          "a write failed and changed nothing, because its spill file is unreadable", exception);
      return Failure.UNAVAILABLE;
    }
  }

  private void readPages() {
    for (long byteCount = 0; byteCount < BATCH_BYTES && hasUnreadPages(); ) {
      SpilledPages pages = Objects.requireNonNull(runs).get(runIndex);
      if (pageIndex == 0) {
        batch.put(pages.getGuardKey(), pages.getGuardRecord());
      }
      Key key = pages.getPageKey(pageIndex);
      byte[] record = Objects.requireNonNull(pages.findPage(key));
      batch.put(key, record);
      byteCount += record.length;
      if (++pageIndex == pages.getPageCount()) {
        runIndex++;
        pageIndex = 0;
      }
    }
  }

  /** Proposes the batch that was read last, and returns its number of rows. */
  int proposeBatch(Runnable onApplied) {
    Map<Key, byte[]> rows = batch;
    batch = new LinkedHashMap<>();
    leader.getPendingState().prefetchKeys(new KeyReads(List.of(), List.copyOf(rows.keySet())));
    EntryBuilder entry = leader.getEntryBuilder();
    rows.forEach((key, record) -> entry.writeRecord(key, record, null, /* transactional= */ false));
    entry.commitEntry(onApplied);
    return rows.size();
  }

  private long getEpoch() {
    return leader.getPendingState().getState().position().epoch();
  }

  /** Closes the file on the read pool, because freeing its blocks can wait for the disk. */
  void releaseFile() {
    if (file != null) {
      leader.getReplica().getContext().readExecutor().execute(file::close);
    }
  }
}

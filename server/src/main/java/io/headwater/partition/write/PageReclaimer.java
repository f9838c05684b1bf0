package io.headwater.partition.write;

import io.headwater.collection.GarbageRow;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.scheduling.LeaderPermit;
import io.headwater.record.Key;
import io.headwater.storage.ExpiryPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Deletes the pages of a source partition's {@link GarbageRow}s. A write that creates pages is
 * followed by as many deletes in the same queue, so the number of pages does not grow while there
 * is garbage. Beyond that, a node has one batch in flight.
 */
final class PageReclaimer {
  private static final int MAX_BATCH_PAGES = 128;

  /** Fills a batch unless the collections have fewer than four pages each. */
  private static final int MAX_BATCH_ROWS = 32;

  private final PartitionLeader leader;
  private final Consumer<Operation> priorityPipeline;
  private final Predicate<Key> guards;
  private final LeaderPermit permit;
  private boolean batchInFlight;

  /** The created pages for which no delete is submitted yet. */
  private long duePageCount;

  /**
   * Operations enter {@code priorityPipeline} ahead of the waiting writes. {@code guards} matches
   * the rows whose pages a write is still logging.
   */
  PageReclaimer(
      PartitionLeader leader, Consumer<Operation> priorityPipeline, Predicate<Key> guards) {
    this.guards = guards;
    this.leader = leader;
    this.priorityPipeline = priorityPipeline;
    this.permit = leader.getReplica().getContext().permits().pageBacklog;
    leader.getScheduler().scheduleRepeatedly(Duration.ofMillis(100), this::deleteGarbage);
  }

  /** Call this after each accepted operation, deletions included. It submits at most one batch. */
  void addCreatedPages(int pageCount) {
    duePageCount += pageCount;
    if (duePageCount >= MAX_BATCH_PAGES) {
      List<Key> rows = findRows();
      duePageCount = rows.isEmpty() ? 0 : duePageCount - MAX_BATCH_PAGES;
      if (!rows.isEmpty()) {
        submitBatch(rows, _ -> {});
      }
    }
  }

  private void deleteGarbage() {
    if (batchInFlight || leader.getWriteFailure() != null) {
      return;
    }
    List<Key> rows = findRows();
    if (!rows.isEmpty() && permit.tryAcquire(leader.getScheduler())) {
      batchInFlight = true;
      submitBatch(rows, this::finishBatch);
    }
  }

  private void finishBatch(boolean succeeded) {
    batchInFlight = false;
    permit.releasePermit(leader.getScheduler());
    if (succeeded) {
      deleteGarbage();
    }
  }

  /** Skips guards, and the rows that an unapplied entry has deleted. */
  private List<Key> findRows() {
    List<Key> rows = new ArrayList<>();
    PendingState pending = leader.getPendingState();
    leader
        .getReplica()
        .getStore()
        .scanExpiredKeys(
            new ExpiryPosition(0, null),
            0,
            (key, _) -> {
              if (!guards.test(key)
                  && (!pending.getUnappliedChanges().containsKey(key)
                      || pending.getRecordBytes(key) > 0)) {
                rows.add(key);
              }
              return rows.size() < MAX_BATCH_ROWS;
            });
    return rows;
  }

  private void submitBatch(List<Key> rows, Consumer<Boolean> onFinished) {
    priorityPipeline.accept(
        new Deletion(leader, rows, keyspace -> deletePages(keyspace, rows), onFinished));
  }

  private static void deletePages(Keyspace keyspace, List<Key> rows) {
    int pageCount = 0;
    for (int index = 0; index < rows.size() && pageCount < MAX_BATCH_PAGES; index++) {
      pageCount += GarbageRow.deletePages(keyspace, rows.get(index), MAX_BATCH_PAGES - pageCount);
    }
  }
}

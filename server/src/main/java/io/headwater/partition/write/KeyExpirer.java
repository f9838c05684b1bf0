package io.headwater.partition.write;

import io.headwater.keyspace.Operation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.scheduling.LeaderPermit;
import io.headwater.record.Key;
import io.headwater.storage.ExpiryPosition;
import io.headwater.storage.KeyReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes the expired keys of a source partition. During a backlog, each expiring record that a
 * client writes is followed by deletes in the same queue, so writers cannot outpace them. Beyond
 * that, a node has one batch of a backlog in flight (journal/decisions/background-writes.md).
 */
final class KeyExpirer {
  private static final int BATCH_SIZE = 64;

  /** Above 1, so that a backlog shrinks. */
  private static final int DELETES_PER_WRITE = 2;

  /** This many keys of the greatest length fit in one write. */
  private static final int MAX_DELETION_KEYS = 256;

  /** Follows the garbage rows, which {@link PageReclaimer} deletes. */
  private static final ExpiryPosition FIRST_POSITION = new ExpiryPosition(1, null);

  /** {@code end} is the position of the last key. */
  private static final class Batch {
    final List<Key> keys = new ArrayList<>();
    ExpiryPosition end = FIRST_POSITION;
  }

  private final PartitionLeader leader;
  private final Consumer<Operation> pipeline;
  private final Consumer<Operation> priorityPipeline;
  private final LeaderPermit permit;
  private boolean batchInFlight;

  /** Whether the last batch that was read was full. */
  private boolean backlog;

  /** The last submitted key. Each poll returns to the start, for keys that have failed. */
  private ExpiryPosition position = FIRST_POSITION;

  /** The deletes that the writes of this backlog have caused, and that are not submitted yet. */
  private long dueKeyCount;

  /** Operations enter {@code pipeline} behind the waiting writes, and the other ahead of them. */
  KeyExpirer(
      PartitionLeader leader, Consumer<Operation> pipeline, Consumer<Operation> priorityPipeline) {
    this.leader = leader;
    this.pipeline = pipeline;
    this.priorityPipeline = priorityPipeline;
    this.permit = leader.getReplica().getContext().permits().expiryBacklog;
    leader
        .getScheduler()
        .scheduleRepeatedly(
            Duration.ofMillis(100),
            () -> {
              position = FIRST_POSITION;
              deleteExpiredKeys();
            });
  }

  /** Call this after each accepted operation, deletions included. It submits at most one batch. */
  void addExpiringRecords(int recordCount) {
    dueKeyCount = backlog ? dueKeyCount + (long) DELETES_PER_WRITE * recordCount : 0;
    if (dueKeyCount >= BATCH_SIZE) {
      dueKeyCount -= BATCH_SIZE;
      Batch batch = readBatch();
      if (!batch.keys.isEmpty()) {
        // The keys of the current entry have been prefetched already.
        leader.getPendingState().prefetchKeys(new KeyReads(List.of(), batch.keys));
        submitBatch(batch, _ -> {});
      }
    }
  }

  /**
   * Deletes those of {@code keys} that have expired, and then runs {@code onFinished} on the
   * partition's scheduler. One batch at a time enters the pipeline, behind the writes of clients.
   */
  void deleteKeys(List<Key> keys, Runnable onFinished) {
    if (keys.isEmpty()) {
      onFinished.run();
      return;
    }
    int batchSize = Math.min(keys.size(), MAX_DELETION_KEYS);
    pipeline.accept(
        createDeletion(
            keys.subList(0, batchSize),
            succeeded ->
                deleteKeys(
                    succeeded ? keys.subList(batchSize, keys.size()) : List.of(), onFinished)));
  }

  private void deleteExpiredKeys() {
    if (leader.getWriteFailure() != null) {
      return;
    }
    Batch batch = readBatch();
    boolean full = backlog;
    if (!batchInFlight
        && !batch.keys.isEmpty()
        && (!full || permit.tryAcquire(leader.getScheduler()))) {
      batchInFlight = true;
      submitBatch(batch, succeeded -> finishBatch(succeeded && full));
    }
  }

  /** Skips the keys that an unapplied entry has deleted or written again. */
  private Batch readBatch() {
    var batch = new Batch();
    ReplicaView replica = leader.getReplica();
    replica
        .getStore()
        .scanExpiredKeys(
            position,
            replica.getContext().clock().getWallTimeMillis(),
            (key, expiryMillis) -> {
              if (!leader.getPendingState().getUnappliedChanges().containsKey(key)) {
                batch.keys.add(key);
                batch.end = new ExpiryPosition(expiryMillis, key);
              }
              return batch.keys.size() < BATCH_SIZE;
            });
    backlog = batch.keys.size() == BATCH_SIZE;
    return batch;
  }

  private void submitBatch(Batch batch, Consumer<Boolean> onFinished) {
    position = batch.end;
    priorityPipeline.accept(createDeletion(batch.keys, onFinished));
  }

  private void finishBatch(boolean continuing) {
    batchInFlight = false;
    permit.releasePermit(leader.getScheduler());
    if (continuing) {
      deleteExpiredKeys();
    }
  }

  /** A read deletes a key that has expired. */
  private Deletion createDeletion(List<Key> keys, Consumer<Boolean> onFinished) {
    return new Deletion(leader, keys, keyspace -> keys.forEach(keyspace::hasRecord), onFinished);
  }
}

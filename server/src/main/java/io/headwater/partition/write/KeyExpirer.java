package io.headwater.partition.write;

import io.headwater.collection.GarbageRow;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.scheduling.LeaderPermit;
import io.headwater.record.Key;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes the expired keys of a source partition, and the pages of its deleted collections. Beyond
 * keeping up with the expiring records that clients write, a node has one batch of a backlog in
 * flight (journal/decisions/background-writes.md).
 */
final class KeyExpirer {
  private static final int BATCH_SIZE = 64;
  private static final int MAX_BATCH_PAGES = 128;

  /** This many keys of the greatest length fit in one write. */
  private static final int MAX_DELETION_KEYS = 256;

  private final PartitionLeader leader;
  private final Consumer<Operation> pipeline;
  private final LeaderPermit permit;
  private boolean batchInFlight;

  /** How many keys may be deleted without the permit, because as many were given an expiry time. */
  private long allowance;

  KeyExpirer(PartitionLeader leader, Consumer<Operation> pipeline) {
    this.leader = leader;
    this.pipeline = pipeline;
    this.permit = leader.getReplica().getContext().permits().expiryBacklog;
    leader.getScheduler().scheduleRepeatedly(Duration.ofMillis(100), this::deleteExpiredKeys);
  }

  void addExpiringRecords(int recordCount) {
    allowance += recordCount;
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
        new Deletion(
            keys.subList(0, batchSize),
            succeeded ->
                deleteKeys(
                    succeeded ? keys.subList(batchSize, keys.size()) : List.of(), onFinished)));
  }

  private void deleteExpiredKeys() {
    if (batchInFlight || leader.getWriteFailure() != null) {
      return;
    }
    ReplicaView replica = leader.getReplica();
    List<Key> keys =
        replica
            .getStore()
            .findExpiredKeys(replica.getContext().clock().getWallTimeMillis(), BATCH_SIZE);
    boolean backlog = keys.size() == BATCH_SIZE || keys.stream().anyMatch(Key::hasSuffix);
    if (!backlog) {
      allowance = 0;
    } else if (allowance >= BATCH_SIZE) {
      allowance -= BATCH_SIZE;
    } else if (!permit.tryAcquire(leader.getScheduler())) {
      return;
    }
    if (!keys.isEmpty()) {
      batchInFlight = true;
      pipeline.accept(new Deletion(keys, succeeded -> finishBatch(succeeded && backlog)));
    }
  }

  private void finishBatch(boolean continuing) {
    batchInFlight = false;
    permit.releasePermit(leader.getScheduler());
    if (continuing) {
      deleteExpiredKeys();
    }
  }

  /** Reads keys, which deletes those that have expired. A sub-row is a {@link GarbageRow}. */
  private final class Deletion implements Operation {
    private final List<Key> keys;
    private final Consumer<Boolean> onFinished;

    /** {@code onFinished} learns whether it succeeded, in a task of the leader. */
    Deletion(List<Key> keys, Consumer<Boolean> onFinished) {
      this.keys = keys;
      this.onFinished = onFinished;
    }

    @Override
    public List<Key> getKeys() {
      return keys;
    }

    @Override
    public boolean isAtomic() {
      return false;
    }

    @Override
    public void execute(Keyspace keyspace) {
      int pageCount = 0;
      for (Key key : keys) {
        if (!key.hasSuffix()) {
          var _ = keyspace.hasRecord(key);
        } else if (pageCount < MAX_BATCH_PAGES) {
          pageCount += GarbageRow.deletePages(keyspace, key, MAX_BATCH_PAGES - pageCount);
        }
      }
    }

    @Override
    public boolean readsRecords() {
      return false;
    }

    @Override
    public void onSuccess() {
      leader.getScheduler().execute(() -> onFinished.accept(true));
    }

    @Override
    public void onFailure(Failure failure) {
      leader.getScheduler().execute(() -> onFinished.accept(false));
    }
  }
}

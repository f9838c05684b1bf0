package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Deletes the expired keys of a source partition. Beyond keeping up with the expiring records that
 * clients write, a node has one batch of a backlog in flight (journal/background-writes.md).
 */
final class KeyExpirer {
  private static final int BATCH_SIZE = 64;

  /** This many keys of the greatest length fit in one write. */
  private static final int MAX_DELETION_KEYS = 256;

  private final Leader leader;
  private final LeaderListener listener;
  private final Consumer<Operation> pipeline;
  private final LeaderPermit permit;
  private boolean batchInFlight;

  /** How many keys may be deleted without the permit, because as many were given an expiry time. */
  private long allowance;

  KeyExpirer(Leader leader, LeaderListener listener, Consumer<Operation> pipeline) {
    this.leader = leader;
    this.listener = listener;
    this.pipeline = pipeline;
    this.permit = leader.getReplica().getContext().permits().expiryBacklog;
    leader.scheduleRepeatedly(Duration.ofMillis(100), this::deleteExpiredKeys);
  }

  void addExpiringRecords(int recordCount) {
    allowance += recordCount;
  }

  /** Returns operations that delete those of {@code keys} that have expired. */
  static List<Operation> createDeletions(List<Key> keys) {
    return keys.stream()
        .gather(Gatherers.windowFixed(MAX_DELETION_KEYS))
        .<Operation>map(Deletion::new)
        .toList();
  }

  private void deleteExpiredKeys() {
    if (batchInFlight || listener.getWriteFailure() != null) {
      return;
    }
    Replica replica = leader.getReplica();
    List<Key> keys =
        replica
            .getStore()
            .findExpiredKeys(replica.getContext().clock().getWallTimeMillis(), BATCH_SIZE);
    if (keys.size() < BATCH_SIZE) {
      allowance = 0;
    } else if (allowance >= BATCH_SIZE) {
      allowance -= BATCH_SIZE;
    } else if (!permit.tryAcquire(leader)) {
      return;
    }
    if (!keys.isEmpty()) {
      batchInFlight = true;
      pipeline.accept(new Batch(keys));
    }
  }

  /** Reads keys, which deletes those that have expired. */
  private static class Deletion implements Operation {
    private final List<Key> keys;

    Deletion(List<Key> keys) {
      this.keys = keys;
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
      keys.forEach(keyspace::hasRecord);
    }

    @Override
    public boolean readsRecords() {
      return false;
    }

    @Override
    public void onSuccess() {}

    @Override
    public void onFailure(Failure failure) {}
  }

  /** A deletion of the background expiry. */
  private final class Batch extends Deletion {
    Batch(List<Key> keys) {
      super(keys);
    }

    @Override
    public void onSuccess() {
      leader.execute(
          () -> {
            finishBatch();
            if (getKeys().size() == BATCH_SIZE) {
              deleteExpiredKeys();
            }
          });
    }

    @Override
    public void onFailure(Failure failure) {
      finishBatch();
    }

    private void finishBatch() {
      batchInFlight = false;
      permit.releasePermit(leader);
    }
  }
}

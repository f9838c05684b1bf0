package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs linearizable read operations on a replica, off the partition's scheduler. Thread-safe. */
final class ReadPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadPipeline.class);

  /** A larger record would delay the other connections of the caller's event loop. */
  private static final int MAX_INLINE_RECORD_BYTES = 32 << 10;

  private enum Outcome {
    SUCCEEDED,
    EXPIRED_KEY_READ,
    NOT_READABLE,
    FAILED
  }

  private final Replica replica;

  /**
   * Odd while reads are refused. A read counts only if the value is the same before and after it.
   */
  private volatile int accessNumber = 1;

  ReadPipeline(Replica replica) {
    this.replica = replica;
  }

  /** Call this on the partition's scheduler: with false before the store stops being readable. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  void setReadable(boolean readable) {
    if (readable != isReadable(accessNumber)) {
      accessNumber++;
    }
  }

  /**
   * Runs {@code operations} once this replica has applied everything committed before this call.
   */
  void submitOperations(List<? extends Operation> operations) {
    if (!replica.isServing()) {
      WritePipeline.failOperations(operations, Failure.LOADING);
      return;
    }
    replica
        .getReadBarrier()
        .awaitCurrentState(
            () -> runOnReadPool(operations),
            () -> WritePipeline.failOperations(operations, Failure.UNAVAILABLE));
  }

  /**
   * Runs {@code operations} on the leader. It knows what its unapplied entries change, so a read of
   * known keys needs only the confirmation that it still leads, and rarely waits for the
   * partition's scheduler. A cached record is read on the caller's thread meanwhile
   * (journal/read-path.md).
   */
  void submitToLeader(Leader leader, List<? extends Operation> operations) {
    List<Operation> awaitingApply = new ArrayList<>(0);
    List<Operation> deferred = new ArrayList<>(0);
    List<Operation> executed = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      List<Key> keys = operation.getKeys();
      if (keys.isEmpty() || !replica.isServing()) {
        awaitingApply.add(operation);
        continue;
      }
      int initialAccessNumber = accessNumber;
      byte[] record =
          keys.size() > 1 || leader.getUnappliedChanges().containsKey(keys.getFirst())
              ? null
              : replica.getStore().findCachedRecord(keys.getFirst());
      boolean finished =
          record != null
              && record.length <= MAX_INLINE_RECORD_BYTES
              && executeOperation(operation, record, null, initialAccessNumber)
                  == Outcome.SUCCEEDED;
      (finished ? executed : deferred).add(operation);
    }
    if (!awaitingApply.isEmpty()) {
      submitOperations(awaitingApply);
    }
    if (awaitingApply.size() < operations.size()) {
      RaftGroup group = replica.getRaftGroup();
      group.requestLeaderReadIndex(
          index -> {
            if (index != RaftGroup.READ_FAILED && group.getStatus().term() == leader.getTerm()) {
              executed.forEach(Operation::onSuccess);
              if (!deferred.isEmpty()) {
                replica
                    .getContext()
                    .readExecutor()
                    .execute(
                        () -> deferred.forEach(operation -> runAtIndex(leader, operation, index)));
              }
            } else {
              WritePipeline.failOperations(executed, Failure.UNAVAILABLE);
              WritePipeline.failOperations(deferred, Failure.UNAVAILABLE);
            }
          });
    }
  }

  /** Runs {@code operation} on a state that includes its keys' changes through {@code index}. */
  private void runAtIndex(Leader leader, Operation operation, long index) {
    List<Key> keys = operation.getKeys();
    for (Key key : keys) {
      UnappliedChanges.Node node = leader.getUnappliedChanges().findCommittedNode(key, index);
      if (node == null) {
        continue;
      }
      // Only a snapshot of the store shows several keys at one index.
      if (keys.size() == 1
          && node.mutation.next() != null
          && node.entry.role == replica.getAppliedState().role()) {
        runOperation(operation, node.mutation.next());
      } else {
        submitOperations(List.of(operation));
      }
      return;
    }
    runOperation(operation, null);
  }

  private static boolean isReadable(int accessNumber) {
    return accessNumber % 2 == 0;
  }

  private void runOnReadPool(List<? extends Operation> operations) {
    if (!operations.isEmpty()) {
      replica
          .getContext()
          .readExecutor()
          .execute(() -> operations.forEach(operation -> runOperation(operation, null)));
    }
  }

  private void runOperation(Operation operation, @Nullable KeyState committedState) {
    switch (executeOperation(operation, null, committedState, accessNumber)) {
      case SUCCEEDED -> operation.onSuccess();
      case EXPIRED_KEY_READ -> replica.submitWrites(List.of(operation));
      case NOT_READABLE -> operation.onFailure(Failure.LOADING);
      case FAILED -> operation.onFailure(Failure.UNAVAILABLE);
    }
  }

  private Outcome executeOperation(
      Operation operation,
      byte @Nullable [] cachedRecord,
      @Nullable KeyState committedState,
      int initialAccessNumber) {
    if (!isReadable(initialAccessNumber)) {
      return Outcome.NOT_READABLE;
    }
    PartitionStore store = replica.getStore();
    try (PartitionSnapshot snapshot =
        operation.getKeys().size() > 1 ? store.openSnapshot() : null) {
      ReadKeyspace keyspace =
          new ReadKeyspace(
              snapshot != null ? snapshot : store,
              replica.getRemovedKeys(),
              cachedRecord,
              committedState,
              store.getKeyCount(),
              replica.getAppliedState(),
              replica.getContext().clock().getWallTimeMillis());
      operation.execute(keyspace);
      if (accessNumber != initialAccessNumber) {
        return Outcome.FAILED;
      }
      return keyspace.isExpiredKeyRead() ? Outcome.EXPIRED_KEY_READ : Outcome.SUCCEEDED;
    } catch (DamagedDataException damage) {
      replica
          .getScheduler()
          .execute(
              () -> {
                // A read that overlaps the replacement of the store proves nothing about the new
                // one.
                if (accessNumber == initialAccessNumber) {
                  replica.handleDamage(damage);
                }
              });
    } catch (RuntimeException exception) {
      LOGGER.error("a read operation failed", exception);
    }
    return Outcome.FAILED;
  }
}

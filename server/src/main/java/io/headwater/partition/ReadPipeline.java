package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs linearizable read operations on a replica, off the partition's scheduler. Thread-safe. */
final class ReadPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadPipeline.class);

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

  void submitOperations(List<? extends Operation> operations) {
    if (!replica.isServing()) {
      WritePipeline.failOperations(operations, Failure.LOADING);
      return;
    }
    replica
        .getReadBarrier()
        .awaitCurrentState(
            () ->
                replica
                    .getContext()
                    .readExecutor()
                    .execute(() -> operations.forEach(this::runOperation)),
            () -> WritePipeline.failOperations(operations, Failure.UNAVAILABLE));
  }

  private static boolean isReadable(int accessNumber) {
    return accessNumber % 2 == 0;
  }

  private void runOperation(Operation operation) {
    int initialAccessNumber = accessNumber;
    if (!isReadable(initialAccessNumber)) {
      operation.onFailure(Failure.LOADING);
      return;
    }
    boolean expiredKeyRead;
    try {
      expiredKeyRead = executeOperation(operation).isExpiredKeyRead();
    } catch (RuntimeException exception) {
      if (exception instanceof DamagedDataException damage) {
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
      } else {
        LOGGER.error("a read operation failed", exception);
      }
      operation.onFailure(Failure.UNAVAILABLE);
      return;
    }
    if (accessNumber != initialAccessNumber) {
      operation.onFailure(Failure.UNAVAILABLE);
    } else if (expiredKeyRead) {
      replica.submitWrites(List.of(operation));
    } else {
      operation.onSuccess();
    }
  }

  private ReadKeyspace executeOperation(Operation operation) {
    PartitionStore store = replica.getStore();
    try (PartitionSnapshot snapshot =
        operation.getKeys().size() > 1 ? store.openSnapshot() : null) {
      ReadKeyspace keyspace =
          new ReadKeyspace(
              snapshot != null ? snapshot : store,
              store.getKeyCount(),
              replica.getAppliedState(),
              replica.getContext().clock().getWallTimeMillis());
      operation.execute(keyspace);
      return keyspace;
    }
  }
}

package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Slots;
import io.headwater.runtime.LargeAllocations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes write operations with large inputs or a high cost on the read pool, so that the
 * partition serves other slots meanwhile. Later operations of the same slot wait, which keeps their
 * order and the inputs unchanged. A node holds one such result at a time.
 */
final class LargeOperations {
  static final int MIN_INPUT_BYTES = 1 << 20;

  private record Result(
      Operation operation, OptimisticReads reads, @Nullable WriteKeyspace keyspace) {}

  private final Leader leader;
  private final LeaderPermit permit;
  private final Consumer<List<Operation>> resumeOperations;

  /** The large operation, then those that wait for it. */
  private final List<Operation> deferred = new ArrayList<>();

  private final BitSet blockedSlots = new BitSet();
  private final Set<Operation> slowOperations = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean executing;
  private boolean aborted;
  private @Nullable Result result;

  /** Expiries in its slot wait for this operation, so that they cannot outdate it again. */
  private @Nullable Operation repeatedOperation;

  /** {@code resumeOperations} gets the deferred operations back once the first has its result. */
  LargeOperations(Leader leader, Consumer<List<Operation>> resumeOperations) {
    this.leader = leader;
    this.permit = leader.getReplica().getContext().permits().largeOperation;
    this.resumeOperations = resumeOperations;
  }

  boolean isIdle() {
    return deferred.isEmpty();
  }

  /** Takes {@code operation} if it is large, must follow one that is, or has an outdated result. */
  boolean tryDefer(Operation operation) {
    if (result != null && !result.reads.areCurrent()) {
      releaseResult();
      slowOperations.add(operation);
      repeatedOperation = operation;
    }
    if (result != null || !(isBlocked(operation) || isLarge(operation))) {
      return false;
    }
    deferOperation(operation);
    return true;
  }

  /** Takes {@code operation}, which has outlasted its time slice. */
  void deferSlowOperation(Operation operation) {
    slowOperations.add(operation);
    deferOperation(operation);
  }

  /** Returns whether the next operation was resumed, and so cannot be deferred again. */
  boolean hasResult() {
    return result != null;
  }

  private void deferOperation(Operation operation) {
    if (deferred.isEmpty()) {
      permit.acquirePermit(leader, this::startExecution);
    }
    deferred.add(operation);
    operation.onDeferred();
    // A batch of expiries spans many slots, whose writes need not follow it.
    if (operation.isAtomic() || deferred.size() == 1) {
      operation.getKeys().forEach(key -> blockedSlots.set(Slots.computeSlot(key.getBytes())));
    }
  }

  /** Returns the changes of {@code operation}, or null if the caller must execute it. */
  @Nullable WriteKeyspace findResult(Operation operation) {
    return result != null && result.operation.equals(operation) ? result.keyspace : null;
  }

  /** Call this once the first resumed operation has been proposed or has failed. */
  void releaseResult() {
    if (result != null) {
      result = null;
      permit.releasePermit(leader);
    }
  }

  /** Fails the deferred operations, as soon as no other thread executes one of them. */
  void abortOperations() {
    aborted = true;
    if (!executing) {
      WritePipeline.failOperations(deferred, Failure.NOT_LEADER);
      deferred.clear();
      permit.releasePermit(leader);
    }
  }

  private boolean isBlocked(Operation operation) {
    return !deferred.isEmpty()
        && (operation.isAtomic() || deferred.getFirst().equals(repeatedOperation))
        && operation.getKeys().stream()
            .anyMatch(key -> blockedSlots.get(Slots.computeSlot(key.getBytes())));
  }

  private boolean isLarge(Operation operation) {
    if (!slowOperations.isEmpty() && slowOperations.contains(operation)) {
      return true;
    }
    if (!operation.readsRecords()) {
      return false;
    }
    long inputBytes = operation.getArgumentBytes();
    for (Key key : operation.getKeys()) {
      KeyMetadata metadata = leader.getKeyMetadata(key);
      inputBytes += metadata == null ? 0 : metadata.recordBytes();
    }
    return inputBytes >= MIN_INPUT_BYTES;
  }

  private void startExecution() {
    executing = true;
    Operation operation = deferred.getFirst();
    Replica replica = leader.getReplica();
    replica
        .getContext()
        .readExecutor()
        .execute(
            () -> {
              Result executed = executeOperation(operation);
              replica.getScheduler().execute(() -> finishExecution(executed));
            });
  }

  private Result executeOperation(Operation operation) {
    var reads = new OptimisticReads(leader);
    var keyspace =
        new WriteKeyspace(
            leader,
            reads,
            leader.getReplica().getContext().clock().getWallTimeMillis(),
            /* timeSliced= */ false);
    try {
      LargeAllocations.runLargeRequest(
          () -> {
            operation.execute(keyspace);
            if (keyspace.checkLimits() == null) {
              keyspace.encodeChanges();
            }
          });
      return new Result(operation, reads, keyspace);
    } catch (RuntimeException _) {
      // The partition's scheduler repeats the operation, and handles the exception if it recurs.
      return new Result(operation, reads, null);
    }
  }

  private void finishExecution(Result executed) {
    executing = false;
    if (aborted) {
      abortOperations();
      return;
    }
    result = executed;
    if (executed.operation.equals(repeatedOperation)) {
      repeatedOperation = null;
    }
    resumeOperations.accept(List.copyOf(deferred));
    deferred.clear();
    blockedSlots.clear();
  }
}

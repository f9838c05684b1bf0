package io.headwater.partition.write;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.partition.leader.OptimisticReads;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.scheduling.CostClass;
import io.headwater.partition.scheduling.LeaderPermit;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.runtime.RequestBudget;
import io.headwater.wal.DiskFullException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes write operations with large inputs, a high cost or uncached keys on the read pool, so
 * that the partition serves other slots meanwhile. Later operations of the same slot wait, which
 * keeps their order and the inputs unchanged. A node holds few such results at a time per {@link
 * CostClass}. The spilled pages of a result are logged before it, while its slot still waits.
 */
final class LargeOperations {
  static final int MIN_INPUT_BYTES = 1 << 20;

  private sealed interface Outcome {}

  private record Result(@Nullable WriteKeyspace keyspace) implements Outcome {}

  private record LimitExceeded(CostClass nextClass) implements Outcome {}

  private record Refusal(Failure failure) implements Outcome {}

  /**
   * An operation from its request for the permit of its cost class to the release of its result.
   */
  private static final class Execution {
    final Operation operation;
    final CostClass costClass;

    /** Whether it has returned from the read pool at least once. */
    final AtomicBoolean finished = new AtomicBoolean();

    boolean running;
    @Nullable OptimisticReads reads;
    @Nullable PageSpooler spooler;

    /** Set only while the operation is back in the pipeline. */
    @Nullable Result result;

    /** Whether expiries in its slot wait, so that they cannot outdate its result again. */
    boolean repeated;

    Execution(Operation operation, CostClass costClass) {
      this.operation = operation;
      this.costClass = costClass;
    }

    boolean isOutdated() {
      return !Objects.requireNonNull(reads).areCurrent()
          || !Objects.requireNonNull(spooler).isCurrent();
    }
  }

  private final PartitionLeader leader;
  private final WriteObserver observer;
  private final PageReclaimer reclaimer;
  private final Consumer<List<Operation>> resumeOperations;

  /** At most as many per cost class as that has permits. */
  private final List<Execution> executions = new ArrayList<>();

  /** The operations that wait for a cost class or a slot, in order of arrival. */
  private final List<Operation> deferred = new ArrayList<>();

  /** See {@link #suspendOperation}. */
  private final List<Operation> suspended = new ArrayList<>();

  private final BitSet blockedSlots = new BitSet();
  private final Map<Operation, CostClass> requiredClasses = new WeakHashMap<>();

  /** For each operation of {@link CostClass#DISK}, the first key for which it needed the disk. */
  private final Map<Operation, Key> uncachedKeys = new WeakHashMap<>();

  private boolean aborted;

  /** {@code resumeOperations} gets the deferred operations back whenever an execution ends. */
  LargeOperations(
      PartitionLeader leader,
      WriteObserver observer,
      PageReclaimer reclaimer,
      Consumer<List<Operation>> resumeOperations) {
    this.leader = leader;
    this.observer = observer;
    this.reclaimer = reclaimer;
    this.resumeOperations = resumeOperations;
  }

  /** Returns whether {@code operation} has too many keys for the partition's scheduler to read. */
  static boolean exceedsKeyLimit(Operation operation) {
    return operation.getKeys().size() > KeyValueService.MAX_OPERATION_KEYS;
  }

  /** Returns whether the partition's scheduler reads the keys of {@code operation} in its turn. */
  boolean needsKeyReads(Operation operation) {
    return !exceedsKeyLimit(operation)
        && (hasResult(operation)
            || (findRequiredClass(operation) == null && !isBlocked(operation)));
  }

  /**
   * Returns whether {@code operation} moves to the read pool if it needs the disk. A batch of
   * deletes would hold the writes of all its slots there, and lose its parallel reads.
   */
  boolean mayDeferReads(Operation operation) {
    return operation.isAtomic() && !operation.getKeys().isEmpty() && !hasResult(operation);
  }

  boolean isIdle() {
    return executions.isEmpty() && suspended.isEmpty();
  }

  /** Takes {@code operation} if it is large, must follow one that is, or has an outdated result. */
  boolean tryDefer(Operation operation) {
    Execution execution = findExecution(operation);
    if (execution != null) {
      boolean outdated = execution.isOutdated();
      if (outdated) {
        execution.result = null;
        execution.repeated = true;
        releaseResources(execution);
        requestPermit(execution);
      }
      return outdated;
    }
    if (isBlocked(operation)) {
      deferOperation(operation);
      return true;
    }
    CostClass costClass = selectCostClass(operation);
    if (costClass != null) {
      requiredClasses.put(operation, costClass);
      enterCostClass(operation, costClass);
    }
    return costClass != null;
  }

  /** Takes {@code operation}, which needs the disk for {@code key}. */
  void deferUncachedOperation(Operation operation, Key key) {
    uncachedKeys.put(operation, key);
    requiredClasses.put(operation, CostClass.DISK);
    enterCostClass(operation, CostClass.DISK);
  }

  /** Takes {@code operation}, which has outlasted its time slice. */
  void deferSlowOperation(Operation operation) {
    requiredClasses.put(operation, CostClass.SLOW);
    enterCostClass(operation, CostClass.SLOW);
  }

  /**
   * Drops the result of {@code operation}, and holds it and the later operations of its slots until
   * {@link #resumeOperation}. Expiries pass it.
   */
  void suspendOperation(Operation operation) {
    suspended.add(operation);
    operation.onDeferred();
    blockSlots(operation);
    releaseResult(operation);
  }

  void resumeOperation(Operation operation) {
    if (suspended.remove(operation)) {
      deferred.addFirst(operation);
      resumeDeferred();
    }
  }

  /** Returns whether {@code operation} was executed here, and so cannot be deferred again. */
  boolean hasResult(Operation operation) {
    return findExecution(operation) != null;
  }

  /** Returns the changes of {@code operation}, or null if the caller must execute it. */
  @Nullable WriteKeyspace findResult(Operation operation) {
    Execution execution = findExecution(operation);
    return execution == null || execution.result == null ? null : execution.result.keyspace;
  }

  /** Takes {@code operation} if its result has spilled pages that are not logged yet. */
  boolean tryLogSpilledPages(Operation operation) {
    WriteKeyspace keyspace = findResult(operation);
    if (keyspace == null) {
      return false;
    }
    Execution execution = Objects.requireNonNull(findExecution(operation));
    PageSpooler spooler = Objects.requireNonNull(execution.spooler);
    if (!spooler.hasStartedLogging()) {
      spooler.startLogging(keyspace, Objects.requireNonNull(execution.reads));
    }
    if (!spooler.hasUnreadPages()) {
      return false;
    }
    execution.result = null;
    blockSlots(operation);
    logNextBatch(execution, spooler, keyspace);
    return true;
  }

  /** See {@link PageSpooler#isGuard}. */
  boolean isGuard(Key garbageRow) {
    return executions.stream()
        .anyMatch(execution -> execution.spooler != null && execution.spooler.isGuard(garbageRow));
  }

  /** Call this once {@code operation} has been proposed or has failed. It may resume others. */
  void releaseResult(Operation operation) {
    Execution execution = findExecution(operation);
    if (execution != null) {
      removeExecution(execution);
      resumeDeferred();
    }
  }

  /** Fails the deferred operations, as soon as no other thread executes one of them. */
  void abortOperations() {
    aborted = true;
    deferred.addAll(0, suspended);
    suspended.clear();
    for (Execution execution : List.copyOf(executions)) {
      if (!execution.running) {
        removeExecution(execution);
        if (execution.result == null) {
          deferred.addFirst(execution.operation);
        }
      }
    }
    if (executions.isEmpty()) {
      Operation.failOperations(deferred, Failure.NOT_LEADER);
      deferred.clear();
    }
  }

  private @Nullable Execution findExecution(Operation operation) {
    for (int index = 0; index < executions.size(); index++) {
      if (executions.get(index).operation.equals(operation)) {
        return executions.get(index);
      }
    }
    return null;
  }

  private void enterCostClass(Operation operation, CostClass costClass) {
    if (executions.stream().filter(execution -> execution.costClass == costClass).count()
        >= getPermit(costClass).getMaxHolderCount()) {
      deferOperation(operation);
    } else {
      operation.onDeferred();
      executions.add(new Execution(operation, costClass));
      requestPermit(executions.getLast());
    }
  }

  private void deferOperation(Operation operation) {
    deferred.add(operation);
    operation.onDeferred();
    // A batch of expiries spans many slots, whose writes need not follow it.
    if (operation.isAtomic()) {
      blockSlots(operation);
    }
  }

  private void requestPermit(Execution execution) {
    blockSlots(execution.operation);
    getPermit(execution.costClass)
        .acquirePermit(leader.getScheduler(), execution, () -> startExecution(execution));
  }

  private void removeExecution(Execution execution) {
    executions.remove(execution);
    releaseResources(execution);
  }

  private void releaseResources(Execution execution) {
    if (execution.reads != null) {
      leader.getPendingState().closeReads(execution.reads);
      execution.reads = null;
    }
    if (execution.spooler != null) {
      execution.spooler.releaseFile();
      execution.spooler = null;
    }
    getPermit(execution.costClass).releasePermit(execution);
  }

  private LeaderPermit getPermit(CostClass costClass) {
    return leader.getReplica().getContext().permits().getClassPermits(costClass).write();
  }

  private void blockSlots(Operation operation) {
    operation.getKeys().forEach(key -> blockedSlots.set(Slots.computeSlot(key.getBytes())));
  }

  private boolean isBlocked(Operation operation) {
    return !blockedSlots.isEmpty()
        && (operation.isAtomic() || executions.stream().anyMatch(execution -> execution.repeated))
        && operation.getKeys().stream()
            .anyMatch(key -> blockedSlots.get(Slots.computeSlot(key.getBytes())));
  }

  /** Returns the cost class that {@code operation} needs whatever its records are, or null. */
  private @Nullable CostClass findRequiredClass(Operation operation) {
    CostClass costClass = requiredClasses.isEmpty() ? null : requiredClasses.get(operation);
    return costClass == null && exceedsKeyLimit(operation) ? CostClass.SLOW : costClass;
  }

  /** Returns null if {@code operation} may run on the partition's scheduler. */
  private @Nullable CostClass selectCostClass(Operation operation) {
    CostClass requiredClass = findRequiredClass(operation);
    if (requiredClass != null || !operation.readsRecords()) {
      return requiredClass;
    }
    long inputBytes = operation.getArgumentBytes();
    for (Key key : operation.getKeys()) {
      inputBytes += leader.getPendingState().getCachedRecordBytes(key);
    }
    return inputBytes >= MIN_INPUT_BYTES ? CostClass.LARGE : null;
  }

  private void startExecution(Execution execution) {
    if (aborted) {
      // The permit was granted before a handover failed the operation.
      return;
    }
    execution.running = true;
    OptimisticReads reads = leader.getPendingState().openReads();
    execution.reads = reads;
    var spooler = new PageSpooler(leader, observer.mayCopyOnWrite());
    execution.spooler = spooler;
    ReplicaView replica = leader.getReplica();
    replica
        .getContext()
        .readExecutor()
        .execute(
            () -> {
              Outcome outcome =
                  executeOperation(execution.operation, execution.costClass, reads, spooler);
              replica.getScheduler().execute(() -> finishExecution(execution, outcome));
            });
    if (execution.costClass == CostClass.DISK) {
      scheduleReadTimeout(execution);
    }
  }

  /** See {@link Prefetcher#TIMEOUT}. */
  private void scheduleReadTimeout(Execution execution) {
    Key key = Objects.requireNonNull(uncachedKeys.get(execution.operation));
    // The timer must not keep the operation and its result on the heap.
    AtomicBoolean finished = execution.finished;
    ReplicaView replica = leader.getReplica();
    replica
        .getScheduler()
        .schedule(
            Prefetcher.TIMEOUT,
            () -> {
              if (!finished.get()) {
                leader.getScheduler().runTask(() -> replica.getStore().getState(key));
              }
            });
  }

  private Outcome executeOperation(
      Operation operation, CostClass costClass, OptimisticReads reads, PageSpooler spooler) {
    var keyspace =
        new WriteKeyspace(
            leader,
            reads,
            leader.getReplica().getContext().clock().getWallTimeMillis(),
            costClass.isTimeSliced(operation),
            spooler);
    try {
      costClass.runRequest(
          () -> {
            operation.execute(keyspace);
            if (keyspace.checkLimits() == null) {
              // Small records are not announced one by one.
              RequestBudget.getCurrent().checkLimit(keyspace.countBytes());
              keyspace.encodeChanges();
              if (costClass == CostClass.DISK) {
                keyspace.loadChangedKeys();
              }
            }
          });
      return new Result(keyspace);
    } catch (TimeSliceException | RequestBudget.RefusedException cause) {
      return new LimitExceeded(costClass.selectNextClass(cause instanceof TimeSliceException));
    } catch (DiskFullException _) {
      return new Refusal(Failure.DISK_FULL);
    } catch (RuntimeException _) {
      // The partition's scheduler repeats the operation, and handles the exception if it recurs.
      return new Result(null);
    }
  }

  private void logNextBatch(Execution execution, PageSpooler spooler, WriteKeyspace keyspace) {
    if (aborted) {
      return;
    } else if (!spooler.hasUnreadPages()) {
      finishExecution(execution, new Result(keyspace));
      return;
    }
    execution.running = true;
    ReplicaView replica = leader.getReplica();
    replica
        .getContext()
        .readExecutor()
        .execute(
            () -> {
              Failure failure = spooler.readBatch();
              replica
                  .getScheduler()
                  .execute(() -> proposeBatch(execution, spooler, keyspace, failure));
            });
  }

  private void proposeBatch(
      Execution execution,
      PageSpooler spooler,
      WriteKeyspace keyspace,
      @Nullable Failure readFailure) {
    execution.running = false;
    if (aborted || execution.isOutdated()) {
      finishExecution(execution, new Result(null));
      return;
    }
    Failure failure = readFailure != null ? readFailure : leader.getWriteFailure();
    failure = failure != null ? failure : keyspace.checkLimits();
    if (failure != null) {
      finishExecution(execution, new Refusal(failure));
    } else {
      reclaimer.addCreatedPages(
          spooler.proposeBatch(() -> logNextBatch(execution, spooler, keyspace)));
    }
  }

  private void finishExecution(Execution execution, Outcome outcome) {
    execution.running = false;
    execution.finished.set(true);
    if (aborted) {
      abortOperations();
      return;
    }
    switch (outcome) {
      case Result result -> execution.result = result;
      case LimitExceeded(CostClass nextClass) -> {
        requiredClasses.put(execution.operation, nextClass);
        removeExecution(execution);
      }
      case Refusal(Failure failure) -> {
        execution.operation.onFailure(failure);
        releaseResult(execution.operation);
        return;
      }
    }
    deferred.addFirst(execution.operation);
    resumeDeferred();
  }

  /** The operations that must still wait are deferred again, in the same order. */
  private void resumeDeferred() {
    resumeOperations.accept(List.copyOf(deferred));
    deferred.clear();
    blockedSlots.clear();
    suspended.forEach(this::blockSlots);
    for (Execution execution : executions) {
      if (execution.result == null) {
        blockSlots(execution.operation);
      }
    }
  }
}

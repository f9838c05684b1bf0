package io.headwater.partition.write;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Suspends each write whose keys need the disk until other threads have loaded them. Later
 * operations of its slot group wait too, which keeps the order of each slot, and all others pass
 * (journal/decisions/cache-misses.md). Confined to the partition's scheduler.
 */
public final class Prefetcher {
  /** The partition's scheduler then reads by itself, so that a hung read shows as its stall. */
  public static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record SuspendedOperation(
      Operation operation, long slotGroups, CompletableFuture<Void> prefetch) {}

  private final PartitionStore store;
  private final Scheduler scheduler;
  private final Consumer<List<Operation>> consumer;
  private final AtomicBoolean resumptionScheduled = new AtomicBoolean();

  /** In the order of submission. */
  private List<SuspendedOperation> suspendedOperations = new ArrayList<>();

  /** The slot groups of {@link #suspendedOperations}. */
  private long blockedGroups = SlotGroups.NONE;

  private boolean timeoutScheduled;

  /** {@code consumer} gets the operations once their keys are loaded. */
  public Prefetcher(PartitionStore store, Scheduler scheduler, Consumer<List<Operation>> consumer) {
    this.store = store;
    this.scheduler = scheduler;
    this.consumer = consumer;
  }

  static void addReads(Operation operation, KeyReads reads) {
    (operation.readsRecords() ? reads.recordKeys() : reads.metadataKeys())
        .addAll(operation.getKeys());
  }

  public void submitOperations(List<? extends Operation> operations) {
    List<Operation> ready = new ArrayList<>(operations.size());
    List<CompletableFuture<Void>> pendingPrefetches = new ArrayList<>(0);
    for (Operation operation : operations) {
      KeyReads reads = new KeyReads();
      if (!LargeOperations.exceedsKeyLimit(operation)) {
        addReads(operation, reads);
      }
      CompletableFuture<Void> prefetch = store.prefetchKeys(reads);
      if (!prefetch.isDone()) {
        pendingPrefetches.add(prefetch);
      }
      passOrSuspend(new SuspendedOperation(operation, getSlotGroups(operation), prefetch), ready);
    }
    passOperations(ready);
    for (CompletableFuture<Void> prefetch : pendingPrefetches) {
      var _ = prefetch.thenRun(this::scheduleResumption);
    }
    scheduleTimeout();
  }

  /** Fails the suspended operations, because the leadership has ended. */
  public void abortOperations() {
    List<Operation> operations =
        suspendedOperations.stream().map(SuspendedOperation::operation).toList();
    suspendedOperations = new ArrayList<>();
    blockedGroups = SlotGroups.NONE;
    Operation.failOperations(operations, Failure.NOT_LEADER);
  }

  /** An operation without keys, or with too many to visit, is ordered with all others. */
  private static long getSlotGroups(Operation operation) {
    if (operation.getKeys().isEmpty() || LargeOperations.exceedsKeyLimit(operation)) {
      return SlotGroups.ALL;
    }
    long slotGroups = SlotGroups.NONE;
    for (Key key : operation.getKeys()) {
      slotGroups |= SlotGroups.createMask(key.getSlotGroup());
    }
    return slotGroups;
  }

  private void passOrSuspend(SuspendedOperation candidate, List<Operation> ready) {
    if (candidate.prefetch.isDone() && (candidate.slotGroups & blockedGroups) == 0) {
      ready.add(candidate.operation);
    } else {
      suspendedOperations.add(candidate);
      blockedGroups |= candidate.slotGroups;
    }
  }

  private void passOperations(List<Operation> ready) {
    if (!ready.isEmpty()) {
      consumer.accept(ready);
    }
  }

  /** Thread-safe. One task resumes all operations whose reads have ended before it runs. */
  private void scheduleResumption() {
    if (!resumptionScheduled.getAndSet(true)) {
      scheduler.execute(this::resumeOperations);
    }
  }

  private void resumeOperations() {
    resumptionScheduled.set(false);
    List<SuspendedOperation> candidates = suspendedOperations;
    suspendedOperations = new ArrayList<>();
    blockedGroups = SlotGroups.NONE;
    List<Operation> ready = new ArrayList<>();
    candidates.forEach(candidate -> passOrSuspend(candidate, ready));
    passOperations(ready);
  }

  /** Only one prefetch times out per period, so a long queue of reads does not move here. */
  private void scheduleTimeout() {
    if (timeoutScheduled || suspendedOperations.isEmpty()) {
      return;
    }
    timeoutScheduled = true;
    CompletableFuture<Void> oldestPrefetch = suspendedOperations.getFirst().prefetch;
    scheduler.schedule(
        TIMEOUT,
        () -> {
          timeoutScheduled = false;
          oldestPrefetch.complete(null);
          scheduleTimeout();
        });
  }
}

package io.headwater.partition.write;

import io.headwater.keyspace.Operation;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * While cache misses wait for the device, loads the keys of arriving commands on other threads, so
 * that the partition's thread does not wait (journal/decisions/write-back.md).
 */
public final class Prefetcher {
  /**
   * A task then reads by itself, so that a hung read shows as a stall of the partition's thread.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record WaitingTask(CompletableFuture<Void> prefetch, Runnable task) {}

  private final PartitionStore store;
  private final Scheduler scheduler;

  private final Queue<WaitingTask> waitingTasks = new ArrayDeque<>();
  private boolean timeoutScheduled;

  public Prefetcher(PartitionStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  static void addReads(Operation operation, KeyReads reads) {
    (operation.readsRecords() ? reads.recordKeys() : reads.metadataKeys())
        .addAll(operation.getKeys());
  }

  /**
   * Runs {@code task} once the keys of {@code operations} are loaded, and after the tasks of
   * earlier calls. Both this call and the task run on the partition's scheduler.
   */
  public void runAfterPrefetch(List<? extends Operation> operations, Runnable task) {
    if (waitingTasks.isEmpty() && !store.isReadingFromDevice()) {
      task.run();
      return;
    }
    KeyReads reads = new KeyReads();
    for (Operation operation : operations) {
      if (!LargeOperations.exceedsKeyLimit(operation)) {
        addReads(operation, reads);
      }
    }
    CompletableFuture<Void> prefetch = store.prefetchKeys(reads);
    waitingTasks.add(new WaitingTask(prefetch, task));
    if (prefetch.isDone()) {
      runReadyTasks();
    } else {
      var _ = prefetch.thenRun(() -> scheduler.execute(this::runReadyTasks));
      scheduleTimeout();
    }
  }

  /** One timer covers all waiting tasks, so a task waits for at most two timeouts. */
  private void scheduleTimeout() {
    if (timeoutScheduled || waitingTasks.isEmpty()) {
      return;
    }
    timeoutScheduled = true;
    var prefetches = waitingTasks.stream().map(WaitingTask::prefetch).toList();
    scheduler.schedule(
        TIMEOUT,
        () -> {
          timeoutScheduled = false;
          prefetches.forEach(prefetch -> prefetch.complete(null));
          runReadyTasks();
          scheduleTimeout();
        });
  }

  private void runReadyTasks() {
    while (!waitingTasks.isEmpty() && waitingTasks.element().prefetch.isDone()) {
      waitingTasks.remove().task.run();
    }
  }
}

package io.headwater.raft;

import io.headwater.raft.StateMachine.Entry;
import io.headwater.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;

/**
 * Runs the calls of one {@link StateMachine} in order, on a scheduler that it shares with other
 * groups. The size of an entry does not bound the cost of applying it, so a follower applies its
 * backlog in slices, and yields to the scheduler's other tasks after each. Thread-safe.
 */
final class MachineQueue {
  private static final int MAX_SLICE_ENTRY_COUNT = 1024;

  private sealed interface Task {}

  private record Call(Runnable action) implements Task {}

  private record Batch(List<Entry> entries, Runnable onApplied) implements Task {}

  private final Scheduler scheduler;
  private final ToIntFunction<List<Entry>> applier;
  private final BooleanSupplier leading;

  /** Includes the batches that have not reached {@link #tasks}. */
  private final AtomicInteger unappliedBatchCount = new AtomicInteger();

  // Confined to the scheduler.
  private final Deque<Task> tasks = new ArrayDeque<>();
  private boolean yielding;

  /**
   * @param applier see {@link StateMachine#applyEntries}
   * @param leading whether the machine leads. It then never yields, because it limits its own
   *     unapplied entries, and {@link RaftGroup#propose} orders them before later tasks.
   */
  MachineQueue(Scheduler scheduler, ToIntFunction<List<Entry>> applier, BooleanSupplier leading) {
    this.scheduler = scheduler;
    this.applier = applier;
    this.leading = leading;
  }

  void submitCall(Runnable action) {
    submitTask(scheduler, new Call(action));
  }

  /** {@code executor} is one of the scheduler's methods of submission. */
  void submitEntries(List<Entry> entries, Executor executor, Runnable onApplied) {
    unappliedBatchCount.incrementAndGet();
    submitTask(executor, new Batch(entries, onApplied));
  }

  private void submitTask(Executor executor, Task task) {
    executor.execute(
        () -> {
          tasks.add(task);
          if (!yielding) {
            runTasks();
          }
        });
  }

  private void runTasks() {
    yielding = false;
    while (!yielding && !tasks.isEmpty()) {
      if (tasks.getFirst() instanceof Call call) {
        tasks.removeFirst();
        call.action.run();
      } else {
        removeEntries(applier.applyAsInt(collectEntries()));
        yielding = !leading.getAsBoolean() && unappliedBatchCount.get() > 0;
      }
    }
    if (yielding) {
      scheduler.execute(this::runTasks);
    }
  }

  /** Returns the first entries of the batches that precede the first call. */
  private List<Entry> collectEntries() {
    List<Entry> entries = new ArrayList<>();
    for (Task task : tasks) {
      int remainingCount = MAX_SLICE_ENTRY_COUNT - entries.size();
      if (remainingCount == 0 || !(task instanceof Batch batch)) {
        break;
      }
      entries.addAll(batch.entries.subList(0, Math.min(remainingCount, batch.entries.size())));
    }
    return entries;
  }

  private void removeEntries(int entryCount) {
    for (int remainingCount = entryCount; remainingCount > 0; ) {
      Batch batch = (Batch) tasks.removeFirst();
      int size = batch.entries.size();
      if (remainingCount < size) {
        tasks.addFirst(new Batch(batch.entries.subList(remainingCount, size), batch.onApplied));
      } else {
        unappliedBatchCount.decrementAndGet();
        batch.onApplied.run();
      }
      remainingCount -= size;
    }
  }
}

package io.headwater.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order. All methods are thread-safe and never run the task
 * inline. An exception that escapes a task stops the node.
 */
public interface Scheduler extends Executor {
  /**
   * Like {@link #execute} and in order with it, but a busy scheduler may delay {@code task} by a
   * few milliseconds, so that it shares a wakeup with others.
   */
  default void executeInBatch(Runnable task) {
    execute(task);
  }

  /**
   * Like {@link #executeInBatch}, for a task that no client awaits. The batches of other schedulers
   * on the same threads run first.
   */
  default void executeAfterBatch(Runnable task) {
    executeInBatch(task);
  }

  /** Runs {@code task} once, no earlier than {@code delay} from now. */
  void schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} about {@code interval} after the previous batch began. Until then the
   * scheduler may sleep through other tasks and socket events, so that they share one wakeup. Call
   * it in a task of this scheduler, while no other batch is scheduled.
   */
  default void scheduleBatch(Duration interval, Runnable task) {
    schedule(interval, task);
  }

  /**
   * Returns the time for which work of this scheduler should wait for a batch now, given {@code
   * busyInterval} for a node with busy CPUs. See {@link BatchController}.
   */
  default Duration scaleBatchInterval(Duration busyInterval) {
    return busyInterval;
  }

  /**
   * Returns a view of this scheduler whose tasks may overtake the queued ones. It is for health
   * checks, whose tasks must be few and must not block.
   */
  default Scheduler getPriorityView() {
    return this;
  }

  /**
   * Returns a value that keeps changing while queued tasks advance, however long their queue is. It
   * is constant for a scheduler that does not track this.
   */
  default long getProgressToken() {
    return 0;
  }

  /**
   * Returns true only if the caller is a task of this scheduler, which lets it skip a thread hop.
   */
  default boolean isCurrentThread() {
    return false;
  }

  /** Runs {@code task} repeatedly, with {@code period} before each run, until the node stops. */
  default void scheduleRepeatedly(Duration period, Runnable task) {
    schedule(
        period,
        () -> {
          task.run();
          scheduleRepeatedly(period, task);
        });
  }
}

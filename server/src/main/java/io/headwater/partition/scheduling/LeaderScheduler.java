package io.headwater.partition.scheduling;

import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the tasks of one leader on its partition's scheduler, until the leadership ends. */
public final class LeaderScheduler {
  private final Scheduler scheduler;
  private final BackgroundExecutor backgroundExecutor;
  private final Clock clock;
  private final PartitionStore store;
  private final ReadBarrier readBarrier;
  private final Consumer<DamagedDataException> damageHandler;
  private boolean stopped;

  public LeaderScheduler(
      Scheduler scheduler,
      BackgroundExecutor backgroundExecutor,
      Clock clock,
      PartitionStore store,
      ReadBarrier readBarrier,
      Consumer<DamagedDataException> damageHandler) {
    this.scheduler = scheduler;
    this.backgroundExecutor = backgroundExecutor;
    this.clock = clock;
    this.store = store;
    this.readBarrier = readBarrier;
    this.damageHandler = damageHandler;
  }

  /**
   * Runs {@code task} once this replica has applied every write acknowledged before this call, if
   * it still leads then.
   */
  public void confirmLeadership(Runnable task) {
    readBarrier.awaitCurrentState(() -> execute(task), () -> {});
  }

  /**
   * Runs {@code work} in the background on a snapshot of the applied state, then {@code
   * continuation} on the partition's scheduler, if this replica still leads.
   *
   * @param estimatedBytes what {@code work} reads, for the background rate limit
   */
  public <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    PartitionSnapshot snapshot = store.openSnapshot();
    backgroundExecutor.submit(
        () -> {
          try (snapshot) {
            T result = work.apply(snapshot);
            execute(() -> continuation.accept(result));
          } catch (DamagedDataException exception) {
            execute(() -> damageHandler.accept(exception));
          }
          return estimatedBytes;
        });
  }

  /**
   * Runs {@code task} on the partition's scheduler if this replica still leads then. Thread-safe.
   */
  public void execute(Runnable task) {
    scheduler.execute(() -> runTask(task));
  }

  /**
   * Runs {@code task} at each multiple of {@code period} while this replica leads, so that the
   * partitions of one scheduler share a wakeup.
   */
  public void scheduleRepeatedly(Duration period, Runnable task) {
    long nowNanos = clock.getNanoTime();
    scheduler.schedule(
        period.minusNanos(Math.floorMod(nowNanos, period.toNanos())),
        () ->
            runTask(
                () -> {
                  task.run();
                  scheduleRepeatedly(period, task);
                }));
  }

  /**
   * Runs {@code task} now if this replica still leads, and gives up the replica if it finds damage.
   */
  public void runTask(Runnable task) {
    if (!stopped) {
      try {
        task.run();
      } catch (DamagedDataException exception) {
        damageHandler.accept(exception);
      }
    }
  }

  /** Like {@link #execute}, but runs {@code cleanup} instead if the leadership has ended. */
  public void executeOrElse(Runnable task, Runnable cleanup) {
    scheduler.execute(
        () -> {
          if (stopped) {
            cleanup.run();
          } else {
            runTask(task);
          }
        });
  }

  public void stopTasks() {
    stopped = true;
  }
}

package io.headwater.runtime;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A {@link Scheduler} that owns a Netty executor. After a task throws, or after {@link #close}, it
 * drops all tasks, so that nothing runs on state that may be inconsistent.
 */
public class EventExecutorScheduler implements Scheduler, AutoCloseable {
  private final EventExecutor executor;
  private final Consumer<Throwable> fatalErrorHandler;
  private volatile boolean stopped;
  private volatile double batchFactor = 1;

  /**
   * Creates the scheduler.
   *
   * @param fatalErrorHandler gets the first exception that escapes a task, on the executor's thread
   */
  protected EventExecutorScheduler(EventExecutor executor, Consumer<Throwable> fatalErrorHandler) {
    this.executor = executor;
    this.fatalErrorHandler = fatalErrorHandler;
    // Starts the thread, which would otherwise inherit the CPUs of its first task's submitter.
    executor.execute(() -> {});
  }

  @Override
  public final void execute(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      executor.execute(() -> runInline(task));
    } catch (RejectedExecutionException exception) {
      rethrowUnlessStopped(exception);
    }
  }

  @Override
  public final void schedule(Duration delay, Runnable task) {
    if (stopped) {
      return;
    }
    try {
      var _ = executor.schedule(() -> runInline(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException exception) {
      rethrowUnlessStopped(exception);
    }
  }

  @Override
  public final boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  @Override
  public final Duration scaleBatchInterval(Duration busyInterval) {
    return Duration.ofNanos((long) (busyInterval.toNanos() * batchFactor));
  }

  public final void setBatchFactor(double factor) {
    batchFactor = factor;
  }

  /** Runs {@code task} now, with the error handling of a task. Call it on the executor's thread. */
  public final void runInline(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      runTask(task);
    } catch (Throwable failure) {
      stopped = true;
      fatalErrorHandler.accept(failure);
    }
  }

  protected void runTask(Runnable task) {
    task.run();
  }

  /** Drops all queued tasks and, unless a task calls it, waits for the running one to finish. */
  @Override
  public final void close() {
    stopped = true;
    var termination = executor.shutdownGracefully(0, 5, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      var _ = termination.awaitUninterruptibly();
    }
  }

  private void rethrowUnlessStopped(RejectedExecutionException exception) {
    if (!stopped) {
      throw exception;
    }
  }
}

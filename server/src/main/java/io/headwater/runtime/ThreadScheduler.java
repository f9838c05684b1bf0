package io.headwater.runtime;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.function.Consumer;

/** A {@link Scheduler} with its own daemon thread, whose tasks may block. */
public final class ThreadScheduler extends EventExecutorScheduler {
  /**
   * Creates the scheduler.
   *
   * @param fatalErrorHandler gets the first exception that escapes a task; no task runs afterwards
   */
  public ThreadScheduler(String threadName, Consumer<Throwable> fatalErrorHandler) {
    super(
        new DefaultEventExecutor(Thread.ofPlatform().name(threadName).daemon().factory()),
        fatalErrorHandler);
  }

  @Override
  protected void runTask(Runnable task) {
    RequestBudget.runTask(task);
  }
}

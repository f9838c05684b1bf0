package io.headwater.frontend;

import io.headwater.runtime.Scheduler;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks on a client event loop, and drops them once the loop has stopped. Netty logs an
 * exception of a task.
 */
record EventLoopScheduler(EventExecutor eventLoop) implements Scheduler {
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException _) {
      // The server is closed, and so are the connections that awaited the task.
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      var _ = eventLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // As in execute.
    }
  }
}

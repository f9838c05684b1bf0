package io.headwater.simulation;

import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Runs background tasks in submission order at a fixed byte rate, as a throttled node does. */
final class RateLimitedExecutor implements BackgroundExecutor {
  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private final Deque<LongSupplier> tasks = new ArrayDeque<>();
  private boolean running;

  RateLimitedExecutor(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
  }

  @Override
  public void submit(LongSupplier task) {
    tasks.add(task);
    if (!running) {
      running = true;
      scheduler.execute(this::runNextTask);
    }
  }

  @Override
  public boolean isThrottling() {
    return running;
  }

  private void runNextTask() {
    running = !tasks.isEmpty();
    if (running) {
      long byteCount = tasks.remove().getAsLong();
      scheduler.schedule(
          Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond), this::runNextTask);
    }
  }
}

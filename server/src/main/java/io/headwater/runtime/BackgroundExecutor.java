package io.headwater.runtime;

import java.util.function.LongSupplier;

/** Runs blocking, low-priority work such as scans, at a rate that protects foreground reads. */
public interface BackgroundExecutor {
  /**
   * Runs {@code task} on a background thread, possibly at the same time as other tasks. A task
   * should take a few milliseconds. It returns the number of bytes that it read, which is charged
   * to the rate limit.
   */
  void submit(LongSupplier task);

  /**
   * Like {@link #submit}, for work that gets only what other tasks leave of the minimum rate while
   * they read or requests are slow.
   */
  default void submitDeferrable(LongSupplier task) {
    submit(task);
  }

  /** Returns whether a task that is submitted now would wait for the rate limit. */
  default boolean isThrottling() {
    return false;
  }
}

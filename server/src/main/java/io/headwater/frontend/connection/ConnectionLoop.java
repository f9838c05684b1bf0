package io.headwater.frontend.connection;

import io.headwater.runtime.Scheduler;
import java.time.Duration;

/** The event loop of many connections. It lets each write its replies once per turn. */
public interface ConnectionLoop extends Scheduler {
  /** How often work that waits for memory or a leader is tried again. */
  Duration RETRY_INTERVAL = Duration.ofMillis(10);

  /** Runs {@code step} in the current turn, or in a new one. Call it on the loop. */
  void runInTurn(Runnable step);

  /**
   * Like {@link #runInTurn}, but only after the loop has read its sockets. Netty runs many tasks
   * without that, and another thread can queue messages without a pause.
   */
  void runAfterInput(Runnable step);
}
